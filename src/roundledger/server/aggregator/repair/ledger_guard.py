"""Keeps a ledger that contradicts stored final rounds from replacing them.

If all replicas start on empty directories, as after a failed mount, they start the run again from
round 1. The aggregators and the archive may then hold the only copies of the real rounds.
"""

import asyncio
from contextlib import suppress

from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.problems import ProblemRegistry

# A new run starts after this long without the archive. The archiver checks each round again.
ARCHIVE_TIMEOUT_MS = 2_000


class LedgerContradictionError(VerificationError):
    """Stored final data belongs to another history than the replicas' ledger."""


class LedgerGuard:
    def __init__(self, store: StripeStore, problems: ProblemRegistry) -> None:
        self._store = store
        self._problems = problems
        self.is_contradicted = False

    async def check_history(self, recent_round: int) -> None:
        """Raise unless the ledger extends the last stored final round, which is near that round."""
        store, ledger = self._store, self._store.ledger
        last_round, holder = await store.history.find_last_round(recent_round), "this disk"
        if store.archive and not last_round and not ledger.state.final_round:
            with suppress(TimeoutError, UnavailableError):
                async with asyncio.timeout(ARCHIVE_TIMEOUT_MS / 1000):
                    if await store.archive.find_index(1):
                        last_round, holder = 1, "the archive"
        await ledger.synchronize()
        if last_round > ledger.state.final_round:
            raise self._build_error(
                f"{holder} has final round {last_round}, but the replicas' ledger ends at "
                f"final_round={ledger.state.final_round}",
                holder,
                last_round,
            )
        if last_round and (index := await store.history.find_index(last_round)):
            commit = store.stripe.extract_commit(await ledger.fetch_commit(last_round))
            self.require_agreement(index.commit, commit, holder)
        self.is_contradicted = False
        self._problems.clear_problem("ledger_contradiction", subject=store.stripe.directory)

    def require_agreement(self, stored: StripeCommit, logged: StripeCommit, holder: str) -> None:
        number = stored.round_number
        if number == logged.round_number and stored.contradicts(logged):
            raise self._build_error(
                f"{holder} has another final round {number} than the replicas' ledger",
                holder,
                number,
            )

    def _build_error(
        self, description: str, holder: str, round_number: int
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
            "ledger_contradiction", message, subject=subject, is_disabling=True
        )
        return LedgerContradictionError(message)
