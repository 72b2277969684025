"""Compares rules for the best version on paper, over many studies whose sites come and go.

python bench/best_version.py

For each world and rule it prints by how many thousandths the chosen version's loss over all sites exceeds the
least. `journal/bug-best-of-other-sites.md` describes the rules.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np


@dataclass
class Figure:
    sites: frozenset[int]
    value: float
    records: float
    truth: float
    score: float = 0.0
    is_measured: bool = False

    def score_of(self, value: float) -> float:
        return self.score + (value - self.value)


# For each version, its score if it is ranked, and whether it uses up patience.
Scores = Iterator[tuple[float | None, bool]]


def as_they_are(figures: list[Figure]) -> Scores:
    return ((it.value, True) for it in figures)


def baselines(figures: list[Figure], *, believes_every_rise: bool = False) -> Scores:
    """The rule of `panel.rs`."""
    best_at = 0
    yield 0.0, False
    for now, new in enumerate(figures[1:], 1):
        best, earlier = figures[best_at], figures[:now]
        same = [at for at, it in enumerate(earlier) if it.sites == new.sites]
        new.is_measured = bool(same) and same[-1] >= best_at
        score: float | None = None
        if new.is_measured:
            score = new.score = figures[same[-1]].score_of(new.value)
        else:
            measured = [at for at in range(best_at, now) if figures[at].is_measured or at == best_at]
            last = figures[measured[-1]]
            if measured[-1] - 1 in measured and len(new.sites) < len(last.sites):
                other = figures[measured[-1] - 1]
                last = other if 2 * abs(other.value - new.value) < abs(last.value - new.value) else last
            share = last.records / new.records
            if len(new.sites) > len(last.sites):
                is_believed = share < 1 and new.value < last.value * share
            else:
                is_believed = new.value > last.value * (1 if believes_every_rise else max(1, share))
            floor = max((best.score + new.value - figures[at].value for at in same), default=-np.inf)
            new.score = max(floor, last.score_of(new.value) if is_believed else last.score)
            is_a_sample = len(new.sites) == len(best.sites) >= max(len(it.sites) for it in earlier[-6:])
            if is_a_sample or not any(it.is_measured for it in earlier[-6:]):
                score = max(floor, best.score_of(new.value))
            elif new.score < best.score:
                score = new.score
            elif same and len(new.sites) > len(best.sites) and new.score == best.score:
                score = best.score - 1e-12
        if score is not None and score < best.score:
            best_at, new.score = now, score
        yield score, new.is_measured or (now >= 12 and not any(it.is_measured for it in earlier[-12:]))


def regression(figures: list[Figure]) -> Scores:
    """Fits a level for each site and a smooth curve of training, as a Gaussian process."""
    count = 1 + max(max(it.sites) for it in figures)
    shares = np.array([[(site in it.sites) / len(it.sites) for site in range(count)] for it in figures])
    values, times = np.array([it.value for it in figures]), np.log(np.arange(len(figures)) + 3)
    curve = 1 + 0.1 * np.exp(-((times[:, None] - times) ** 2) / 2)
    whole = curve + 0.09 * shares @ shares.T + 4e-6 * np.eye(len(figures))
    best_at, best = 0, 0.0
    for seen in range(1, len(figures) + 1):
        fit = curve[:seen, :seen] @ np.linalg.solve(whole[:seen, :seen], values[:seen])
        if (score := best + fit[-1] - fit[best_at]) < best:
            best_at, best = seen - 1, score
        yield score, True


def draw(seed: int, rounds: int, count: int, dropouts: float, event: str) -> list[Figure]:
    """The loss falls from about 1. In a study of 40 rounds it then rises slowly."""
    rng, time = np.random.default_rng(seed), np.arange(rounds)
    records, levels = rng.lognormal(0, 0.8, count), 0.6 * rng.lognormal(0, 0.4, count)
    curve = 0.4 * np.exp(-time / rng.uniform(3, 10)) + rng.uniform(0.001, 0.004) * time * (rounds == 40)
    start, is_in = rng.integers(2, rounds * 3 // 4), np.ones((rounds, count), bool)
    away = {"is away": slice(start, start + rng.integers(4, 15)), "joins": slice(start)}
    away |= dict.fromkeys(["leaves", "is spoiled"], slice(start, None))
    is_in[away.get(event, slice(0)), 0] = False
    if event == "is spoiled":
        curve[start:] += rng.uniform(0.2, 2) * np.exp((start - time[start:]) / 30)
    for row in is_in:
        while (stays := row & (rng.random(count) >= dropouts)).sum() < 3:
            pass
        row[:] = rng.permutation(count) < count * 3 // 4 if event == "sample" else stays
    losses = curve[:, None] + levels + rng.normal(0, 0.003, is_in.shape)
    pooled, truth = (losses * is_in) @ records / (is_in @ records), losses @ records / records.sum()
    sets = [frozenset(np.flatnonzero(row).tolist()) for row in is_in]
    return [Figure(*it) for it in zip(sets, pooled, is_in @ records, truth, strict=True)]


def regret(rule: Callable[[list[Figure]], Scores], figures: list[Figure], patience: int) -> float:
    best, chosen, waited = np.inf, figures[0], 0
    for figure, (score, uses_patience) in zip(figures, rule(figures), strict=True):
        if score is not None and score < best:
            best, chosen, waited = score, figure, 0
        elif score is not None and (waited := waited + uses_patience) == patience:
            break
    return chosen.truth - min(it.truth for it in figures)


RULES: dict[str, Callable[[list[Figure]], Scores]] = {
    "as they are": as_they_are,
    "believing": partial(baselines, believes_every_rise=True),
    "baselines": baselines,
    "regression": regression,
}
WORLDS = [(5, 0.0, event) for event in ("is away", "joins", "leaves", "is spoiled", "sample")]
WORLDS += [(5, 0.1, "is spoiled"), (5, 0.1, ""), (5, 0.25, ""), (12, 0.1, ""), (12, 0.25, "")]
WORLDS += [(400, 0.0, "sample")]


def main() -> None:
    for rounds, patience in [(40, 5), (15, 99)]:
        print(f"\n{rounds} rounds, patience {patience:<9}", *(f"{name:>12}" for name in RULES))
        for world in WORLDS:
            studies = [draw(seed, rounds, *world) for seed in range(400)]
            means = [np.mean([regret(rule, it, patience) for it in studies]) for rule in RULES.values()]
            print(f"{world!s:29}", *(f"{1000 * mean:12.1f}" for mean in means))


if __name__ == "__main__":
    main()
