# Known bugs of fraud-proof systems, and our own

Before building the dispute game we listed 31 bugs and hazards from audit reports and post-mortems of
Optimism, Arbitrum, Cartesi, Truebit, transparency logs and proof-of-learning schemes. Run a row's
tests with `pytest -k NAME`. A name without `test_` is an attack in `tests/adversary/test_attacks.py`,
which runs on real processes.

| # | Flaw elsewhere | Our tests |
|---|---|---|
| 1 | An unset timestamp made the window look elapsed | `test_round_becomes_final_only_after_commit_audits_and_window` |
| 2 | Metadata could be rewritten after the window | `test_retry_counts_once_and_sealed_set_is_fixed` |
| 3 | Positions beyond the claimed end kept executing | `test_fault_is_found_at_every_arity_and_step_length`, `test_commitment_to_a_trace_of_the_wrong_length_cannot_be_opened` |
| 4 | An honest move took longer than its clock | `test_each_move_has_a_whole_timeout_and_no_more`, `test_silence_or_a_lying_challenger_leads_to_reexecution` |
| 5 | A legal step exceeded the referee's capacity | `test_oversized_witness_aborts_the_game` |
| 6 | Shifts and overflows departed from the specification | `test_three_implementations_agree` |
| 7 | A panic made claims unchallengeable | `test_operation_that_raises_at_the_referee_aborts_the_game` |
| 8 | An early claim took the honest claim's identifier | `test_inadmissible_header_reserves_no_slot`, `forged_messages` |
| 9 | A reorganization retargeted a move | `test_signature_is_bound_to_run_and_domain`, `test_only_a_party_can_make_its_move`, `forged_messages` |
| 10 | A huge block number blocked all later games | `test_inadmissible_header_reserves_no_slot`, `test_out_of_range_and_noncanonical_encodings_are_rejected` |
| 11 | A narrowing cast confused types | `test_out_of_range_and_noncanonical_encodings_are_rejected` |
| 12 | Last-second moves were unanswerable | `test_challenge_at_the_last_moment_holds_earlier_rounds_across_a_rollback`, `test_each_move_has_a_whole_timeout_and_no_more` |
| 13 | A liar inherited its rival's timer | `dispute_tactics`, `test_lying_second_challenger_is_convicted_although_it_never_plays` |
| 14 | A parameter change stranded honest stakes | `test_amendment_does_not_change_the_terms_of_a_seal`. No order can change the terms of a dispute. |
| 15 | A repeated move trapped the honest party in a loop | `test_cheater_is_convicted_by_one_operation_and_no_download`, `test_attack_in_simulation_with_duplicated_messages` |
| 16 | A starting watcher missed confirmations | `test_random_history_completes_and_survives_a_restart_after_each_entry`, `test_dispute_survives_the_death_of_a_referee` |
| 17 | Malformed messages crashed or hung nodes | `test_mutated_call_gets_a_typed_answer_and_convicts_nobody`, `test_mutated_http_request_causes_no_server_error`, `test_unfinished_uploads_do_not_exhaust_memory` |
| 18 | A zero hash meant "no match" | `test_challenge_with_an_all_zero_result_ends_in_a_verdict` |
| 19 | Uneven splits made games linear | `test_parts_of_an_interval_differ_by_at_most_one`, `test_fault_at_every_operation_names_that_operation_and_party` |
| 20 | Sacrificial challengers delayed finality | `test_fifty_abandoned_challenges_cost_one_timeout`, `dispute_tactics` |
| 21 | A dishonest defender threw a correct claim | `dispute_tactics` |
| 22 | Withheld data prevented challenges | `test_header_is_accepted_once_every_stripe_is_durable`, `test_finalization_needs_recent_confirmations_of_a_majority` |
| 23 | Inner nodes passed as leaves | `test_inner_node_does_not_pass_as_a_leaf` |
| 24 | Proofs verified for the wrong tree size | `test_merkle_proof_holds_for_its_own_leaf_index_and_size_only` |
| 25 | A race rolled a witness back | `test_commit_of_an_abandoned_seal_is_rejected`, `test_committed_entry_is_never_truncated` |
| 26 | One flipped bit ruined a signed log | `test_damaged_derived_files_are_repaired_and_never_served`, `test_damaged_records_are_never_returned_and_can_be_repaired` |
| 27 | The prover chose data and hyperparameters | `false_results`, `test_first_state_must_be_the_slots_base` |
| 28 | The state hash omitted the random state and data cursor | A contribution has neither; the slot determines both. `test_every_stripe_depends_on_round_base_and_host` |
| 29 | Loading a checkpoint unpickled it | Cannot apply: nothing is pickled. `test_edited_tensor_is_rejected` covers other tensor types. |
| 30 | The committee seed was public | `test_public_beacon_values_predict_the_next_sample_no_better_than_chance`, `test_sample_depends_on_neither_arrival_order_nor_update_bytes` |
| 31 | Checkers approved without checking | `auditor_tactics`, `test_reexecution_exposes_a_pass_without_knowledge` |

## Our own bugs

Reading the ledger as an attacker found these. The attack and fuzz tests, written afterwards, found
no further one.

| Bug | Fix |
|---|---|
| After a pass was voided, its replacement inherited the draw "no repeat", so a second colluder ran no risk | The draw is reset |
| A challenger that lied but was not the first never played, and stayed unconvicted | Challengers that disagree force a re-execution |
| A second challenge of choice was `invalid`, so an honest auditor dropped a fake that it had found | It is `unavailable`, and the client retries |
| The sketch seed was the run id, so a copier could move its sketch with a tiny change | The seed derives from the beacon's secret |
| One participant could sign 65 presences, and get 65 shares of the substitute slots | Candidates are a set |
| An aggregator that restarted while cut off dropped conflicting headers | It stores participants' keys, and spools headers |
| `--fully-verified` ignored unaudited work in a parent run | The parent link counts it |
| A challenger that lied later in the trace than the executor stayed unconvicted | [A second auditor checks it](dispute-game.md#a-challenger-that-lies-after-the-executor) |
| A pass of an own slot covered its executor's substituted slots, and the reverse | [They are covered separately](substitute-coverage.md) |
| With one honest auditor and one that polled but never answered, a repeat stopped finality for good | The referee takes an overdue audit that exclusions leave to auditors that have timed out |

Two more are in [audit-assignment.md](audit-assignment.md) and [coverage-rule.md](coverage-rule.md).

## Left as they are

- `replay --reexecute` does not check the knowledge digests of passes on abandoned contributions.
  That would need every abandoned delta in the export, and it would add nothing about a checkpoint,
  whose contributions the same replay re-executes.
- A best-effort pass gives coverage but is never repeated, so a colluder that gets one runs no risk of
  the 10% repeat. The beacon still decides who gets it.
