"""Bounds `in_progress`, which keeps a client waiting beyond its retry timeout."""

from collections import defaultdict

from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationError
from roundledger.harness.loadtest.history import Call
from roundledger.protocol.api.stripes import GET_WEIGHTS, ObjectRead
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import InProgressError

MAX_REBUILD_SECONDS = 600


class RebuildChecker:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        # By (client name, node name, digest): the end of the first of consecutive such answers.
        self._first_seconds: dict[tuple[str, str, Digest], float] = {}
        # By node name: the weights that it has been rebuilding, each of which may delay the others.
        self._digests: defaultdict[str, set[Digest]] = defaultdict(set)

    def check_call(self, call: Call, request: object) -> None:
        """Take each client's calls in the order of their ends."""
        is_in_progress = call.error is not None and call.error.code == InProgressError.code
        if not (call.endpoint_name == GET_WEIGHTS.name and isinstance(request, ObjectRead)):
            if is_in_progress:
                raise ViolationError(Check.ERROR_MEANING, "in_progress for no download of weights")
            return
        key = call.client_name, call.node_name, request.digest
        if not is_in_progress:
            if call.reply or call.error:  # A cancelled call says nothing about the node.
                self._first_seconds.pop(key, None)
            return
        if not self._is_committed(request):
            raise ViolationError(Check.ERROR_MEANING, "in_progress for weights of no commit")
        digests = self._digests[call.node_name]
        digests.add(request.digest)
        seconds = call.start_seconds - self._first_seconds.setdefault(key, call.end_seconds)
        if seconds > MAX_REBUILD_SECONDS * len(digests):
            message = f"in_progress for {seconds:.0f} s, with {len(digests)} rebuilds"
            raise ViolationError(Check.PROGRESS, message)

    def _is_committed(self, request: ObjectRead) -> bool:
        attempts, index = self._timeline.attempts, request.stripe_index
        return request.round_number < len(attempts) and any(
            attempt.checkpoint.stripe_weights[index : index + 1] == (request.digest,)
            for attempt in attempts[request.round_number]
            if attempt.commit or not attempt.round_number
        )
