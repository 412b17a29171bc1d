"""What the dashboard says after a pardon, a withdrawal and a rollback under a table in use."""

import asyncio
import re
import shutil

import pytest
from playwright.async_api import async_playwright, expect

from roundledger.harness.behaviors import Equivocate
from roundledger.owner.requests import issue_orders
from roundledger.protocol.orders import AmendTiming, Pardon, Withdraw
from tests.cluster.support import start_test_run
from tests.integration.test_dashboard import get_rows, get_section
from tests.support.commands import run_command, run_json

EQUIVOCATOR, HOST_COUNT, ROUND_COUNT = 1, 3, 15


async def check_pardon(page, url, test_run):
    log_index = test_run.observer.state.convictions[EQUIVOCATOR].log_index
    await issue_orders(test_run.owner, [Pardon((EQUIVOCATOR,))])
    for fragment, title in [
        ("", "Recent convictions"),
        ("disputes", "Convictions"),
        ("rounds/2", "Offences in this round"),
        (f"participants/{EQUIVOCATOR}", "Summary"),
        (f"disputes/{log_index}", "Convictions"),
    ]:
        await page.goto(f"{url}/#/{fragment}")
        await expect(get_section(page, title)).to_contain_text("equivocationpardoned")
    await expect(get_section(page, "Verdict")).to_contain_text("two different headers")


async def check_withdrawal(page, url, test_run):
    await issue_orders(test_run.owner, [Withdraw(ROUND_COUNT, None, "reason", None, None)])
    await page.goto(f"{url}/#/")
    await expect(get_section(page, "Latest checkpoint")).to_contain_text("owner has withdrawn it")


async def check_amended_timing(page, url, test_run):
    round_ms = 4 * test_run.owner.run.manifest.policy.round_ms
    wait = {"code": "audits", "message": "two audits", "duration_ms": round_ms, "causes": []}

    async def add_wait(route):
        response = await route.fetch()
        reply = await response.json() | {"finality_waiting_for": wait}
        await route.fulfill(response=response, json=reply)

    await issue_orders(test_run.owner, [AmendTiming(*[round_ms] * 5)])
    await page.route("**/v1/status*", add_wait)
    await page.goto(f"{url}/#/")
    await expect(get_section(page, "Progress")).to_contain_text("two audits")
    await expect(get_section(page, "Progress")).not_to_contain_text("Finality, waiting for")
    await page.unroute_all(behavior="ignoreErrors")


async def check_missing_pages(page, url, test_run):
    for fragment, expected in [
        ("rounds?offset=5000", f"beyond the {ROUND_COUNT} rounds"),
        ("participants?offset=50", f"beyond the {HOST_COUNT} participants"),
        ("disputes?offset=50", "beyond the 1 convictions"),
        ("disputes/0", "no conviction has log_index=0"),
    ]:
        await page.goto(f"{url}/#/{fragment}")
        await expect(page.get_by_role("alert")).to_contain_text(expected)


async def check_earlier_rounds(page, url, test_run):
    """The address of an earlier page names a round, so it does not move as rounds open."""
    await page.goto(f"{url}/#/participants/0")
    await expect(get_section(page, "Audits")).to_contain_text("Counted passes")
    await get_section(page, "Contributions").get_by_role("link", name="Earlier").click()
    await expect(page).to_have_url(f"{url}/#/participants/0?last_round=3")
    await expect(get_section(page, "Contributions")).to_contain_text("rounds 1 to 3")


async def check_table_in_use(page, url, test_run):
    """Edits the replies, so that the rollback comes exactly while the table has the focus."""

    async def strike_first_slot(route):
        # The replica refuses a read that is pinned to an epoch which it has not reached.
        response = await route.fetch(
            url=route.request.url.replace("&epoch=99", "").replace("epoch=99", "")
        )
        reply = await response.json()
        reply["position"]["epoch"] = 99
        if "slots" in reply:
            del reply["slots"][0]
        await route.fulfill(json=reply)

    await page.goto(f"{url}/#/rounds/{ROUND_COUNT}")
    rows = get_rows(page, "Contributions")
    await expect(rows).to_have_count(HOST_COUNT - 1)
    await rows.last.get_by_role("link").first.focus()
    await page.route("**/v1/{status,rounds,incidents}**", strike_first_slot)
    await page.route("**/v1/rounds/**", strike_first_slot)
    await expect(page.locator("footer")).to_contain_text("epoch 99")
    await expect(rows).to_have_count(HOST_COUNT - 2)
    await page.unroute_all(behavior="wait")


