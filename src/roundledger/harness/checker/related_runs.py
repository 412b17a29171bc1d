"""Reports and closing statements, as "Related runs" of docs/reference/formats.md defines them."""

from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from roundledger.harness.checker.inputs import Decision
from roundledger.harness.checker.probations import ProbationRules
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog, require_equal
from roundledger.protocol import entries
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.history import Advisory
from roundledger.protocol.manifest import Manifest, compute_run_id
from roundledger.protocol.related_runs import KeyVerdict


class RelatedRunRules:
    def __init__(self, timeline: Timeline, probations: ProbationRules, log: ViolationLog) -> None:
        self._timeline = timeline
        self._probations = probations
        self._log = log
        # By `verdict_id`: whether it had a false pass.
        self._logged: dict[tuple[bytes, int, int], bool] = {}
        # By invite id, or else by participant index: those that wait for its enrollment.
        self._pending: defaultdict[bytes | int, list[KeyVerdict]] = defaultdict(list)

    def apply_command(self, command: entries.Command, log_index: int) -> None:
        """Call for a command that took effect."""
        if isinstance(command, entries.RecordReport):
            notice, manifest = command.report.notice.body, command.report.manifest.body
            advisories = notice.finalization.advisories if notice.finalization else ()
            number = notice.finalization.round_number if notice.finalization else None
            link = self._timeline.run.manifest.parent
            is_closed = notice.is_retired and link is not None and number == link.round_number
            self._add_statement(
                manifest, notice.verdicts, advisories, is_closed, log_index, notice.earlier_run_ids
            )
        elif isinstance(command, entries.RecordClosing):
            closing = command.closing.body
            manifest = closing.certificate.manifest.body
            self._add_statement(manifest, closing.verdicts, closing.advisories, True, log_index)

    def judge_convictions(self, decision: Decision, log_index: int) -> set[int]:
        """Return whom the pending verdicts convict now, and report any other decision."""
        timeline, probations, required, banned = self._timeline, self._probations, set(), set()
        slots = {}
        for holder in [] if timeline.states[-1].terms.is_retired else list(self._pending):
            index = holder if isinstance(holder, int) else timeline.invite_indexes.get(holder, -1)
            for verdict in self._pending.pop(holder) if index in timeline.members else ():
                if verdict.invite_key != timeline.invite_keys[index]:
                    continue
                is_exhausted = index in probations.offered_indexes or any(
                    passer_index == index for passer_index, _ in timeline.disproved_passes
                )
                if not verdict.is_on_probation:
                    banned.add(index)
                elif is_exhausted and (
                    verdict.is_pardoned or index in probations.inherited_indexes
                ):
                    continue
                if not timeline.is_convicted(index, log_index):
                    required.add(index)
                    slots[index] = verdict.conviction.slot
                if verdict.has_false_pass and not verdict.is_on_probation:
                    earlier = timeline.conviction_indexes.get(index, [])[::2]
                    value = log_index, log_index if index in required else max(earlier)
                    timeline.disproved_passes.setdefault((index, verdict.conviction.slot), value)
        for index in required - banned:
            probations.offer_probation(index, slots[index], required, log_index)
        for index in sorted(required - decision.offenders):
            message = f"a related run's verdict did not convict participant {index} at {log_index=}"
            self._log.add_violation(Check.OFFENDER_CONVICTED, message)
        for index in sorted(decision.offenders - required):
            message = f"participant {index} was convicted at {log_index=} without a verdict"
            self._log.add_violation(Check.CONVICTION_EVIDENCE, message)
        return required

    def _add_statement(
        self,
        manifest: Manifest,
        verdicts: Iterable[KeyVerdict],
        advisories: Iterable[Advisory],
        is_closed: bool,
        log_index: int,
        earlier_run_ids: tuple[bytes, ...] = (),
    ) -> None:
        timeline, run = self._timeline, self._timeline.run
        if (link := run.manifest.parent) and link.run_id == compute_run_id(manifest):
            for item in advisories:
                if item.slot.round_number <= link.round_number:
                    timeline.parent_advisories.setdefault(item, log_index)
            if is_closed:
                timeline.parent_closing_index = min(timeline.parent_closing_index, log_index)
        if manifest.owner_key != run.manifest.owner_key or timeline.states[-1].terms.is_retired:
            return
        is_successor = manifest.parent and run.run_id in (manifest.parent.run_id, *earlier_run_ids)
        for verdict in verdicts:
            held = self._logged.get(verdict.verdict_id)
            if verdict.run_id != run.run_id and (held is None or verdict.has_false_pass > held):
                self._logged[verdict.verdict_id] = verdict.has_false_pass
                if is_successor or (verdict.has_false_pass and not verdict.is_pardoned):
                    verdict = replace(verdict, is_on_probation=False)
                if is_successor or verdict.is_on_probation or not verdict.is_pardoned:
                    holder = verdict.invite_id or verdict.conviction.participant_index
                    self._pending[holder].append(verdict)


def check_parent_status(timeline: Timeline, finalization: Finalization, log_index: int) -> None:
    """A certificate that is served at `log_index` states all that the ledger has logged by then."""
    expected = (
        {item for item, index in timeline.parent_advisories.items() if index <= log_index},
        timeline.parent_closing_index <= log_index,
    )
    status = next(iter(finalization.ancestors), None)
    actual = (set(status.advisories), status.is_closed) if status else (set(), False)
    require_equal(Check.CERTIFICATE, "the parent's advisories and closing", actual, expected)
