"""Checks the weights, deltas and updates that aggregators serve or deny."""

import math

from msgspec.structs import replace

from roundledger.harness.checker.rounds import RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import (
    Check,
    ViolationError,
    ViolationLog,
    require_equal,
    require_fields,
)
from roundledger.harness.loadtest.history import BulkBytes, Call
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.api.stripes import (
    GET_DELTA,
    GET_SUM,
    GET_UPDATES,
    GET_WEIGHTS,
    ByteRange,
    ObjectRead,
    RangeRead,
    UpdatesRead,
)
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import Advisory, Variation
from roundledger.training.layout import get_update_bytes

# By endpoint name: the field of `StripeResult` that names its object.
_RESULT_FIELDS = {
    GET_WEIGHTS.name: "weights",
    GET_DELTA.name: "delta",
    GET_UPDATES.name: "aggregate",
}


class DownloadChecker:
    def __init__(
        self, timeline: Timeline, retention_rounds: int | None, *, archive_sums: bool = False
    ) -> None:
        self._timeline = timeline
        self._archive_sums = archive_sums
        self._retention_rounds = retention_rounds
        # (digest of the bytes, size of the object) of each range that was served.
        self._served_ranges: dict[RangeRead, tuple[Digest, int]] = {}
        # Both by (node name, stripe index, round number) of a committed round: the earliest end of
        # a call that found no updates, and the latest start of one that found no sum.
        self._pruned_seconds: dict[tuple[str, int, int], float] = {}
        self._no_sum_seconds: dict[tuple[str, int, int], float] = {}

    def check_range(
        self, endpoint_name: str, request: RangeRead, reply: ByteRange, bulk: BulkBytes
    ) -> None:
        # A struck update is named by the Merkle root over its stripes.
        is_whole_object = endpoint_name in _RESULT_FIELDS and bulk.byte_count == reply.total_bytes
        if isinstance(request, ObjectRead) and is_whole_object:
            require_fields(Check.IMMUTABLE_OBJECT, bulk, digest=request.digest)
        if isinstance(request, UpdatesRead):
            self._check_updates(request, reply.total_bytes)
        served = (bulk.digest, reply.total_bytes)
        first = self._served_ranges.setdefault(replace(request, max_bytes=bulk.byte_count), served)
        require_equal(Check.IMMUTABLE_OBJECT, "the range's (digest, total_bytes)", served, first)

    def check_not_found(
        self, endpoint_name: str, request: ObjectRead | UpdatesRead, log_index: int
    ) -> None:
        attempt = self._timeline.find_attempt(request.round_number, log_index)
        if (
            attempt is not None
            and endpoint_name in _RESULT_FIELDS
            and attempt.get_phase(log_index) in (Phase.COMMITTED, Phase.FINAL)
            and _has_committed_object(attempt, endpoint_name, request)
            and not (endpoint_name == GET_UPDATES.name and self._may_be_pruned(attempt, log_index))
        ):
            message = f"not_found for an object of committed round {request.round_number}"
            raise ViolationError(Check.ERROR_MEANING, message)

    def observe_not_found(
        self, call: Call, request: ObjectRead | UpdatesRead, log_index: int
    ) -> None:
        attempt = self._timeline.find_attempt(request.round_number, log_index)
        if (
            attempt is None
            or attempt.get_phase(log_index) != Phase.FINAL
            or not _has_committed_object(attempt, GET_UPDATES.name, request)
        ):
            return
        key = call.node_name, request.stripe_index, request.round_number
        if call.endpoint_name == GET_UPDATES.name:
            earliest_seconds = self._pruned_seconds.get(key, math.inf)
            self._pruned_seconds[key] = min(call.end_seconds, earliest_seconds)
        elif call.endpoint_name == GET_SUM.name:
            latest_seconds = self._no_sum_seconds.get(key, -math.inf)
            self._no_sum_seconds[key] = max(call.start_seconds, latest_seconds)

    def check_sums(self, log: ViolationLog) -> None:
        """A node may deny a final round's updates only because their sum has replaced them."""
        for key, start_seconds in self._no_sum_seconds.items():
            if self._pruned_seconds.get(key, math.inf) < start_seconds:
                message = f"{key[0]} has neither the updates nor the sum of round {key[2]}"
                log.add_violation(Check.ERROR_MEANING, message)

    def _may_be_pruned(self, attempt: RoundAttempt, log_index: int) -> bool:
        """An advisory or a variation holds a round, unless it was old enough before that entry."""
        timeline = self._timeline
        holds: list[Advisory | Variation] = [*timeline.advisories, *timeline.variations]
        for item in holds:
            if item.slot.round_number == attempt.round_number:
                log_index = min(log_index, item.log_index - 1)
        final_round = timeline.states[log_index].final.round_number
        return (
            self._retention_rounds is not None
            and attempt.round_number <= final_round - self._retention_rounds
            and all(item.is_reexecuted for item in attempt.slots.values())
            and not any(
                self._needs_final_updates(item, attempt)
                for item in timeline.attempts[attempt.round_number][:-1]
            )
        )

    def _needs_final_updates(self, abandoned: RoundAttempt, final: RoundAttempt) -> bool:
        """With `archive_sums`, replay derives a commit from the sum if it had all its updates."""
        if not (abandoned.commit and self._archive_sums):
            return abandoned.commit is not None
        is_subset = all(abandoned.slots.get(host) is item for host, item in final.slots.items())
        return not is_subset and any(
            abandoned.commit.commit_index < later.open_index < abandoned.abandon_index
            for later in self._timeline.list_final_attempts()[final.round_number :]
        )

    def _check_updates(self, request: UpdatesRead, total_bytes: int) -> None:
        """Only a sealed set is readable, without the uploads that its round did not accept."""
        timeline, round_number = self._timeline, request.round_number
        update_bytes = get_update_bytes(timeline.run.manifest.recipe, request.stripe_index)
        if round_number >= len(timeline.attempts) or not any(
            _has_committed_object(attempt, GET_UPDATES.name, request)
            and total_bytes == len(attempt.slots) * update_bytes
            for attempt in timeline.attempts[round_number]
        ):
            message = (
                f"no commit of round {round_number} names these {total_bytes} bytes of updates"
            )
            raise ViolationError(Check.IMMUTABLE_OBJECT, message)


def _has_committed_object(
    attempt: RoundAttempt, endpoint_name: str, request: ObjectRead | UpdatesRead
) -> bool:
    if isinstance(request, UpdatesRead) and request.seal_index not in (None, attempt.seal_index):
        return False
    result = attempt.commit and attempt.commit.results[request.stripe_index]
    return result is not None and request.digest == getattr(result, _RESULT_FIELDS[endpoint_name])
