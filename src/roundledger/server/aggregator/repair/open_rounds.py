"""Obtains the updates and deltas of non-final rounds that the ledger names and this disk lacks."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from roundledger.ledger.state import Round
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.history import Finding
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.server.aggregator.derive.deriver import Deriver
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.results import fetch_delta, fetch_struck
from roundledger.server.aggregator.repair.updates import UpdateRestorer
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, RetrySchedule

# An update is accepted once a majority has it, so its relay to this member may still be in flight.
# Repair therefore waits until a round has received nothing for this long.
RELAY_GRACE_MS = 100
ARRIVAL_CHECK_MS = 1_000

# Takes a round and the log index up to which it is repaired.
_Repair = Callable[[Round, int], Awaitable[None]]


async def _attempt_repairs(repairs: Iterable[_Repair], round_: Round, log_index: int) -> list[str]:
    """Return a message per failure."""
    failures = []
    for repair in repairs:
        try:
            await repair(round_, log_index)
        except RECOVERABLE_ERRORS as error:
            failures.append(f"round {round_.round_number}: {error}")
    return failures


class OpenRoundRepairer:
    def __init__(
        self,
        store: StripeStore,
        peers: PeerGroup,
        pacer: BulkPacer,
        deriver: Deriver,
        restorer: UpdateRestorer,
    ) -> None:
        self._store = store
        self._peers = peers
        self._pacer = pacer
        self._deriver = deriver
        self._restorer = restorer
        # The rounds with a delta or a struck update that the group did not supply.
        self._uncopied_rounds: set[int] = set()
        # Struck fakes that only a member or an archive that has not answered can have.
        # They delay no round's finality, but are not lost until every source has answered.
        self._unreachable_digests: set[Digest] = set()
        # The objects of later entries may still arrive without repair.
        self._awaited_log_index = 0
        self._fetch_delta = partial(fetch_delta, store, peers)
        self._segment_retries: RetrySchedule[int] = RetrySchedule(store.stripe.settings)

    def holds_round(self, round_: Round) -> bool:
        """Return whether this disk has everything that a committed round needs to become final."""
        store, commit = self._store, round_.commit
        return (
            commit is not None
            and store.rounds.holds(commit.round_number, commit.results[store.stripe.index].delta)
            and store.holds_updates(round_)
            and not self._list_missing_struck(round_)
        )

    def is_complete(self, round_: Round) -> bool:
        """Return whether this disk has all that the ledger names of a round, and keeps it."""
        store, number = self._store, round_.round_number
        commits = filter(None, (round_.commit, *store.ledger.list_abandoned_commits(number)))
        digests = {commit.results[store.stripe.index].delta for commit in commits}
        digests.update(item.header.update_digest for item in round_.struck.values())
        digests -= store.catalog.irreproducible_digests
        return (
            not self._lacks_updates(round_)
            and all(store.rounds.holds(number, digest) for digest in digests)
            and number not in store.rounds.suspect_rounds
        )

    async def reconcile(self) -> None:
        """Repair one batch of each round, newest first. Storing it causes the next pass."""
        store, ledger = self._store, self._store.ledger
        await self._pacer.wait_for_state_transfers()
        log_index, file_sizes = ledger.state.log_index, self._get_file_sizes()
        await asyncio.sleep(RELAY_GRACE_MS / 1000)
        self._awaited_log_index = log_index
        grown_rounds = dict(self._get_file_sizes().items() - file_sizes.items())
        # Fetching what a slow disk has yet to write would store it twice.
        growing_rounds = grown_rounds.keys() | store.rounds.unwritten_counts.keys()
        newest = ledger.state.rounds.get(ledger.state.last_opened_round)
        if newest and self._peers.is_receiving() and not store.holds_updates(newest):
            # On a full link, a relay takes longer than the grace. If it breaks, nothing is stored.
            growing_rounds |= {newest.round_number}
            loop = asyncio.get_running_loop()
            loop.call_later(ARRIVAL_CHECK_MS / 1000, store.changes.notify_routine)
        failures, fetched_count = [], self._restorer.fetched_count
        for round_ in reversed(list(ledger.state.rounds.values())):
            is_derived = round_.round_number <= self._deriver.get_derived_round()
            if (
                is_derived
                and self._restorer.fetched_count - fetched_count >= store.stripe.batch_count
            ):
                break  # The rounds that the next result needs have the link to themselves.
            repairs: list[_Repair] = [self._copy_group_deltas, self._copy_group_struck]
            if round_.round_number not in growing_rounds:
                repairs.insert(0, self._repair_updates)
            failures += await _attempt_repairs(repairs, round_, log_index)
        self._raise_first_failure(failures)

    async def reconcile_uncopied_rounds(self) -> None:
        """This asks the archive, which can hang, so it runs beside `reconcile`."""
        await self._pacer.wait_for_state_transfers()
        state, failures = self._store.ledger.state, []
        rounds = [
            round_
            for number, round_ in state.rounds.items()
            if number in self._uncopied_rounds and not self.is_complete(round_)
        ]
        self._uncopied_rounds = {round_.round_number for round_ in rounds}
        repairs = self._repair_deltas, self._repair_abandoned_deltas, self._repair_struck
        for round_ in reversed(rounds):
            failures += await _attempt_repairs(repairs, round_, self._awaited_log_index)
        self._raise_first_failure(failures)

    async def repair_segments(self) -> None:
        rounds = self._store.rounds
        await self._segment_retries.attempt_all(
            sorted(rounds.suspect_rounds), rounds.repair_segment
        )

    def _raise_first_failure(self, failures: list[str]) -> None:
        if failures:
            index = self._store.stripe.index
            raise UnavailableError(f"stripe {index} is incomplete in {failures[0]}")

    def _record_uncopied_round(self, number: int) -> None:
        if number not in self._uncopied_rounds:
            self._uncopied_rounds.add(number)
            self._store.changes.notify()

    async def _copy_group_deltas(self, round_: Round, log_index: int) -> None:
        store, number, outage = self._store, round_.round_number, None
        for commit in filter(None, (round_.commit, *store.ledger.list_abandoned_commits(number))):
            digest = commit.results[store.stripe.index].delta
            try:
                if (
                    commit.commit_index <= log_index
                    and digest not in store.catalog.irreproducible_digests
                ):
                    await self._copy_delta(number, digest, self._peers.fetch_object)
            except RequestError as error:
                self._record_uncopied_round(number)
                if not isinstance(error, NotFoundError):
                    outage = error
        if outage:
            raise outage

    async def _copy_group_struck(self, round_: Round, _log_index: int) -> None:
        number = round_.round_number
        try:
            for header, _ in self._list_missing_struck(round_):
                if await self._restorer.copy_batch(number, [header]):
                    self._record_uncopied_round(number)
        except RequestError:
            self._record_uncopied_round(number)
            raise

    def _get_file_sizes(self) -> dict[int, int]:
        rounds = self._store.rounds
        return {number: rounds.get_file_bytes(number) for number in rounds.list_rounds()}

    def _lacks_updates(self, round_: Round) -> bool:
        if round_.phase is Phase.ABANDONED or not round_.contribution_count:
            return False
        holds = self._store.holds_updates if round_.is_sealed else self._store.rounds.holds_accepted
        return not holds(round_)

    async def _repair_updates(self, round_: Round, log_index: int) -> None:
        ledger = self._store.ledger
        if not self._lacks_updates(round_):
            return
        accepted = (
            item.signed_header
            for item in round_.iterate_contributions()
            if item.accept_index <= log_index
        )
        if missing := await self._restorer.copy_batch(round_.round_number, accepted):
            # Peers also lack the updates of a round that they know to be final.
            await ledger.synchronize()
        if missing := [item for item in missing if ledger.state.find_contribution(item.body)]:
            await self._restorer.reexecute_share(missing, self._require_base_weights(missing[0]))

    def _require_base_weights(self, signed_header: SignedHeader) -> tuple[Digest, ...]:
        header = signed_header.body
        if header.slot.round_number > self._deriver.get_derived_round() + 1:
            raise UnavailableError("its re-execution needs the weights of the round before it")
        return self._store.ledger.state.get_stripe_weights(header)

    def _list_missing_struck(
        self, round_: Round, *, includes_unreachable: bool = False
    ) -> list[tuple[SignedHeader, Finding | None]]:
        if not round_.struck:
            return []
        headers = round_.table.decode_headers(round_.table.convert_ids(round_.struck))
        return [
            (header, item.finding)
            for header, item in zip(headers, round_.struck.values(), strict=True)
            if not self._store.rounds.holds(
                round_.round_number, digest := header.body.update_digest
            )
            and digest not in self._store.catalog.irreproducible_digests
            and (includes_unreachable or digest not in self._unreachable_digests)
        ]

    async def _repair_struck(self, round_: Round, _log_index: int) -> None:
        store, outage = self._store, None
        for header, finding in self._list_missing_struck(round_, includes_unreachable=True):
            try:
                await store.store_updates([await fetch_struck(store, self._peers, header)])
                continue
            except NotFoundError:
                is_unreachable = False
            except RequestError as error:
                is_unreachable = True
                if header.body.update_digest in self._unreachable_digests:
                    outage = error
                    continue
            is_lost = await self._restorer.copy_batch(round_.round_number, [header])
            if not (is_lost and finding and round_.round_number in store.ledger.state.rounds):
                continue
            if self._restorer.may_reproduce(header, finding):
                weights = self._require_base_weights(header)
                if await self._restorer.reexecute_struck(header, finding, weights):
                    continue
            if is_unreachable:
                self._unreachable_digests.add(header.body.update_digest)
                store.changes.notify()
            else:
                store.catalog.abandon_part(header.body.update_digest)
        if outage:
            raise outage

    async def _repair_deltas(self, round_: Round, log_index: int) -> None:
        stripe_index, number = self._store.stripe.index, round_.round_number
        if (commit := round_.commit) and commit.commit_index <= log_index:
            try:
                await self._copy_delta(
                    number, commit.results[stripe_index].delta, self._fetch_delta
                )
            except RequestError:
                if self._deriver.get_derived_round() < number:
                    raise
                await self._deriver.rederive_delta(number)

    async def _repair_abandoned_deltas(self, round_: Round, _log_index: int) -> None:
        stripe_index, number = self._store.stripe.index, round_.round_number
        for abandoned in self._store.ledger.list_abandoned_commits(number):
            digest = abandoned.results[stripe_index].delta
            try:
                if digest not in self._store.catalog.irreproducible_digests:
                    await self._copy_delta(number, digest, self._fetch_delta)
            except NotFoundError:
                self._store.catalog.record_lost_part(number, digest)

    async def _copy_delta(
        self, number: int, digest: Digest, fetch: Callable[[int, Digest], Awaitable[bytes]]
    ) -> None:
        store = self._store
        if number > store.ledger.state.final_round and not store.rounds.holds(number, digest):
            delta = store.deltas.get(digest) or await fetch(number, digest)
            await store.store_delta(number, digest, delta)
