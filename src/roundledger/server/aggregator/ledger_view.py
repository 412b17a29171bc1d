"""What the aggregator asks of the ledger, including about rounds that are already final."""

import math
from bisect import bisect_left
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import combinations
from typing import NamedTuple, Protocol, TypeVar

from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.ledger.admission import Admission
from roundledger.ledger.state import Round
from roundledger.ledger.transition import Outcome
from roundledger.protocol.api.reads import (
    GET_ROUND,
    LIST_ROUNDS,
    RoundRead,
    RoundReply,
    RoundsRead,
    RoundsReply,
    RoundSummary,
)
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import Commit, Seal
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole, ReplyT, RequestT
from roundledger.protocol.signatures import verify_signature
from roundledger.server.caching import LruCache, SingleFlight
from roundledger.server.follower import CALL_TIMEOUT_MS, LedgerFollower
from roundledger.server.node import NodeContext
from roundledger.server.waiting import ChangeNotifier

ValueT = TypeVar("ValueT")

MAX_CACHED_FINAL_ROUNDS = 8
MAX_CONCURRENT_ROUND_READS = 128
# How long a request waits for an entry that its sender has already seen.
CATCH_UP_WAIT_MS = 1_000
# How long a read of the final history waits for two replicas before it asks a further one.
HEDGE_DELAY_MS = 250


class SealIdentity(Protocol):
    @property
    def round_number(self) -> int: ...

    @property
    def seal_index(self) -> int: ...


class RoundContent(NamedTuple):
    commit: CommittedRound
    # In order of host index.
    headers: tuple[SignedHeader, ...]
    base_digest: Digest
    # None if the base is the round's parent or the initial weights.
    base_commit: CommittedRound | None
    struck_headers: tuple[SignedHeader, ...]

    def list_update_digests(self) -> list[Digest]:
        return [header.body.update_digest for header in self.headers]

    def find_header(self, host_index: ParticipantIndex) -> SignedHeader | None:
        index = bisect_left(self.headers, host_index, key=lambda item: item.body.slot.host_index)
        if index < len(self.headers) and self.headers[index].body.slot.host_index == host_index:
            return self.headers[index]
        return None

    def judge_header(self, header: Header) -> Admission:
        if header.slot.base_digest != self.base_digest:
            return Admission.STALE_BASE
        if (accepted := self.find_header(header.slot.host_index)) is None:
            return Admission.ROUND_CLOSED
        if accepted.body.executor_index != header.executor_index:
            return Admission.SLOT_FILLED
        return Admission.ACCEPTED if accepted.body == header else Admission.EQUIVOCATION


def _require_commit(summary: RoundSummary, round_number: int) -> CommittedRound:
    if summary.commit is None or summary.commit.round_number != round_number:
        raise UnavailableError(f"a replica has no commit for final round {round_number}")
    return summary.commit


