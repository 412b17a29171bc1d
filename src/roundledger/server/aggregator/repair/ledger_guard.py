"""Keeps a ledger that contradicts stored final rounds from replacing them.

If all replicas start on empty directories, as after a failed mount, they start the run again from
round 1. The aggregators and the archive may then hold the only copies of the real rounds. If all
machines start on snapshots, only the archive has the later rounds.
"""

import asyncio
from contextlib import suppress

from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.problems import ProblemRegistry

# A node starts after this long without the archive, and repeats the check meanwhile. After a cold
# start of all nodes, only finality waits for the result.
ARCHIVE_TIMEOUT_MS = 2_000
ARCHIVE_RETRY_DELAY_MS = 500
MAX_ARCHIVE_TIMEOUT_MS = 30_000


class LedgerContradictionError(VerificationError):
    """Stored final data belongs to another history than the replicas' ledger."""


class LedgerGuard:
    def __init__(self, store: StripeStore, problems: ProblemRegistry) -> None:
        self._store = store
        self._problems = problems
        self.is_contradicted = False
        # From the round after the ledger's last final one at the start, until the archive ends.
        self._unchecked_round: int | None = None

    @property
    def is_archive_unchecked(self) -> bool:
        """Whether the archive has, or may have, a round that the ledger lacks."""
        return self.is_contradicted or self._unchecked_round is not None

    async def check_history(self, recent_round: int) -> None:
        """Raise unless the ledger extends the last stored final round, which is near that round.

        If only the archive has a later round, the node reports nothing but still serves `restore`.
        """
        store, ledger = self._store, self._store.ledger
        last_round = await store.history.find_last_round(recent_round)
        await ledger.synchronize()
        self._require_final_round(last_round, "this disk", is_disabling=True)
        if last_round and (index := await store.history.find_index(last_round)):
            await self._require_logged_commit(last_round, index.commit, "this disk")
        self._unchecked_round = ledger.state.final_round + 1
        with suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(ARCHIVE_TIMEOUT_MS / 1000):
                try:
                    await self._check_archive()
                except LedgerContradictionError:
                    if not ledger.state.final_round:
                        raise
                    return
        self.is_contradicted = False
        self._problems.clear_problem("ledger_contradiction", subject=store.stripe.directory)

    async def repeat_archive_check(self) -> None:
        """Return once the archive has answered the question of `check_history`.

        A request from before the archive's return can hang, so each attempt has a timeout.
        """
        timeout_ms = ARCHIVE_TIMEOUT_MS
        while self._unchecked_round:
            await asyncio.sleep(ARCHIVE_RETRY_DELAY_MS / 1000)
            with suppress(TimeoutError, RequestError, VerificationError):
                async with asyncio.timeout(timeout_ms / 1000):
                    await self._check_archive()
            timeout_ms = min(MAX_ARCHIVE_TIMEOUT_MS, timeout_ms + ARCHIVE_RETRY_DELAY_MS)

    async def _check_archive(self) -> None:
        """A snapshot can finalize the rounds that it had committed, so later ones count too."""
        archive, number = self._store.archive, self._unchecked_round
        while archive and number and (index := await archive.find_any_index(number)):
            # The round may have become final and reached the archive since the last barrier.
            await self._store.ledger.synchronize()
            try:
                is_new_ledger = not self._store.ledger.state.final_round
                self._require_final_round(number, "the archive", is_disabling=is_new_ledger)
                await self._require_logged_commit(number, index.commit, "the archive")
            except LedgerContradictionError:
                self._unchecked_round = None
                raise
            number = self._unchecked_round = number + 1
        self._unchecked_round = None

    def _require_final_round(self, round_number: int, holder: str, *, is_disabling: bool) -> None:
        if round_number > (final_round := self._store.ledger.state.final_round):
            raise self._build_error(
                f"{holder} has final round {round_number}, but the replicas' ledger ends at "
                f"{final_round=}",
                holder,
                round_number,
                is_disabling=is_disabling,
            )

    async def _require_logged_commit(
        self, round_number: int, stored: StripeCommit, holder: str
    ) -> None:
        logged = await self._store.ledger.fetch_commit(round_number)
        self.require_agreement(stored, self._store.stripe.extract_commit(logged), holder)

    def require_agreement(self, stored: StripeCommit, logged: StripeCommit, holder: str) -> None:
        number = stored.round_number
        if number == logged.round_number and stored.contradicts(logged):
            raise self._build_error(
                f"{holder} has another final round {number} than the replicas' ledger",
                holder,
                number,
            )

    def _build_error(
        self, description: str, holder: str, round_number: int, *, is_disabling: bool = True
    ) -> LedgerContradictionError:
        advice = "restore this node from a backup that precedes it"
        if holder == "the archive" and (archive := self._store.archive):
            advice = (
                f"stop the aggregators, and move {archive.format_key(round_number, '')} and every "
                "round after the ledger's final_round out of the archive"
            )
        message = (
            f"{description}; start the replicas on their original data directories. To abandon "
            f"that round instead, {advice}"
        )
        self.is_contradicted = True
        subject = self._store.stripe.directory
        self._problems.report_problem(
            "ledger_contradiction", message, subject=subject, is_disabling=is_disabling
        )
        return LedgerContradictionError(message)
