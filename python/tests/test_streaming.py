"""A model moves through nodes and commands a piece at a time."""

import filecmp
import re
import signal
import subprocess
import sys
from pathlib import Path

from alliance import NODES, command
from cluster import wait_for
from mishaps import Mishaps, damage_contents, flip_a_bit

MODEL_MB = 320
MOST_MB = MODEL_MB / 2

# A child's peak includes what its parent held when it started, so the parent must be small.
MEASURE = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""


def peak_mb_of_command(mishaps: Mishaps, line: str) -> float:
    words = [sys.executable, "-c", MEASURE, *command(line)]
    return int(subprocess.run(words, cwd=mishaps.folder, stdout=subprocess.PIPE, check=True).stdout) / 1e3


def peak_mb_of_nodes(mishaps: Mishaps) -> float:
    reports = (Path(f"/proc/{mishaps.processes[f'node-{node}'].pid}/status").read_text() for node in NODES)
    return max(int(re.findall(r"VmHWM:\s*(\d+)", report)[0]) for report in reports) / 1e3


def test_no_node_or_command_holds_a_model_that_it_only_moves(mishaps: Mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.start_study(parameters=MODEL_MB * 250_000)
    file = mishaps.folder / "data-3/models" / mishaps.versions()[0]
    wait_for(file.exists, "node 3 to have the model")
    assert peak_mb_of_nodes(mishaps) < MOST_MB

    mishaps.lose(3)
    mishaps.start_node(3)
    wait_for(file.exists, "node 3 to be refilled")
    for line in (
        "model get --out model --kit operator --replica 3 --timeout 300s",
        f"model rescue --data data-3 --hash {file.name} --out rescued",
        "cluster backup backup --kit operator --timeout 300s",
        "cluster backup backup --kit operator --timeout 300s",
        "cluster restore backup --kit node-1 --data restored",
    ):
        assert peak_mb_of_command(mishaps, line) < MOST_MB, line
    assert peak_mb_of_nodes(mishaps) < MOST_MB
    for copy in "model", "rescued":
        assert filecmp.cmp(mishaps.folder / copy, mishaps.folder / "first.safetensors", shallow=False)


def test_a_first_model_is_signed_and_sent_without_being_held(mishaps: Mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.write_study(MODEL_MB * 250_000)
    for line in (
        "study sign study.toml --root root --out large.json",
        "study start study.toml --charter large.json --kit operator --timeout 300s",
    ):
        assert peak_mb_of_command(mishaps, line) < MOST_MB, line


def test_a_download_that_is_interrupted_leaves_no_file(mishaps: Mishaps):
    mishaps.begin()
    mishaps.advance(1)
    files = [mishaps.folder / f"data-{node}/models/{mishaps.versions()[0]}" for node in NODES]
    wait_for(lambda: all(file.exists() for file in files), "every node to have version 0")
    mishaps.end(*(f"node-{node}" for node in NODES))
    for file in files:
        damage_contents(file)
    mishaps.start_nodes()
    out = mishaps.folder / "out"
    out.mkdir()
    mishaps.start("get", command("model get --version 0 --out out/model --kit operator --timeout 300s"))
    wait_for(lambda: any(out.iterdir()), "the download to begin")
    mishaps.end("get", by=signal.SIGINT)
    assert mishaps.processes["get"].returncode != 0 and not any(out.iterdir())


def test_a_first_model_that_is_rejected_leaves_nothing_on_the_nodes(mishaps: Mishaps):
    mishaps.begin()
    kept = {mishaps.versions()[0]}
    mishaps.write_study(2000)
    mishaps.run("study sign study.toml --root root --out again.json")
    assert mishaps.attempt("study start study.toml --charter again.json --kit operator").returncode != 0
    wait_for(lambda: {file.name for file in mishaps.folder.glob("data-*/models/*")} == kept, "the sweep")


def test_a_backup_has_just_the_newest_optimizer_state_and_is_not_restored_without_it(mishaps: Mishaps):
    mishaps.begin(optimizer={"name": "FedAdam"})
    for _ in range(2):
        mishaps.advance(1)
        mishaps.operate("cluster backup backup")
    (state,) = mishaps.folder.glob("backup/optimizer-*")
    mishaps.run("cluster restore backup --kit node-1 --data restored")
    assert (mishaps.folder / "restored/models" / state.name.removeprefix("optimizer-")).exists()
    flip_a_bit(state)
    refused = mishaps.attempt("cluster restore backup --kit node-1 --data damaged")
    assert refused.returncode != 0 and "the optimizer's state" in refused.stderr
