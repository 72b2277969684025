"""Compares closing rules on paper, over many draws of worlds like those in `scenarios/`.

python bench/closing_rules.py

For each world and rule it prints the mean length of a round beside closing at the quorum, and the share
of the records that was counted. `journal/closing-rule.md` describes each rule by its letter.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

Z_99 = 2.326
# A site that has dropped out still counts as online for this long.
LINGER_S = 4.0


@dataclass
class World:
    invited: int
    quorum: int
    box_s: float
    p99_over_median: float
    # The correlation of a site's slowness in one round with its size.
    correlation: float
    samples_sigma: float
    # The largest sites' records, in units of the median site's.
    giants: tuple[float, ...] = ()
    # The sites that fall silent before training, and during their uploads.
    dropouts: tuple[float, float] = (0.0, 0.0)
    # Each site's upload takes one of these.
    uploads_s: tuple[float, ...] = (0.2,)
    finishing_s: float = 0.4
    interruptible: bool = False


WORLDS = {
    "long_tail": World(300, 200, 3, 20, 0.45, 1.1, (120, 48), (0.05, 0.03), (0.2, 0.2, 0.2, 1.2), 0.8),
    "larkspur": World(300, 200, 6, 20, 0.31, 1.1, (120, 48), (0.06, 0.03), (1.0,), 3.2),
    "big_hospitals": World(16, 12, 4, 2.5, 0.85, 0.7, (16, 10, 7.3)),
    "brief_dropouts": World(12, 10, 1.5, 4, 0.39, 1.0, (), (0.03, 0.02)),
    "one_giant": World(30, 20, 10, 6, 0.9, 0.7, (28,)),
    "queue": World(300, 200, 600, 20, 0.3, 1.1, (), (0.06, 0.03), (5, 5, 5, 40), 5, interruptible=True),
}


@dataclass
class Tally:
    """A round at one moment after its quorum. The arrays hold the weights of the sites at work."""

    # The later of the quorum and the end of the time box, and the records that the round had then.
    due_s: float
    due_records: float
    last_upload_s: float
    last_trained_s: float
    records: float
    at_work: np.ndarray
    trained: np.ndarray
    # Those that had finished training when the box ended.
    punctual: np.ndarray

    def renewed(self, expected: float) -> float:
        """The deadline if each arrival starts a new wait for the `expected` records."""
        return self.last_upload_s * (1 + expected / self.records)

    def overlapped(self, while_uploading_s: float) -> float:
        """Rule K's wait, counted from the last trainer's end unless some site is uploading."""
        since_s = while_uploading_s if len(self.trained) else self.last_trained_s
        return since_s * (1 + max(self.average(), self.queue()) / self.records)

    def earned(self, expected: float) -> float:
        """The deadline if every record that came late has paid for its share of the time."""
        return self.due_s * (self.records + expected) / self.due_records

    def average(self) -> float:
        return self.at_work.mean()

    def largest(self) -> float:
        return self.trained.max(initial=0)

    def queue(self) -> float:
        return self.trained.sum() * len(self.trained) / len(self.at_work)


Rule = Callable[[Tally], float]


def or_dominant(rule: Rule) -> Rule:
    return lambda t: math.inf if t.at_work.max() >= 0.3 * (t.records + t.at_work.sum()) else rule(t)


RULES: dict[str, Rule] = {
    "A": lambda t: 0,
    "B": lambda t: math.inf,
    "C": lambda t: math.inf if t.at_work.sum() > t.records / 9 else 0,
    "D": or_dominant(lambda t: 0),
    "E": lambda t: t.renewed(t.average()),
    "F": or_dominant(lambda t: t.renewed(max(t.average(), t.trained.sum()))),
    "G": or_dominant(lambda t: t.earned(max(t.average(), t.trained.sum()))),
    "H": or_dominant(lambda t: t.renewed(max(t.average(), t.largest(), t.punctual.sum()))),
    "I": or_dominant(lambda t: t.renewed(max(t.average() / 2, t.largest(), t.queue()))),
    "J": or_dominant(lambda t: t.renewed(max(t.average(), t.largest(), t.queue()))),
    "K": or_dominant(lambda t: t.renewed(max(t.average(), t.queue()))),
    "L": or_dominant(lambda t: t.overlapped(t.last_upload_s)),
    "M": or_dominant(lambda t: t.overlapped(max(t.last_upload_s, t.last_trained_s))),
}


class Round:
    def __init__(self, world: World, rng: np.random.Generator):
        self.world, count = world, world.invited
        size = np.sort(rng.normal(size=count))[::-1]
        self.weights = np.exp(world.samples_sigma * size)
        self.weights[: len(world.giants)] = world.giants
        own = math.sqrt(1 - world.correlation**2) * rng.normal(size=count)
        slowness = (world.correlation * size + own) * math.log(world.p99_over_median) / Z_99
        self.trained_s = world.box_s * np.exp(slowness)
        upload_s = rng.choice(world.uploads_s, count)
        if world.interruptible:
            self.trained_s = np.minimum(self.trained_s, world.box_s - upload_s)
        self.arrives_s = self.trained_s + upload_s
        if world.interruptible:
            # The last uploads share the nodes' links, so they all end late and at nearly the same time.
            is_in_the_rush = self.arrives_s > 0.99 * world.box_s
            queued_s = world.box_s * np.where(upload_s > 5, 1.14, 1.05) * rng.uniform(0.99, 1.01, count)
            self.arrives_s = np.where(is_in_the_rush, queued_s, self.arrives_s)
        fate, (early, midway) = rng.random(count), world.dropouts
        self.stays = fate >= early + midway
        self.gone_s = np.where(self.stays, math.inf, LINGER_S + np.where(fate < early, 0, self.trained_s))
        self.arrives_s[~self.stays] = math.inf
        self.trained_s[fate < early] = math.inf
        self.quorum_s = np.sort(self.arrives_s)[world.quorum - 1]

    def closes_s(self, rule: Rule) -> float:
        box_s = self.world.box_s
        due_s, promised_s = max(box_s, self.quorum_s), box_s + max(box_s / 50, 0.3)
        moments = np.sort(np.concatenate([self.arrives_s, self.trained_s, self.gone_s]))
        now_s, due_records = self.quorum_s, self.weights[self.arrives_s <= due_s].sum()
        for next_s in moments[moments > now_s]:
            is_in = self.arrives_s <= now_s
            at_work = ~is_in & (self.gone_s > now_s)
            if not at_work.any():
                break
            tally = Tally(
                due_s,
                due_records,
                max(box_s, self.arrives_s[is_in].max()),
                max(box_s, self.trained_s[self.trained_s <= now_s].max()),
                self.weights[is_in].sum(),
                self.weights[at_work],
                self.weights[at_work & (self.trained_s <= now_s)],
                self.weights[at_work & (self.trained_s <= min(now_s, promised_s))],
            )
            closes_s = max(min(rule(tally), 10 * due_s), promised_s, now_s)
            if closes_s < next_s:
                return closes_s
            now_s = next_s
        return now_s

    def outcome(self, closes_s: float) -> tuple[float, float]:
        counted = self.weights[self.arrives_s <= closes_s].sum() / self.weights[self.stays].sum()
        return closes_s + self.world.finishing_s, counted


def main() -> None:
    rng = np.random.default_rng(1)
    drawn = {name: [Round(world, rng) for _ in range(1000)] for name, world in WORLDS.items()}
    worlds = {name: [it for it in rounds if it.quorum_s < math.inf] for name, rounds in drawn.items()}
    print("| Rule |", " | ".join(worlds), "|")
    for name, rule in {"at the quorum": None, **RULES}.items():
        cells = []
        for rounds in worlds.values():
            least_s = np.mean([it.outcome(it.quorum_s)[0] for it in rounds])
            outcomes = [it.outcome(it.closes_s(rule) if rule else it.quorum_s) for it in rounds]
            seconds, counted = np.mean(outcomes, axis=0)
            cells.append(f"{seconds / least_s:.3f}, {counted:.3f}")
        print(f"| {name:24} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
