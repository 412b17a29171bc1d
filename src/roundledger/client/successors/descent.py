"""Decides whether the run at a hand-over's URLs continues the run that was handed over."""

from roundledger.client.calls.connection import Connection
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.related_runs import GET_CLOSINGS
from roundledger.protocol.closing import verify_closing
from roundledger.protocol.digests import Digest
from roundledger.protocol.manifest import compute_run_id


def is_child_of(connection: Connection, run_id: Digest) -> bool:
    parent = connection.run.manifest.parent
    return parent is not None and parent.run_id == run_id


async def is_descendant_of(connection: Connection, run_id: Digest) -> bool:
    """Closed runs may lie between the two, because a restored run takes its parent's URLs."""
    if is_child_of(connection, run_id):
        return True
    if connection.run.manifest.parent is None or connection.run.run_id == run_id:
        return False
    reply = await connection.session.call_replica(GET_CLOSINGS, Read())
    closings = {
        compute_run_id(item.body.certificate.manifest.body): item for item in reply.closings
    }
    manifest = connection.run.manifest
    # Only the closings on this run's chain of parents count. Its owner may have signed others.
    while manifest.parent and (closing := closings.get(manifest.parent.run_id)):
        verify_closing(closing, manifest.parent.run_id, connection.run.manifest.owner_key)
        certificate = closing.body.certificate
        manifest = certificate.manifest.body
        links = *certificate.finalization.ancestors, manifest.parent
        if any(link and link.run_id == run_id for link in links):
            return True
    return False
