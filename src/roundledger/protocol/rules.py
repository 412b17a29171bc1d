"""What differs between the ledgers of each manifest version and revision.

Code asks `state.rules`, or `manifest.rules` where only the manifest is known, and compares no
version numbers. Stored ledgers must replay, so a released `Rules` value never changes: a new
rule is a new field, which only the unreleased revision sets. docs/reference/formats.md states
each rule.
"""

from dataclasses import dataclass, replace
from typing import Final

LATEST_REVISION: Final = 3


@dataclass(frozen=True, slots=True, kw_only=True)
class Rules:
    # From manifest version 2 on.
    is_revisable: bool = False
    # Each acceptance draws an auditor from its round's secret, which is revealed before finality.
    draws_at_acceptance: bool = False
    # A round keeps its struck contributions until the referee has re-executed them.
    checks_struck_work: bool = False
    # The referee re-executes final contributions whose passes no longer stand.
    rechecks_final_work: bool = False
    limits_assigned_challenges: bool = False
    drops_appointments_with_base: bool = False
    records_late_losses: bool = False
    allows_pardons: bool = False
    # Of the schedule and the timing.
    allows_amendments: bool = False
    allows_takedowns: bool = False

    # From revision 1 on.
    # A disproved pass of a convicted key voids its other passes.
    counts_disproved_passes: bool = False
    # The signer of a voided, uncounted or late pass is liable for it, also after finality.
    keeps_liable_passes: bool = False
    # The referee's pass stands after finality, whoever is convicted.
    keeps_referee_passes: bool = False
    # A pardon covers only the headers and rounds from before it.
    limits_pardons: bool = False
    # A draw's `input_digest` covers which contributions await their sample draw.
    hashes_undrawn_hosts: bool = False
    allows_suspicions: bool = False
    # An amended schedule applies from a round on, and not from a step.
    amends_schedule_by_round: bool = False
    # Exports have `convictions.bin`.
    lists_convictions: bool = False

    # From revision 2 on.
    # The ledger logs the verdicts of the run's ancestors, and the owner can retire the run.
    logs_ancestors: bool = False
    # A key's first false header, or a plug-in's equivocation without a trial, leads to probation.
    grants_probation: bool = False
    # Audits wait only for keys that were online for many rounds, and not for a crowd that left.
    waits_for_established_auditors: bool = False
    # Newly drawn auditors re-execute the final contributions of a convicted key.
    audits_final_work: bool = False
    # `seal_when_complete` does not wait for a host that cannot fill its struck slot again.
    seals_without_removed_hosts: bool = False
    # An order can change the local steps of the rounds that have never opened.
    amends_training: bool = False
    # The referee can have struck work treated as fake, instead of re-executing it.
    presumes_fakes: bool = False
    # Orders add and remove replicas and aggregators.
    changes_nodes: bool = False
    # The leader can raise the share of repeats above that of the audit policy.
    raises_repeat_rate: bool = False

    # From revision 3 on.
    # A removal adds any excluded chunks and readers, and needs no digests of added datasets.
    removes_in_parts: bool = False
    # No order shortens the challenge window with which a round has opened or committed.
    keeps_windows: bool = False
    # A certificate lists the amendments of the local steps, besides the added datasets.
    certifies_step_changes: bool = False
    # A final audit needs two passes, and the first one's signer is liable.
    repeats_final_audits: bool = False
    # A false challenge or an equivocation bans a key whose probation is pending.
    exhausts_pending_probations: bool = False
    # A trial continues after its round is final.
    keeps_trials: bool = False
    # The leader can give repeats other weights than first audits.
    has_repeat_weights: bool = False
    # The ledger also keeps an ancestor's withdrawals that omit the continued round.
    logs_other_withdrawals: bool = False
    # Notices and closing statements tell successors what credit a final fake has cost.
    reports_credit_losses: bool = False
    # A game continues after a verdict without fraud proofs, and a later entry logs its result.
    continues_games: bool = False


# A disproved pass changes only certificates in version 1, so that rule needs no revision there.
# Neither do suspicions, which no earlier release logs.
VERSION_1 = Rules(counts_disproved_passes=True, allows_suspicions=True)
VERSION_2 = Rules(
    is_revisable=True,
    draws_at_acceptance=True,
    checks_struck_work=True,
    rechecks_final_work=True,
    limits_assigned_challenges=True,
    drops_appointments_with_base=True,
    records_late_losses=True,
    allows_pardons=True,
    allows_amendments=True,
    allows_takedowns=True,
)
REVISION_1 = replace(
    VERSION_2,
    counts_disproved_passes=True,
    keeps_liable_passes=True,
    keeps_referee_passes=True,
    limits_pardons=True,
    hashes_undrawn_hosts=True,
    allows_suspicions=True,
    amends_schedule_by_round=True,
    lists_convictions=True,
)
REVISION_2 = replace(
    REVISION_1,
    logs_ancestors=True,
    grants_probation=True,
    waits_for_established_auditors=True,
    audits_final_work=True,
    seals_without_removed_hosts=True,
    amends_training=True,
    presumes_fakes=True,
    changes_nodes=True,
    raises_repeat_rate=True,
)
REVISION_3 = replace(
    REVISION_2,
    removes_in_parts=True,
    keeps_trials=True,
    has_repeat_weights=True,
    logs_other_withdrawals=True,
    reports_credit_losses=True,
    continues_games=True,
    exhausts_pending_probations=True,
    repeats_final_audits=True,
    keeps_windows=True,
    certifies_step_changes=True,
)
