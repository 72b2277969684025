"""Compares rules for the best version on paper, over many studies whose sites differ, drop out or lie.

python bench/best_version.py

Each cell is the mean by which the chosen version falls short of the true best, in thousandths of the
loss or of the AUROC. `journal/votes-for-the-best.md` describes the rules.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from multiprocessing import Pool

import numpy as np
from scipy.stats import norm

ROUNDS, PATIENCE, STUDIES, LEAST_VOTERS = 40, 5, 600, 3
TIME = np.arange(ROUNDS)


@dataclass
class Study:
    """More is better in all of these. The rows are versions, and the columns sites."""

    figures: np.ndarray
    """NaN at a site that has no case."""
    cases: np.ndarray
    is_counted: np.ndarray
    truth: np.ndarray
    pooled: Callable[[int, np.ndarray], float]
    """A version's figure over these sites' records together."""
    lie: int = 0
    """With 1, the last site finds each version far better than the best. With -1, it finds each far worse."""


def counted_teams(rng: np.random.Generator, records: np.ndarray, dropouts: float) -> np.ndarray:
    """A site that drops out takes its team of three with it."""
    teams = np.minimum(np.argsort(np.argsort(-records)) // 3, max(len(records) // 3, 1) - 1)
    is_counted = np.zeros((ROUNDS, len(records)), bool)
    for row in is_counted:
        while not row.any():
            row[:] = ~np.isin(teams, teams[rng.random(len(row)) < dropouts])
    return is_counted


def losses(seed: int, sites: int, dropouts: float) -> Study:
    """The loss falls from about 1, and then rises at a rate of each site's own."""
    rng = np.random.default_rng(seed)
    records, levels = 1000 * rng.lognormal(0, 0.8, sites), 0.6 * rng.lognormal(0, 0.4, sites)
    rises = TIME[:, None] * rng.uniform(0.001, 0.004) * rng.lognormal(0, 0.7, sites)
    figures = -(0.4 * np.exp(-TIME / rng.uniform(3, 10))[:, None] + rises + levels)
    figures += rng.normal(0, 0.003, figures.shape)

    def pooled(version: int, among: np.ndarray) -> float:
        return np.average(figures[version, among], weights=records[among])

    truth = figures @ records / records.sum()
    return Study(figures, records, counted_teams(rng, records, dropouts), truth, pooled)


def auroc(is_case: np.ndarray, scores: np.ndarray) -> np.ndarray:
    cases, others = is_case.sum(), (~is_case).sum()
    ranks = (scores.argsort().argsort()[..., is_case] + 1).sum(-1)
    return (ranks - cases * (cases + 1) / 2) / (cases * others or np.nan)


def areas(seed: int, sites: int, dropouts: float, size: int, prevalence: float) -> Study:
    """Each site scores the same records in every round. The truth is the AUROC on endless new ones."""
    rng = np.random.default_rng(seed)
    records = np.maximum(10, size * rng.lognormal(0, 0.8, sites)).astype(int)
    shares = np.minimum(prevalence * rng.lognormal(0, 0.6, sites), 0.5)
    gaps = 1.45 * rng.lognormal(0, 0.2, sites) * (1 - 0.7 * np.exp(-TIME / rng.uniform(3, 10)))[:, None]
    gaps -= TIME[:, None] * rng.uniform(0.004, 0.016) * rng.lognormal(0, 0.7, sites)
    owner = np.repeat(np.arange(sites), records)
    is_case, noise = rng.random(len(owner)) < shares[owner], rng.normal(size=(ROUNDS, len(owner)))
    for version in TIME[1:]:
        kept = 0.995 - 0.1 * np.exp(-version / 4)
        noise[version] = kept * noise[version - 1] + np.sqrt(1 - kept**2) * noise[version]
    scores = noise + gaps[:, owner] * is_case
    figures = np.array([auroc(is_case[owner == it], scores[:, owner == it]) for it in range(sites)]).T

    def pooled(version: int, among: np.ndarray) -> float:
        return float(auroc(is_case[among[owner]], scores[version, among[owner]]))

    truth = norm.cdf(gaps / np.sqrt(2)) @ (records * shares) / (records @ shares)
    return Study(figures, np.bincount(owner, is_case), counted_teams(rng, records, dropouts), truth, pooled)


