"""Reads the production transition's decisions, for the checker's model to judge."""

from collections import Counter
from collections.abc import Iterable, Iterator

from roundledger.harness.checker.inputs import Decision
from roundledger.ledger.audits.final_audits import find_final_audit
from roundledger.ledger.state import Contribution, create_state
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.encoding import decode
from roundledger.protocol.identifiers import (
    ContributionId,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.signatures import Signed


class DecisionReader:
    def __init__(self, run: Run) -> None:
        self.state = create_state(run)
        # By contribution id.
        self._contributions: dict[ContributionId, Contribution] = {}

    def apply_entry(self, encoded_entry: bytes) -> tuple[Outcome, Decision]:
        state = self.state
        command = decode(encoded_entry, entries.Entry).command if encoded_entry else None
        earlier_passes, earlier_offenders = self._count_passes(command), set(state.convictions)
        passes = command.passes if isinstance(command, entries.RecordPasses) else ()
        earlier_answers = self._count_answers(passes)
        bodies = (item.body for item in passes)
        final_passes = frozenset(item for item in bodies if find_final_audit(state, item))
        outcome = apply_entry(state, encoded_entry)
        if isinstance(command, entries.Accept):
            found = filter(None, (state.find_contribution(item.body) for item in command.headers))
            self._contributions.update((item.contribution_id, item) for item in found)
        opened = isinstance(command, entries.OpenRound) and state.rounds.get(command.round_number)
        upper_level = opened.upper_level if opened else None
        return outcome, Decision(
            is_rejected=outcome.rejection is not None,
            offenders=frozenset(state.convictions.keys() - earlier_offenders),
            counted_passes=frozenset(self._count_passes(command) - earlier_passes),
            answered_passes=frozenset(self._count_answers(passes) - earlier_answers),
            upper_hosts=frozenset(upper_level.host_indexes if upper_level else ()),
            final_passes=final_passes,
            final_auditors={
                digest: audit.auditor_index
                for digest, audit in state.audits.final_audits.items()
                if audit.auditor_index is not None
            },
        )

    def _count_answers(self, passes: Iterable[Signed[AuditPass]]) -> Counter[tuple[int, int]]:
        return Counter(
            (contribution_id, auditor_index)
            for contribution_id in {item.body.contribution_id for item in passes}
            if (item := self._contributions.get(contribution_id))
            for auditor_index in (
                *item.audits.auditor_indexes,
                *item.audits.uncounted_indexes,
                *item.audits.voided_indexes,
            )
        )

    def _count_passes(self, command: entries.Command | None) -> Counter[tuple[int, int]]:
        passes = command.passes if isinstance(command, entries.RecordPasses) else ()
        return Counter(
            (contribution_id, auditor_index)
            for contribution_id in {item.body.contribution_id for item in passes}
            if (contribution := self._contributions.get(contribution_id))
            for auditor_index in contribution.audits.auditor_indexes
        )


def derive_decisions(
    run: Run, encoded_entries: Iterable[bytes]
) -> Iterator[tuple[bytes, Decision]]:
    reader = DecisionReader(run)
    for encoded_entry in encoded_entries:
        yield encoded_entry, reader.apply_entry(encoded_entry)[1]
