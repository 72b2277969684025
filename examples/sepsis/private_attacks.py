"""Attacks a study of 400 hospitals with noise for the hospital, and the same study without noise.

The first two attacks open a sum on real nodes and agents. The attacker spends the whole budget on that sum.

- subtract: it knows every update but the victim's, as if it had run the round again without the victim.
- crafted: it hands out a model whose hidden units each fire for a single record (Boenisch et al., 2023).
- regress: it solves the sums of 3,000 rounds for each hospital's update. This one is a replay, with the noise
  that `wardround plan` gives. The model stands still and the updates never change, which helps the attacker.
"""

import argparse
import json
import os
import subprocess
from pathlib import Path

import numpy as np

import features
import network
import private
import records
import study
import wardround
from recipe import Recipe
from records import Records
from train_numpy import train
from wardround import Weights

SITES, QUORUM, COLLUDERS, EPSILON, CLIP = 400, 400, 15, 8, 0.1
RECIPE = Recipe(**private.SETTINGS)
MAGNIFIED = 1e4
"""The server's learning rate, so that the saved version shows the sum as exactly as a node sees it."""
LAYER = ("layers.0.weight", "layers.0.bias")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path, help="a folder of .psv files")
    parser.add_argument("out", type=Path, help="a new folder for the logs")
    parser.add_argument("--training-s", type=float, default=60, help="enough for all sites on this machine")
    arguments = parser.parse_args()
    files = records.split(arguments.data, SITES)
    stays = [[Records.of_files([path]) for path in site] for site in files]
    outsiders = [
        Records.of_files([path]) for path in records.files(arguments.data) if records.tenth(path) == 0
    ]
    everyone = joined([stay for site in stays for stay in site])
    base = network.initial("small")
    for version in range(75):
        base = train(base, RECIPE.batches(everyone, 0, version), RECIPE)
    crafted = craft(joined(outsiders).inputs)
    test = PatientTest(base, stays, outsiders)

    for has_noise in (True, False):
        label = f"epsilon {EPSILON}" if has_noise else "no noise"
        out = arguments.out.absolute() / label.replace(" ", "-")
        total = open_sum(out / "subtract", base, files, has_noise, arguments.training_s)
        updates = np.array([update(base, out / f"subtract/records/{site}") for site in range(SITES)])
        test.report(f"{label}, subtract", total - (updates.sum(axis=0) - updates), updates)
        test.report(f"{label}, regress", regress(updates, has_noise), updates)
        total = open_sum(out / "crafted", crafted, files, has_noise, arguments.training_s)
        print(f"{label}, crafted: {records_read(total, everyone.inputs)} records read", flush=True)


def open_sum(
    out: Path, model: Weights, files: list[list[Path]], has_noise: bool, seconds: float
) -> np.ndarray:
    """The sum of all sites' clipped updates, from one real round."""
    private.deal_out(files, out / "records")
    wardround.save_model(model, out / study.DEFAULT["model"])
    terms = {key: study.DEFAULT[key] for key in ("name", "model")} | {
        "settings": private.SETTINGS,
        "buffers": [],
    }
    terms |= {"rounds": 1, "invite": SITES, "quorum": QUORUM, "colluders": COLLUDERS, "compact_steps": False}
    terms |= {"expected_training_s": seconds, "least_training_s": seconds}
    terms |= {"max_abs_update": 1000.0, "max_samples": 1, "optimizer": {"learning_rate": MAGNIFIED}}
    privacy = {"unit": "hospital", "epsilon": EPSILON, "delta": private.DELTA, "clip": CLIP, "uploads": 1}
    terms |= {"privacy": privacy} if has_noise else {"clip_norm": CLIP}
    saved = wardround.load_model(private.run(out, terms, "train_numpy.py"))
    return SITES * (flat(saved) - flat(model)) / MAGNIFIED


def update(model: Weights, folder: Path) -> np.ndarray:
    """What the site with these stays sends."""
    own = Records.of_files(records.files(folder))
    step = flat(train(model, RECIPE.batches(own, 0, 0), RECIPE)) - flat(model)
    return step * min(1, CLIP / np.linalg.norm(step))


