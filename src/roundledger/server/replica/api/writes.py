"""Requests of participants and the owner that add to the ledger.

The replica that receives a request verifies it and judges it behind a read barrier. A refusal is
therefore never based on stale state, and a refused or repeated request logs nothing.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext
from functools import partial

from roundledger.ledger import disputes, invites
from roundledger.ledger.audits.rechecks import can_request_recheck
from roundledger.ledger.certification import build_final_slot
from roundledger.ledger.games import find_unchallenged_fake
from roundledger.ledger.order_effects import needs_entry
from roundledger.ledger.state import ChallengeLimitError, RejectedCommandError
from roundledger.ledger.takedowns import check_pending_rechecks, has_current_exclusions
from roundledger.protocol import entries
from roundledger.protocol.api import participation
from roundledger.protocol.api.common import Reply
from roundledger.protocol.api.nodes import ProposeReply, ProposeRequest
from roundledger.protocol.audits import Challenge
from roundledger.protocol.checksums import verify_checksum
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.draws import RequestRechecks
from roundledger.protocol.enrollment import Enrollment, is_indexed_invite_of_parent
from roundledger.protocol.entries import Command
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.games import OpenLateGame
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import Run
from roundledger.protocol.order_authorization import normalize_order, verify_authorization
from roundledger.protocol.orders import AddReferee, AmendTraining, Order, RemoveData, Retire
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed
from roundledger.server.caching import SingleFlight
from roundledger.server.fair_queues import FairSemaphore
from roundledger.server.key_limits import KeyLimiter, TrackedRequest
from roundledger.server.polls import Pacer
from roundledger.server.referee_orders import verify_key_generation
from roundledger.server.replica.api.permissions import check_proposer
from roundledger.server.replica.api.proposal_batches import ProposalBatches
from roundledger.server.replica.api.stored_datasets import check_stored_dataset
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.leader.entry_checks import SignatureCache
from roundledger.server.replica.leader.final_audits import build_reader_rechecks
from roundledger.server.replica.peer_api import LEADER_PROPOSE, PEER_TIMEOUT_MS
from roundledger.server.replica.request_checks import check_request
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.final_rounds import FinalRounds
from roundledger.server.replica.state.voided_passes import VoidedPasses

VERIFICATIONS_PER_ITERATION = 32
# Each is an entry on every node. Thousands at once would delay the entries of the open round.
MAX_CONCURRENT_ENROLLMENTS = 512
# They keep their turn after their clients have timed out. One address gets half of them.
MAX_QUEUED_ENROLLMENTS = 32_768
# A command is built again if another entry got in before it and the ledger rejected it.
MAX_PROPOSAL_ATTEMPTS = 3
CHALLENGE_RETRY_MS = 1_000


class WriteService:
    def __init__(
        self,
        run: Run,
        cluster: Cluster,
        applier: Applier,
        signatures: SignatureCache,
        final_rounds: FinalRounds,
        voided_passes: VoidedPasses,
        batches: ProposalBatches,
    ) -> None:
        self._run = run
        self._batches = batches
        self._cluster = cluster
        self._applier = applier
        self._state = applier.state
        self._signatures = signatures
        self._final_rounds = final_rounds
        self._voided_passes = voided_passes
        self._pacer = Pacer(VERIFICATIONS_PER_ITERATION)
        self._enrollment_permits = FairSemaphore(MAX_CONCURRENT_ENROLLMENTS)
        self._enrollments: SingleFlight[Enrollment, ParticipantIndex] = SingleFlight(
            MAX_QUEUED_ENROLLMENTS
        )
        self._limiter = KeyLimiter(lambda: self._state.position)
        invites = cluster.context.inherited_invites.values()
        self._inherited_orders = [item.probation_order for item in invites if item.probation_order]
        self._inherited_orders += cluster.context.initial_orders
        self._inheritance_lock = asyncio.Lock()

    async def enroll(self, request: participation.EnrollRequest) -> participation.EnrollReply:
        """Clients time out in a crowd and try again, so an attempt joins an equal, earlier one."""
        enrollment, invite = request.enrollment, request.enrollment.invite.body
        async with self._limiter.track_request(invite.invite_id or invite.fixed_index) as tracked:
            await self._pacer.wait_for_turn()
            if enrollment not in self._enrollments:
                self._signatures.verify_command(entries.Enroll(enrollment))
            log_enrollment = partial(self._log_enrollment, enrollment, tracked)
            index = await self._enrollments.compute(enrollment, log_enrollment)
            return participation.EnrollReply(self._state.position, index)

    async def _log_enrollment(
        self, enrollment: Enrollment, tracked: TrackedRequest
    ) -> ParticipantIndex:
        state, invite = self._state, enrollment.invite.body

        def is_enrolled() -> bool:
            index = invites.find_enrolled_index(state, invite)
            key = None if index is None else state.participants[index].public_key
            return key == enrollment.public_key

        async def build_command() -> Command | None:
            if is_enrolled():
                return None
            invites.check_enrollment(state, enrollment)
            is_inherited = is_indexed_invite_of_parent(self._run, enrollment.invite)
            if is_inherited and not invites.admits_parent_index(state, invite.participant_index):
                raise RejectedCommandError(
                    f"the invite of participant {invite.name} has ended with an earlier run"
                )
            return entries.Enroll(enrollment)

        async with nullcontext() if is_enrolled() else self._enrollment_permits:
            await self.log_inherited_orders()
            await self.submit_command(build_command, tracked)
        index = invites.find_enrolled_index(state, invite)
        assert index is not None
        return index

    async def submit_order(self, request: participation.OrderRequest) -> Reply:
        authorized = normalize_order(request.order, request.authorization)
        order = Signed(authorized.body, authorized.signature)
        command = entries.ApplyOrder(order)

        async def build_command() -> Command | None:
            if isinstance(order.body.action, RemoveData):
                await self._recheck_readers(order.body.action)
            if not needs_entry(self._state, order):
                return None
            verify_authorization(self._run, authorized)
            check_request(self._state, command, self._cluster.context.node_urls)
            if isinstance(action := order.body.action, AddReferee):
                try:
                    verify_key_generation(action, self._cluster.context.key_generation)
                except ConfigurationError as error:
                    raise RejectedCommandError(str(error)) from error
            elif isinstance(action, AmendTraining) and (dataset := action.change.dataset):
                names = self._state.nodes.list_names(NodeRole.AGGREGATOR)
                await check_stored_dataset(self._cluster.context.transport, names, dataset.spec)
            elif isinstance(action, RemoveData):
                await self._voided_passes.wait_until_current()
                due_slots = self._voided_passes.list_due_readers(action)
                check_pending_rechecks(self._state, action, due_slots)
                if self._voided_passes.may_void_more():
                    raise RejectedCommandError(
                        "a pending verdict can void passes, whose rechecks would need the data; "
                        "try again later"
                    )
            elif isinstance(action, Retire) and self._state.rules.rechecks_final_work:
                await self._voided_passes.wait_until_current()
                if any(self._voided_passes.iterate_due_rechecks()):
                    raise RejectedCommandError(
                        "a recheck is due; try again once a referee has settled it"
                    )
            return command

        async with self._limiter.track_request(None) as tracked:
            await self.verify_signatures(command)
            await self.log_inherited_orders()
            return await self.submit_command(build_command, tracked)

    async def log_inherited_orders(self) -> None:
        """They have the lowest numbers, so any other order would supersede them."""
        if not any(map(self._is_order_due, self._inherited_orders)):
            return
        async with self._inheritance_lock:  # Otherwise each enrollment would send every order.
            for order in filter(self._is_order_due, self._inherited_orders):
                await self._propose(entries.ApplyOrder(order))

    def _is_order_due(self, order: Signed[Order]) -> bool:
        applied = self._state.orders
        return not applied or applied[-1].body.sequence_number < order.body.sequence_number

    async def submit_challenge(self, request: participation.ChallengeRequest) -> Reply:
        challenge, header = request.challenge, request.challenge.body.header.body

        async def build_command() -> Command | None:
            await self.verify_signatures(entries.OpenDispute(challenge, None))
            if self._can_open_late_game(challenge.body):
                return OpenLateGame(challenge)
            final_slot = None
            try:
                final_slot = await self.load_final_slot(header)
                await self._check_exclusions(challenge.body.header)
                command = entries.OpenDispute(challenge, final_slot)
                check_request(self._state, command, self._cluster.context.node_urls)
            except RejectedCommandError as error:
                if self._is_open_or_settled(challenge.body, final_slot is not None):
                    return None
                if final_slot is None and self._state.find_contribution(header) is None:
                    # A rollback can remove a header, and a later one can restore its base.
                    raise NotFoundError(str(error)) from error
                raise
            return command

        async with self._limiter.track_request(challenge.body.challenger_index) as tracked:
            return await self.submit_command(build_command, tracked)

    async def forward_proposal(self, request: ProposeRequest) -> ProposeReply:
        """Log a node's command. A verdict that finality has overtaken still needs its advisory."""
        check_proposer(request.command)
        if isinstance(request.command, RequestRechecks):
            try:
                await self._check_rechecks(request.command)
            except RejectedCommandError as error:
                return ProposeReply(self._state.position, str(error))
        if isinstance(request.command, entries.RecordVerdict):
            return await self._propose_verdict(request, request.command.verdict)
        return await self._cluster.call_leader(LEADER_PROPOSE, request)

    async def _propose_verdict(self, request: ProposeRequest, verdict: Verdict) -> ProposeReply:
        """Add the final slot if the round is final, or has become so before the entry."""
        state, header = self._state, verdict.header.body
        reply = None
        if header.slot.round_number > state.final_round or state.list_disputes(header):
            reply = await self._cluster.call_leader(LEADER_PROPOSE, request)
            if not reply.rejection:
                return reply
            await self._applier.wait_for_index(reply.position.log_index, PEER_TIMEOUT_MS)
        else:
            await self._applier.synchronize()
        try:
            command = entries.RecordVerdict(verdict, await self.load_final_slot(header))
            await self._check_exclusions(verdict.header)
            disputes.check_verdict(state, command)
        except RejectedCommandError:
            return reply or await self._cluster.call_leader(LEADER_PROPOSE, request)
        final_request = ProposeRequest(command)
        verify_checksum(request)
        return await self._cluster.call_leader(LEADER_PROPOSE, final_request)

    async def _recheck_readers(self, removal: RemoveData) -> None:
        """Raise until the referee has re-executed the readers that await a final audit."""
        state = self._state
        due = await build_reader_rechecks(state, removal, self._final_rounds, self.load_final_slot)
        if added := tuple(item for item in due if can_request_recheck(state, item.header.body)):
            await self._propose(RequestRechecks(added))
        slots = (item.header.body.slot for item in due)
        check_pending_rechecks(state, removal, ((i.round_number, i.host_index) for i in slots))

    async def _check_rechecks(self, command: RequestRechecks) -> None:
        """No verdict could end the recheck of a header that its final round does not hold."""
        await self._applier.synchronize()
        for recheck in command.rechecks:
            final_slot = await self.load_final_slot(recheck.header.body)
            if final_slot is None or final_slot.stripe_weights != recheck.stripe_weights:
                raise RejectedCommandError("no final slot has the recheck's stripe_weights")
            await self._check_exclusions(recheck.header)
            if not can_request_recheck(self._state, recheck.header.body):
                raise RejectedCommandError("the ledger takes no recheck of this header now")

    async def verify_signatures(self, command: Command) -> None:
        await self._pacer.wait_for_turn()
        self._signatures.verify_command(command)

    async def submit_command(
        self, build_command: Callable[[], Awaitable[Command | None]], tracked: TrackedRequest
    ) -> Reply:
        """`build_command` returns None if the request has already taken effect."""
        await self._applier.synchronize()
        for _ in range(MAX_PROPOSAL_ATTEMPTS):
            try:
                command = await build_command()
            except ChallengeLimitError as error:
                # An auditor that gave up would leave a known fake without a challenge.
                raise UnavailableError(str(error), retry_after_ms=CHALLENGE_RETRY_MS) from error
            except RejectedCommandError as error:
                raise InvalidRequestError(str(error)) from error
            if command is None:
                # A restored ledger can commit an entry that the genuine one has discarded.
                await self._cluster.forks.wait_until_verified()
            if command is None or (rejection := await self._propose(command)) is None:
                tracked.has_effect = command is not None
                return Reply(self._state.position)
        raise UnavailableError(f"the ledger changed during the request: {rejection}")

    async def _propose(self, command: Command) -> str | None:
        """Return the ledger's rejection, if any, once this replica has applied the entry."""
        if isinstance(command, entries.Enroll):
            reply = await self._batches.propose(ProposeRequest(command))
        else:
            reply = await self._cluster.call_leader(LEADER_PROPOSE, ProposeRequest(command))
        await self._applier.wait_for_index(reply.position.log_index, PEER_TIMEOUT_MS)
        return reply.rejection

    async def _check_exclusions(self, challenged: SignedHeader) -> None:
        """An executor could sign a header again: at the other level, or for a lost history."""
        slot = challenged.body.slot
        held: Sequence[SignedHeader] = ()
        if round_ := self._state.rounds.get(slot.round_number):
            held = [item.signed_header for item in round_.list_records(slot.host_index)]
        elif slot.round_number <= self._state.final_round:
            held = (await self._final_rounds.get_round(slot.round_number)).headers
        digests = {item.exclusions_digest for item in held if item.body == challenged.body}
        if digests and challenged.exclusions_digest not in digests:
            raise RejectedCommandError("the ledger holds the header under other exclusions")

    def _can_open_late_game(self, challenge: Challenge) -> bool:
        state = self._state
        is_awaited = not state.is_retired and find_unchallenged_fake(state, challenge) is not None
        return is_awaited and has_current_exclusions(state, challenge.header)

    def _is_open_or_settled(self, challenge: Challenge, is_in_final_round: bool) -> bool:
        state, header = self._state, challenge.header.body
        own_conviction = state.convictions.get(challenge.challenger_index)
        return (
            any(dispute.challenge.body == challenge for dispute in state.disputes)
            or (own_conviction is not None and own_conviction.slot == header.slot)
            # A fake in a final round still needs its advisory after its executor is convicted.
            or any(advisory.slot == header.slot for advisory in state.advisories)
            or (disputes.has_varied(state, header.slot) and not state.find_contribution(header))
            or (header.executor_index in state.convictions and not is_in_final_round)
        )

    async def load_final_slot(self, header: Header) -> entries.FinalSlot | None:
        """Return None if the round of `header` is not final."""
        round_number = header.slot.round_number
        if round_number > self._state.final_round:
            return None
        loaded = await self._final_rounds.get_round(round_number)
        leaf_index = loaded.find_leaf_index(header.slot.host_index)
        if leaf_index is None or loaded.headers[leaf_index].body != header:
            raise RejectedCommandError(f"round {round_number} does not hold the challenged header")
        base_commit = await self._final_rounds.load_base_commit(loaded.final_round)
        contribution = loaded.final_round.contributions[leaf_index]
        return build_final_slot(self._state, base_commit, contribution)
