"""The manual stays short, and still names every command and every public Python name."""

import os
import re
import subprocess

import wardround
from agent import ROOT

MOST_WORDS = 40_000


def test_the_manual_and_the_readme_keep_to_their_length():
    pages = [ROOT / "README.md", *(ROOT / "docs").rglob("*.md")]
    words = sum(len(page.read_text().split()) for page in pages)
    assert words <= MOST_WORDS, "drop a repetition or a rare detail, or move an exact rule to spec/"


def commands(*group: str) -> set[str]:
    """The commands that `--help` lists below a group, each with the group's name."""
    text = subprocess.check_output([os.environ["WARDROUND"], *group, "--help"], text=True)
    listed = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    names = [name for name in re.findall(r"^  (\S+)", listed, re.M) if name != "help"]
    return {command for name in names for command in commands(*group, name)} or {" ".join(group)}


def test_the_table_of_commands_has_every_command_and_no_other():
    table = (ROOT / "docs/commands.md").read_text().partition("\n|")[2]
    assert set(re.findall(r"`([^`]+)`", table)) == commands()


def test_the_trainers_reference_names_everything_that_the_package_exports():
    quoted = re.findall(r"`(?:wardround\.)?(\w+)", (ROOT / "docs/trainer.md").read_text())
    assert set(wardround.__all__) - set(quoted) == set()
