"""Volunteers' names and teams in headless Chromium."""

import asyncio
import shutil

from playwright.async_api import async_playwright, expect

from tests.integration.test_dashboard import get_rows, get_section
from tests.owner.test_restore import create_synthetic_run
from tests.owner.test_sign_up import create_link, start_join, wait_for_rankings
from tests.support.commands import list_reader_options, run_json, start_cluster

NAME = "<img src=x onerror=alert(1)>"
# Right-to-left text with digits, and accents that stack far beyond their line.
TEAM = "\u05d0\u05d1 12 x" + "\u0353" * 32


async def browse_names(path):
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page, url, problems = await browser.new_page(), list_reader_options(path)[0], []
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda message: problems.append(message.text))
        await page.goto(f"{url}/#/rankings")
        await expect(get_rows(page, "Rankings").locator("bdi")).to_have_text([NAME, TEAM])
        await expect(page.locator("bdi").last).to_have_css("overflow", "hidden")
        await page.get_by_role("link", name="Teams").click()
        await expect(get_rows(page, "Teams").locator("bdi")).to_have_text([TEAM])
        await page.goto(f"{url}/#/participants/0")
        await expect(get_section(page, "Summary")).to_contain_text(NAME)
        await expect(page.locator("main img")).to_have_count(0)

        await asyncio.to_thread(run_json, "hide-name", path, 0)
        await expect(get_section(page, "Summary")).to_contain_text("hidden by the owner")
        await page.goto(f"{url}/#/teams")
        await expect(get_section(page, "Teams")).to_contain_text(
            "No key with final work has a team"
        )
        await page.goto(f"{url}/#/rankings")
        await expect(get_rows(page, "Rankings")).to_have_count(1)
        await expect(page.locator("bdi")).to_have_count(0)
        assert problems == []


def test_names_stay_text_until_the_owner_hides_them(tmp_path):
    create_synthetic_run(path := tmp_path / "run")
    with start_cluster(path):
        link = create_link(path, "--quota", 1, "--operator", "lab")["link"]
        with start_join(tmp_path, "volunteer", link, "--name", NAME, "--team", TEAM):
            wait_for_rankings(path, [NAME])
            asyncio.run(browse_names(path))
