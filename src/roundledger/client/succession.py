"""Follows a run to its successor, with the same key and participant index."""

import asyncio
import shutil
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from roundledger.client.connection import connect_run
from roundledger.client.invitation import Invitation
from roundledger.client.state_directory import get_key_path, read_key
from roundledger.client.weights_files import format_directory_name
from roundledger.protocol.api.ownership import CLAIM_INVITE, ClaimRequest, InviteClaim
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.orders import HandOver
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import verify_signature
from roundledger.storage.local_files import read_record_file, write_file, write_record_file

_FILE_KIND = "successor"


def _get_successor_path(state_directory: Path, invitation: Invitation) -> Path:
    return get_key_path(state_directory, invitation).with_suffix(".successor")


def find_latest_invitation(state_directory: Path, invitation: Invitation) -> Invitation:
    """Return the invitation to the last successor that this volunteer has followed, if any."""
    while (path := _get_successor_path(state_directory, invitation)).exists():
        invitation = read_record_file(path, _FILE_KIND, Invitation, is_secret=True)
    return invitation


async def follow_successor(
    invitation: Invitation,
    state_directory: Path | str,
    handover: HandOver,
    on_retry: Callable[[Exception], None] | None = None,
) -> bool:
    """Wait for the successor to start. If it invites this key, `join_run` joins it from now on."""
    state_directory = Path(state_directory)
    invitation = await asyncio.to_thread(find_latest_invitation, state_directory, invitation)
    key_path = get_key_path(state_directory, invitation)
    if (key := await asyncio.to_thread(read_key, key_path)) is None:
        raise ConfigurationError(f"the successor run needs the key {key_path}")
    urls, system_roots = handover.replica_urls, handover.system_roots
    async with connect_run(
        urls,
        invitation.owner_key,
        system_roots=system_roots,
        retry_timeout_ms=None,
        on_retry=on_retry,
    ) as connection:
        run_id, parent = connection.run.run_id, connection.run.manifest.parent
        if parent is None or parent.run_id != invitation.run_id:
            raise VerificationError(f"run {run_id.hex()} at {urls[0]} is not this run's successor")
        claim = key.sign(run_id, InviteClaim(invitation.invite.body.participant_index))
        try:
            reply = await connection.session.call_replica(CLAIM_INVITE, ClaimRequest(claim))
        except InvalidRequestError:
            return False
    verify_signature(run_id, reply.invite, invitation.owner_key)
    successor = replace(
        invitation, replica_urls=urls, run_id=run_id, invite=reply.invite, system_roots=system_roots
    )
    await asyncio.to_thread(_save_successor, state_directory, invitation, successor)
    return True


def _save_successor(state_directory: Path, invitation: Invitation, successor: Invitation) -> None:
    key_data = get_key_path(state_directory, invitation).read_bytes()
    write_file(get_key_path(state_directory, successor), key_data, is_secret=True)
    path = _get_successor_path(state_directory, invitation)
    write_record_file(path, _FILE_KIND, successor, is_secret=True)
    shutil.rmtree(state_directory / format_directory_name(invitation.run_id), ignore_errors=True)
