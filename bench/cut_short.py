"""Tries scaling an update that the time box cut short to the length of that site's last whole one.

    python bench/cut_short.py sepsis --data PHYSIONET_FOLDER
    python bench/cut_short.py vit         (after `first_model.py`, in the folder that has `first`)

It simulates the averaging with the examples' own training, and does not run the product.
`journal/cut-short.md` has the results.
"""

import argparse
import functools
import itertools
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

EXAMPLES = Path(__file__).parents[1] / "examples"
Vector = NDArray[np.float32]
SIGMA = np.log(20) / 2.326
"""A long tail: the 99th percentile takes 20 times the median."""


@dataclass
class Example:
    first: Vector
    weights: NDArray[np.float64]
    update: Callable[[Vector, int, int, float], Vector]
    """From the model, the site, a seed for its batches, and the share of them that it does."""
    score: Callable[[Vector], tuple[float, float]]
    rounds: int
    momentum: float


def long_tail(box: float) -> Callable[[int, int, int], float]:
    """The share of its work that a site does, if the box is that many times the median training time."""

    def share(seed: int, site: int, version: int) -> float:
        fixed, fresh = (
            np.random.default_rng(key).normal() for key in ([seed, site], [seed, site, version + 1])
        )
        return float(min(1, box / np.exp(SIGMA * (0.8**0.5 * fixed + 0.2**0.5 * fresh))))

    return share


def busy(seed: int, site: int, version: int) -> float:
    """After the first round, three trainings in ten stop at a random place."""
    stops, share = np.random.default_rng([seed, site, version]).random(2)
    return float(share) if version > 0 and stops < 0.3 else 1.0


SLOWNESS = {
    "busy": busy,
    "tail, box of 2": long_tail(2),
    "tail, box of 1": long_tail(1),
    "one slows for good": lambda seed, site, version: 0.1 if site == seed % 4 and version > 0 else 1.0,
}


def length(vector: Vector) -> float:
    return float(np.linalg.norm(vector))


def play(example: Example, slowness: str, seed: int, oldest: int, decays: bool) -> tuple[float, ...]:
    """The example's two scores, the share of the cut updates that were scaled, and the longest of those over
    the round's median. Only a whole update of the last `oldest` versions serves as the measure."""
    model, velocity = example.first.copy(), np.zeros_like(example.first)
    last_whole: dict[int, tuple[int, float]] = {}
    were_scaled, longest = [], 0.0
    for version in range(example.rounds):
        velocity *= example.momentum
        rate = (1 + np.cos(np.pi * version / example.rounds)) / 2 if decays else 1
        lengths, scaled = [], [0.0]
        for site, weight in enumerate(example.weights / example.weights.sum()):
            share = SLOWNESS[slowness](seed, site, version)
            update = example.update(model, site, 1000 * seed + version, share) * np.float32(rate)
            if share == 1:
                last_whole[site] = version, length(update)
            else:
                then, whole = last_whole.get(site, (0, 0.0))
                were_scaled.append(version - then <= oldest and 0 < length(update) < whole)
                if were_scaled[-1]:
                    update *= whole / length(update)
                    scaled.append(whole)
            lengths.append(length(update))
            velocity += weight * update
        model += velocity
        longest = max(longest, max(scaled) / float(np.median(lengths)))
    return *example.score(model), float(np.mean(were_scaled)), longest


def likeness(example: Example, share: float) -> tuple[float, float]:
    """Two steps from the first model differ by one site's cut. These are the cosines of that difference
    with the site's whole update, without and with the scaling, in the median of the sites."""
    found = []
    for site in range(len(example.weights)):
        whole, cut = (example.update(example.first, site, 0, it) for it in (1.0, share))
        gaps = [whole - cut, whole - cut * (length(whole) / length(cut))]
        found.append([abs(gap @ whole) / length(gap) / length(whole) for gap in gaps])
    plain, scaled = np.median(found, axis=0)
    return float(plain), float(scaled)