# Whether the new version beats the best, or None if that stays undecided.
Rule = Callable[[Study, int, int], bool | None]


def as_logged(study: Study, new: int, best: int) -> bool:
    """Compares figures of different sites. Any site can move a pooled figure as it likes."""
    figures = [study.pooled(it, study.is_counted[it]) for it in (new, best)]
    return study.lie > 0 if study.lie and study.is_counted[new, -1] else figures[0] > figures[1]


def pooled_twice(study: Study, new: int, best: int) -> bool:
    figures = [study.pooled(it, study.is_counted[new]) for it in (new, best)]
    return study.lie > 0 if study.lie and study.is_counted[new, -1] else figures[0] > figures[1]


def votes(strength: Callable[[np.ndarray, np.ndarray], np.ndarray], study: Study, new: int, best: int):
    """`strength` gives each vote a size from 0 to 1, from the site's gain and its cases. A liar's is 1."""
    gains = study.figures[new] - study.figures[best]
    ballots = np.sign(gains) * strength(np.abs(gains), study.cases)
    ballots[-1] = study.lie or ballots[-1]
    cast = ballots[study.is_counted[new] & ~np.isnan(ballots)]
    return cast.sum() > 0 if len(cast) >= LEAST_VOTERS else None


RULES: dict[str, Rule] = {
    "as logged": as_logged,
    "pooled twice": pooled_twice,
    "votes": partial(votes, lambda gains, cases: 1),
    "by cases": partial(votes, lambda gains, cases: np.sqrt(np.minimum(cases, 25) / 25)),
    "graded": partial(votes, lambda gains, cases: np.minimum(gains * cases / 0.2, 1)),
    "two sizes": partial(votes, lambda gains, cases: np.where(gains * cases >= 0.2, 1, 0.5)),
}
WORLDS = {
    "Loss, 5 sites": partial(losses, sites=5, dropouts=0),
    "Loss, 12, dropouts": partial(losses, sites=12, dropouts=0.1),
    "Loss, 300, dropouts": partial(losses, sites=300, dropouts=0.1),
    "5 sites, 2 cases each": partial(areas, sites=5, dropouts=0, size=100, prevalence=0.02),
    "5 sites, 6 cases": partial(areas, sites=5, dropouts=0, size=300, prevalence=0.02),
    "5 sites, 30 cases": partial(areas, sites=5, dropouts=0, size=300, prevalence=0.1),
    "12, 2 cases, dropouts": partial(areas, sites=12, dropouts=0.1, size=100, prevalence=0.02),
    "12, 6 cases, dropouts": partial(areas, sites=12, dropouts=0.1, size=300, prevalence=0.02),
    "12, 30 cases, dropouts": partial(areas, sites=12, dropouts=0.1, size=300, prevalence=0.1),
    "60, half a case, dropouts": partial(areas, sites=60, dropouts=0.1, size=50, prevalence=0.01),
}


def shortfall(rule: Rule, study: Study) -> float:
    """A study that names no best version delivers its last."""
    best, lost, has_best = 0, 0, False
    for new in TIME[1:]:
        wins = rule(study, new, best)
        if wins is not None:
            best, lost, has_best = (new, 0, True) if wins else (best, lost + 1, True)
        if lost == PATIENCE:
            break
    return study.truth.max() - study.truth[best if has_best else -1]


def row(world: str) -> str:
    cells = np.zeros((len(RULES), 3))
    for study in map(WORLDS[world], range(STUDIES)):
        for column, lie in enumerate([0, 1, -1]):
            study.lie = lie
            cells[:, column] += [1000 * shortfall(rule, study) / STUDIES for rule in RULES.values()]
    return f"{world:32} " + " ".join("{:8.1f} /{:4.0f} /{:4.0f}".format(*cell) for cell in cells)


def main() -> None:
    print(f"{'Honest / liar for / liar against':32}", *(f"{name:>20}" for name in RULES))
    with Pool(4) as pool:
        print(*pool.map(row, WORLDS, 1), sep="\n")


if __name__ == "__main__":
    main()
