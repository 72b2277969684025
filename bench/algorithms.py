"""Times the algorithms on named sums through `wardround.simulate`, with twelve sites and three replicas.

    PYTHONPATH=examples/sepsis python bench/algorithms.py FOLDER [trees:large cox:small ...]

FOLDER holds the PhysioNet 2019 stays. A small input is 13 features of each stay's sixth hour. A large one is
every hour of every stay, with all features for the trees and Table 1, and 100 of them for the rest.
"""

import argparse
import json
import resource
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

import records
import wardround
from wardround.algorithms import regression, scaffold, table_one, trees

SITES = 12
ALGORITHMS = ["logistic", "cox", "scaffold", "table", "trees"]
FEW_COLUMNS = [0, 1, 2, 3, 4, 6, 15, 19, 22, 31, 33, -12, -11]


def prepare(folder: Path, cache: Path) -> None:
    """Works out each site's features once, so that reading the stays is not timed."""
    cache.mkdir(parents=True, exist_ok=True)
    for site, files in enumerate(records.split(folder, SITES)):
        stays = list(records.read(files))
        own, lengths = records.Records.of_stays(stays), np.array([len(stay) for stay in stays])
        ends = lengths.cumsum()
        hours_left = np.repeat(ends, lengths) - np.arange(len(own))
        np.savez(cache / f"large-{site}", own.inputs, hours_left, own.labels)
        sixth_hours = own.inputs[ends - lengths + 5][:, FEW_COLUMNS]
        np.savez(cache / f"small-{site}", sixth_hours, lengths, own.labels[ends - 1])
    held_out = records.held_out(folder)
    np.savez(cache / "held-out", held_out.inputs, held_out.labels)


def load(cache: Path, algorithm: str, size: str, site: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    inputs, hours, labels = np.load(cache / f"{size}-{site}.npz").values()
    return inputs if algorithm in ("trees", "table") else inputs[:, :100].astype(float), hours, labels


def terms(algorithm: str, columns: int, forest: dict[str, int]) -> dict[str, Any]:
    if algorithm == "trees":
        return trees.terms(columns, **forest)
    if algorithm == "table":
        return table_one.terms({str(it): {"unit": "1", "range": [-100, 100]} for it in range(columns)})
    if algorithm == "scaffold":
        keys = {"model": {"beta": np.zeros(columns)}, "max_abs_update": 1, "max_samples": 10**6, "rounds": 60}
        return keys | {"clip_norm": "none"} | scaffold.terms(columns, SITES)
    return regression.terms(columns)


def train(cache: Path, algorithm: str, size: str, site: int) -> None:
    inputs, hours, labels = load(cache, algorithm, size, site)
    if algorithm == "trees":
        trees.boost(inputs, labels)
    elif algorithm == "table":
        table_one.contribute({str(index): column for index, column in enumerate(inputs.T)})
    elif algorithm == "logistic":
        regression.logistic(inputs, labels)
    elif algorithm == "cox":
        regression.cox(inputs, hours, labels)
    else:
        ridge_by_scaffold(inputs, labels, site)


def ridge_by_scaffold(inputs: np.ndarray, labels: np.ndarray, site: int) -> None:
    def gradient(beta: np.ndarray) -> np.ndarray:
        return np.asarray(inputs.T @ (inputs @ beta - labels) / len(labels) + beta)

    with tempfile.TemporaryDirectory() as folder:
        for task in wardround.connect(samples=len(labels)):
            beta = task.weights["beta"]
            correction = scaffold.correction(
                task, gradient(beta), samples=len(labels), site=site, folder=folder
            )
            for _ in range(5):
                beta = beta - 0.02 * (gradient(beta) + correction)
            task.submit({"beta": beta})


def aurocs(forest: wardround.Weights, cache: Path) -> dict[str, float]:
    """The scores on the held-out patients of this forest, and of XGBoost's on the pooled records."""
    import xgboost
    from scipy.stats import mannwhitneyu

    trees.save_for_xgboost(forest, cache / "forest.json")
    sites = [load(cache, "trees", "large", site) for site in range(SITES)]
    inputs, _, labels = map(np.concatenate, zip(*sites, strict=True))
    settings = {"objective": "binary:logistic", "max_depth": 6, "max_bin": 64, "eta": 0.1, "nthread": 4}
    pooled = xgboost.train(settings, xgboost.DMatrix(inputs, labels), len(forest["bin"]))
    inputs, labels = np.load(cache / "held-out.npz").values()

    def auroc(booster: xgboost.Booster) -> float:
        scores = booster.predict(xgboost.DMatrix(inputs)).astype(float)
        ill, well = scores[labels == 1], scores[labels == 0]
        return float(mannwhitneyu(ill, well).statistic / len(ill) / len(well))

    return {"auroc": auroc(xgboost.Booster(model_file=cache / "forest.json")), "xgboost_auroc": auroc(pooled)}


def measure(
    cache: Path, algorithm: str, size: str, forest: dict[str, int], rounds: int | None
) -> dict[str, float]:
    study = {"name": algorithm, "rounds": 10, "invite": SITES, "quorum": SITES, "expected_training_s": 60}
    study |= terms(algorithm, load(cache, algorithm, size, 0)[0].shape[1], forest)
    study["rounds"] = rounds or study["rounds"]
    trainer = [sys.executable, __file__, str(cache), f"{algorithm}:{size}", "--site", "{site}"]
    began, used = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    result = wardround.simulate(trainer, study, quiet=True)
    last = result.history[-1]
    figures = {
        "whole_s": time.monotonic() - began,
        "rounds_s": last["seconds"],
        "versions": last["version"],
        "rounds": last["round"],
        "processor_s": sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - used,
    }
    if algorithm in ("logistic", "cox") and result.pooled:
        # This raises an error unless the fit has converged.
        regression.result(result.model, result.pooled)
    return figures | (
        aurocs(result.model, cache) if (algorithm, size, rounds) == ("trees", "large", None) else {}
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument(
        "cases", nargs="*", default=[f"{it}:{size}" for it in ALGORITHMS for size in ("small", "large")]
    )
    parser.add_argument("--forest", type=json.loads, default={}, help="options of trees.terms, as JSON")
    parser.add_argument("--rounds", type=int, help="stop after so many versions")
    parser.add_argument("--cache", type=Path, default=Path("target/icu-features"))
    parser.add_argument("--site", type=int, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    for algorithm, size in (case.split(":") for case in arguments.cases):
        if arguments.site is not None:
            return train(arguments.folder, algorithm, size, arguments.site)
        if not (arguments.cache / "held-out.npz").exists():
            prepare(arguments.folder, arguments.cache)
        figures = measure(arguments.cache.resolve(), algorithm, size, arguments.forest, arguments.rounds)
        print(algorithm, size, json.dumps({name: round(it, 4) for name, it in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