async def edit_replies(page, pattern, edit_reply):
    async def fulfill_route(route):
        reply = await (await route.fetch()).json()
        edit_reply(reply)
        await route.fulfill(json=reply)

    await page.route(pattern, fulfill_route)


async def check_evidence_against_a_convicted_key(page, url, test_run):
    """The conviction is moved before its evidence, as for a second fake of the same key."""
    log_index = test_run.observer.state.convictions[EQUIVOCATOR].log_index
    await edit_replies(
        page, "**/v1/incidents*", lambda reply: reply["convictions"][0].update(log_index=1)
    )
    await page.goto(f"{url}/#/disputes/{log_index}")
    link = get_section(page, "Convictions").get_by_role("link", name="equivocation")
    await expect(link).to_have_attribute("href", "#/disputes/1")
    await page.unroute_all(behavior="ignoreErrors")


async def check_evidence_of_a_presumption(page, url, test_run):
    log_index = test_run.observer.state.convictions[EQUIVOCATOR].log_index
    changes = {"header": None, "presumed_count": 5}
    await edit_replies(page, "**/v1/evidence/*", lambda reply: reply["evidence"].update(changes))
    await page.goto(f"{url}/#/disputes/{log_index}")
    await expect(get_section(page, "Cause")).to_contain_text("5 struck contributions")
    await page.unroute_all(behavior="ignoreErrors")


async def check_evidence_of_a_game(page, url, test_run):
    log_index = test_run.observer.state.convictions[EQUIVOCATOR].log_index
    changes = {"is_game_open": True}
    await edit_replies(page, "**/v1/evidence/*", lambda reply: reply["evidence"].update(changes))
    await page.goto(f"{url}/#/disputes/{log_index}")
    await expect(section := get_section(page, "Bisection")).to_contain_text("It continues")
    game = {"outcome": "silence", "party_indexes": [2], "question": "claims", "step_index": 0}
    changes.update(is_game_open=False, game=game | {"operation_range": [8, 16]})
    await expect(section).to_contain_text(re.compile("did not answer.*2.*claims.*0.*8 to 15"))
    await page.unroute_all(behavior="ignoreErrors")


async def check_presumption_after_a_conviction(page, url, test_run):
    """A slow referee presumes the struck work false, which recomputes the rounds after round 2."""
    log_index = test_run.observer.state.convictions[EQUIVOCATOR].log_index
    later_index = test_run.observer.state.log_index + 1

    def add_rollback(reply):
        rollback = reply["rollbacks"][0] | {"first_round": 2}
        rollback["abandoned"] = rollback["abandoned"][:1] * 3
        later = {"epoch": rollback["epoch"] + 1, "log_index": later_index, "first_round": 3}
        reply.update(rollbacks=[rollback, rollback | later | {"abandoned": []}], taints=[later])

    def presume_struck_work(reply):
        reply["struck"][0]["finding"] = "presumed_false"

    evidence = {"header": None, "presumed_count": 3, "false_operations": []}
    await edit_replies(page, "**/v1/incidents*", add_rollback)
    await edit_replies(page, "**/v1/rounds/2/slots*", presume_struck_work)
    await page.route(
        f"**/v1/evidence/{later_index}*", lambda route: route.fulfill(json={"evidence": evidence})
    )
    await page.goto(f"{url}/#/disputes/{log_index}")
    await expect(get_section(page, "Verdict")).to_contain_text("rounds 3 to 4 recomputed")
    await page.goto(f"{url}/#/rounds/2")
    await expect(get_section(page, "Struck contributions")).to_contain_text("presumed fake")
    await page.unroute_all(behavior="ignoreErrors")


