"""The dashboard over TLS while rounds open, participants cheat or leave, and nodes fail."""

import asyncio
import re
import shutil

from playwright.async_api import async_playwright, expect

from roundledger.harness.behaviors import ChallengeFalsely, CorruptOperation
from roundledger.harness.local_run import start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.history import Finding
from tests.client.scenarios import SMALL_DECODER
from tests.integration.test_dashboard import get_rows, get_section
from tests.support.commands import run_json
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT

CHEATER, DEPARTING_HOST, AUDITOR, FALSE_ACCUSER = 0, 3, 4, 5
# A referee that needs much of a round for one execution presumes what a fraud proof makes likely.
FINDINGS = {Finding.FALSE: "proved fake", Finding.PRESUMED_FALSE: "presumed fake"}
SETTINGS = RunSettings(
    training=TrainingSettings(program_settings=SMALL_DECODER),
    rounds=RoundSettings(round_seconds=1, window_seconds=1, start_host_count=4),
    cluster=ClusterSettings(beacon_length=4096, tls_on_loopback=True),
)


async def start_auditor(local_run, *behaviors):
    [invitation] = local_run.owner.create_invitations(1, is_host=False, is_auditor=True)
    await local_run.fleet.start_participants([ParticipantSpec(invitation, behaviors)])


async def wait_for_rounds(local_run, round_count):
    last_round = local_run.observer.state.head_round + round_count
    await local_run.observer.wait_for_state(lambda state: state.head_round >= last_round)


async def create_incidents(local_run):
    """Without the referee, rounds commit on top of the fake before it is proved."""
    wait_for_state = local_run.observer.wait_for_state
    local_run.cluster.kill_nodes("referee-0")
    await local_run.fleet.start_participants(
        ParticipantSpec(invitation, (CorruptOperation(),) * (index == CHEATER))
        for index, invitation in enumerate(local_run.owner.create_invitations(4, is_auditor=False))
    )
    await start_auditor(local_run)
    await wait_for_state(lambda state: state.disputes and state.head_round >= 4)
    local_run.cluster.start_nodes("referee-0")
    await wait_for_state(lambda state: CHEATER in get_convictions(state) and state.final_round >= 5)
    await start_auditor(local_run, ChallengeFalsely())
    await wait_for_state(lambda state: FALSE_ACCUSER in get_convictions(state))
    await local_run.fleet.stop_participants([DEPARTING_HOST])


async def check_incidents(page, url, observer):
    state = observer.state
    await page.goto(f"{url}/#/disputes/{get_convictions(state)[FALSE_ACCUSER].log_index}")
    await expect(get_section(page, "Verdict")).to_contain_text(re.compile("was right|won the"))
    await page.goto(f"{url}/#/disputes/{get_convictions(state)[CHEATER].log_index}")
    await expect(get_section(page, "Verdict")).to_contain_text(
        re.compile(r"proved fake.*summed again.* rounds \d+ to \d+ recomputed")
    )
    round_number = get_convictions(state)[CHEATER].slot.round_number
    await observer.wait_for_state(lambda state: state.final_round >= round_number)
    [struck] = observer.final_rounds[round_number - 1].struck
    await page.goto(f"{url}/#/rounds/{round_number}")
    await expect(get_rows(page, "Struck contributions")).to_contain_text(FINDINGS[struck.finding])
    await expect(get_section(page, "Rollbacks")).to_contain_text("summed again")
    await page.goto(f"{url}/#/rounds/0")
    await expect(page.get_by_role("alert")).to_have_text("there is no round 0; the first is 1")


async def check_fetch_command(page, url, output_directory):
    await page.goto(f"{url}/#/")
    section = get_section(page, "Latest checkpoint")
    await expect(section).to_contain_text("100%")
    _, *arguments = (await section.get_by_text("roundledger fetch").inner_text()).split()
    await asyncio.to_thread(run_json, *arguments, "--fully-verified", "--output", output_directory)


