"""A successor that inherits no key refuses a claim, unless its replica lacks the file."""

import pytest

from roundledger.cli.orders import query_cluster
from roundledger.owner.ordering.signing import Owner
from roundledger.protocol.api.ownership import CLAIM_INVITE, ClaimRequest, InviteClaim
from roundledger.protocol.replies import InvalidRequestError, RequestError, UnavailableError
from tests.owner.test_hand_over import old  # noqa: F401
from tests.support.commands import run_json, start_cluster
from tests.support.known_issues import expect_failure
from tests.support.runs import derive_key


def send_claim(run_path):
    owner = Owner(run_path)
    request = ClaimRequest(derive_key("host").sign(owner.run.run_id, InviteClaim(0)))

    async def call_replica(session):
        with pytest.raises(RequestError) as refusal:
            await session.transport.call("replica-0", CLAIM_INVITE, request, timeout_ms=30_000)
        return refusal.value

    with start_cluster(run_path):
        return query_cluster(owner.directory, call_replica)


def test_successor_without_inherited_keys_refuses_a_claim(old, tmp_path):  # noqa: F811
    successor_path = tmp_path / "new"
    run_json("revoke", old, 0)
    run_json("hand-over", old, successor_path)
    assert isinstance(send_claim(successor_path), InvalidRequestError)
    (successor_path / "nodes/replica-0/keys/invites.bin").unlink()
    assert isinstance(send_claim(successor_path), UnavailableError)


@expect_failure("a refusal is final, and another replica may have the file")
def test_successor_of_an_earlier_release_without_keys_refuses_a_claim(old, tmp_path):  # noqa: F811
    run_json("revoke", old, 0)
    run_json("hand-over", old, successor_path := tmp_path / "new")
    for path in successor_path.rglob("invites.bin"):  # Release 0.4.0 wrote none.
        path.unlink()
    assert isinstance(send_claim(successor_path), InvalidRequestError)
