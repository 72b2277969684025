"""Does the study withstand poison? Runs it with a tenth of its trainers hostile, once for each attack.

The hostile trainers claim the largest weight that the study allows. Two more runs have no attacker: one with
the study's defences and one with the plain mean, which shows what the defences cost. All are scored on the
tenth of the patients that nobody trains on.
"""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

import numpy as np

import command_line
import network
import records
import study
import wardround
from cluster import Cluster, wait_for
from score import auroc_of
from train_hostile import FACTORS

HERE = Path(__file__).parent
RUNS = ["plain_mean", "no_attacker", *FACTORS]
HOSTILE_SHARE = 0.1
LEAST_AUROC = 0.81
MOST_COST = 0.005


def main() -> None:
    parser = command_line.experiment(__doc__, "models and results.json")
    parser.add_argument("--rounds", type=int, default=80)
    parser.add_argument("--seed", type=int, default=0, help="chooses the hostile sites")
    parser.add_argument("--runs", nargs="+", choices=RUNS, default=RUNS)
    parser.add_argument("--clip-norm", choices=["outliers", "median", "none"], help="default: study.toml's")
    parser.add_argument("--max-samples", type=int, help="default: study.toml's")
    arguments = parser.parse_args()
    if arguments.out.exists():
        parser.error(f"{arguments.out} exists; name a new folder")
    if arguments.sites * HOSTILE_SHARE < 1:
        parser.error("a tenth of the sites is hostile; use at least 10")
    test = records.held_out(arguments.data)
    results = {}
    for run in arguments.runs:
        model, facts = run_study(run, arguments)
        results[run] = {"auroc": auroc_of(model, test), **facts}
        print(run, json.dumps(results[run]), flush=True)
    (arguments.out / "results.json").write_text(json.dumps(results, indent=2))
    sys.exit(0 if judge(results) else 1)


def run_study(run: str, arguments: argparse.Namespace) -> tuple[wardround.Weights, dict]:
    """Returns the last version, and what the audit log says of the run."""
    sites, folder = arguments.sites, arguments.out / run
    folder.mkdir(parents=True)
    hostile = choose_hostile(sites, arguments.seed) if run in FACTORS else set()
    with Cluster(folder, write_study(folder, run, arguments), sites) as cluster:
        # Round 1 must not start before the attackers are there.
        cluster.steer("pause")
        for site in range(sites):
            script = [HERE / "train_hostile.py", run] if site in hostile else [HERE / "train_numpy.py"]
            share = ["--data", arguments.data, "--sites", sites, "--site", site]
            cluster.start_site(site, [sys.executable, *script, *share])
        wait_for(lambda: cluster.status()["sites_online"] == sites, "every site")
        cluster.steer("resume")
        *_, last = cluster.versions()
        cluster.wait_for_sites()
        saved = cluster.audit("saved")
        counted = [int(name.removeprefix("site-")) for line in saved for name in line["sites"]]
        facts = {
            "hostile_share": sum(site in hostile for site in counted) / len(counted),
            "clipped_share": sum(line["clipped_sites"] for line in saved) / len(counted),
            "withdrawals": Counter(line["cause"] for line in cluster.audit("withdrew")),
            "aborts": Counter(line["reason"] for line in cluster.audit("aborted")),
        }
        return cluster.model(last), facts


def choose_hostile(sites: int, seed: int) -> set[int]:
    return set(
        np.random.default_rng(seed).choice(sites, round(HOSTILE_SHARE * sites), replace=False).tolist()
    )


def write_study(folder: Path, run: str, arguments: argparse.Namespace) -> Path:
    wardround.save_model(network.initial("small"), folder / study.DEFAULT["model"])
    sites = arguments.sites
    size = {"rounds": arguments.rounds, "invite": sites * 4 // 5, "quorum": sites * 2 // 5}
    # Nobody's training is cut short, however busy the machine is.
    size["expected_training_s"] = 60
    chosen = {"clip_norm": arguments.clip_norm, "max_samples": arguments.max_samples}
    given = {key: value for key, value in chosen.items() if value}
    defences = study.PLAIN_MEAN if run == "plain_mean" else given
    return study.write(folder, study.DEFAULT | size | defences)


def judge(results: dict) -> bool:
    checks = {}
    for attack in [run for run in results if run in FACTORS]:
        auroc, share = results[attack]["auroc"], results[attack]["hostile_share"]
        checks[f"{attack}: AUROC {auroc:.4f} is at least {LEAST_AUROC}"] = auroc >= LEAST_AUROC
        # An attack that was seldom counted would prove nothing.
        checks[f"{attack}: {share:.1%} of the counted updates were hostile"] = share >= 0.9 * HOSTILE_SHARE
    if "plain_mean" in results and "no_attacker" in results:
        plain, defended = results["plain_mean"]["auroc"], results["no_attacker"]["auroc"]
        claim = f"no_attacker: AUROC {defended:.4f} is within {MOST_COST} of the plain mean's {plain:.4f}"
        checks[claim] = abs(plain - defended) <= MOST_COST
    for claim, holds in checks.items():
        print("yes:" if holds else "NO: ", claim)
    return all(checks.values())


if __name__ == "__main__":
    main()
