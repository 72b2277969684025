"""Models three answers to a site's restart in a round that could go on without it.

    python bench/getting_back_in.py [--set-up-s 1.0] [--deal-s 0.1]

The site stays out with its team, or all sites begin a new attempt, or the site alone deals a fresh self seed.
The options are the measured times of a whole set-up and of one deal. `journal/getting-back-in.md` has the
results.
"""

from __future__ import annotations

import argparse
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

TRIALS = 2000
# Three nodes with 2.5 Gbit/s each take every upload twice.
NODES_MBIT_S = 3 * 2500 / 2
ABSENCE_S = 30
LEAST_TRAINING_SHARE = 0.1


@dataclass(frozen=True)
class Load:
    name: str
    uplinks_mbit_s: list[int]
    upload_mbit: float
    box_s: float
    training_s: float
    # The deviation of the logarithm of the sites' training times.
    spread: float
    # The largest site's records, in median sites.
    giant: float = 0


@dataclass(frozen=True)
class Outcome:
    seconds: float
    counted: float
    resent: float = 0


LOADS = [
    Load("satellites", [500] * 50 + [50] * 29 + [17] * 20, 300 * 23, 2400, 1200, 0.005, giant=22),
    Load("300 sites, all fill the box", [100] * 300, 20 * 23, 600, 6000, 0),
    Load("300 sites, a long tail", [100] * 300, 20 * 23, 600, 150, 1.29),
    Load("12 sites, short rounds", [1000] * 12, 370 * 23, 240, 120, 0.1),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set-up-s", type=float, default=1.0)
    parser.add_argument("--deal-s", type=float, default=0.1)
    options, rng = parser.parse_args(), np.random.default_rng(0)
    print("| Load | Way | Counted | Whole versions | Seconds | Slowest 1% | Uploads sent again |")
    for load in LOADS:
        trials = [play(load, options.set_up_s, options.deal_s, rng) for _ in range(TRIALS)]
        for way in trials[0]:
            seconds, counted, resent = np.array([list(vars(it[way]).values()) for it in trials]).T
            print(
                f"| {load.name} | {way} | {counted.mean():.1%} | {np.mean(counted > 0.9999):.0%} "
                f"| {seconds.mean():.0f} | {np.quantile(seconds, 0.99):.0f} | {resent.mean():.0%} |"
            )


def play(load: Load, set_up_s: float, deal_s: float, rng: np.random.Generator) -> dict[str, Outcome]:
    """One round in which a site, drawn by its records, restarts at any time before its upload has ended."""
    sites = len(load.uplinks_mbit_s)
    records = np.sort(np.maximum(rng.lognormal(0, 1, sites), load.giant * (np.arange(sites) == 0)))
    records /= records.sum()
    upload = load.upload_mbit / rng.permutation(load.uplinks_mbit_s)
    wanted = load.training_s * rng.lognormal(0, load.spread, sites)
    trained = np.minimum(wanted, load.box_s - upload)
    site = rng.choice(sites, p=records)
    stays = np.arange(sites) // 3 != site // 3
    back = rng.uniform(0, trained[site] + upload[site]) + ABSENCE_S

    without = Outcome(last_arrival(load, trained[stays], upload[stays]), records[stays].sum())
    worth = load.box_s * min(1 / without.counted - 1, 1)
    least = LEAST_TRAINING_SHARE * load.box_s
    starts = trained.copy()
    starts[site] = back + min(wanted[site], max(least, load.box_s - back - upload[site]))

    def is_in_time(needed: float) -> bool:
        return bool(back < without.seconds and back + needed < load.box_s + worth)

    fresh = without
    if is_in_time(least + upload[site] + deal_s):
        fresh = Outcome(last_arrival(load, starts, upload), 1)

    begun, again = (trained < back) & (np.arange(sites) != site), without
    repeated = upload[begun]
    if repeated.sum() / sites < worth and is_in_time(repeated.max(initial=least + upload[site]) + set_up_s):
        again = Outcome(last_arrival(load, np.maximum(starts, back + set_up_s), upload), 1, begun.mean())
    return {"stays out": without, "new attempt": again, "fresh seed": fresh}


def last_arrival(load: Load, starts: Array, upload: Array) -> float:
    """Each upload needs its own link, and the nodes' links for itself and for all that start after it."""
    queue = np.sort(starts) + np.arange(len(starts), 0, -1) * load.upload_mbit / NODES_MBIT_S
    return float(max((starts + upload).max(), queue.max()))


if __name__ == "__main__":
    main()
