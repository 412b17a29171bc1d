import re

from tests.support.documentation import ROOT

# Matches `Blocker("code"` and helpers such as `_find_blocker("code"`.
BLOCKER_CODE = re.compile(r'[Bb]locker\(\s*"(\w+)"')


def test_promises_name_every_wait_that_status_can_report():
    sources = (path.read_text() for path in (ROOT / "src").rglob("*.py"))
    codes = {code for source in sources for code in BLOCKER_CODE.findall(source)}
    section = (ROOT / "docs" / "promises.md").read_text().partition("## When a run waits")[2]
    assert {"deadline", "disk_space"} < codes
    assert {code for code in codes if f"`{code}`" not in section} == set()
