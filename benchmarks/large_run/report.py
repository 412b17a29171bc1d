"""Merges the records of all host machines into figures, and checks them."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import median

from benchmarks.large_run.records import MachineRecord, SlotTimes
from benchmarks.large_run.timeline import Timeline
from benchmarks.large_run.workload import Workload
from benchmarks.reporting import summarize_samples
from roundledger.protocol.encoding import encode
from roundledger.protocol.history import CommittedRound, Rollback
from roundledger.protocol.manifest import Manifest
from roundledger.training.codecs import create_codec


class Report:
    def __init__(
        self,
        manifest: Manifest,
        workload: Workload,
        records: Sequence[MachineRecord],
        logs_path: Path,
    ) -> None:
        self._manifest = manifest
        self._workload = workload
        self._records = records
        self._ledger = records[0].ledger
        self._final_rounds = self._ledger.final_rounds[: workload.final_round]
        self._timeline = Timeline(logs_path, records, len(workload.hosts), self._get_time)
        self._slots = [times for record in records for times in record.slots]
        self._final_slots = {
            (final_round.commit.round_number, item.host_index)
            for final_round in self._final_rounds
            for item in final_round.contributions
        }

    def build_fields(self) -> dict[str, object]:
        recipe, commits = self._manifest.recipe, self._ledger.commits
        parameter_count = recipe.parameter_count
        slots_by_base = defaultdict(list)
        for times in self._slots:
            if times.slot.host_index < len(self._workload.hosts):
                slots_by_base[times.slot.base_digest].append(times)
        rounds = [
            self._measure_round(commit, slots_by_base[commit.parent_digest], slots_by_base[digest])
            for digest, commit in commits.items()
        ]
        violations = list(self._find_violations())
        archived = [count for item in self._records for count in item.archived_bytes.values()]
        return {
            "parameter_count": parameter_count,
            "host_count": len(self._workload.hosts),
            "stripe_count": recipe.stripe_count,
            "update_bytes": create_codec(recipe.update_codec).get_encoded_bytes(parameter_count),
            "delta_bytes": create_codec(recipe.delta_codec).get_encoded_bytes(parameter_count),
            "final_rounds": len(self._final_rounds),
            "goodput": self._compute_goodput(),
            "ledger_time_share": self._compute_ledger_time_share(),
            "round_seconds": median(self._list_round_seconds()),
            "seal_to_commit_seconds": median(map(self._get_commit_seconds, commits.values())),
            "reexecuted_count": self._final_rounds[-1].lineage_reexecuted_count,
            "archived_bytes_per_round": median(archived) if archived else None,
            **self._timeline.build_fields(),
            **self._measure_rollback(),
            **self._measure_late_joiners(),
            "rounds": rounds,
            "violations": len(violations),
            "violation_messages": violations,
        }

    def _get_time(self, log_index: int) -> float:
        """Return when the first machine learned of an entry."""
        times = (record.ledger.entry_times.get(log_index) for record in self._records)
        return min(filter(None, times))

    def _compute_ledger_time_share(self) -> float:
        """Return the rate of ledger time against real time, from the first opening to the last."""
        first, last = self._ledger.open_indexes[1], max(self._ledger.open_indexes.values())
        ledger_ms = self._ledger.entry_ledger_ms[last] - self._ledger.entry_ledger_ms[first]
        seconds = self._get_time(last) - self._get_time(first)
        return ledger_ms / 1000 / seconds if seconds else 1

    def _get_commit_seconds(self, commit: CommittedRound) -> float:
        return self._get_time(commit.commit_index) - self._get_time(commit.seal_index)

    def _list_round_seconds(self) -> list[float]:
        """Return the intervals between the first opening and the commits of all lineages."""
        indexes = [commit.commit_index for commit in self._ledger.commits.values()]
        times = map(self._get_time, [self._ledger.open_indexes[1], *indexes])
        intervals = [later - earlier for earlier, later in pairwise(times)]
        return intervals[1:] or intervals  # Round 1 has no delta to distribute.

    def _measure_round(
        self, commit: CommittedRound, slots: list[SlotTimes], next_slots: list[SlotTimes]
    ) -> dict[str, object]:
        sealed = self._get_time(commit.seal_index)
        samples = {
            "upload_seconds": [
                item.accepted - item.upload_started
                for item in slots
                if item.accepted and item.upload_started
            ],
            "seal_to_delta_seconds": [
                item.delta_received - sealed for item in next_slots if item.delta_received
            ],
            "turnaround_seconds": [
                item.weights_verified - sealed for item in next_slots if item.weights_verified
            ],
        }
        return {
            "round_number": commit.round_number,
            "contribution_count": commit.contribution_count,
            "seal_to_commit_seconds": self._get_commit_seconds(commit),
            **{
                name: summarize_samples(values) | {"count": len(values)}
                for name, values in samples.items()
                if values
            },
        }

    def _compute_goodput(self) -> float:
        """Every slot of an honest host that starts with the run is due."""
        workload = self._workload
        honest_indexes = set(range(len(workload.hosts))).difference(
            workload.list_cheaters(), workload.slow_hosts
        )
        filled_count = sum(index in honest_indexes for _, index in self._final_slots)
        start = self._get_time(self._ledger.open_indexes[1])
        # A round that is only summed again is committed a second time, and delays no host.
        last_index = self._final_rounds[-1].commit.commit_index
        end_index = self._ledger.open_indexes.get(workload.final_round + 1, last_index)
        seconds = self._get_time(end_index) - start
        scheduled_seconds = workload.final_round * self._manifest.policy.round_ms / 1000
        due_count = workload.final_round * len(honest_indexes)
        return filled_count / due_count * min(1, scheduled_seconds / seconds)

    def _measure_rollback(self) -> dict[str, object]:
        ledger = self._ledger
        if not ledger.rollbacks:
            return {}
        if not ledger.dispute_indexes:
            return self._measure_resummation(ledger.rollbacks[0])
        rollback, verdict = ledger.rollbacks[0], ledger.verdicts[0]
        convicted = self._get_time(rollback.log_index)
        rederived = self._get_time(self._final_rounds[-1].commit.commit_index)
        return {
            "dispute_seconds": convicted - self._get_time(ledger.dispute_indexes[0]),
            "exchange_count": verdict.exchange_count,
            "witness_bytes": sum(len(proof.witness) for proof in verdict.fraud_proofs),
            "verdict_bytes": len(encode(verdict)),
            "verdict_reexecutions": [item.reexecution is not None for item in ledger.verdicts],
            "rollback_rounds": len(rollback.abandoned),
            "rollback_seconds": rederived - convicted,
        }

    def _measure_resummation(self, rollback: Rollback) -> dict[str, object]:
        ledger, convicted = self._ledger, self._get_time(rollback.log_index)
        open_round = rollback.first_round + len(rollback.abandoned)
        recommitted = max(
            self._get_time(commit.commit_index)
            for commit in ledger.commits.values()
            if commit.round_number < open_round
        )
        opened, next_opened = (self._get_time(ledger.open_indexes[open_round + i]) for i in (0, 1))
        seal_indexes = {
            commit.seal_index
            for commit in ledger.commits.values()
            if commit.round_number < open_round and commit.seal_index > rollback.log_index
        }
        return {
            "rollback_rounds": len(rollback.abandoned),
            "rollback_seconds": recommitted - convicted,
            "rollback_phases": self._timeline.measure_rollback(
                seal_indexes, convicted, recommitted
            ),
            "conviction_seconds_into_round": convicted - opened,
            "next_round_late_seconds": next_opened - opened - self._manifest.policy.round_ms / 1000,
        }

    def _measure_late_joiners(self) -> dict[str, object]:
        slots = [item for item in self._slots if item.slot.host_index >= len(self._workload.hosts)]
        if not slots:
            return {}
        verified = min(filter(None, (item.weights_verified for item in slots)), default=None)
        return {
            "late_join_seconds": verified and verified - min(item.started for item in slots),
            "late_join_rounds": [item.slot.round_number for item in slots if item.accepted],
        }

    def _find_violations(self) -> Iterator[str]:
        last_round = self._workload.final_round
        unchecked_stripes = set(range(self._manifest.recipe.stripe_count))
        for record in self._records:
            if record.ledger.final_rounds[:last_round] != self._final_rounds:
                yield "two machines saw different final rounds"
            unchecked_stripes -= record.wrong_rounds.keys()
            for stripe_index, round_numbers in record.wrong_rounds.items():
                if round_numbers:
                    yield f"stripe {stripe_index} is wrong in rounds {round_numbers}"
        if unchecked_stripes:
            yield f"no record checks stripes {sorted(unchecked_stripes)}"
        cheaters = self._workload.list_cheaters()
        if self._ledger.convicted_indexes != cheaters:
            yield f"participants {self._ledger.convicted_indexes} are convicted, not {cheaters}"
        for slot in (item.slot for item in self._slots if item.accepted):
            key = slot.round_number, slot.host_index
            is_promised = slot.round_number <= last_round and slot.host_index not in cheaters
            if is_promised and key not in self._final_slots:
                yield f"round {slot.round_number} lost the accepted slot of host {slot.host_index}"
