"""Decides when an unarchived round's upload may start, and reports one that is overdue."""

from collections.abc import Iterable

from roundledger.concurrency import get_monotonic_ms
from roundledger.server.aggregator.store.catalog import RoundTask
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.problems import ProblemRegistry

# The node reports `archive_behind` once a round has awaited its upload for both of these.
MIN_REPORTED_LAG_MS = 120_000
REPORTED_LAG_ROUNDS = 4
# With `archive_sums`, a round awaits retention for at most this multiple of the expected time.
# The last rounds of a paused or ended run would otherwise never be archived.
MAX_DEFERRAL_RATIO = 2


class UploadSchedule:
    def __init__(self, store: StripeStore, problems: ProblemRegistry) -> None:
        self._store = store
        self._problems = problems
        # Both by round number: since when it has been deferred, and since when due.
        self._deferral_times: dict[int, int] = {}
        self._due_times: dict[int, int] = {}

    def is_due(self, round_number: int) -> bool:
        """A round that is due stays so until its copy is complete."""
        if round_number not in self._due_times and not self._awaits_retention(round_number):
            self._due_times[round_number] = get_monotonic_ms()
        return round_number in self._due_times

    def review_rounds(self, uncopied_rounds: Iterable[int]) -> None:
        """Call this regularly, with every unarchived round whose copy is incomplete."""
        store, numbers, now_ms = self._store, set(uncopied_rounds), get_monotonic_ms()
        for times in self._deferral_times, self._due_times:
            for number in times.keys() - numbers:
                del times[number]
        if list(filter(self.is_due, sorted(numbers - self._due_times.keys()))):
            store.changes.notify()
        lag_ms = now_ms - min(self._due_times.values(), default=now_ms)
        max_lag_ms = REPORTED_LAG_ROUNDS * store.ledger.state.policy.round_ms
        subject = store.stripe.directory
        if lag_ms > max(MIN_REPORTED_LAG_MS, max_lag_ms):
            message = (
                f"{len(self._due_times)} final rounds of {subject} await their upload, the "
                f"oldest for {lag_ms // 1000} s; the disk fills until the archive catches up"
            )
            self._problems.report_problem("archive_behind", message, subject=subject)
        else:
            self._problems.clear_problem("archive_behind", subject=subject)

    def _awaits_retention(self, round_number: int) -> bool:
        """A short disk opens no further round, so it uploads the updates instead."""
        store, settings = self._store, self._store.stripe.settings
        is_undecided = round_number in store.catalog.get_task_rounds(RoundTask.PRUNE)
        if not (settings.archive_sums and is_undecided and store.space.can_open_round()):
            return False
        now_ms, policy = get_monotonic_ms(), store.ledger.state.policy
        # Coverage audits finalize several rounds at once.
        round_count = (settings.retention_rounds or 0) + policy.audit.coverage_rounds
        start_ms = self._deferral_times.setdefault(round_number, now_ms)
        return now_ms - start_ms < MAX_DEFERRAL_RATIO * round_count * policy.round_ms
