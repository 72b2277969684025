"""The documents' links lead somewhere, so that a file cannot move without them."""

import re
from pathlib import Path

import pytest

from agent import ROOT

FOLDERS = ("bench", "crates", "deploy", "docs", "examples", "journal", "spec", "testing")


def anchors(document: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", document.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def leads_somewhere(document: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = document.parent / path if path else document
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_link_within_the_repository_resolves():
    documents = [*ROOT.glob("*.md"), *(path for name in FOLDERS for path in (ROOT / name).rglob("*.md"))]
    links = [(path, link) for path in documents for link in re.findall(r"]\(([^):\s]+)\)", path.read_text())]
    assert links
    assert [f"{path}: {link}" for path, link in links if not leads_somewhere(path, link)] == []


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journals_index_names_every_entry(folder):
    index = ROOT / folder / "README.md"
    entries = [entry.name for entry in index.parent.glob("*.md") if entry != index]
    assert [name for name in entries if f"]({name})" not in index.read_text()] == []


@pytest.mark.parametrize("folder", ["docs", "spec"])
def test_the_documentations_index_names_every_page(folder):
    index = ROOT / folder / "README.md"
    pages = [page.relative_to(index.parent) for page in index.parent.rglob("*.md") if page != index]
    assert [page for page in pages if f"]({page})" not in index.read_text()] == []


def test_the_simulators_page_says_why_each_scenario_is_kept():
    page = (ROOT / "testing/sim/README.md").read_text()
    table = page.partition("## The scenarios that we keep")[2].partition("\n## ")[0]
    listed = set(re.findall(r"`(\w+)`(?=,| \|)", table))
    assert listed == {path.stem for path in (ROOT / "scenarios").glob("*.toml")}
