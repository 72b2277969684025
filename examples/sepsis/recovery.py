"""Does a study outlive its cluster? Runs one under a rule that deletes versions, while backups are taken.

It kills the leader after a quarter of the rounds. Half way it destroys every node's data, and restores the
last backup as the manual says. In the end, each version that the rule keeps must be the one that was saved.
"""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import command_line
import network
import records
import study
import wardround
from cluster import Cluster, wait_for
from score import auroc_of

KEEP_EVERY = 10
REPLICAS = (1, 2, 3)
STEPS = 10**6
"""After a restore, a version's last six digits are its step."""


def main() -> None:
    parser = command_line.experiment(__doc__, "backups and models")
    parser.add_argument("--rounds", type=int, default=80)
    arguments = parser.parse_args()
    if arguments.out.exists():
        parser.error(f"{arguments.out} exists; name a new folder")
    sites, folder = arguments.sites, arguments.out.resolve()
    folder.mkdir(parents=True)
    wardround.save_model(network.initial("small"), folder / study.DEFAULT["model"])
    size = {"rounds": arguments.rounds, "invite": sites * 4 // 5, "quorum": sites * 2 // 5}
    terms = study.DEFAULT | study.PLAIN_MEAN | size | {"expected_training_s": 60}
    with Cluster(folder, study.write(folder, terms), sites) as cluster:
        checks = Recovery(cluster, arguments).play()
    for claim, holds in checks.items():
        print("yes:" if holds else "NO: ", claim)
    sys.exit(0 if all(checks.values()) else 1)


class Recovery:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster, self.arguments = cluster, arguments
        self.backups = 0
        self.seen: dict[int, bytes] = {}

    def play(self) -> dict[str, bool]:
        cluster, rounds = self.cluster, self.arguments.rounds
        self.sign("sign-keep", "rule.json", "--last", 2, "--every", KEEP_EVERY)
        self.run("study", "keep", "rule.json", "--kit", "operator")
        for site in range(self.arguments.sites):
            self.start_site(site)
        self.back_up_until(rounds // 4, "backup-1")
        leader = cluster.kill_leader()
        self.back_up_until(rounds // 3, "backup-1")
        cluster.restart_replica(leader)
        self.back_up_until(rounds // 2 + 1, "backup-1")
        ahead = cluster.status()["version"] + 2
        wait_for(lambda: cluster.status()["version"] >= ahead, "versions that no backup has")
        self.restore("backup-1")
        self.back_up_until(rounds, "backup-2", self.accept_restore)

        (cluster.folder / "cluster/audit.jsonl").write_text(cluster.ask("audit", "export"))
        self.run("audit", "verify", "audit.jsonl", "--kit", "auditor")
        backed_up = {path.read_bytes() for path in (cluster.folder / "cluster/backup-2/models").iterdir()}
        auroc = auroc_of(cluster.model(cluster.status()["version"]), records.held_out(self.arguments.data))
        return {
            f"{self.backups} backups succeeded, and the last has all {len(self.seen)} kept versions": (
                len(self.seen) >= rounds // KEEP_EVERY and set(self.seen.values()) <= backed_up
            ),
            "each kept version is still what it was": all(
                cluster.fetch(version).read_bytes() == model for version, model in self.seen.items()
            ),
            f"AUROC {auroc:.4f} is at least 0.80": auroc >= 0.80,
        }

    def back_up_until(self, step: int, backup: str, meanwhile: Callable[[], None] = lambda: None) -> None:
        """Takes one backup after another, the last of them after `step`, and notes the versions to keep."""
        reached = -1

        def has_moved_on() -> bool:
            nonlocal reached
            meanwhile()
            before, reached = reached, self.cluster.status()["version"] % STEPS
            self.run("cluster", "backup", backup, "--kit", "operator")
            self.backups += 1
            return reached > before

        while reached < step:
            wait_for(has_moved_on, f"step {reached + 1}")
            print(f"step {reached}", flush=True)
        for version in (line["version"] for line in self.cluster.audit("saved")):
            if version % KEEP_EVERY == 0 and version % STEPS <= reached and version not in self.seen:
                self.seen[version] = self.cluster.fetch(version).read_bytes()

    def restore(self, backup: str) -> None:
        cluster = self.cluster
        for replica in map(cluster.replica, REPLICAS):
            os.kill(replica["pid"], signal.SIGKILL)
        for replica in map(cluster.replica, REPLICAS):
            shutil.rmtree(replica["data"])
        self.run("cluster", "restore", backup, "--kit", "node-1", "--data", "replica-1")
        for number in REPLICAS:
            cluster.restart_replica(number)
        for path in (cluster.folder / "cluster/operator").glob("seen-version-*"):
            path.unlink()
        formed = wait_for(self.number_for_the_waiver, "the restored cluster")
        self.run("study", "keep", "rule.json", "--kit", "operator")
        version = cluster.status()["version"]
        self.sign("sign-waiver", "waiver.json", "--at-version", version, "--after-backup", formed)
        self.run("study", "allow-retry", "waiver.json", "--kit", "operator")

    def number_for_the_waiver(self) -> str | None:
        with contextlib.suppress(RuntimeError):
            return next(iter(re.findall(r"--after-backup (\d+)", self.cluster.ask("status"))), None)
        return None

    def accept_restore(self) -> None:
        for site, process in list(self.cluster.sites.items()):
            state = self.cluster.folder / f"state-{site}"
            if process.poll() is not None and (state / "evidence.json").exists():
                self.run("enrol", "accept-restore", "--state", state)
                self.start_site(site)

    def start_site(self, site: int) -> None:
        options = ["--data", self.arguments.data, "--sites", self.arguments.sites, "--site", site]
        self.cluster.start_site(site, [sys.executable, Path(__file__).with_name("train_numpy.py"), *options])

    def sign(self, act: str, out: str, *terms: object) -> None:
        self.run("study", act, "charter.json", *terms, "--root", "root", "--out", out)

    def run(self, *words: object) -> None:
        command = [self.cluster.program, *map(str, words)]
        subprocess.run(command, cwd=self.cluster.folder / "cluster", stdout=subprocess.DEVNULL, check=True)


if __name__ == "__main__":
    main()
