"""`queued` restarts a client's timeout, so it is true only while transfers are being served."""

from collections import defaultdict

from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.harness.loadtest.history import Call
from roundledger.protocol.replies import QueuedError

MAX_IDLE_QUEUE_SECONDS = 60
# Fewer answers may belong to separate queues, whose transfers the clients have cancelled.
MIN_ANSWER_SECOND_COUNT = 10


class QueueChecker:
    def __init__(self) -> None:
        # Both by endpoint name, in whole seconds: when a node answered `queued`, and when a
        # transfer that then succeeded was in progress.
        self._queued_seconds: defaultdict[str, set[int]] = defaultdict(set)
        self._busy_seconds: defaultdict[str, set[int]] = defaultdict(set)

    def observe_call(self, call: Call) -> None:
        if call.error and call.error.code == QueuedError.code:
            self._queued_seconds[call.endpoint_name].add(int(call.end_seconds))
        elif call.reply and call.bulk and call.bulk.byte_count:
            seconds = range(int(call.start_seconds), int(call.end_seconds) + 1)
            self._busy_seconds[call.endpoint_name].update(seconds)

    def check_queues(self, log: ViolationLog) -> None:
        for name, queued_seconds in self._queued_seconds.items():
            busy_seconds, idle_seconds = self._busy_seconds[name], list[int]()
            for second in sorted(queued_seconds | busy_seconds):
                idle_seconds = [] if second in busy_seconds else [*idle_seconds, second]
                if (
                    len(idle_seconds) >= MIN_ANSWER_SECOND_COUNT
                    and second - idle_seconds[0] > MAX_IDLE_QUEUE_SECONDS
                ):
                    message = f"{name} was queued for {second - idle_seconds[0]} s and never served"
                    log.add_violation(Check.ERROR_MEANING, message)
                    break