async def check_unaudited_work_of_convicted_keys(page, url, test_run):
    await page.goto(f"{url}/#/")
    section = get_section(page, "Latest checkpoint")
    await expect(section).to_contain_text("Lineage re-executed")
    await expect(section).not_to_contain_text("convicted later")
    await edit_replies(
        page,
        "**/v1/certificate*",
        lambda reply: reply["certificate"]["finalization"].update(unaudited_convicted_count=7),
    )
    await expect(section).to_contain_text("convicted later made 7 unaudited contributions")
    await page.unroute_all(behavior="ignoreErrors")


async def check_verdicts_of_related_runs(page, url, test_run):
    def add_verdicts(reply):
        reply["convictions"][0]["offence"] = "related_run"
        reply["ancestors"] = [{"run_id": "ab" * 32, "advisories": [{"slot": {"round_number": 40}}]}]

    await edit_replies(page, "**/v1/incidents*", add_verdicts)
    await page.goto(f"{url}/#/")
    await expect(get_section(page, "Latest checkpoint")).to_contain_text("fetch refuses it")
    await expect(get_section(page, "Recent convictions")).to_contain_text("earlier or later run")
    await page.goto(f"{url}/#/rounds/2")
    await expect(get_section(page, "Summary")).to_be_visible()
    await expect(get_section(page, "Earlier runs")).to_contain_text("a proved fake in round 40")
    await expect(get_section(page, "Offences in this round")).to_have_count(0)
    await page.unroute_all(behavior="ignoreErrors")


async def check_time_of_a_restored_view(page, url, test_run):
    await page.clock.set_fixed_time("2030-01-01T01:11:11")
    await page.goto(f"{url}/#/rounds/2")
    await expect(get_section(page, "Contributions")).to_be_visible()
    await page.goto(f"{url}/#/disputes")
    await expect(get_section(page, "Open disputes")).to_be_visible()
    await page.clock.set_fixed_time("2030-01-01T02:22:22")
    await wait_for_refreshes(page)
    await page.route("**/v1/**", lambda route: route.abort())
    await expect(page.get_by_role("alert")).to_contain_text("2:22:22")
    await page.go_back()
    await expect(get_section(page, "Contributions")).to_be_visible()
    await expect(page.get_by_role("alert")).to_contain_text("1:11:11")


async def wait_for_refreshes(page):
    for _ in range(2):
        await page.wait_for_event("request", lambda request: "/v1/status" in request.url)


async def check_reload_keeps_the_scroll_position(page, url):
    await page.set_viewport_size({"width": 1280, "height": 300})
    await page.goto(f"{url}/#/rounds/")
    await expect(get_rows(page, "Rounds")).to_have_count(ROUND_COUNT)
    await expect(page).to_have_title(re.compile("^Rounds · "))
    await page.evaluate("scrollTo(0, 200)")
    await page.reload()
    await expect(get_rows(page, "Rounds")).to_have_count(ROUND_COUNT)
    assert await page.evaluate("scrollY") == 200
    await page.evaluate("location.hash = '#/rounds/2'")
    await expect(page).to_have_title(re.compile("^Round 2 · "))
    await page.reload()
    await page.go_back()
    await expect(get_rows(page, "Rounds")).to_have_count(ROUND_COUNT)
    assert await page.evaluate("scrollY") == 200


async def check_table_updates_after_a_click_and_back(page, url):
    await page.set_viewport_size({"width": 1280, "height": 720})
    await page.goto(f"{url}/#/rounds")
    await get_rows(page, "Rounds").first.get_by_role("link").click()
    await expect(get_section(page, "Summary")).to_be_visible()
    await page.mouse.move(0, 0)
    await page.go_back()
    await edit_replies(page, "**/v1/status*", lambda reply: reply.update(final_round=3))
    await expect(get_rows(page, "Rounds")).to_have_count(3)
    await page.unroute_all(behavior="ignoreErrors")


