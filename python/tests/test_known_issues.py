"""The README's list of open bugs and the tests that are expected to fail name the same bugs."""

import re
import subprocess
import sys
from pathlib import Path

from agent import ROOT

MARKS = {
    "py": r'\bknown_issue\(\s*"([^"]*)"',
    "rs": r'should_panic\(\s*expected = "known issue: ([^":]*)',
}

EXAMPLES = """
from known_issue import known_issue, promise

pytestmark = known_issue('example')

def test_open(): promise(False, "it is broken")
def test_fixed(): promise(True, "it is broken")
def test_with_a_broken_set_up(): assert False
"""


def marked() -> set[str]:
    return {
        name
        for folder in ("crates", "python", "testing")
        for suffix, mark in MARKS.items()
        for path in (ROOT / folder).rglob(f"*.{suffix}")
        for name in re.findall(mark, path.read_text())
    }


def listed() -> set[str]:
    """The README's known issues, without the few that have no test yet."""
    issues = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    issues = issues.partition("\n### Not yet shown by a test\n")[0]
    return set(re.findall(r"]\(journal/bugs/([\w-]+)\.md[#)]", issues))


def test_the_documents_list_each_bug_that_has_a_marked_test():
    assert marked() - listed() == set()


def test_each_bug_that_the_documents_list_has_a_marked_test_and_a_journal_entry():
    assert listed() - marked() == set()
    assert [name for name in listed() if not (ROOT / f"journal/bugs/{name}.md").exists()] == []


def test_the_promises_point_only_to_bugs_that_are_still_open():
    cited = re.findall(r"journal/bugs/([\w-]+)\.md", (ROOT / "spec/promises.md").read_text())
    assert set(cited) - marked() == set()


def test_the_mark_excuses_a_broken_promise_and_nothing_else(tmp_path):
    (tmp_path / "test_examples.py").write_text(EXAMPLES)
    words = [sys.executable, "-m", "pytest", "-rfx", "-o", f"pythonpath={Path(__file__).parent}"]
    output = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True).stdout
    verdicts = {name: verdict for verdict, name in re.findall(r"^(\w+) \S+::test_(\w+)", output, re.M)}
    assert verdicts == {"open": "XFAIL", "fixed": "FAILED", "with_a_broken_set_up": "FAILED"}, output