def sepsis(data: Path, sites: int) -> Example:
    sys.path.append(str(EXAMPLES / "sepsis"))
    import network
    import records
    from recipe import Recipe
    from score import auroc
    from train_numpy import train

    parts = [records.Records.of_files(files) for files in records.split(data, sites)]
    test, first = records.held_out(data), network.initial("small")
    recipe = Recipe(learning_rate=0.3, weight_decay=0.0005, proximal=0.01, steps=20, batch=128, evaluate_on=1)
    ends = np.cumsum([it.size for it in first.values()])[:-1]

    def tensors(model: Vector) -> dict[str, Vector]:
        pieces = zip(first.items(), np.split(model, ends), strict=True)
        return {name: piece.reshape(like.shape) for (name, like), piece in pieces}

    def flat(weights: dict[str, Vector]) -> Vector:
        return np.concatenate([weights[name].ravel() for name in first])

    def update(model: Vector, site: int, seed: int, share: float) -> Vector:
        batches = itertools.islice(recipe.batches(parts[site], site, seed), int(share * recipe.steps))
        return flat(train(tensors(model), batches, recipe)) - model

    def score(model: Vector) -> tuple[float, float]:
        scores = network.predict(tensors(model), test.inputs)
        return network.loss(test.labels, scores), auroc(test.labels, scores)

    return Example(flat(first), np.ones(sites), update, score, rounds=40, momentum=0.8)


def vit() -> Example:
    sys.path.append(str(EXAMPLES / "vit"))
    import torch
    from torch.nn.utils import parameters_to_vector, vector_to_parameters
    from transformers import ViTForImageClassification

    import recipe

    network = ViTForImageClassification.from_pretrained("first")
    images = functools.cache(recipe.images)

    def flat() -> Vector:
        return parameters_to_vector(network.parameters()).detach().numpy()

    def update(model: Vector, site: int, seed: int, share: float) -> Vector:
        vector_to_parameters(torch.tensor(model), network.parameters())
        pixels, labels = images(site)
        torch.manual_seed(seed * len(recipe.SIZES) + site)
        batches = torch.randperm(len(labels)).split(25)
        optimizer = torch.optim.AdamW(network.parameters(), lr=recipe.LEARNING_RATE, fused=True)
        network.train()
        for batch in batches[: int(share * len(batches))]:
            optimizer.zero_grad()
            with torch.autocast("cpu", torch.bfloat16):
                logits = network(pixels[batch], interpolate_pos_encoding=True).logits
            torch.nn.functional.cross_entropy(logits.float(), labels[batch]).backward()
            optimizer.step()
        return flat() - model

    def score(model: Vector) -> tuple[float, float]:
        vector_to_parameters(torch.tensor(model), network.parameters())
        loss, accuracy = recipe.score(network)
        return loss, accuracy

    return Example(flat(), np.array(recipe.SIZES, float), update, score, rounds=5, momentum=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("example", choices=["sepsis", "vit"])
    parser.add_argument("--data", type=Path)
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--seeds", type=int, default=8)
    parser.add_argument("--slowness", nargs="*", choices=SLOWNESS, default=SLOWNESS)
    parser.add_argument("--oldest", type=int, nargs="*", default=[0, 1000], help="in versions; 0 scales none")
    parser.add_argument("--decays", action="store_true", help="shrink all updates along a cosine")
    arguments = parser.parse_args()
    example = sepsis(arguments.data, arguments.sites) if arguments.example == "sepsis" else vit()
    print("cosines at 40% of the work: {:.3f} plain, {:.3f} scaled".format(*likeness(example, 0.4)))
    for slowness, oldest in itertools.product(arguments.slowness, arguments.oldest):
        runs = [play(example, slowness, seed, oldest, arguments.decays) for seed in range(arguments.seeds)]
        losses, scores, scaled, longest = np.array(runs).T
        print(
            f"{slowness}, oldest {oldest}: loss {losses.mean():.4f}, score {scores.mean():.4f}, "
            f"scaled {scaled.mean():.0%}, to at most {longest.max():.1f} medians",
            np.round(scores, 4),
            flush=True,
        )


if __name__ == "__main__":
    main()