async def check_table_stays_in_place(page, url, local_run):
    await page.goto(f"{url}/#/")
    link = get_rows(page, "Recent rounds").nth(2).get_by_role("link")
    await link.hover()
    number, box = await link.inner_text(), await link.bounding_box()
    await wait_for_rounds(local_run, 3)
    await page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
    await expect(page.get_by_role("heading", level=1)).to_have_text(
        re.compile(rf"Round {number}\D")
    )

    await page.go_back()
    await expect(page.locator(":focus")).to_have_text(number)
    assert abs((await page.locator(":focus").bounding_box())["y"] - box["y"]) < 2
    await get_rows(page, "Recent rounds").last.locator("code").dblclick()
    await page.mouse.move(0, 0)
    selected_text = await page.evaluate("String(getSelection())")
    await wait_for_rounds(local_run, 3)
    assert await page.evaluate("String(getSelection())") == selected_text != ""
    await page.mouse.click(5, 300)
    await expect(link).not_to_have_text(number)


async def check_participants(page, url, local_run):
    await wait_for_rounds(local_run, 8)
    await page.goto(f"{url}/#/participants/{DEPARTING_HOST}")
    await expect(get_section(page, "Summary")).to_contain_text(re.compile(r"seen\d+ (s|min) ago"))
    await expect(page.get_by_role("heading", level=1)).to_contain_text("offline")
    await expect(get_rows(page, "Contributions").first).to_contain_text("re-executed")
    await page.goto(f"{url}/#/participants/{AUDITOR}")
    await expect(page.get_by_role("heading", level=1)).to_contain_text("online")
    await expect(get_rows(page, "Audits").first).to_be_visible()


async def check_narrow_window(page, url, state):
    await page.set_viewport_size({"width": 390, "height": 800})
    await page.goto(f"{url}/#/")
    lineage = get_section(page, "Lineage")
    await lineage.scroll_into_view_if_needed()
    await expect(lineage.get_by_text(str(state.head_round + 1), exact=True)).to_be_in_viewport()
    assert await page.evaluate("document.documentElement.scrollWidth") == 390


async def check_node_states(page, cluster):
    async def expect_warning(text):
        await expect(get_section(page, "Warnings").get_by_text(text).first).to_be_in_viewport()

    await page.evaluate("scrollTo(0, 0)")
    cluster.kill_nodes("referee-0", "replica-2")
    await expect_warning("no referee works")
    await expect_warning("replica-2: suspended")
    cluster.kill_nodes("replica-1")
    cluster.restart_nodes("replica-0")
    await expect_warning("replica-0: rejoining")
    await expect(get_rows(page, "Nodes").filter(has_text="aggregator-1")).to_contain_text(
        "not ready"
    )

    await get_rows(page, "Nodes").last.scroll_into_view_if_needed()
    cluster.kill_nodes("replica-0")
    alert = page.get_by_role("alert")
    await expect(alert).to_contain_text(
        re.compile(f"out of date.*{cluster.node_urls['replica-1']}")
    )
    await expect(alert).to_be_in_viewport()
    await expect(get_section(page, "Nodes").locator(".badge:not(.unknown)")).to_have_count(0)


async def browse_run(owner, directory):
    async with (
        start_local_run(owner, process_count=1, on_event=lambda _: None) as local_run,
        async_playwright() as playwright,
    ):
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page, errors = await browser.new_page(ignore_https_errors=True), []
        page.on("pageerror", lambda error: errors.append(error))
        url = local_run.cluster.node_urls["replica-0"]
        await create_incidents(local_run)
        await check_incidents(page, url, local_run.observer)
        await check_fetch_command(page, url, directory / "checkpoint")
        await check_table_stays_in_place(page, url, local_run)
        await check_participants(page, url, local_run)
        await check_narrow_window(page, url, local_run.observer.state)
        await check_node_states(page, local_run.cluster)
        assert errors == []


def test_dashboard_stays_usable_and_true_during_a_run(tmp_path):
    asyncio.run(browse_run(create_run(tmp_path / "run", SETTINGS, text=TEST_TEXT), tmp_path))
