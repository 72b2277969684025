"""The studies and the trainer of play_upgrade.py. They use only what the guides of release 0.5.0 show.

python upgraded_site.py               # writes each study into a folder of its name
python upgraded_site.py STUDY SITE    # the trainer
"""

import os
import sys
import time

import numpy as np

import wardround
from wardround.algorithms import regression, scaffold, trees

FOUR, SIX = list("abcd"), list("abcdef")
SMALL, LARGE = 8, 1_600_000
ROUNDS = 6
# The last site holds up this step until the file `go` exists, so the nodes stop in mid-round.
HELD_STEP = 3
ADAM = {"name": "FedAdam", "learning_rate": 0.05}
PRIVACY = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 1.0, "uploads": 20}
# Each of its rounds lasts the whole time box.
NOISE = {"privacy": PRIVACY, "expected_training_s": 4, "least_training_s": 4}
PERSONAL = {"local": ["own"], "frozen": ["base"]}
SPARE_SITES = {"sites": SIX, "invite": 6, "quorum": 4}
# Each study's number of values, and its keys.
AVERAGED = {
    "small": (SMALL, PERSONAL | {"optimizer": ADAM, "best": {"metric": "loss"}}),
    "large": (LARGE, PERSONAL | {"optimizer": ADAM}),
    "small-spare": (SMALL, SPARE_SITES | {"optimizer": ADAM}),
    "large-spare": (LARGE, SPARE_SITES | PERSONAL | {"optimizer": {"name": "FedAvgM"}}),
    "small-noise": (SMALL, NOISE),
    "large-noise": (LARGE, NOISE),
    "unstarted": (LARGE, PERSONAL),
    "sweep": (SMALL, {"runs": 3}),
}
ALGORITHMS = ("regression", "forest", "scaffold")


def samples(site: str) -> int:
    return 200 + 20 * SIX.index(site)


def records(site: str) -> tuple[np.ndarray, np.ndarray]:
    random, count = np.random.default_rng(ord(site)), samples(site)
    x = np.column_stack([np.ones(count), random.normal(SIX.index(site) / 4, 1, (count, SMALL - 1))])
    return x, (random.random(count) < 1 / (1 + np.exp(-x @ np.linspace(-1, 1, SMALL)))).astype(float)


def slope(w: np.ndarray, x: np.ndarray, y: np.ndarray) -> np.ndarray:
    return x.T @ (1 / (1 + np.exp(-x @ w)) - y) / len(y)


def update(site: str, w: np.ndarray) -> np.ndarray:
    return 0.2 * (np.random.default_rng(ord(site)).normal(0.1, 0.2, w.size) - w)


def write_studies() -> None:
    random = np.random.default_rng(0)
    common = {"sites": FOUR, "invite": 4, "quorum": 4, "rounds": ROUNDS, "expected_training_s": 300}
    common |= {"max_abs_update": 5, "max_samples": 300}
    studies = {
        "regression": {"rounds": 10} | regression.terms(SMALL),
        "forest": trees.terms(SMALL, trees=3, depth=3),
        "scaffold": {"model": {"w": np.zeros(SMALL)}, "clip_norm": "none"} | scaffold.terms(SMALL, 4),
    }
    for name, (size, keys) in AVERAGED.items():
        model = {"w": random.normal(0, 0.1, size).astype(np.float32)}
        model |= {it: np.zeros(2, np.float32) for it in ("own", "base") if "local" in keys}
        studies[name] = {"model": model} | keys | ({} if "privacy" in keys else {"clip_norm": "none"})
    for name in "sweep", "scaffold":
        studies[name]["accepted_risks"] = ["same_model"]
    for name, keys in studies.items():
        os.mkdir(name)
        wardround.write_study(common | keys | {"name": name}, name)


def train(study: str, site: str) -> None:
    x, y = records(site)
    if study == "regression":
        return regression.logistic(x, y)
    if study == "forest":
        return trees.boost(x, y)
    for task in wardround.connect(samples=samples(site)):
        weights = task.weights
        w = weights["w"]
        task.evaluate(loss=float(np.mean(update(site, w) ** 2)), records=samples(site))
        while task.step == HELD_STEP and site == "d" and task.study != "sweep-1" and not os.path.exists("go"):
            time.sleep(0.2)
        if "own" in weights:
            weights["own"] += SIX.index(site) + 1
        if study == "scaffold":
            options = {"samples": samples(site), "site": SIX.index(site), "folder": f"controls/{site}"}
            shift = scaffold.correction(task, slope(w, x, y), **options)
            for _ in range(5):
                w -= 0.5 * (slope(w, x, y) + shift)
        else:
            w += update(site, w).astype(w.dtype)
        task.submit(weights)


if __name__ == "__main__":
    train(*sys.argv[1:]) if sys.argv[1:] else write_studies()
