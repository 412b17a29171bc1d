"""Leads keys and invites from a run to its successor."""

from functools import cached_property

from roundledger.ledger.invites import admits_parent_index, check_issuing_run
from roundledger.ledger.order_effects import find_handover
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol.api import admission, ownership
from roundledger.protocol.api.common import Read
from roundledger.protocol.enrollment import InviteHolder, format_invite_id
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import verify_signature
from roundledger.server.node import NodeContext
from roundledger.server.replica.admission.credit import build_inheritance
from roundledger.server.replica.api.writes import WriteService
from roundledger.server.replica.state.applier import Applier


class SuccessionService:
    def __init__(self, context: NodeContext, applier: Applier, writes: WriteService) -> None:
        self._invites = context.inherited_invites
        self._lacks_invites_file = context.lacks_invites_file
        self._applier = applier
        self._state = applier.state
        self._writes = writes

    @cached_property
    def _indexes_by_id(self) -> dict[bytes | None, int]:
        return {item.invite.body.invite_id: index for index, item in self._invites.items()}

    def bind_endpoints(self, service: Service) -> None:
        service.bind(ownership.CLAIM_INVITE, self.claim_invite)
        service.bind(admission.GET_HANDOVER, self.get_handover)
        service.bind(admission.GET_INHERITANCE, self.get_inheritance)

    async def claim_invite(self, request: ownership.ClaimRequest) -> ownership.ClaimReply:
        holder = request.claim.body.holder
        index = holder if isinstance(holder, int) else self._indexes_by_id.get(holder.invite_id, -1)
        if inherited := self._invites.get(index):
            verify_signature(self._state.run_id, request.claim, inherited.public_key)
            return ownership.ClaimReply(self._state.position, inherited.invite)
        if await self._is_unredeemed(holder):
            return ownership.ClaimReply(self._state.position, None)
        if self._lacks_invites_file and self._state.manifest.parent:
            # The claimant takes a refusal as final, and another replica may have the file.
            raise UnavailableError("this replica has no inherited invites in keys/invites.bin")
        name = holder if isinstance(holder, int) else format_invite_id(holder.invite_id)
        raise InvalidRequestError(f"the run has inherited no participant {name}")

    async def get_handover(self, request: Read) -> admission.HandoverReply:
        await self._applier.prepare_read(request)
        state = self._state
        handover = find_handover(state) if state.is_run_complete else None
        return admission.HandoverReply(state.position, handover)

    async def get_inheritance(self, request: admission.OwnerRead) -> admission.InheritanceReply:
        state = self._state
        verify_signature(state.run_id, request.proof, state.manifest.owner_key)
        await self._load_inheritance()
        return admission.InheritanceReply(state.position, build_inheritance(state))

    async def _is_unredeemed(self, holder: InviteHolder | int) -> bool:
        """Return whether `holder` is of an ancestor's invite that no ancestor has enrolled."""
        if isinstance(holder, InviteHolder) and holder.run_id is None:
            return False
        await self._load_inheritance()
        if isinstance(holder, int):
            return admits_parent_index(self._state, holder)
        try:
            check_issuing_run(self._state, holder)
        except RejectedCommandError:
            return False
        return True

    async def _load_inheritance(self) -> None:
        await self._writes.log_inherited_orders()
        await self._applier.synchronize()
