"""A removal of data discards no audit that a conviction has made necessary."""

import asyncio

import pytest

from roundledger.client.duties.auditor import Auditor
from roundledger.ledger.order_effects import check_new_order
from roundledger.ledger.state import RejectedCommandError
from roundledger.protocol.orders import Order
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import Signed
from roundledger.server.referee.cases import list_cases
from tests.audits.test_presumptions import finish_rounds, presume_fakes, run_incident
from tests.client.scenarios import ROUND_MS, build_decoder_recipe
from tests.ledger.script import SIGNATURE
from tests.referee.test_final_audits import (
    AUDITOR,
    FAKE_ROUND,
    convict_host,
    create_paced_cluster,
    finalize_one_fake,
)
from tests.replica.test_due_rechecks import build_takedown, submit_order


async def exclude_data(cluster, exclusion):
    await submit_order(cluster, 1, exclusion)
    await cluster.wait_for_state(
        lambda state: state.exclusions and state.final_round >= state.exclusions[0].first_round
    )


@pytest.mark.parametrize("max_pending_count", [1, 64], ids=["queued", "pending"])
def test_referee_checks_a_convicted_key_s_readers_before_the_removal(
    monkeypatch, max_pending_count
):
    """No auditor answers, so the audit of the fake stays in its range, or stays pending."""
    cluster, attempt_audit = create_paced_cluster(build_decoder_recipe()), Auditor._attempt_audit
    exclusion, removal = build_takedown(cluster, FAKE_ROUND)

    async def attempt_required_audit(auditor, audit):
        if not audit.task.reason.is_required:
            await asyncio.Event().wait()
        return await attempt_audit(auditor, audit)

    monkeypatch.setattr(Auditor, "_attempt_audit", attempt_required_audit)
    monkeypatch.setattr(
        "roundledger.server.replica.leader.final_audits.MAX_PENDING_FINAL_AUDITS", max_pending_count
    )

    async def run_scenario():
        state = await finalize_one_fake(cluster)
        for index in range(AUDITOR, AUDITOR + 3):
            cluster.start_participant(index, is_host=False, is_auditor=True)
        await exclude_data(cluster, exclusion)
        await convict_host(cluster)
        await cluster.wait_for_state(lambda state: state.audits.final_audits)
        await asyncio.sleep(0 if max_pending_count == 1 else 3)
        with pytest.raises(InvalidRequestError, match=f"contribution to round {FAKE_ROUND}"):
            await submit_order(cluster, 2, removal)
        await cluster.wait_for_state(lambda state: state.advisories, 20 * ROUND_MS)
        await cluster.wait_for_state(lambda state: not state.audits.rechecks)
        await asyncio.sleep(20 * ROUND_MS / 1000)
        await submit_order(cluster, 3, removal)
        return state

    assert cluster.loop.run(run_scenario()).advisories[0].slot.round_number == FAKE_ROUND


def test_removal_waits_for_the_verdict_on_a_presumed_pass():
    script, _ = run_incident()
    presume_fakes(script)
    finish_rounds(script)
    exclusion, removal = build_takedown(create_paced_cluster(), 2)
    script.apply_order(exclusion)
    order = Signed(Order(2, removal), SIGNATURE)
    with pytest.raises(RejectedCommandError, match="needs the data"):
        check_new_order(script.state, order)
    for case in list_cases(script.state):
        script.reexecute_header(case.header)
    check_new_order(script.state, order)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its input is erased")
def test_conviction_after_the_removal_still_gives_the_advisory():
    cluster = create_paced_cluster(build_decoder_recipe())
    exclusion, removal = build_takedown(cluster, FAKE_ROUND)

    async def run_scenario():
        state = await finalize_one_fake(cluster)
        await exclude_data(cluster, exclusion)
        await submit_order(cluster, 2, removal)
        await convict_host(cluster)
        await cluster.wait_for_state(lambda state: state.convictions)
        await cluster.wait_for_state(
            lambda state: not (state.audits.final_ranges or state.audits.final_audits)
        )
        return state

    assert cluster.loop.run(run_scenario()).advisories
