"""Models three changes to the gate for opened sums that were weighed and not taken.

    python bench/other_gates.py

The results are in the journal's `bugs/heavy-site-shows.md`, `bugs/retry-shows-records.md` and
`bugs/grown-updates-wait.md`.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

FEATURES, RECORDS, BATCH = 200, 200, 20
RNG = np.random.default_rng(0)


def main() -> None:
    limit_on_squares()
    fingerprints()
    wider_bound()


def limit_on_squares() -> None:
    """The cap also falls if the heaviest weight is `ratio` times the root of the others' squares."""
    print("sites, ratio: capped, weight moved there, cosine above 0.99, above 0.95, highest")
    for sites in 3, 5, 12, 20:
        drawn = np.sort(np.clip(RNG.lognormal(np.log(500), 1.5, (20_000, sites)), 1, 20_000).round())
        for ratio in np.inf, 9, 7, 3:
            cover = drawn[:, :-2]
            limit = np.minimum(9 * cover.sum(axis=1), ratio * np.linalg.norm(cover, axis=1))
            falls = drawn[:, -1] >= limit
            weights = np.where(falls[:, None], np.minimum(drawn, drawn[:, -3:-2]), drawn)
            shares = [it / it.sum(axis=1, keepdims=True) for it in (drawn, weights)]
            moved = np.abs(shares[0] - shares[1]).sum() / 2 / max(1, falls.sum())
            cosines = weights[:, -1] / np.linalg.norm(weights, axis=1)
            print(
                f"{sites}, {ratio}: {falls.mean():.1%}, {moved:.0%}, {(cosines > 0.99).mean():.2%},",
                f"{(cosines > 0.95).mean():.1%}, {cosines.max():.4f}",
            )


def fingerprints() -> None:
    """Each site tells whether its update is the same as in the lost sum. One or two changes close a retry."""
    print("trainers, event: cosine of the sums' difference with the changed updates, verdict")
    for trainers in "exact", "one GPU", "all GPUs", "shuffling":
        for event in "nothing", "a record", "cut short", "idle twice", "idle by turns":
            retries = [retry(trainers, event) for _ in range(50)]
            cosine, is_closed, is_named = np.mean(retries, axis=0)
            print(
                f"{trainers}, {event}: {cosine:.4f}, closed {is_closed:.0%}, idle site named {is_named:.0%}"
            )


def retry(trainers: str, event: str) -> tuple[float, bool, bool]:
    """Five sites take one epoch of logistic regression twice. The event strikes the first of them."""
    updates = np.zeros((2, 5, FEATURES))
    for site in range(5):
        records, labels = RNG.normal(size=(RECORDS, FEATURES)), RNG.integers(2, size=RECORDS)
        for attempt, model in enumerate(updates[:, site]):
            is_struck = (site, attempt) == (0, 1)
            if (event, site) in (("idle twice", 0), ("idle by turns", attempt)):
                continue
            if event == "a record" and is_struck:
                records[0] = RNG.normal(size=FEATURES)
            order = RNG.permutation(RECORDS) if trainers == "shuffling" else np.arange(RECORDS)
            for batch in order.reshape(-1, BATCH)[: 7 if event == "cut short" and is_struck else None]:
                errors = 1 / (1 + np.exp(-records[batch] @ model)) - labels[batch]
                model -= 0.1 * errors @ records[batch] / BATCH
            if trainers == "all GPUs" or (trainers, site) == ("one GPU", 4):
                model *= 1 + 1e-6 * RNG.normal(size=FEATURES)
    changes = updates[1] - updates[0]
    changed = np.flatnonzero(changes.any(axis=1))
    struck = {"nothing": 0, "idle twice": 0, "idle by turns": 2}.get(event, 1)
    is_named = event == "idle twice" and len(changed) == 4
    return cosine_of(changes.sum(axis=0), changes[:struck].sum(axis=0)), len(changed) in (1, 2), is_named


def wider_bound() -> None:
    """A lost sum clipped a site of 100 times the usual size to 45. All updates then grow a hundredfold."""
    print("sites, left out of the retry: cosine with that site's update of the lost sum, the retry, and both")
    for sites, left_out in (5, 0), (12, 4), (300, 0), (300, 4), (300, 100):
        updates = RNG.normal(size=(sites, 20_000))
        lost = 45 * updates[0] + updates[1:].sum(axis=0)
        again = 100 * (100 * updates[0] + updates[1 : sites - left_out].sum(axis=0))
        sums = np.stack([lost, again], axis=1)
        both = sums @ np.linalg.lstsq(sums, updates[0], rcond=None)[0]
        print(f"{sites}, {left_out}:", *(f"{cosine_of(it, updates[0]):.4f}" for it in (lost, again, both)))


def cosine_of(one: Array, other: Array) -> float:
    return float(one @ other / (np.linalg.norm(one) * np.linalg.norm(other))) if other.any() else 0.0


if __name__ == "__main__":
    main()
