"""The dashboard in headless Chromium, against a run on real processes with two cheaters."""

import asyncio
import re
import shutil

from playwright.async_api import async_playwright, expect

from roundledger.harness.behaviors import CorruptOperation, Equivocate
from roundledger.harness.local_run import start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.requests import issue_orders
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.orders import Withdraw
from tests.client.scenarios import SMALL_DECODER
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT

RUN_NAME = "<img src=x><b>run</b>"
HOST_COUNT = 5
# More than one page.
ROUND_COUNT = 52
GRAPH_ROUND_COUNT = 24
SETTINGS = RunSettings(
    name=RUN_NAME,
    training=TrainingSettings(program_settings=SMALL_DECODER),
    rounds=RoundSettings(
        window_seconds=1,
        last_round=ROUND_COUNT,
        start_host_count=HOST_COUNT,
        seal_when_complete=True,
    ),
    cluster=ClusterSettings(beacon_length=4096),
)

expect.set_options(timeout=60_000)


def get_section(page, title):
    return page.get_by_role("region", name=title, exact=True)


def get_rows(page, title):
    return get_section(page, title).locator("tbody tr")


async def train_model(local_run):
    owner = local_run.owner
    # A false header in an open round could be convicted by an audit, as another offence.
    equivocation = Equivocate("committed", first_round=2)
    behaviors = {0: (CorruptOperation(first_round=40),), 1: (equivocation,)}
    invitations = [
        *owner.create_invitations(HOST_COUNT, is_host=True, is_auditor=False),
        *owner.create_invitations(2, is_host=False, is_auditor=True),
    ]
    await local_run.fleet.start_participants(
        ParticipantSpec(invitation, behaviors.get(index, ()))
        for index, invitation in enumerate(invitations)
    )
    return await local_run.observer.wait_for_state(lambda state: state.is_run_complete)


async def check_overview(page, state):
    await expect(get_section(page, "Progress")).to_contain_text("The run is complete.")
    await expect(page.get_by_label("Audit backlog bound")).to_have_attribute("max", "8")
    await expect(page.get_by_label("History bound")).to_have_attribute("max", "16")
    await expect(page.get_by_role("img", name=re.compile(r"Loss from \d"))).to_be_visible()
    await expect(get_section(page, "Nodes").locator(".active")).to_have_count(7)
    lineage = get_section(page, "Lineage")
    await expect(lineage.locator("circle.final")).to_have_count(GRAPH_ROUND_COUNT)
    abandoned_count = sum(
        commit.round_number > ROUND_COUNT - GRAPH_ROUND_COUNT
        for rollback in state.rollbacks
        for commit in rollback.abandoned
    )
    await expect(lineage.locator("circle.abandoned")).to_have_count(abandoned_count)


async def check_dispute_pages(page, state):
    # Participant 0 fakes again on probation. The newest conviction is listed first.
    await page.get_by_role("link", name="false operation").last.click()
    operation_name = get_convictions(state)[0].operation_name
    await expect(get_section(page, "Diverging operation")).to_contain_text(operation_name)
    await expect(get_section(page, "Verdict")).to_contain_text("0 was wrong")
    await page.get_by_role("link", name="Disputes", exact=True).click()
    await expect(get_rows(page, "Convictions")).to_have_count(3)
    await page.get_by_role("link", name="equivocation").click()
    await expect(get_section(page, "Second header for the same slot")).to_be_visible()


