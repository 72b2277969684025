"""Does secure aggregation cost accuracy? Runs a study with faults, and compares it with three baselines.

The baselines are a plain, unmasked replay of the same counted sites, training on all records pooled, and
each hospital alone. All are scored on the tenth of the patients that nobody trains on.
"""

import argparse
import dataclasses
import json
import sys
import time
from collections.abc import Iterator
from itertools import chain
from pathlib import Path

import numpy as np

import command_line
import network
import records
import study
import wardround
from cluster import Cluster
from recipe import Recipe
from records import Records
from score import auroc_of
from train_numpy import train
from wardround import Weights

RECIPE = Recipe(**study.DEFAULT["settings"])
DROPOUTS = 0.05
"""The share of sites that are killed after each version. They return two versions later."""


def main() -> None:
    parser = command_line.experiment(__doc__, "models and results.json")
    parser.add_argument("--rounds", type=int, default=80)
    parser.add_argument("--size", choices=["small", "wide"], default="small", help="the network")
    parser.add_argument("--precision", type=float, default=0.001, help="it affects only the wide network")
    arguments = parser.parse_args()
    if arguments.out.exists():
        parser.error(f"{arguments.out} exists; name a new folder")
    arguments.out.mkdir(parents=True)
    test = records.held_out(arguments.data)
    models, counted, facts = run_study(arguments)
    sites = [Records.of_files(files) for files in records.split(arguments.data, arguments.sites)]
    first, rounds = models[0], arguments.rounds
    replayed = list(replay(first, sites, counted))
    curves = {
        "wardround": [auroc_of(model, test) for model in models],
        "replay": [auroc_of(model, test) for model in replayed],
        "pooled": [auroc_of(model, test) for model in pooled(first, sites, rounds)],
        "alone": [[auroc_of(model, test) for model in alone(first, site, rounds)] for site in sites[::5]],
    }
    facts["largest_weight_gap"] = max(float(abs(models[-1][n] - replayed[-1][n]).max()) for n in models[-1])
    (arguments.out / "results.json").write_text(json.dumps({"facts": facts, "curves": curves}))
    print(json.dumps(facts, indent=2))
    sys.exit(0 if judge(curves) else 1)


