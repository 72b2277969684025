"""Does boxing the training time reach a good model sooner? Runs real studies on slowed-down hospitals.

Each way of training gets the same hospitals, the same speeds and the same length of time. Versions are scored
on the tenth of the patients that nobody trains on.
"""

import argparse
import json
import sys
import time
from pathlib import Path

import numpy as np

import command_line
import network
import records
import study
import wardround
from cluster import Cluster, wait_for
from score import auroc_of
from slow_links import SlowLinks
from train_paced import WAYS

PADDING = 1_100_000
"""Unused parameters for `--slow-links`, so that the model outweighs the protocol's messages and is sent as
a large one is."""


def main() -> None:
    parser = command_line.experiment(__doc__, "models and results.json")
    parser.add_argument("--seed", type=int, default=1, help="for the hospitals' speeds and their batches")
    parser.add_argument("--seconds", type=int, default=200, help="how long each study runs")
    parser.add_argument("--box", type=float, default=1, help="as a share of the median training time")
    parser.add_argument("--median-s", type=float, default=3, help="the median training time")
    parser.add_argument("--goal", type=float, default=0.80, help="the AUROC whose time is reported")
    parser.add_argument("--slow-links", action="store_true", help="make transfers as costly as at full size")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True)
    test, results = records.held_out(arguments.data), {}
    for way in arguments.ways:
        curve, counted = run_study(arguments, way, test)
        goal = arguments.goal
        reached = next((f"after {seconds:.0f} s" for seconds, auroc in curve if auroc >= goal), "never")
        print(
            f"{way}: AUROC {goal} {reached}; {curve[-1][1]:.4f} at the end; "
            f"{len(curve)} versions; {counted} sites counted",
            flush=True,
        )
        results[way] = curve
    (arguments.out / "results.json").write_text(json.dumps(results))


def run_study(arguments: argparse.Namespace, way: str, test: records.Records) -> tuple[list, int]:
    """Returns each version's time and AUROC, and how many sites were ever counted."""
    sites, folder = arguments.sites, arguments.out / way
    folder.mkdir()
    model, box_s = folder / study.DEFAULT["model"], arguments.box * arguments.median_s
    padding = {"padding": np.zeros(PADDING, np.float32)} if arguments.slow_links else {}
    wardround.save_model(network.initial("small") | padding, model)
    size = {"rounds": 10_000, "invite": sites * 3 // 4, "quorum": sites * 3 // 8}
    closing = {"expected_training_s": box_s} | ({"inclusion": 0} if way == "whole" else {})
    script = Path(__file__).with_name("train_paced.py")
    trainer = [sys.executable, script, way, arguments.seed, arguments.median_s]
    links = SlowLinks(model.stat().st_size, box_s, size["invite"], arguments.seed)
    with Cluster(folder, study.write(folder, study.DEFAULT | size | closing), sites) as cluster:
        # The clock starts once every hospital has loaded its records.
        cluster.steer("pause")
        for site in range(sites):
            share = ["--data", arguments.data, "--sites", sites, "--site", site]
            cluster.start_site(site, trainer + share, links.add_site() if arguments.slow_links else None)
        wait_for(lambda: cluster.status()["sites_online"] == sites, "the sites to start")
        cluster.steer("resume")
        time.sleep(arguments.seconds)
        cluster.steer("stop", "--now")
        began, saved = cluster.audit("resumed")[0]["at"], cluster.audit("saved")
        curve = [
            ((line["at"] - began) / 1e3, auroc_of(cluster.model(line["version"]), test)) for line in saved
        ]
        return curve, len({site for line in saved for site in line["sites"]})


if __name__ == "__main__":
    main()
