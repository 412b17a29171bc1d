"""A receipt returns an application to a queue after its link's expiry."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.client.enrollment.applications import send_application
from roundledger.protocol.applications import ReceiptProof, verify_receipt
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import sign_manifest
from roundledger.protocol.node_set import create_node_set
from roundledger.protocol.nodes import ChangeReplicas, ReplicaKey
from roundledger.protocol.orders import Order, ReplaceReplicaKey
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.replica.admission.receipts import ReceiptSigner
from tests.ledger.test_related_runs import RunScript
from tests.replica.test_applications import (
    KEYED_RUN,
    OWNER_KEY,
    REPLICA_NAMES,
    RUN,
    create_application,
    list_names,
    run_scenario,
    wait_until_ready,
)
from tests.support.links import build_link_token
from tests.support.runs import derive_key

TOKEN = build_link_token(KEYED_RUN, 1, is_party=False, expiry_seconds=10)


def build_proof(run, key, application):
    state = replace(RunScript().state, run_id=run.run_id, nodes=create_node_set(run.manifest))
    invite_id = application.form.body.build_invite(OWNER_KEY.public_key).invite_id
    return ReceiptProof(run.signed_manifest, ReceiptSigner([key], 0, state).sign_receipt(invite_id))


def test_receipt_restores_only_its_own_application_after_all_replicas_restart():
    async def check_queue(cluster, session):
        application = create_application(0, TOKEN, "Ada")
        reply = await send_application(session, application)
        proof = ReceiptProof(RUN.signed_manifest, reply.receipt)
        await asyncio.sleep(10)
        for name in REPLICA_NAMES:
            cluster.kill_process(name)
            cluster.start_node(name)
        await wait_until_ready(cluster)
        for arguments in (application,), (create_application(1, TOKEN), proof):
            with pytest.raises(InvalidRequestError, match="expired"):
                await send_application(session, *arguments)
        await send_application(session, application, proof)
        assert await list_names(session) == ["Ada"]

    run_scenario(check_queue)


def test_receipt_of_another_run_counts_only_if_it_has_the_same_owner():
    key, stranger = derive_key("former replica"), derive_key("stranger")
    manifest = replace(RUN.manifest, replica_keys=(key.public_key,))
    foreign_run = sign_manifest(replace(manifest, owner_key=stranger.public_key), stranger)

    async def check_queue(cluster, session):
        await asyncio.sleep(10)
        application = create_application(0, TOKEN, "Ada")
        with pytest.raises(InvalidRequestError, match="expired"):
            await send_application(session, application, build_proof(foreign_run, key, application))
        proof = build_proof(sign_manifest(manifest, OWNER_KEY), key, application)
        await send_application(session, application, proof)
        assert await list_names(session) == ["Ada"]

    run_scenario(check_queue)


def test_receipt_carries_the_orders_that_name_its_key():
    keys, invite_id = [derive_key("added replica", number) for number in range(3)], bytes(10)
    nodes = create_node_set(RUN.manifest)
    actions = (
        ReplaceReplicaKey(0, derive_key("replaced").public_key),
        ChangeReplicas((*nodes.voters, ReplicaKey(index=3, public_key=keys[0].public_key))),
        *(ReplaceReplicaKey(3, key.public_key) for key in keys[1:]),
    )
    for number, action in enumerate(actions, 1):
        nodes = nodes.apply_order(OWNER_KEY.sign(RUN.run_id, Order(number, action)))
    state = replace(RunScript().state, run_id=RUN.run_id, nodes=nodes)
    assert ReceiptSigner(keys[:2], 3, state).sign_receipt(invite_id) is None
    receipt = ReceiptSigner(keys, 3, state).sign_receipt(invite_id)
    assert receipt.key_orders == nodes.orders[1::2]
    proof = ReceiptProof(RUN.signed_manifest, receipt)
    verify_receipt(proof, invite_id, OWNER_KEY.public_key)
    proof = replace(proof, receipt=replace(receipt, key_orders=nodes.orders[1:2]))
    with pytest.raises(VerificationError):
        verify_receipt(proof, invite_id, OWNER_KEY.public_key)
