"""Keeps the owner's invite count.

The ledger knows only redeemed invites, and the owner's computer can lose the others.
"""

import asyncio
import threading
from contextlib import suppress

from roundledger.ledger.order_effects import find_handover
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api import ownership
from roundledger.protocol.api.ownership import IssuedInvites, IssuedInvitesMessage
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.storage.disk import DamagedRecordError, Disk, StorageError
from roundledger.storage.snapshot import read_snapshot, write_snapshot

INVITE_COUNT_NAME = "invite-count-1"


class InviteCountService:
    def __init__(self, disk: Disk, state: LedgerState) -> None:
        self._disk = disk
        self._state = state
        self._write_lock = threading.Lock()

    def bind_endpoints(self, service: Service) -> None:
        service.bind(ownership.EXCHANGE_INVITE_COUNT, self.exchange_count)

    async def exchange_count(self, request: IssuedInvitesMessage) -> ownership.InviteCountReply:
        self._verify_count(request.issued)
        try:
            issued, is_refused = await asyncio.to_thread(self._store_highest_count, request)
        except StorageError as error:
            raise UnavailableError("this replica cannot store the invite count") from error
        is_complete = self._state.is_run_complete
        is_handed_over = is_complete and find_handover(self._state) is not None
        return ownership.InviteCountReply(issued, is_refused, is_complete, is_handed_over)

    def _verify_count(self, issued: Signed[IssuedInvites]) -> None:
        verify_signature(self._state.run_id, issued, self._state.manifest.owner_key)

    def _read_count(self) -> Signed[IssuedInvites] | None:
        with suppress(DamagedRecordError, VerificationError):
            stored = decode(read_snapshot(self._disk, INVITE_COUNT_NAME), IssuedInvitesMessage)
            self._verify_count(stored.issued)
            return stored.issued
        return None

    def _store_highest_count(
        self, request: IssuedInvitesMessage
    ) -> tuple[Signed[IssuedInvites], bool]:
        """Return the stored count, and whether it refuses the request's reservation."""
        with self._write_lock:
            if stored := self._read_count():
                count = stored.body.invite_count
                is_refused = request.first_index is not None and request.first_index < count
                if is_refused or request.issued.body.invite_count <= count:
                    return stored, is_refused
            write_snapshot(self._disk, INVITE_COUNT_NAME, encode(request))
        return request.issued, False