class LedgerView(LedgerFollower):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context, NodeRole.AGGREGATOR)
        # Both by round number. An entry of the first is stale if its commit was abandoned.
        self._non_final_rounds: dict[int, RoundContent] = {}
        self._final_rounds: LruCache[int, RoundContent] = LruCache(MAX_CACHED_FINAL_ROUNDS)
        self._round_reads: SingleFlight[int, RoundContent] = SingleFlight(
            MAX_CONCURRENT_ROUND_READS
        )
        self._agreeing_names: tuple[str, ...] = ()
        # The monotonic time of the latest seal or commit.
        self.round_closed_ms = -math.inf
        self.entry_listeners.append(self._observe_entry)
        self.reset_listeners.append(self._non_final_rounds.clear)

    async def require_current(self, min_log_index: int) -> None:
        """Raise `UnavailableError` unless this node follows the ledger and has `min_log_index`."""
        if not self.is_current:
            raise UnavailableError("this aggregator has lost contact with the replicas")
        await self.wait_for_index(min_log_index, CATCH_UP_WAIT_MS)

    def require_final_round(self) -> int:
        """For a caller that lists all final rounds, which a wrong number would make endless."""
        state = self.state
        if state.final_round > state.head_round:
            raise UnavailableError(f"final_round={state.final_round} exceeds head_round")
        return state.final_round

    def has_wrong_signature(self, header: SignedHeader) -> bool:
        """Return whether no enrolled executor signed `header`."""
        if executor := self.state.participants.get(header.body.executor_index):
            with suppress(VerificationError):
                verify_signature(self.state.run_id, header, executor.public_key)
                return False
        return True

    def forget_round(self, round_number: int) -> None:
        """Drop the cached content of a round, in case a wrong value in it caused a failure."""
        self._final_rounds.discard(round_number)
        self._non_final_rounds.pop(round_number, None)

    def is_abandoned(self, seal: SealIdentity) -> bool:
        return any(
            rollback.log_index > seal.seal_index and rollback.first_round <= seal.round_number
            for rollback in self.state.rollbacks
        )

    def list_abandoned_commits(self, round_number: int) -> list[CommittedRound]:
        return [
            commit
            for rollback in self.state.rollbacks
            for commit in rollback.abandoned
            if commit.round_number == round_number
        ]

    def list_abandoned_branch(self, seal: SealIdentity) -> list[CommittedRound]:
        """Return the abandoned commits that lead from the current lineage to that of `seal`."""
        branch: list[CommittedRound] = []
        candidates = self.list_abandoned_commits(seal.round_number)
        commit = next((item for item in candidates if item.seal_index == seal.seal_index), None)
        while commit:
            branch.insert(0, commit)
            commit = self.find_abandoned_parent(commit.round_number, commit.parent_digest)
        return branch

    def find_abandoned_parent(self, round_number: int, digest: Digest) -> CommittedRound | None:
        """Return an abandoned commit of the round before `round_number` with those weights."""
        for commit in self.list_abandoned_commits(round_number - 1):
            if self.state.build_checkpoint(commit).compute_weights_digest() == digest:
                return commit
        return None

    def find_commit(self, round_number: int) -> CommittedRound | None:
        """Return a round's commit if the state holds it: from the latest final round on."""
        if round_number == self.state.final_round:
            return self.state.final_commit
        round_ = self.state.rounds.get(RoundNumber(round_number))
        return round_.commit if round_ else None

    async def fetch_commit(self, round_number: int) -> CommittedRound:
        """Like `fetch_round`, without the headers, which cost a replica a scan of its log."""
        if commit := self.find_commit(round_number):
            return commit
        if round_number > self.state.final_round or self._final_rounds.get(round_number):
            return (await self.fetch_round(round_number)).commit

        def extract_commit(reply: RoundsReply) -> CommittedRound:
            if not reply.rounds:
                raise UnavailableError(f"a replica did not list round {round_number}")
            return _require_commit(reply.rounds[0], round_number)

        request = RoundsRead(round_number, max_count=1, min_log_index=self.state.log_index)
        return await self.read_confirmed(LIST_ROUNDS, request, extract_commit)

    async def read_confirmed(
        self,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        extract_value: Callable[[ReplyT], ValueT],
    ) -> ValueT:
        """Return a value of the final history on which two replicas agree, if the run has two.

        Until its next state check, a replica with a wrong value can finalize other contributions.
        """
        if len(self._replica_names) == 1 or not self._is_anchored:
            return extract_value(await self.call_replica(endpoint, request))
        values: dict[str, ValueT] = {}
        failures: list[str] = []
        replies = ChangeNotifier()

        async def ask_replica(name: str) -> None:
            try:
                reply = await self._calls.call(name, endpoint, request, timeout_ms=CALL_TIMEOUT_MS)
                values[name] = extract_value(reply)
            except RequestError as error:
                failures.append(str(error))
            replies.notify()

        def find_agreement() -> tuple[str, str] | None:
            pairs = combinations(values, 2)
            return next(
                ((one, other) for one, other in pairs if values[one] == values[other]), None
            )

        def is_decided(asked_count: int) -> bool:
            return bool(find_agreement()) or len(values) + len(failures) == asked_count

        # A silent replica delays only the first read, and only until the next one is asked.
        names = dict.fromkeys([*self._agreeing_names, *self._rank_replicas(), *self._replica_names])
        async with TaskScope() as scope:
            for count, name in enumerate(names, 1):
                scope.create_task(ask_replica(name))
                timeout_ms = None if count == len(names) else HEDGE_DELAY_MS
                if count > 1:
                    await replies.wait_until(partial(is_decided, count), timeout_ms)
                if agreeing_names := find_agreement():
                    self._agreeing_names = agreeing_names
                    return values[agreeing_names[0]]
        raise UnavailableError(f"no two replicas agree on {endpoint.name}: {'; '.join(failures)}")

    async def fetch_struck_headers(self, round_number: int) -> tuple[SignedHeader, ...]:
        """Return those of a committed round. Only rounds near a rollback can have any."""
        bound = self.state.policy.history_bound
        if any(abs(round_number - item.first_round) <= bound for item in self.state.rollbacks):
            return (await self.fetch_round(round_number)).struck_headers
        return ()

    async def fetch_base_weights(self, content: RoundContent) -> tuple[Digest, ...]:
        """Return the per-stripe digests of the weights on which a round's hosts computed."""
        base, parent_round = content.base_commit, content.commit.round_number - 1
        if base is None and parent_round:
            base = await self.fetch_commit(parent_round)
        return self.state.build_checkpoint(base).stripe_weights

    async def fetch_round(self, round_number: int) -> RoundContent:
        """Return a committed round of the current lineage, or raise `NotFoundError`."""
        if round_number <= self.state.final_round:
            return self._final_rounds.get(round_number) or await self._round_reads.compute(
                round_number, lambda: self._read_final_round(round_number)
            )
        round_ = self.state.rounds.get(RoundNumber(round_number))
        if round_ is None or round_.commit is None:
            raise NotFoundError(f"round {round_number} is not committed")
        return self._capture_round(round_, round_.commit)

    def _capture_round(self, round_: Round, commit: CommittedRound) -> RoundContent:
        content = self._non_final_rounds.get(round_.round_number)
        if (
            content is None
            or content.commit is not commit
            or len(content.struck_headers) != len(round_.struck)
        ):
            content = RoundContent(
                commit,
                tuple(round_.list_ordered_headers()),
                round_.base_digest,
                round_.base.commit,
                tuple(item.signed_header for item in round_.struck.values()),
            )
            self._non_final_rounds[round_.round_number] = content
        return content

    def _observe_entry(self, outcome: Outcome) -> None:
        """Keep a round's headers, which the state drops when the round becomes final."""
        if isinstance(outcome.command, Seal | Commit):
            self.round_closed_ms = get_monotonic_ms()
        head = self.state.rounds.get(self.state.head_round)
        if isinstance(outcome.command, Commit) and head and head.commit:
            self._capture_round(head, head.commit)
        if outcome.final_round:
            round_number = outcome.final_round.commit.round_number
            content = self._non_final_rounds.pop(round_number, None)
            if content and len(content.struck_headers) == len(outcome.final_round.struck):
                self._final_rounds.put(round_number, content)

    async def _read_final_round(self, round_number: int) -> RoundContent:
        def extract_content(reply: RoundReply) -> RoundContent:
            content = RoundContent(
                _require_commit(reply.summary, round_number),
                reply.headers,
                reply.summary.base_digest,
                reply.base_commit,
                tuple(item.header for item in reply.struck),
            )
            is_other_commit = self.find_commit(round_number) not in (None, content.commit)
            if is_other_commit or len(content.headers) != content.commit.contribution_count:
                raise UnavailableError(
                    f"a replica has other content for final round {round_number}"
                )
            return content

        request = RoundRead(RoundNumber(round_number), min_log_index=self.state.log_index)
        content = await self.read_confirmed(GET_ROUND, request, extract_content)
        return self._final_rounds.put(round_number, content)
