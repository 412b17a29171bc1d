"""Applies one random sequence of entries to the specification and to the production ledger.

Usage: python -m tests.specification.comparison FIRST_SEED SEED_COUNT
"""

import random
import sys
from dataclasses import replace
from functools import cache

from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.audits.draw_inputs import (
    build_draw,
    compute_input_checksums,
    hash_draw_inputs,
)
from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.conditions import find_finality_blocker, find_open_blocker
from roundledger.ledger.disputes import check_challenge
from roundledger.ledger.duties import list_struck_checks
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol import entries
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import hash_values
from roundledger.protocol.draws import DrawAudits, DrawKind, RepeatDraw, UpdateAuditors
from roundledger.protocol.evidence import EquivocationProof, Verdict
from roundledger.protocol.manifest import MILLION, PolicyV2, Rederivation
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.signatures import Signed
from tests.ledger.script import SIGNATURE, LedgerScript, compute_result
from tests.specification import model as specification
from tests.specification.search import build_walk_model, choose_entry

TICK_MS = 1_000_000
PHASES = {
    specification.OPEN: Phase.OPEN,
    specification.SEALED: Phase.SEALED,
    specification.COMMITTED: Phase.COMMITTED,
    specification.VOIDED: Phase.ABANDONED,
}


class Comparison:
    def __init__(self, seed, has_presumptions=False):
        self.is_full = seed % 5 == 4
        self.model = replace(
            build_walk_model(seed, "full" if self.is_full else "suffix"),
            honest_keys=("A", "B"),
            round_count=6,
            history_bound=4,
            backlog_bound=2 + seed % 3,
            sample_choices=(True,),
            has_presumptions=has_presumptions,
        )
        self.generator = random.Random(seed)
        self.expected = specification.State()
        self.keys = (*self.model.honest_keys, *self.model.hostile_keys)
        indexes = tuple(range(len(self.keys)))
        self.script = LedgerScript(
            len(indexes),
            indexes,
            audit={"sample_ppm": MILLION, "repeat_ppm": MILLION // 2},
            defaults=PolicyV2(round_ms=1),
            rederivation=Rederivation.FULL if self.is_full else Rederivation.SELECTIVE,
            window_ms=self.model.window_ticks * TICK_MS,
            history_bound=self.model.history_bound,
            backlog_bound=self.model.backlog_bound,
            last_round=self.model.round_count,
        )
        self.state = self.script.state
        if has_presumptions:
            self.script.apply(entries.ActivateRevision(2))
        self.script.apply(UpdateAuditors(online=indexes))
        self.convert_header = cache(self.convert_header)
        self.convert_weights = cache(self.convert_weights)

    def run(self):
        """Return the number of entries until every round is final."""
        weights, entry_count = {}, 0
        while self.expected.final_count < self.model.round_count:
            entry, _ = choose_entry(self.model, self.expected, self.generator, weights)
            if entry := getattr(self, entry[0])(*entry[1:]):
                self.advance_model(entry)
                entry_count += 1
            self.complete_extra_repeats()
            self.compare_preconditions()
            self.compare_states()
        self.check_retention()
        return entry_count

    def advance_model(self, entry):
        before, self.expected = self.expected, self.model.apply_entry(self.expected, entry)
        self.model.check_transition(before, entry, self.expected)
        self.model.check_state(self.expected)
        if specification.get_head(self.expected) < specification.get_head(before):
            assert self.state.rollbacks[-1].log_index == self.state.log_index
        assert self.state.epoch == len(self.state.rollbacks)

    # From symbolic values to digests.

    def convert_keys(self, keys):
        return {self.keys.index(key) for key in keys}

    def convert_weights(self, checkpoint):
        if not checkpoint:
            return self.state.manifest.initial_checkpoint.stripe_weights
        terms = [(u.round_number, self.convert_weights(u.base_digest), *u[2:]) for u in checkpoint]
        return (hash_values("weights", sorted(terms)),)

    def convert_header(self, header):
        base_digest = compute_merkle_root(self.convert_weights(header.base_digest))
        slot = Slot(header.round_number, base_digest, self.keys.index(header.host))
        update = compute_result(slot, header.get_update().forger or "honest").update_digest
        trace = compute_result(slot, header.fault or "honest").trace_commitment
        return Signed(Header(slot, self.keys.index(header.executor), update, trace), SIGNATURE)

    def convert_headers(self, headers):
        return {self.convert_header(header) for header in headers}

    def find_final_slot(self, header):
        """Do what a replica does for a request about a final round."""
        if header not in specification.get_commit(self.expected, self.expected.final_count).summed:
            return None
        contributions = self.script.final_rounds[header.round_number - 1].contributions
        (final,) = (item for item in contributions if self.keys[item.host_index] == header.host)
        return entries.FinalSlot(self.convert_weights(header.base_digest), final.auditor_indexes)

    # The entries. Each returns the specification's entry, or None if production is stricter.

    def open_round(self, number):
        self.script.apply(entries.OpenRound(number))
        return "open_round", number

    def accept_header(self, header, is_sampled):
        signed, round_ = self.convert_header(header), self.state.rounds[header.round_number]
        appointment = entries.Appointment(signed.body.slot.host_index, signed.body.executor_index)
        self.script.apply(entries.AppointSubstitutes(round_.open_index, (appointment,)))
        self.script.apply(entries.Accept((signed,)))
        return "accept_header", header, is_sampled

    def seal_round(self, number):
        self.script.time_ms += self.state.policy.round_ms
        self.script.apply(entries.Seal(self.state.rounds[number].open_index))
        return "seal_round", number

    def commit_round(self, number):
        commit = specification.get_commit(self.model.commit_round(self.expected, number), number)
        result = StripeResult(*self.convert_weights(commit.checkpoint) * 4)
        self.script.apply(entries.Commit(self.state.rounds[number].seal_index, (result,)))
        return "commit_round", number

    def advance_time(self):
        self.script.time_ms += TICK_MS
        self.script.apply(entries.Tick())
        return ("advance_time",)

    def apply_draws(self, **fields):
        version, digest = self.state.audits.pool.version, hash_draw_inputs(self.state)
        self.script.apply(DrawAudits(version, input_digest=digest, **fields))

    def record_pass(self, header, auditor, needs_repeat):
        state, signed, index = self.state, self.convert_header(header), self.keys.index(auditor)
        audits = [item for item in state.audits.pending.values() if item.signed_header == signed]
        records = state.rounds[header.round_number].list_records(signed.body.slot.host_index)
        if sum(record.signed_header == signed for record in records) > 1:
            # Production audits each acceptance of a header, and the specification only the header.
            return self.record_verdict(header)
        key, contribution = audits[0].contribution_id, state.get_audited_contribution(audits[0])
        self.apply_draws(draws=(build_draw(state, contribution, DrawKind.FRESH, index),))
        self.script.pass_audit(audits[0], index)
        assert index in contribution.audits.auditor_indexes
        [checksum] = compute_input_checksums(state.table, contribution.row_array).tolist()
        self.apply_draws(repeats=(RepeatDraw(key, needs_repeat, checksum),))
        return "record_pass", header, auditor, key in state.audits.pending

    def open_dispute(self, header, challenger):
        command = self.script.build_challenge(
            self.keys.index(challenger),
            self.convert_header(header),
            "honest" if header.fault else "false accusation",
            self.find_final_slot(header),
        )
        try:
            check_challenge(self.state, command)
        except RejectedCommandError:
            # The specification has no limit per auditor, and keeps every abandoned header.
            is_busy = any(dispute[1] == challenger for dispute in self.expected.disputes)
            assert is_busy or header not in specification.collect_non_final_headers(self.expected)
            return None
        self.script.apply(command)
        return "open_dispute", header, challenger

    def record_equivocation(self, first, second):
        proof = EquivocationProof(self.convert_header(first), self.convert_header(second))
        self.script.append(entries.RecordEquivocation(proof))
        return "record_equivocation", first, second

    def record_verdict(self, header):
        signed, final_slot = self.convert_header(header), self.find_final_slot(header)
        is_dropped = header.round_number <= self.state.final_round and final_slot is None
        if is_dropped and not self.state.list_disputes(signed.body):
            return None
        if header.fault == specification.VARYING:
            self.script.append(entries.RecordVariation(signed))
        else:
            verdict = Verdict(signed, (), compute_result(signed.body.slot))
            self.script.append(entries.RecordVerdict(verdict, final_slot))
        return "record_verdict", header

    def presume_fake(self, header):
        signed, struck = self.convert_header(header), self.state.rounds[header.round_number].struck
        keys = tuple(key for key, item in struck.items() if item.signed_header == signed)
        self.script.apply(entries.PresumeFakes(entries.StruckSelection(contribution_ids=keys)))
        return "presume_fake", header

    def finalize_round(self, number):
        if blocker := self.find_finality_blocker():
            # Production also doubts the passes of an accused executor, and one of a repeat's two.
            assert self.state.disputes and blocker.code == "passes", blocker
            return None
        value = self.script.keyed_run.beacon.compute_value(self.state.audits.beacon_position + 1)
        self.script.apply(entries.RevealBeacon(value))
        self.script.apply(entries.Finalize(self.state.rounds[number].seal_index))
        return "finalize_round", number

    def complete_extra_repeats(self):
        """Production repeats a pass again when the auditor of its repeat is convicted."""
        for header in specification.sort_headers(self.expected.answered - self.expected.audits):
            pending = {audit.signed_header for audit in self.state.audits.pending.values()}
            if self.convert_header(header) in pending and header not in self.expected.audits:
                self.advance_model(self.record_verdict(header))
                return self.complete_extra_repeats()
        return None

    # The comparisons.

    def find_finality_blocker(self):
        blocker = find_finality_blocker(self.state, self.state.oldest_round, self.script.time_ms)
        return None if blocker is None or blocker.code == "reveal" else blocker

    def compare_states(self):
        state, expected = self.state, self.expected
        assert state.final_round == expected.final_count
        assert state.head_round == specification.get_head(expected)
        assert state.last_opened_round == len(expected.rounds)
        assert state.convictions.keys() == self.convert_keys(expected.convicted)
        unchecked = {check.header for check in list_struck_checks(state)}
        assert unchecked == self.convert_headers(expected.unchecked)
        assert {item.slot for item in state.advisories} == {
            header.body.slot for header in self.convert_headers(expected.advisories)
        }
        pending = {audit.signed_header for audit in state.audits.pending.values()}
        disputed = {dispute[0] for dispute in expected.disputes}
        assert pending == self.convert_headers(expected.audits - disputed)
        for number, round_ in state.rounds.items():
            expected_round = specification.get_round(expected, number)
            assert round_.phase is PHASES[expected_round.phase]
            assert round_.base.stripe_weights == self.convert_weights(
                expected_round.base.checkpoint
            )
            assert self.is_full or round_.base.is_tainted == expected_round.is_base_tainted
            assert round_.host_indexes == self.convert_keys(expected_round.roster)
            headers = {item.signed_header for item in round_.contributions.values()}
            assert headers == self.convert_headers(expected_round.headers)

    def compare_preconditions(self):
        """Production must refuse what the specification refuses."""
        state, expected, model = self.state, self.expected, self.model
        if model.open_round(expected, state.head_round + 1) is None:
            assert find_open_blocker(state)
        if state.rounds and model.finalize_round(expected, state.final_round + 1) is None:
            assert self.find_finality_blocker()
        for _, (name, *arguments) in model.iterate_entries(expected):
            if name == "accept_header":
                admission = judge_header(state, self.convert_header(arguments[0]).body)
                if admission is Admission.ADMISSIBLE:
                    assert model.accept_header(expected, *arguments) not in (None, expected)
            elif name == "seal_round" and model.seal_round(expected, *arguments) is None:
                seal = entries.Seal(state.rounds[arguments[0]].open_index)
                assert self.script.append(seal).rejection
            elif name == "commit_round" and model.commit_round(expected, *arguments) is None:
                result = StripeResult(*[bytes(32)] * 4)
                commit = entries.Commit(state.rounds[arguments[0]].seal_index, (result,))
                assert self.script.append(commit).rejection
            elif name == "record_equivocation" and arguments[0][:4] != arguments[1][:4]:
                self.record_equivocation(*arguments)
        referee_headers = {task.header for task in list_referee_audits(state)}
        for header in expected.audits - {dispute[0] for dispute in expected.disputes}:
            barred = {header.host, header.executor, *specification.get_auditors(expected, header)}
            if expected.convicted | barred >= set(self.keys):
                assert self.convert_header(header) in referee_headers

    def check_retention(self):
        """Every base of a final round follows from final and retained commits."""
        available = {self.state.manifest.initial_checkpoint.compute_weights_digest()}
        for final_round in self.script.final_rounds:
            commits = (final_round.commit, *final_round.retained_commits)
            assert final_round.compute_base_digest() in available
            assert {commit.parent_digest for commit in commits} <= available
            available = {compute_merkle_root([commit.results[0].weights]) for commit in commits}
        final_commit = specification.get_commit(self.expected, self.expected.final_count)
        struck = {item.header for final in self.script.final_rounds for item in final.struck}
        assert self.convert_headers(final_commit.support - final_commit.summed) <= struck


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    entry_count = 0
    for seed in range(first_seed, first_seed + seed_count):
        try:
            entry_count += Comparison(seed).run()
        except Exception as error:
            error.add_note(f"seed={seed}")
            raise
    print(f"{seed_count} sequences, {entry_count} entries, no difference")
