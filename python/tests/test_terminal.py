"""What the command line shows to a person, and what to a script."""

import contextlib
import itertools
import json
import os
import pty
import re
import subprocess

from agent import ROOT
from alliance import Alliance, command
from cluster import TIMEOUT_S, wait_for


def at_a_terminal(alliance: Alliance, line: str) -> str:
    ours, theirs = pty.openpty()
    streams = {"stdout": theirs, "stderr": theirs}
    process = subprocess.Popen(
        command(line), cwd=alliance.folder, env=os.environ | {"TERM": "xterm"}, **streams
    )
    os.close(theirs)
    screen = b""
    with open(ours, "rb", buffering=0) as terminal, contextlib.suppress(OSError):
        while piece := terminal.read(4096):
            screen += piece
    assert process.wait() == 0, screen
    return screen.decode()


def test_transfers_show_a_bar_at_a_terminal_and_nowhere_else(alliance):
    alliance.start_nodes()
    alliance.write_study(parameters=1_000_000)
    alliance.run("study sign study.toml --root root --out charter.json")
    assert "of 4.00 MB" in at_a_terminal(
        alliance, "study start study.toml --charter charter.json --kit operator"
    )
    fetch = "model get --kit operator --out model.safetensors"
    assert "of 4.00 MB" in at_a_terminal(alliance, fetch)
    assert "of 4.00 MB" not in alliance.attempt(fetch, check=True).stderr


def test_watch_gives_each_change_once_outlasts_an_outage_and_ends_with_the_study(alliance):
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study()
    watch = alliance.start("watch", command("status --watch --json --kit operator"))
    wait_for(lambda: '"version":0' in alliance.log("watch"), "the first status")
    for node in ("node-1", "node-2", "node-3"):
        alliance.processes[node].kill()
    wait_for(lambda: "unavailable" in alliance.log("watch"), "the outage to show")
    alliance.start_nodes()
    alliance.start_sites()
    assert watch.wait(TIMEOUT_S) == 0
    shown = [json.loads(line) for line in alliance.log("watch").splitlines() if line.startswith("{")]
    assert all(before != after for before, after in itertools.pairwise(shown))
    assert (shown[-1]["version"], shown[-1]["finished"]) == (2, True)


def test_a_closed_pipe_causes_no_panic_and_changes_no_exit_status(alliance):
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study()
    for line, code in [
        ("status --kit operator", 0),
        ("status --json --kit operator", 0),
        ("status --watch --kit operator", 0),
        ("roster list --kit operator", 0),
        ("audit export --kit operator", 0),
        ("completions bash", 0),
        ("sim --random 1 --print", 0),
        ("doctor --kit missing", 1),
        ("status --kit missing", 1),
    ]:
        reader, writer = os.pipe()
        os.close(reader)
        with open(writer, "wb") as closed:
            streams = {"stdout": closed, "stderr": closed}
            run = subprocess.run(command(line), cwd=alliance.folder, timeout=TIMEOUT_S, **streams)
        assert run.returncode == code, line


def test_bash_completes_subcommands():
    script = """
        source <("$WARDROUND" completions bash)
        COMP_WORDS=(wardround study res) COMP_CWORD=2
        _wardround wardround res study
        echo "${COMPREPLY[@]}"
    """
    assert subprocess.check_output(["bash", "-c", script], text=True).split() == ["resume", "restore"]


def test_the_simulators_page_plots_each_version_and_needs_no_other_file(alliance):
    report = alliance.run(f"sim {ROOT / 'scenarios/smoke.toml'} --html report.html")
    page = (alliance.folder / "report.html").read_text()
    for version in report["versions"]:
        assert f"Version {version['version']}: {version['seconds']:.2f} s" in page
    assert len(report["versions"]) == 5
    assert not re.search(r"<script|src=|href=|url\(", page)
