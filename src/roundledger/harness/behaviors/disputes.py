"""Parties that open disputes without cause, or that do not play them by the rules."""

import asyncio
from typing import Annotated, Literal

from msgspec import Meta, structs

from roundledger.harness.behaviors.base import (
    Behavior,
    BehaviorContext,
    RoundRangeBehavior,
    TransportWrapper,
)
from roundledger.harness.behaviors.published import wait_for_round
from roundledger.harness.observer import LedgerObserver
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.disputes import ClaimsAnswer, MoveRequest, QuestionRead
from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.identifiers import (
    ParticipantField,
)
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import RequestT


class AuditHost(RoundRangeBehavior, frozen=True, tag="audit_host"):
    """Audits each contribution of `host_index` of its own accord, once the round is in `phase`."""

    host_index: ParticipantField
    phase: Literal["committed", "final"] = "committed"

    def install_wrappers(self, context: BehaviorContext) -> None:
        observer = context.follow_ledger()
        context.transport = _CurrentTransport(context, observer)

        async def audit_round(round_number: int) -> None:
            """Start again if a rollback got in the way."""
            while True:
                await wait_for_round(observer, round_number, self.phase)
                epoch = observer.state.epoch
                try:
                    await context.audit_contribution(round_number, self.host_index)
                except RequestError:
                    if (await observer.reader.fetch_status()).position.epoch > epoch:
                        continue
                return

        async def audit_rounds() -> None:
            await observer.wait_for_state(
                lambda state: context.participant_index in state.participants
            )
            for round_number in self.iterate_rounds():
                await audit_round(round_number)

        context.jobs.append(audit_rounds)


class _CurrentTransport(TransportWrapper):
    """Keeps the participant from reading an older state than `observer` has seen."""

    def __init__(self, context: BehaviorContext, observer: LedgerObserver) -> None:
        super().__init__(context)
        self._observer = observer

    def edit_message(self, message: RequestT) -> RequestT:
        log_index = self._observer.state.log_index
        if isinstance(message, Read) and message.min_log_index < log_index:
            return structs.replace(message, min_log_index=log_index)
        return message


class StaySilent(Behavior, frozen=True, tag="stay_silent"):
    """Never answers a referee."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = _SilentTransport(context)


class _SilentTransport(TransportWrapper):
    async def intercept_request(self, node_name: str, request: object) -> None:
        if isinstance(request, QuestionRead):
            await asyncio.Event().wait()


class DelayMoves(Behavior, frozen=True, tag="delay_moves"):
    """Holds back each move for `timeout_share` of the move timeout."""

    timeout_share: Annotated[float, Meta(ge=0, le=10)] = 0.9

    def install_wrappers(self, context: BehaviorContext) -> None:
        delay_ms = self.timeout_share * context.run.manifest.policy.move_timeout_ms
        context.transport = _DelayingTransport(context, delay_ms)


class _DelayingTransport(TransportWrapper):
    def __init__(self, context: BehaviorContext, delay_ms: float) -> None:
        super().__init__(context)
        self._delay_ms = delay_ms

    async def intercept_request(self, node_name: str, request: object) -> None:
        if isinstance(request, MoveRequest):
            await asyncio.sleep(self._delay_ms / 1000)


class ContradictCommitment(Behavior, frozen=True, tag="contradict_commitment"):
    """Opens its commitment, and then signs claims about a different trace."""

    def install_wrappers(self, context: BehaviorContext) -> None:
        context.transport = _ContradictingTransport(context)


class _ContradictingTransport(TransportWrapper):
    def edit_message(self, message: RequestT) -> RequestT:
        if isinstance(message, MoveRequest) and isinstance(message.answer, ClaimsAnswer):
            claim = message.answer.claim.body
            digests = tuple(hash_bytes("other-state", digest) for digest in claim.state_digests)
            other_claim = structs.replace(claim, state_digests=digests)
            answer = ClaimsAnswer(self.context.sign_statement(other_claim))
            return structs.replace(message, answer=answer)
        return message
