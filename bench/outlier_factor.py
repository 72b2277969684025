"""Compares factors for the default clip, among honest hospitals that differ and beside hostile ones.

    python bench/outlier_factor.py CASE... [--data PHYSIONET_FOLDER] [--factors NAME...]

It simulates the averaging, and does not run the product. It needs `torch` and `scikit-learn`.
`journal/bugs/one-site-reverses-the-step.md` has the results.
"""

import argparse
import functools
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from numpy.typing import NDArray
from sklearn.datasets import load_digits
from sklearn.metrics import f1_score, roc_auc_score
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits, cross_entropy
from torch.nn.utils import parameters_to_vector, vector_to_parameters

sys.path.append(str(Path(__file__).parents[1] / "examples/sepsis"))
import records

TWELVE = [3000, 1200, 700, 450, 350, 250, 200, 150, 100, 70, 50, 30]
SIZES = {
    "giant4": [6000, 60, 60, 60],
    "giant5": [6000, 60, 60, 60, 60],
    "giant12": [3000] + [150] * 11,
    "unequal3": [3000, 600, 150],
    "unequal5": [3000, 400, 300, 200, 100],
    "unequal12": TWELVE,
    "unequal100": sorted(np.random.default_rng(0).lognormal(0, 0.8, 100), reverse=True),
} | {f"equal{sites}": [1] * sites for sites in (5, 12, 30)}
FACTORS: dict[str, Callable[[int], float]] = {
    "45": lambda sites: 45,
    "8": lambda sites: 8,
    "4": lambda sites: 4,
    "3": lambda sites: 2**1.5,  # The product rounds a factor to whole classes.
    "2": lambda sites: 2,
    "root of n": lambda sites: sites**0.5,
    "n / 3": lambda sites: min(max(sites / 3, 2), 45),
}
SEEDS = 3


@dataclass
class Case:
    network: nn.Module
    parts: list[NDArray[np.int64]]
    loss: Callable[[Tensor, int], Tensor]
    """The loss of some rows at one site."""
    score: Callable[[], float]
    optimizer: Callable[[], torch.optim.Optimizer]
    batch: int
    rounds: int
    steps: int | None = None
    """Without a number of steps, each site makes one pass, so that large sites have long updates."""


def deal(rows: NDArray[np.int64], sizes: list[float]) -> list[NDArray[np.int64]]:
    return np.split(rows, (np.cumsum(sizes)[:-1] / np.sum(sizes) * len(rows)).astype(int))


def digits(sizes: list[float], seed: int, *, is_task: bool) -> Case:
    """Only the first site has the digit 8, or labels for a second task. The score is the F1 of that digit, or
    the accuracy of that task.
    """
    images, labels = load_digits(return_X_y=True)
    x, y = torch.tensor(images / 16).float(), torch.tensor(labels)
    test, rows = np.split(np.random.default_rng(seed).permutation(len(y)), [400])
    network = nn.Sequential(nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 12))
    parts = deal(rows if is_task else rows[labels[rows] != 8], sizes)
    if not is_task:
        parts[0] = np.concatenate([parts[0], rows[labels[rows] == 8]])

    def loss(rows: Tensor, site: int) -> Tensor:
        digit, parity = network(x[rows]).split([10, 2], 1)
        has_digits = site == 0 or not is_task
        return has_digits * cross_entropy(digit, y[rows]) + is_task * cross_entropy(parity, y[rows] % 2)

    def score() -> float:
        found = network(x[test])[:, :10].argmax(1)
        return float((found == y[test]).float().mean() if is_task else f1_score(y[test] == 8, found == 8))

    return Case(network, parts, loss, score, lambda: torch.optim.SGD(network.parameters(), 0.2), 32, 100, 10)


@functools.cache
def stays(folder: Path) -> list[records.Records]:
    """Every fourth hour of a quarter of the stays."""
    return [records.Records.of_files([it]).take(slice(None, None, 4)) for it in records.files(folder)[::4]]