def run_study(arguments: argparse.Namespace) -> tuple[list[Weights], list[list[int]], dict]:
    """Returns every version, the sites counted in each, and what the audit log says of the run."""
    sites, rounds, folder = arguments.sites, arguments.rounds, arguments.out
    wardround.save_model(network.initial(arguments.size), folder / study.DEFAULT["model"])
    size = {"rounds": rounds, "invite": sites * 4 // 5, "quorum": sites * 2 // 5}
    size["precision"] = arguments.precision
    # The replay cannot know how far a site got whose time ran out.
    size["expected_training_s"] = 60
    trainer = [sys.executable, Path(__file__).with_name("train_numpy.py"), "--data", arguments.data]
    # The replay takes the plain mean. So does the default clip, unless `updates_clipped` says otherwise.
    terms = study.DEFAULT | study.PLAIN_MEAN | {"clip_norm": "outliers"} | size
    with Cluster(folder, study.write(folder, terms), sites) as cluster:
        began = time.monotonic()
        facts = suffer(cluster, sites, rounds, [*trainer, "--sites", sites, "--site"])
        facts["seconds"] = round(time.monotonic() - began)
        cluster.wait_for_sites()
        saved = cluster.audit("saved")
        counted = [[int(name.removeprefix("site-")) for name in line["sites"]] for line in saved]
        facts["invitations"] = sum(len(line["sites"]) for line in cluster.audit("invited"))
        facts["updates_counted"] = sum(map(len, counted))
        facts["sites_counted"] = len(set().union(*counted))
        facts["updates_clipped"] = sum(line["clipped_sites"] for line in saved)
        facts["aborts"] = [line["reason"] for line in cluster.audit("aborted")]
        facts["repeats"] = [line["cause"] for line in cluster.audit("recalibrated")]
        facts["last_upload"] = cluster.status()["encoding"]["upload"]
        return [cluster.model(version) for version in range(rounds + 1)], counted, facts


def suffer(cluster: Cluster, sites: int, rounds: int, trainer: list) -> dict:
    """Follows the study to its end, killing sites at random moments, and the leader half way."""
    random = np.random.default_rng(0)
    returning = dict.fromkeys(range(sites), 0)
    facts = {"sites_killed": 0}
    for version in chain([0], cluster.versions()):
        print(f"version {version}", flush=True)
        for site in [site for site, due in returning.items() if due <= version]:
            cluster.start_site(site, [*trainer, site])
            del returning[site]
        time.sleep(random.uniform(0, 0.3))
        if version >= rounds // 2 and "leader_killed_at_version" not in facts:
            facts["leader_killed_at_version"] = cluster.status()["version"]
            cluster.kill_leader()
        if 0 < version < rounds - 2:
            victims = random.choice(sorted(cluster.sites), int(DROPOUTS * sites), replace=False).tolist()
            for site in victims:
                cluster.kill_site(site)
            returning |= dict.fromkeys(victims, version + 2)
            facts["sites_killed"] += len(victims)
    return facts


def replay(weights: Weights, sites: list[Records], counted: list[list[int]]) -> Iterator[Weights]:
    """FedAvgM on plain float64 means, with no masks and no encoding."""
    velocity = dict.fromkeys(weights, 0.0)
    yield weights
    for version, members in enumerate(counted):
        trained = [train(weights, RECIPE.batches(sites[n], n, version), RECIPE) for n in members]
        for name, old in weights.items():
            steps = [new[name].astype(np.float64) - old for new in trained]
            mean = np.average(steps, axis=0, weights=[len(sites[n]) for n in members])
            velocity[name] = study.DEFAULT["optimizer"]["momentum"] * velocity[name] + mean
        weights = {name: (old + velocity[name]).astype(np.float32) for name, old in weights.items()}
        yield weights


def pooled(first: Weights, sites: list[Records], rounds: int) -> Iterator[Weights]:
    """Sees about as many records in a round as the study's sites do together."""
    inputs, labels = zip(*((site.inputs, site.labels) for site in sites), strict=True)
    return _central(first, Records(np.concatenate(inputs), np.concatenate(labels)), rounds, steps=1200)


def alone(first: Weights, site: Records, rounds: int) -> Iterator[Weights]:
    """Sees as many records in a round as it would in the study."""
    return _central(first, site, rounds, steps=RECIPE.steps)


def _central(weights: Weights, data: Records, rounds: int, steps: int) -> Iterator[Weights]:
    """With the best settings found for pooled training; see journal/sepsis-model.md."""
    yield weights
    for version in range(rounds):
        rate = 0.1 / (1 + (version + 1) / 10)
        recipe = dataclasses.replace(RECIPE, learning_rate=rate, weight_decay=3e-4, proximal=0, steps=steps)
        weights = train(weights, recipe.batches(data, 0, version), recipe)
        yield weights


def judge(curves: dict) -> bool:
    ours, replayed, together = (curves[name][-1] for name in ("wardround", "replay", "pooled"))
    checks = {
        f"AUROC {ours:.4f} is at least 0.80": ours >= 0.80,
        f"pooled training, {together:.4f}, is within 0.015": abs(together - ours) <= 0.015,
        f"the plain replay, {replayed:.4f}, is within 0.003": abs(replayed - ours) <= 0.003,
    }
    for claim, holds in checks.items():
        print("yes:" if holds else "NO: ", claim)
    print(f"the median hospital alone ends at {np.median([curve[-1] for curve in curves['alone']]):.4f}")
    return all(checks.values())


if __name__ == "__main__":
    main()
