"""Migrates many clusters of release 0.3.0 that were cut off at random moments, and checks each.

    WARDROUND=NEW python sweep_migration.py OLD killed FIRST_SEED LAST_SEED
    WARDROUND=NEW python sweep_migration.py OLD simulated SCENARIO.toml

`killed` kills real nodes and agents, and has this release finish their study. `simulated` copies the nodes'
folders again and again while the old simulator plays faults and hostile sites, and starts each copy.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import releases
from alliance import NODES, SITES, Alliance, command, free_port
from stored import folders

PATIENCE_S = 60
seen: Counter[str] = Counter()


def killed(old: str, seed: int, folder: Path) -> None:
    draw, new, rounds = random.Random(seed), os.environ["WARDROUND"], 12
    os.environ["WARDROUND"] = old
    with Alliance(folder) as alliance:
        alliance.start_nodes()
        alliance.enrol()
        releases.use_plain_trainer(alliance)
        alliance.start_study(50, rounds=rounds, **releases.STUDY)
        for site in SITES:
            alliance.run(f"approve charter.json --kit {site}")
            releases.start_site(alliance, "test", site)
        alliance.wait_for_version(1)
        # One after another, so that the logs differ.
        for name in draw.sample(list(alliance.processes), len(alliance.processes)):
            time.sleep(draw.choice([0, 0, 0.02, 0.5]) * draw.random())
            alliance.processes[name].kill()
            alliance.processes[name].wait()

        os.environ["WARDROUND"] = new
        before = migrate(alliance, NODES)[1]
        alliance.start_nodes()
        for site in SITES:
            releases.start_site(alliance, "test", site)
        for site in SITES:
            assert alliance.processes[f"test-{site}"].wait(PATIENCE_S) == 0, alliance.log(f"test-{site}")
        releases.check_audit_logs(alliance)
        alliance.operate("cluster backup backup")
        log = releases.export(alliance)
        assert log.startswith(before)
        assert releases.check_versions(log, "test", folder / "backup/models") == rounds


def simulated(old: str, scenario: list[str], folder: Path) -> None:
    run, copies = folder / "run", []
    with subprocess.Popen([old, "sim", *scenario, "--keep", run], stderr=subprocess.DEVNULL) as simulator:
        while simulator.poll() is None:
            time.sleep(random.uniform(0, 2))
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, shutil.Error):
                copies.append(copy_at_one_moment(simulator.pid, run, Path(tempfile.mkdtemp(dir=folder))))
    for copy in copies:
        if any('"study_started"' in log for log in audit_logs(copy)):
            with Copy(copy) as alliance:
                check_copy(alliance)
        shutil.rmtree(copy)


def copy_at_one_moment(simulator: int, run: Path, copy: Path) -> Path:
    with contextlib.ExitStack() as stopped:
        os.kill(simulator, signal.SIGSTOP)
        stopped.callback(os.kill, simulator, signal.SIGCONT)
        listing = subprocess.run(["ps", "-o", "pid=,state=", "--ppid", str(simulator)], capture_output=True)
        for child, state in map(bytes.split, listing.stdout.splitlines()):
            if state != b"T":
                os.kill(int(child), signal.SIGSTOP)
                stopped.callback(os.kill, int(child), signal.SIGCONT)
        time.sleep(0.05)
        shutil.copytree(run / "kits", copy, dirs_exist_ok=True)
        for kit in copy.glob("node-*"):
            if (data := run / "nodes" / kit.name).exists():
                shutil.copytree(data, copy / kit.name.replace("node", "data"))
        (copy / "archive").symlink_to(run / "archive" if (run / "archive").exists() else run)
    return copy


class Copy(Alliance):
    def __init__(self, folder: Path) -> None:
        contextlib.ExitStack.__init__(self)
        self.folder, self.processes = folder, {}
        self.ports = {int(kit.name[5:]): free_port() for kit in folder.glob("node-*")}
        for node in self.ports:
            (folder / f"data-{node}").mkdir(exist_ok=True)

    def start_on_new_ports(self, nodes: list[int], replicas: list[int]) -> None:
        text = "pinned = true\n"
        for node in nodes:
            url, votes = f"https://127.0.0.1:{self.ports[node]}", json.dumps(node in replicas)
            text += f'[[nodes]]\nid = {node}\nurl = "{url}"\nvoter = {votes}\n'
        for path in self.folder.glob("*/cluster.toml"):
            path.write_text(text)
        for node in nodes:
            self.start(f"node-{node}", command(f"node {folders(node)} --archive archive"))


def check_copy(alliance: Copy) -> None:
    cluster, before = migrate(alliance, list(alliance.ports))
    if not cluster:
        return
    alliance.start_on_new_ports(cluster["nodes"], cluster["replicas"])
    for line in "cluster wait", "cluster backup backup":
        alliance.run(f"{line} --kit operator --timeout {PATIENCE_S}s")
    alliance.run("audit verify backup/audit.jsonl --kit operator")
    log = (alliance.folder / "backup/audit.jsonl").read_text()
    assert log.startswith(before)
    assert not list(alliance.folder.glob("data-*/*/set-aside-*[0-9a-f]"))
    lines = list(map(json.loads, log.splitlines()))
    for name, study in cluster["studies"].items():
        standings = alliance.operate(f"status --study {name}")["standings"]
        assert standings.get("suspect", 0) == len(study["suspects"])
        seen["with suspects"] += bool(study["suspects"])
    kinds = [line["kind"] for line in lines]
    seen["with a change of nodes under way"] += "nodes_changed" in kinds[kinds.index("migrated") :]
    seen["with a conviction"] += "convicted" in kinds
    seen["with an aggregator or a newcomer"] += cluster["nodes"] != cluster["replicas"]
    seen["with five replicas"] += len(cluster["replicas"]) == 5


def migrate(alliance: Alliance, nodes) -> tuple[dict | None, str]:
    """Does as the refusals advise. Returns the summary, and the longest audit log that a folder had."""
    before, lost = max(audit_logs(alliance.folder), key=len), ""
    while (run := alliance.attempt(f"--json migrate {folders(*nodes)} {lost}")).returncode:
        if "no majority is left" in run.stderr:
            seen["refused, since most logs were lost"] += 1
            return None, before
        assert "cannot say what it has confirmed" in run.stderr, run.stderr
        lost += " " + run.stderr.split("`")[-2]
    cluster = json.loads(run.stdout)["cluster"]
    after = max(audit_logs(alliance.folder), key=len)
    kinds = [json.loads(line)["kind"] for line in after.splitlines()]
    seen["migrated"] += 1
    seen["with a lost replica"] += bool(lost)
    seen["with lines that no node had written"] += kinds.index("migrated") > before.count("\n")
    seen["with a round under way"] += any(study["aborted_round"] for study in cluster["studies"].values())
    seen["with a sum opened"] += kinds[kinds.index("migrated") - 1] == "opened"
    return cluster, before


def audit_logs(folder: Path) -> list[str]:
    texts = [path.read_text(errors="replace") for path in folder.glob("data-*/audit/audit.jsonl")]
    return [text[: text.rfind("\n") + 1] for text in texts]


if __name__ == "__main__":
    old, mode, *rest = sys.argv[1:]
    for seed in range(int(rest[0]), int(rest[1]) + 1) if mode == "killed" else [None]:
        folder = Path(tempfile.mkdtemp(prefix="migration-"))
        try:
            killed(old, seed, folder) if mode == "killed" else simulated(old, rest, folder)
        except BaseException:
            print(f"{mode} {seed or rest} failed; see {folder}")
            raise
        shutil.rmtree(folder)
    print(json.dumps(+seen))
