"""Reads commands out of the manual, so that a test runs what an operator would copy."""

import re
import shlex
import subprocess

from agent import ROOT
from alliance import Alliance, command
from cluster import TIMEOUT_S

# A sentence often leaves out the program's name.
COMMAND_GROUPS = ("alliance", "audit", "cluster", "enrol", "model", "roster", "status", "study")


class Section:
    """The text of a page in `docs`, from one heading to the next."""

    def __init__(self, alliance: Alliance, title: str, page: str = "runbook.md") -> None:
        found = re.search(
            rf"^##+ {re.escape(title)}\n(.*?)(?=^##|\Z)", (ROOT / "docs" / page).read_text(), re.M | re.S
        )
        assert found, f"{page} has no section {title!r}"
        self.alliance, self.title, self.text = alliance, title, found[1]

    def commands(self) -> list[str]:
        """The lines of its code blocks, and the commands within its sentences."""
        found = []
        for block, span in re.findall(r"```\w*\n(.*?)```|`([^`]+)`", self.text, re.S):
            found += [re.sub(r"^\$ | +#.*", "", line.strip()) for line in block.strip().splitlines()]
            if span.partition(" ")[0] in ("wardround", *COMMAND_GROUPS):
                found.append(f"wardround {span.removeprefix('wardround ')}")
        return found

    def line(self, start: str, fill: dict[str, object] | None = None) -> str:
        """The fullest command that starts so. `fill` replaces its placeholders and examples."""
        lines = [line for line in self.commands() if line.removeprefix("wardround ").startswith(start)]
        assert lines, f"{self.title!r} has no command {start!r}"
        line = max(lines, key=len)
        for printed, value in (fill or {}).items():
            assert printed in line, f"{line!r} has no {printed!r}"
            line = line.replace(printed, str(value))
        return line

    def run(self, start: str, rest: str = "", fill: dict[str, object] | None = None) -> str:
        """Gives that command to a shell, and returns its output. `rest` is what a sentence leaves out."""
        line = f"{self.line(start, fill)} {rest}"
        script = f'wardround() {{ {shlex.join(command(""))} "$@"; }}; {line}'
        # A busy machine can outlast the usual timeout.
        script = script.replace("--kit olga", f"--kit olga --timeout {TIMEOUT_S}s")
        words = ["bash", "-eo", "pipefail", "-c", script]
        run = subprocess.run(words, cwd=self.alliance.folder, capture_output=True, text=True)
        assert run.returncode == 0, f"`{line}` failed: {run.stdout}{run.stderr}{self.alliance.ends_of_logs()}"
        return run.stdout

    def quotes(self, words: str) -> str:
        """Words that the section gives as a message, an option or a file's name."""
        assert f"`{words}`" in self.text, f"{self.title!r} does not quote {words!r}"
        return words
