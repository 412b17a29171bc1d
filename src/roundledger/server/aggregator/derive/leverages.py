"""The leverages of one stripe's updates, from their addition until their round is final."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.training.aggregation import StripeSum
from roundledger.training.leverage import SecondMomentSource, measure_leverages


@dataclass
class _RoundLeverages:
    # Rows are comparable only if the optimizer's denominators are of the same round.
    state_round: int
    # By update digest, so that they outlive a rollback which keeps the update.
    rows: dict[Digest, bytes] = field(default_factory=dict)


class LeverageCache:
    def __init__(self, store: StripeStore) -> None:
        self._store = store
        self._rounds: dict[int, _RoundLeverages] = {}

    def find_rows(self, round_number: int, digests: Sequence[Digest]) -> list[bytes] | None:
        """Return None unless all of `digests` are measured."""
        rows = self._rounds[round_number].rows if round_number in self._rounds else {}
        return [rows[key] for key in digests] if all(key in rows for key in digests) else None

    async def measure_payloads(
        self,
        round_number: int,
        state_round: int,
        state: SecondMomentSource,
        digests: Sequence[Digest],
        payloads: Sequence[Buffer],
        stripe_sum: StripeSum | None = None,
    ) -> list[bytes]:
        """Return the rows of `payloads`, and add those to `stripe_sum` in the same pass."""
        store = self._store
        array = await asyncio.to_thread(
            measure_leverages, store.stripe.recipe, state, payloads, stripe_sum
        )
        for number in [
            number for number in self._rounds if number <= store.ledger.state.final_round
        ]:
            del self._rounds[number]
        measured = self._rounds.get(round_number)
        if measured is None or measured.state_round != state_round:
            measured = self._rounds[round_number] = _RoundLeverages(state_round)
        rows = [row.tobytes() for row in array]
        measured.rows.update(zip(digests, rows, strict=True))
        return rows
