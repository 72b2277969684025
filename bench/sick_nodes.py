#!/usr/bin/env python3
"""Measures what one sick node costs a study whose rounds take about a second.

Each case is one run of the simulator: 25 healthy versions, and then one fault for 120 s. A case is written
REPLICAS:TARGET:FAULT, as in `5:leader:hang_disk`. With no case, all are run, which takes about three hours.
It prints one row of a Markdown table for each, and fails if any misses a target. Give it four idle cores.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from pathlib import Path

FAULTS = {
    "refuse_connections": 'action = "refuse_connections"',
    "drop_new_connections": 'action = "drop_new_connections"',
    "block_outgoing": 'action = "block_outgoing"',
    "partition_from_followers": 'action = "partition_from_followers"',
    "partition_from_sites": 'action = "partition_from_sites"',
    "partition_one_way": 'action = "partition_one_way"',
    "hang_disk": 'action = "hang_disk"',
    "hang_log": 'action = "hang_disk"\nfolder = "log"',
    "hang_audit": 'action = "hang_disk"\nfolder = "audit"',
    "hang_models": 'action = "hang_disk"\nfolder = "models"',
    "hang_batches": 'action = "hang_disk"\nfolder = "batches"',
    "hang_shares": 'action = "hang_disk"\nfolder = "shares"',
    "slow_100": 'action = "slow"\nfactor = 100',
    "slow_30": 'action = "slow"\nfactor = 30',
    "slow_10": 'action = "slow"\nfactor = 10',
    "slow_3": 'action = "slow"\nfactor = 3',
}
CASES = [":".join(case) for case in itertools.product("35", ["leader", "follower"], FAULTS)]
CASES += ["3:all:slow_30", "5:all:slow_30", "5:leader_and_one_follower:hang_disk"]

WARM_UP_VERSIONS = 5
HEALTHY_VERSIONS = 25
LONGEST_GAP_S = 10
LEAST_RATE = 0.8

# The quorum needs some of every node's sites, so a node that swallows their uploads stops the study.
SCENARIO = """
name = "sick_nodes"
seed = 25
study = {{ enrolled = 36, invited = 36, quorum = 32, rounds = {rounds}, replicas = {replicas} }}
declared = {{ median_training_s = 0.6, max_abs_update = 4.0, max_samples = 100000 }}
training = {{ median_s = 0.5, p99_over_median = 1.5, persistent_share = 0.5 }}
readers = {{ count = 3, poll_s = 0.1 }}
expect = {{ saved_versions = {rounds}, give_up_after_s = {give_up_s} }}

[model]
tensors = [
  {{ name = "dense", shape = [500, 500], dist = "student3", scale = 2e-3 }},
  {{ name = "witness", shape = [36], dist = "witness", scale = 0.02 }},
]

[[coordinator_fault]]
round = {first_faulty}
at = "uploads:10"
target = "{target}"
duration_s = {seconds}
{fault}
"""


def play(program: str, case: str, seconds: int, settings: list[str], folder: Path) -> dict:
    """Runs one case, and returns the simulator's report."""
    replicas, target, fault = case.split(":")
    scenario, report = folder / "scenario.toml", folder / "report.json"
    scenario.write_text(
        SCENARIO.format(
            replicas=replicas,
            target=target,
            fault=FAULTS[fault],
            seconds=seconds,
            first_faulty=HEALTHY_VERSIONS + 1,
            rounds=HEALTHY_VERSIONS + seconds * 3 // 2 + 10,
            give_up_s=5 * seconds + 200,
        )
    )
    command = [program, "sim", scenario, "--report", report, "--keep", folder / "run"]
    command += [f"--set={setting}" for setting in settings]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if not report.exists():
        sys.exit(f"{case} broke off: {run.stderr[-1000:]}")
    return json.loads(report.read_text())


def judge(case: str, report: dict, seconds: int) -> tuple[str, bool]:
    """Returns the case's row, and whether it met every target."""
    gaps = [version["seconds"] for version in report["versions"]]
    healthy = gaps[WARM_UP_VERSIONS:HEALTHY_VERSIONS]
    usual_s = sum(healthy) / max(len(healthy), 1)
    saved_at = list(itertools.accumulate(gaps[HEALTHY_VERSIONS:]))
    rate = sum(at <= seconds for at in saved_at) * usual_s / seconds
    longest_s = max(gaps[HEALTHY_VERSIONS:], default=float("inf"))
    aside = [f"{node['node']} ({node['cause']})" for node in report.get("stepped_aside", [])]
    problems = report["violations"] + report["not_run"]
    # If all nodes are slow, then so is the study, and what counts is that they all stay.
    are_all_slow = ":all:" in case
    met = (
        (are_all_slow or (longest_s <= LONGEST_GAP_S and rate >= LEAST_RATE))
        and not (problems or report["aborted_rounds"] or report["elections"])
        and not (aside and (are_all_slow or case.endswith("slow_3")))
    )
    cells = [
        case,
        f"{usual_s:.2f} s",
        f"{longest_s:.1f} s",
        f"{rate:.0%}",
        report["aborted_rounds"],
        report["elections"],
        ", ".join(aside) or "nobody",
        "met" if met else "; ".join(["**missed**", *problems[:2]]),
    ]
    return "| " + " | ".join(map(str, cells)) + " |", met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, metavar="CASE")
    parser.add_argument("--program", default="target/release/wardround-sim")
    parser.add_argument("--seconds", type=int, default=120, help="how long each fault lasts")
    parser.add_argument("--set", action="append", default=[], help="a study's setting, as KEY=VALUE")
    parser.add_argument("--keep", type=Path, help="a folder in which to keep the runs")
    options = parser.parse_args()
    print("| Case | Usual round | Longest gap | Rate | Aborted | Other elections | Stepped aside | Targets |")
    print("|---|---|---|---|---|---|---|---|")
    all_met = True
    for case in options.cases:
        with tempfile.TemporaryDirectory() as scratch:
            folder = (options.keep or Path(scratch)) / case.replace(":", "-")
            folder.mkdir(parents=True)
            report = play(options.program, case, options.seconds, options.set, folder)
            row, met = judge(case, report, options.seconds)
        print(row, flush=True)
        all_met &= met
    return 0 if all_met else 1


if __name__ == "__main__":
    sys.exit(main())
