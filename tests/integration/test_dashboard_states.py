"""The dashboard names bans, probations, objections, hand-overs and moves."""

import asyncio
import re

from playwright.async_api import expect

from tests.integration.test_dashboard import get_rows, get_section
from tests.integration.test_dashboard_incidents import (
    EQUIVOCATOR,
    ROUND_COUNT,
    browse_run,
    edit_replies,
)

OTHER_URL = "https://other.invalid"


async def check_ban_and_pending_probation(page, url):
    await page.goto(f"{url}/#/participants/{EQUIVOCATOR}")
    await expect(page.locator("h1 .badge")).to_have_text("banned")
    pattern = re.compile(rf"/v1/participants/{EQUIVOCATOR}\?")
    await edit_replies(page, pattern, lambda reply: reply.update(probation="pending"))
    await expect(page.locator("h1 .badge")).to_have_text("probation pending")


async def check_conviction_after_a_probation(page, url):
    def add_probation(reply):
        reply["probations"] = [{"conviction": reply["convictions"][0] | {"log_index": 1}}]

    await edit_replies(page, "**/v1/incidents*", add_probation)
    await page.goto(f"{url}/#/disputes")
    await expect(get_rows(page, "Convictions").last).to_contain_text("probation; convicted again")


async def check_rounds_with_objections(page, url):
    def add_objections(reply):
        slot = {"round_number": ROUND_COUNT - 1, "host_index": 0}
        reply["advisories"] = [{"log_index": 1, "slot": slot, "executor_index": 0}]
        reply["withdrawals"] = [{"first_round": 2, "last_round": 2, "reason": "wrong data"}]

    await edit_replies(page, "**/v1/incidents*", add_objections)
    await page.goto(f"{url}/#/rounds")
    await expect(get_rows(page, "Rounds").filter(has_text="advisory")).to_have_count(2)
    await expect(get_rows(page, "Rounds").filter(has_text="withdrawn")).to_have_count(1)
    await page.goto(f"{url}/#/")
    await expect(get_section(page, "Lineage").locator("circle.failed")).to_have_count(3)


async def check_successor_on_every_page(page, url):
    await edit_replies(
        page, "**/v1/status*", lambda reply: reply.update(successor_urls=[OTHER_URL])
    )
    for fragment in "participants/0", "rankings", "teams":
        await page.goto(f"{url}/#/{fragment}")
        link = get_section(page, "Successor").get_by_role("link")
        await expect(link).to_have_attribute("href", f"{OTHER_URL}/#/")


async def check_link_to_an_added_replica(page, url):
    def add_node(reply):
        reply["nodes"].append(reply["nodes"][0] | {"node_name": "replica-1"})

    await page.goto(f"{url}/#/")
    await expect(get_section(page, "Nodes")).to_be_visible()
    await edit_replies(
        page, "**/v1/run*", lambda reply: reply["node_urls"].update({"replica-1": OTHER_URL})
    )
    await edit_replies(page, "**/v1/status*", add_node)
    await expect(get_section(page, "Nodes")).to_contain_text("replica-1")
    await page.route("**/v1/**", lambda route: route.abort())
    await expect(page.get_by_role("alert")).to_contain_text(OTHER_URL)


async def check_move_of_a_stripe(page, url):
    move = {
        "stripe_index": 0,
        "phase": "copying",
        "source_names": ["aggregator-0"],
        "target_name": "aggregator-3",
    }
    await edit_replies(page, "**/v1/status*", lambda reply: reply.update(stripe_moves=[move]))
    await page.goto(f"{url}/#/")
    await expect(get_section(page, "Progress")).to_contain_text("aggregator-0 to aggregator-3")


async def check_absent_throughput(page, url):
    await edit_replies(
        page, "**/v1/status*", lambda reply: reply["training"].update(final_token_count=0)
    )
    await page.goto(f"{url}/#/")
    await expect(page.locator(".figures")).to_contain_text("no current throughput")


async def check_title_of_a_missing_page(page, url):
    await page.goto(f"{url}/#/rounds")
    await expect(page).to_have_title(re.compile("^Rounds · "))
    await page.goto(f"{url}/#/participants/999")
    await expect(page).to_have_title("Not found · roundledger")


CHECKS = (
    check_ban_and_pending_probation,
    check_conviction_after_a_probation,
    check_rounds_with_objections,
    check_successor_on_every_page,
    check_link_to_an_added_replica,
    check_move_of_a_stripe,
    check_absent_throughput,
    check_title_of_a_missing_page,
)


def test_dashboard_names_each_state(tmp_path):
    async def run_checks(page, url, _):
        for check_page in CHECKS:
            await check_page(page, url)
            await page.unroute_all(behavior="ignoreErrors")
            await page.goto("about:blank")

    asyncio.run(browse_run(tmp_path / "run", run_checks))