async def check_round_and_participant_pages(page, state):
    await page.get_by_role("link", name="Rounds", exact=True).click()
    await expect(get_rows(page, "Rounds")).to_have_count(50)
    await page.get_by_role("link", name="Next").click()
    await expect(get_rows(page, "Rounds")).to_have_count(ROUND_COUNT - 50)

    await page.get_by_label("Number").fill(str(ROUND_COUNT + 1))
    await page.get_by_role("button", name="Go").click()
    await expect(page.get_by_role("alert")).to_have_text(f"round {ROUND_COUNT + 1} has not opened")
    await page.get_by_label("Number").fill(str(ROUND_COUNT))
    await page.get_by_role("button", name="Go").click()
    checkpoint_digest = state.build_checkpoint(state.final_commit).compute_digest()
    await expect(get_section(page, "Summary")).to_contain_text(checkpoint_digest.hex())
    await expect(get_rows(page, "Contributions")).to_have_count(HOST_COUNT - 2)

    await get_rows(page, "Contributions").get_by_role("link", name="2", exact=True).click()
    await expect(page.get_by_role("heading", level=1)).to_contain_text("Participant 2")
    await page.get_by_role("link", name="Earlier").click()
    await expect(get_section(page, "Contributions")).to_contain_text("rounds 29 to 40")
    await page.get_by_role("link", name="Participants").click()
    await expect(get_section(page, "Participants").locator(".convicted")).to_have_count(2)


async def check_withdrawal(page, owner, url):
    await issue_orders(owner, [Withdraw(2, None, "<b>bad</b> data", 1, None)])
    for fragment in ("#/rounds/2", "#/"):
        await page.goto(f"{url}/{fragment}")
        await expect(get_section(page, "Withdrawn")).to_contain_text("2 on<b>bad</b> data")


async def check_rare_rounds(page, url):
    """Edits the replies, because whether this run has such a round depends on its timing."""

    async def edit_reply(route):
        reply = await (await route.fetch()).json()
        if "advisories" in reply:
            slot = {"round_number": 9, "host_index": 3}
            reply["advisories"].append({"log_index": 1, "slot": slot, "executor_index": 3})
        for summary in reply.get("rounds", ()):
            summary["base_digest"] = "00" * 32
        await route.fulfill(json=reply)

    await page.route("**/v1/**", edit_reply)
    await page.goto(f"{url}/#/rounds/9")
    fake_rows = get_rows(page, "Contributions").filter(has_text="proved fake")
    await expect(fake_rows.locator("td:first-child")).to_have_text(["3"])
    await expect(get_section(page, "Summary")).to_contain_text("Parent weights")
    await page.unroute_all(behavior="wait")


async def check_failure_reports(page, cluster):
    await page.get_by_role("link", name="Overview").click()
    cluster.kill_nodes("aggregator-1")
    await expect(get_rows(page, "Nodes").filter(has_text="aggregator-1")).to_contain_text(
        "unreachable"
    )
    cluster.kill_nodes("replica-1", "replica-2")
    await expect(page.get_by_role("alert")).to_contain_text("replica-0 is not serving")
    await expect(get_section(page, "Lineage")).to_be_hidden()
    await page.reload()
    await expect(page.get_by_role("alert")).to_contain_text(cluster.node_urls["replica-1"])
    cluster.kill_nodes("replica-0")
    await expect(page.get_by_role("alert")).to_contain_text("out of date")


async def browse_run(owner):
    async with (
        start_local_run(owner, process_count=1, on_event=lambda _: None) as local_run,
        async_playwright() as playwright,
    ):
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page, url = await browser.new_page(), local_run.cluster.node_urls["replica-0"]
        requested_urls, problems = [], []
        page.on("request", lambda request: requested_urls.append(request.url))
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda message: problems.append(message.text))

        response = await page.goto(url)
        assert "default-src 'none'" in response.headers["content-security-policy"]
        await expect(page.locator("#run-name")).to_have_text(RUN_NAME)
        await expect(get_section(page, "Progress")).to_contain_text("0 of 5 hosts enrolled")

        state = await train_model(local_run)
        await check_overview(page, state)
        await check_dispute_pages(page, state)
        await check_round_and_participant_pages(page, state)
        await check_rare_rounds(page, url)
        await check_withdrawal(page, owner, url)
        await check_failure_reports(page, local_run.cluster)

        assert {item.startswith(f"{url}/") for item in requested_urls} == {True}
        # The browser logs each error reply, which the page itself handles.
        assert [item for item in problems if "Failed to load resource" not in str(item)] == []


def test_dashboard_follows_a_run(tmp_path):
    assert shutil.which("chromium"), "this test needs chromium on PATH"
    asyncio.run(browse_run(create_run(tmp_path / "run", SETTINGS, text=TEST_TEXT)))