async def check_another_site_reads_the_api(page, url, test_run):
    """An aggregator's port is another origin, and its reply has no content security policy."""
    await page.goto(test_run.cluster.node_urls["aggregator-0"] + "/v1/openapi.json")
    read_json = "async (url) => (await fetch(url)).json()"
    assert (await page.evaluate(read_json, f"{url}/v1/status"))["final_round"] == ROUND_COUNT
    assert (await page.evaluate(read_json, f"{url}/v1/rounds/999"))["code"] == "not_found"


async def check_navigation(page, url, test_run):
    await check_another_site_reads_the_api(page, url, test_run)
    await check_reload_keeps_the_scroll_position(page, url)
    await check_table_updates_after_a_click_and_back(page, url)


async def check_work(page, url, test_run):
    def add_tokens(reply):
        reply["training"] |= {"final_token_count": 12_345_678, "tokens_per_second": 1500.0}

    key = test_run.run.manifest.owner_key.hex()
    report = await asyncio.to_thread(run_json, "rankings", url, "--owner-key", key)
    await page.goto(f"{url}/#/rankings")
    indexes = [str(item["participant_index"]) for item in report["rankings"]]
    assert sorted(indexes) == ["0", "2"]
    await expect(get_rows(page, "Rankings").get_by_role("link")).to_have_text(indexes)
    await edit_replies(page, "**/v1/status*", add_tokens)
    await page.goto(f"{url}/#/")
    await expect(page.locator(".figures")).to_contain_text("Final tokens12.3M1.5K per second")
    await expect(page.locator(".figures")).to_contain_text(f"e-3after {ROUND_COUNT} steps")
    await page.unroute_all(behavior="ignoreErrors")
    result = await asyncio.to_thread(run_command, "status", url, "--owner-key", key)
    assert f"after {ROUND_COUNT} steps" in result.stdout


async def check_explanations(page, url, test_run):
    await check_work(page, url, test_run)

    def add_reexecution(reply):
        reply["convictions"][0]["offence"] = "false_header"
        reply["rollbacks"][0].update(first_round=2, abandoned=[{"round_number": 2}])
        reply["taints"] = []

    await issue_orders(test_run.owner, [Withdraw(1, None, "x" * 200, None, None)])
    await edit_replies(page, "**/v1/incidents*", add_reexecution)
    await page.goto(f"{url}/#/disputes")
    await expect(get_section(page, "Convictions")).to_contain_text("referee re-executed the slot")
    link = get_rows(page, "Latest rollbacks").last.get_by_role("link", name="2", exact=True)
    await expect(link).to_have_attribute("href", "#/rounds/2")
    assert await get_section(page, "Withdrawn").evaluate("e => e.scrollWidth <= e.clientWidth")
    await page.goto(f"{url}/#/participants/{EQUIVOCATOR}")
    await expect(get_section(page, "Summary")).to_contain_text("from round 2 until its conviction")
    await page.unroute_all(behavior="ignoreErrors")


async def browse_run(path, check_pages):
    async with (
        start_test_run(path, HOST_COUNT, replica_count=1, last_round=ROUND_COUNT) as test_run,
        async_playwright() as playwright,
    ):
        behaviors = {EQUIVOCATOR: [Equivocate("committed", first_round=2, last_round=2)]}
        await test_run.start_hosts(HOST_COUNT, behaviors, is_auditor=True)
        await test_run.wait_for_state(lambda state: state.is_run_complete and state.convictions)
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page, errors = await browser.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        await check_pages(page, test_run.cluster.node_urls["replica-0"], test_run)
        assert errors == []


@pytest.mark.parametrize(
    "check_pages",
    [
        check_evidence_against_a_convicted_key,
        check_evidence_of_a_presumption,
        check_evidence_of_a_game,
        check_presumption_after_a_conviction,
        check_unaudited_work_of_convicted_keys,
        check_time_of_a_restored_view,
        check_verdicts_of_related_runs,
        check_pardon,
        check_withdrawal,
        check_amended_timing,
        check_missing_pages,
        check_earlier_rounds,
        check_table_in_use,
        check_navigation,
        check_explanations,
    ],
)
def test_dashboard_is_true_after_incidents(tmp_path, check_pages):
    asyncio.run(browse_run(tmp_path / "run", check_pages))
