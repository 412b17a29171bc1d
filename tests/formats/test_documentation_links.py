"""The links of every Markdown file, and the pages that the source names, exist."""

import re
from functools import cache

from tests.support.documentation import ROOT

PAGES = [
    *ROOT.glob("*.md"),
    *(page for name in ("docs", "journal") for page in (ROOT / name).rglob("*.md")),
    *ROOT.glob("examples/*/README.md"),
]


@cache
def read_prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


def list_anchors(page):
    """Follow GitHub's rule, which keeps a heading's letters, digits, hyphens and spaces."""
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.M)
    return [re.sub(r"[^\w -]", "", text).lower().replace(" ", "-") for text in headings]


def iterate_links(page):
    """Yield the path and the anchor of each relative link."""
    prose = re.sub(r"`[^`\n]*`", "", read_prose(page))
    for name, anchor in re.findall(r"\]\(([^():#\s]*)(?:#([^()\s]*))?\)", prose):
        yield (page.parent / name).resolve() if name else page, anchor


def test_relative_links_and_anchors_exist():
    broken_links = [
        f"{page.relative_to(ROOT)}: {path.name}#{anchor}"
        for page in PAGES
        for path, anchor in iterate_links(page)
        if not path.exists() or (anchor and anchor not in list_anchors(path))
    ]
    assert not broken_links, "\n".join(broken_links)


def test_index_lists_every_page():
    index = ROOT / "docs/README.md"
    listed_pages = {index, *(path for path, _ in iterate_links(index))}
    assert set((ROOT / "docs").rglob("*.md")) - listed_pages == set()


def test_pages_that_the_source_names_exist():
    missing_pages = [
        f"{path.relative_to(ROOT)}: {name}"
        for path in (ROOT / "src").rglob("*.py")
        for name in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", path.read_text())
        if not (ROOT / name).exists()
    ]
    assert not missing_pages, "\n".join(missing_pages)


def test_modules_that_the_architecture_names_exist():
    names = re.findall(r"`([\w/]+(?:/|\.py))`", read_prose(ROOT / "docs/architecture.md"))
    source_path = ROOT / "src/roundledger"
    assert names and [name for name in names if not (source_path / name).exists()] == []