def sepsis(sizes: list[float], seed: int, folder: Path) -> Case:
    """The score is the AUROC."""
    mixed = [stays(folder)[it] for it in np.random.default_rng(seed).permutation(len(stays(folder)))]
    x = torch.tensor(np.concatenate([it.inputs for it in mixed]))
    y = torch.tensor(np.concatenate([it.labels for it in mixed]))
    test, rows = np.split(np.arange(len(y)), [len(y) // 4])
    network = nn.Sequential(nn.Linear(x.shape[1], 32), nn.ReLU(), nn.Linear(32, 1), nn.Flatten(0))
    network[-2].bias.data.fill_(-4)
    return Case(
        network,
        deal(rows, sizes),
        lambda rows, site: binary_cross_entropy_with_logits(network(x[rows]), y[rows]),
        lambda: float(roc_auc_score(y[test], network(x[test]).nan_to_num())),
        lambda: torch.optim.SGD(network.parameters(), 0.1),
        batch=256,
        rounds=15,
    )


def update_of(case: Case, site: int, weights: Tensor) -> Tensor:
    vector_to_parameters(weights.clone(), case.network.parameters())
    part, optimizer = torch.tensor(case.parts[site]), case.optimizer()
    order = torch.randint(len(part), (case.steps * case.batch,)) if case.steps else torch.randperm(len(part))
    for rows in part[order].split(case.batch):
        optimizer.zero_grad()
        case.loss(rows, site).backward()
        optimizer.step()
    return parameters_to_vector(case.network.parameters()).detach() - weights


def play(case: Case, factor: float, is_attacked: bool, is_capped: bool) -> tuple[float, float]:
    """The last score, and the share of versions that clipped a site.

    As many sites as the study tolerates are hostile, from the third on. They send their update times -30.
    A capped study has a `max_samples` that makes all weights equal.
    """
    sites, clipped = len(case.parts), 0
    colluders = max(sites // 20, 1)
    samples = torch.tensor([float(len(part)) for part in case.parts])
    # A study refuses weights in which one site has nine times the rest but the second.
    samples = samples.clamp(max=samples.min() if is_capped else 8 * samples.sort().values[:-2].sum())
    weights = parameters_to_vector(case.network.parameters()).detach()
    for _ in range(case.rounds):
        updates = torch.stack([update_of(case, site, weights) for site in range(sites)]).nan_to_num()
        updates[2 : 2 + colluders] *= -30 if is_attacked else 1
        norms = updates.norm(dim=1)
        # Size reports have classes of half an octave.
        rest = 2 ** ((2 * norms.sort(descending=True).values[colluders].log2()).ceil() / 2)
        scales = (factor * rest / norms).nan_to_num(1).clamp(max=1)
        clipped += bool((scales < 1).any())
        weights = weights + (samples / samples.sum() * scales) @ updates
    vector_to_parameters(weights, case.network.parameters())
    with torch.no_grad():
        return case.score(), clipped / case.rounds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help="such as class-equal12 or sepsis-giant4-capped")
    parser.add_argument("--data", type=Path)
    parser.add_argument("--factors", nargs="+", choices=FACTORS, default=list(FACTORS))
    arguments = parser.parse_args()

    @functools.cache
    def mean_of_seeds(name: str, factor: float, is_attacked: bool) -> str:
        kind, sizes, *options = name.split("-")
        results = []
        for seed in range(SEEDS):
            torch.manual_seed(seed)
            if kind == "sepsis":
                case = sepsis(SIZES[sizes], seed, arguments.data)
            else:
                case = digits(SIZES[sizes], seed, is_task=kind == "task")
            results.append(play(case, factor, is_attacked, "capped" in options))
        score, clipped = np.mean(results, 0)
        return f"{score:.3f} ({clipped:.0%})"

    print("| Case | Sites |", " | ".join(arguments.factors), "|")
    for name in arguments.cases:
        sites = len(SIZES[name.split("-")[1]])
        for is_attacked in False, True:
            cells = [mean_of_seeds(name, FACTORS[it](sites), is_attacked) for it in arguments.factors]
            print(
                f"| {name} | {'hostile' if is_attacked else 'honest'} |", " | ".join(cells), "|", flush=True
            )


if __name__ == "__main__":
    main()