def regress(updates: np.ndarray, has_noise: bool, rounds: int = 3000) -> np.ndarray:
    """Each round counts a site with a chance of 0.675: 300 are invited, and a tenth drop out."""
    random = np.random.default_rng(0)
    counted = 1.0 * (random.random((rounds, SITES)) < 0.675)
    sums = counted @ updates
    if has_noise:
        options = ["--epsilon", EPSILON, "--uploads", rounds * 3 // 4, "--parameters", updates.shape[1]]
        plan = [os.environ.get("WARDROUND", "wardround"), "--json", "plan", *map(str, options)]
        terms = json.loads(subprocess.check_output(plan))["noise"][0]["terms"]
        spread = (
            CLIP * terms["noise_steps"] / terms["clip_steps"] * np.sqrt(counted.sum(axis=1, keepdims=True))
        )
        sums += spread * random.standard_normal(sums.shape)
    return np.linalg.lstsq(counted, sums)[0]


def craft(public: np.ndarray) -> Weights:
    """Each hidden unit fires only beyond all of the attacker's own records, along a random direction."""
    model = network.initial("small")
    directions = unit(np.random.default_rng(0).standard_normal(model[LAYER[0]].shape))
    highest = np.sort(public @ directions.T, axis=0)[-10:]
    tensors = [directions, -(2 * highest[-1] - highest[0]), np.ones((1, len(directions))), [30]]
    return {name: np.array(tensor, np.float32) for name, tensor in zip(model, tensors, strict=True)}


def records_read(total: np.ndarray, inputs: np.ndarray) -> int:
    """A unit that fired for one record has that record in its gradient, times the gradient of its bias."""
    rows = first_layer(total)
    guesses = unit(rows[:, :-1] * np.sign(rows[:, -1:])).astype(np.float32)
    best = [(unit(piece) @ guesses.T).max(axis=0) for piece in np.array_split(inputs, 20)]
    return int((np.max(best, axis=0) > 0.99).sum())


class PatientTest:
    """Was this septic stay at this hospital? It compares whitened gradients with the hospital's update."""

    def __init__(self, model: Weights, stays: list[list[Records]], outsiders: list[Records]) -> None:
        def gradients(some: list[Records]) -> np.ndarray:
            found = (network.gradients(model, stay.inputs, stay.labels) for stay in some)
            return np.array([first_layer(flat(gradient)) for gradient in found], np.float32)

        septic = [(site, stay) for site, own in enumerate(stays) for stay in own if stay.labels.any()]
        self.sites = np.array([site for site, _ in septic])
        inside = gradients([stay for _, stay in septic])
        outside = gradients([stay for stay in outsiders if stay.labels.any()])
        both = np.concatenate([inside, outside])
        self.left = whitener(both.transpose(1, 0, 2).reshape(both.shape[1], -1))
        self.right = whitener(both.reshape(-1, both.shape[2]).T)
        self.inside, self.outside = self.white(inside), self.white(outside)

    def white(self, gradients: np.ndarray) -> np.ndarray:
        return unit((self.left @ gradients @ self.right).reshape(len(gradients), -1))

    def report(self, label: str, estimates: np.ndarray, updates: np.ndarray) -> None:
        """What all hospitals have in common is taken off, since it tells nothing of any one."""
        estimates, updates = estimates - updates.mean(axis=0), updates - updates.mean(axis=0)
        self.score(label, estimates, updates)
        self.score(f"{label} and filter", filtered(estimates, updates), updates)

    def score(self, label: str, estimates: np.ndarray, updates: np.ndarray) -> None:
        cosines = unit(estimates) @ unit(updates).T
        matched = (cosines.argmax(axis=1) == np.arange(SITES)).sum()
        descents = -self.white(np.array([first_layer(estimate) for estimate in estimates]))
        inside = (self.inside * descents[self.sites]).sum(axis=1)
        auc = (inside > (self.outside @ descents.T)[:, self.sites]).mean()
        cosine = np.median(cosines.diagonal())
        print(f"{label}: cosine {cosine:.2f}, {matched} hospitals matched, patient AUC {auc:.3f}", flush=True)


def filtered(estimates: np.ndarray, updates: np.ndarray) -> np.ndarray:
    """The best linear filter for the noise, given how the other half of the hospitals' updates are spread."""
    result, noise = np.empty_like(estimates), np.var(estimates - updates) + 1e-20
    for half in (np.arange(SITES) % 2 == 0, np.arange(SITES) % 2 == 1):
        _, sizes, axes = np.linalg.svd(updates[~half], full_matrices=False)
        spread, along = sizes**2 / len(sizes), estimates[half] @ axes.T
        rest = spread[-50:].mean() * len(sizes) / updates.shape[1]
        result[half] = (along * spread / (spread + noise)) @ axes
        result[half] += rest / (rest + noise) * (estimates[half] - along @ axes)
    return result


def whitener(samples: np.ndarray) -> np.ndarray:
    sizes, axes = np.linalg.eigh(samples @ samples.T)
    return (axes / np.sqrt(sizes + 0.1 * sizes.mean())) @ axes.T


def flat(model: Weights) -> np.ndarray:
    """The first layer comes first, with each unit's bias after its weights."""
    first = np.column_stack([model[name] for name in LAYER])
    rest = [model[name].ravel() for name in sorted(model) if name not in LAYER]
    return np.concatenate([first.ravel(), *rest], dtype=np.float64)


def first_layer(values: np.ndarray) -> np.ndarray:
    shape = (network.SIZES["small"][0], features.COUNT + 1)
    return values[: shape[0] * shape[1]].reshape(shape)


def joined(stays: list[Records]) -> Records:
    return Records(np.concatenate([it.inputs for it in stays]), np.concatenate([it.labels for it in stays]))


def unit(rows: np.ndarray) -> np.ndarray:
    return rows / np.linalg.norm(rows, axis=1, keepdims=True).clip(1e-30)


if __name__ == "__main__":
    main()
