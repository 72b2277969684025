"""Tries cures for open wrong answers on paper. `journal/bugs/NAME.md` discusses each function's figures.

python bench/failed_cures.py
"""

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]
rng = np.random.default_rng(1)


def robust_means(values: Array, weights: Array) -> dict[str, Array]:
    """Ways to pool the sites' rows. All but the first are given each site's own row, which masks hide."""
    median = np.median(values, axis=0)
    farthest = np.linalg.norm(values - median, axis=1).argmax()
    return {
        "mean": np.average(values, axis=0, weights=weights),
        "median": median,
        "without the farthest": np.average(np.delete(values, farthest, 0), 0, np.delete(weights, farthest)),
    }


def show(title: str, trials: list[dict[str, float]]) -> None:
    print(title, *(f"{name} {np.mean([it[name] for it in trials]):.3g}" for name in trials[0]), sep="; ")


def ordinary_poison() -> None:
    """The step's distance from the honest weighted mean. Sites differ by as much as they have in common."""

    def trial(sites: int, sign: int) -> dict[str, float]:
        weights, steps = rng.lognormal(0, 0.8, sites), rng.normal(size=200) + rng.normal(size=(sites, 200))
        right = np.average(steps, axis=0, weights=weights)
        steps[0] *= sign
        means = robust_means(steps, weights)
        return {name: float(np.linalg.norm(it - right) / np.linalg.norm(right)) for name, it in means.items()}

    for sites in 3, 5, 12:
        for sign in 1, -1:
            show(f"{sites} sites, one with the sign {sign}", [trial(sites, sign) for _ in range(1000)])


def false_figure_picks_the_best() -> None:
    """How often the chosen version is not the best. A liar keeps to losses from 0 to 1."""

    def trial(sites: int, lies: bool) -> dict[str, float]:
        weights, time = rng.lognormal(0, 0.8, sites), np.arange(40)
        levels, slopes = rng.uniform(0.1, 0.4, (sites, 1)), rng.uniform(0, 0.005, (sites, 1))
        losses = levels + 0.4 * np.exp(-time / 6) + slopes * time
        best = (weights @ losses).argmin()
        if lies:
            losses[0] = time != 39
        return {name: float(it.argmin() != best) for name, it in robust_means(losses, weights).items()}

    for sites in 5, 12, 100:
        for lies in False, True:
            show(f"{sites} sites, a liar: {lies}", [trial(sites, lies) for _ in range(1000)])


def variance_floor() -> None:
    """Sixty-four variances from 1e-4 to 1, which began at 1, under noise."""

    def trial(noise: float) -> dict[str, float]:
        right = 10 ** rng.uniform(-4, 0, 64)
        mean = right + rng.normal(0, noise, 64)
        saved = {"the mean": mean, "zero": mean.clip(0), "its size": abs(mean)}
        saved["the old value"] = np.where(mean < 0, 1, mean)
        errors = {name: float(np.linalg.norm(it - right) / 8 / noise) for name, it in saved.items()}
        return errors | {"rounds with one below zero": float((mean < 0).any())}

    for noise in 1e-3, 1e-2:
        show(f"error over a noise of {noise}", [trial(noise) for _ in range(2000)])


def format_noise() -> None:
    """Sites of weights 1000, 1000 and 950 move by whole steps of their format. A reader wants the third's."""
    weights, steps = np.array([1000, 1000, 950]), rng.normal(0, 3, (3, 10**5)).round().clip(-9, 9)
    for width in 1, 0.25, 1 / 16, 1 / 128:
        total = weights @ (steps + width * rng.uniform(-0.5, 0.5, steps.shape) * (steps != 0))
        read = ((-total / 50).round() + 10) % 20 - 10
        error = np.linalg.norm(total - weights @ steps) / np.linalg.norm(weights @ steps)
        print(f"{width:.3g} of today's noise: error {error:.2g}, {np.mean(read == steps[2]):.0%} are read")


def blurred_loss() -> None:
    """Today's stated error, and a strict one from a further total of each loss times its blur's reach."""

    def trial(records: Array, losses: Array) -> dict[str, float]:
        reach = np.floor(np.sqrt(records)) + 2
        blurred = records + rng.integers(-reach.astype(int), reach.astype(int) + 1)
        shown, usual = blurred @ losses / blurred.sum(), np.sqrt(blurred.mean()) + 2
        off = abs(shown - records @ losses / records.sum())
        stated = 3.5 * abs(shown) * np.sqrt(len(records) * usual * (usual + 1) / 3) / blurred.sum()
        strict = reach @ (abs(losses) + abs(shown)) / (blurred - reach).sum()
        return {"stated": stated, "exceeded": off > stated, "strict": strict, "also exceeded": off > strict}

    worlds = {
        "4 sites of 60": ([60] * 4, [0.25, 0.4, 0.6, 0.75]),
        "100 sites of 1,000": ([1000] * 100, [0.25, 0.75] * 50),
        "a small site with 10 times the loss": ([60, 5000, 5000, 5000], [5, 0.5, 0.5, 0.5]),
        "with 100 times": ([60, 5000, 5000, 5000], [50, 0.5, 0.5, 0.5]),
        "both signs": ([1000] * 4, [-1, -0.5, 0.6, 1]),
    }
    for name, (records, losses) in worlds.items():
        show(name, [trial(np.array(records), np.array(losses)) for _ in range(4000)])


def side_spoiled() -> None:
    """A site that is told the side fails in every other round. How often would a count of failures bar it?"""
    for most in 2, 5, 10:
        barred = {
            name: float(np.mean(rng.negative_binomial(100, 1 - rate, 10**4) >= most))
            for name, rate in {"the cheat": 0.5, "honest at 2%": 0.02, "honest at 10%": 0.1}.items()
        }
        show(f"barred at {most} failures in 100 versions", [barred])


if __name__ == "__main__":
    trials = ordinary_poison, false_figure_picks_the_best, variance_floor, format_noise, blurred_loss
    for function in *trials, side_spoiled:
        print(f"\n{function.__name__.replace('_', '-')}: {function.__doc__}")
        function()
