"""Lets a move end without a round that its group has lost. See journal/moves-with-lost-rounds.md.

The sources then delete their copies. Each of them must therefore have listed what it has left of
the round, and the target must have all of that.
"""

from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.digests import Digest
from roundledger.protocol.groups import Move, format_aggregator_names
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.endpoints import FETCH_INVENTORY, IndexRequest
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.final_rounds import MIN_ATTEMPT_COUNT, FinalRoundRepairer
from roundledger.server.aggregator.repair.parities import fetch_copy, restore_parity
from roundledger.server.aggregator.repair.queue import Repair, RepairPriority
from roundledger.server.aggregator.store.round_inventory import RoundInventory, read_inventory
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.server.aggregator.tasks import RetrySchedule

# The peer reads the whole round.
INVENTORY_WORK_MS = 120_000


class SharedLossChecker:
    def __init__(
        self, store: StripeStore, peers: PeerGroup, final_rounds: FinalRoundRepairer
    ) -> None:
        self._store = store
        self._peers = peers
        self._final_rounds = final_rounds
        # By round number: the move's phase at the check, and the objects in the upload segment.
        self._confirmations: dict[int, tuple[Move, list[Digest]]] = {}
        retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)
        self.repair = Repair(RepairPriority.NORMAL, self._list_rounds, self._check_round, retries)

    def is_confirmed(self, number: int) -> bool:
        """Return whether the release of the move's sources deletes no last part of the round."""
        move, digests = self._confirmations.get(number, (None, []))
        if move is None or move != self._peers.own_move:
            return False
        return all(self._store.rounds.holds(number, digest) for digest in digests)

    def _list_rounds(self) -> list[int]:
        if (move := self._peers.own_move) is None:
            self._confirmations.clear()
            return []
        return [
            number
            for number, failure in self._final_rounds.failures.items()
            if number <= move.required_round
            and (
                failure.attempt_count >= MIN_ATTEMPT_COUNT
                or self._store.catalog.is_irreparable(number)
            )
            and not self.is_confirmed(number)
        ]

    async def _check_round(self, number: int) -> None:
        store, peers = self._store, self._peers
        if (move := peers.own_move) is None:
            return
        commit = store.stripe.extract_commit(await store.ledger.fetch_commit(number))
        inventories = await self._fetch_inventories(commit, move)
        async with store.history.lock_round(number):
            if not store.catalog.is_incomplete(number):
                return
            own = await read_inventory(store, commit)
            for name, inventory in inventories.items():
                if not own.includes_parts(inventory):
                    await self._copy_parts(commit, name, inventory, own)
                    own = await read_inventory(store, commit)
                if not own.includes_parts(inventory):
                    raise UnavailableError(f"{name} has further parts of round {number}")
            self._confirmations[number] = move, store.rounds.list_digests(number)
        store.changes.notify()

    async def _fetch_inventories(
        self, commit: StripeCommit, move: Move
    ) -> dict[str, RoundInventory]:
        """Raise `UnavailableError` if a source is silent, or if a peer has all updates."""
        peers, inventories = self._peers, {}
        indexes = peers.group.member_indexes[move.position], *move.leaving_indexes
        request = IndexRequest(self._store.stripe.index, RoundNumber(commit.round_number))
        for name in peers.peer_names:
            try:
                reply = await peers.call(name, FETCH_INVENTORY, request, work_ms=INVENTORY_WORK_MS)
            except UnavailableError:
                if name in format_aggregator_names(indexes):
                    raise
                continue
            if not reply.inventory or len(reply.inventory.update_indexes) == commit.update_count:
                raise UnavailableError(f"{name} can supply round {commit.round_number}")
            inventories[name] = reply.inventory
        peers.require_conclusive(inventories)
        return inventories

    async def _copy_parts(
        self, commit: StripeCommit, name: str, inventory: RoundInventory, own: RoundInventory
    ) -> None:
        """A sum needs no copy here, because it lets the usual repair settle the round."""
        store, peers, number = self._store, self._peers, commit.round_number
        for digest in sorted(set(inventory.delta_digests).difference(own.delta_digests)):
            delta = await peers.download_object(number, digest, name)
            await store.store_delta(number, digest, delta)
        struck_digests = set(inventory.struck_digests).difference(own.struck_digests)
        for header in await store.ledger.fetch_struck_headers(number):
            if header.body.update_digest in struck_digests:
                await store.store_updates(await peers.fetch_updates(name, store.stripe, [header]))
        headers = (await store.ledger.fetch_round(number)).headers
        for index in sorted(set(inventory.update_indexes).difference(own.update_indexes)):
            if found := await peers.fetch_updates(name, store.stripe, [headers[index]]):
                await store.store_updates(found)
            else:
                await self._copy_payload(commit, name, index)
        if inventory.has_parity:
            await restore_parity(store, peers, number)

    async def _copy_payload(self, commit: StripeCommit, name: str, update_index: int) -> None:
        """A final file has no proofs, so this goes where only the round's sum can admit it."""
        store, number, size = self._store, commit.round_number, self._store.stripe.payload_bytes
        if (payload := await fetch_copy(store, self._peers, number, update_index)) is None:
            fields = store.stripe.index, RoundNumber(number), commit.result.aggregate
            offset = update_index * size
            request = UpdatesRead(*fields, commit.seal_index, offset=offset, max_bytes=size)
            payload = (await self._peers.call(name, GET_UPDATES, request)).data
        if len(payload) != size:
            raise UnavailableError(f"{name} sent {len(payload)} bytes of an update, not {size}")
        store.space.allocate_bytes(size, SpaceUse.OLDEST_ROUND)
        await store.history.write_kept_update(number, update_index, payload)
