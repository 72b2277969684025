"""`train_numpy.py`, slowed to the speed of a drawn hospital, for `time_box.py`.

Its first three arguments are one of `WAYS`, a seed, and the median training time in seconds.
"""

import sys
import time
from collections.abc import Iterator

import numpy as np

import wardround
from recipe import Recipe
from records import Records, from_command_line
from train_numpy import train

WAYS = ("whole", "boxed", "normalized")
"""Every step however long it takes; the steps that fit the time box; and those, weighed as in FedNova."""
SIGMA = np.log(20) / 2.326
"""The 99th percentile takes 20 times the median."""
PERSISTENT_SHARE = 0.8
MEAN_WORK = 0.7
"""About the share of its steps that the mean site does in the box: FedNova's effective number of steps."""


def main() -> None:
    way, seed, median_s = sys.argv.pop(1), int(sys.argv.pop(1)), float(sys.argv.pop(1))
    records, site = from_command_line(__doc__)
    for task in wardround.connect(samples=len(records)):
        recipe = Recipe(**task.settings)
        step_s = median_s * slowness(seed, site, task.step) / recipe.steps
        batches = list(paced(recipe.batches(records, 1000 * seed + site, task.step), step_s, task, way))
        start, weights = task.weights, train(task.weights, batches, recipe)
        if way == "normalized" and batches:
            scale = MEAN_WORK * recipe.steps / len(batches)
            weights = {name: start[name] + scale * (weights[name] - start[name]) for name in weights}
        task.submit(weights)


def slowness(seed: int, site: int, version: int) -> float:
    """The site's training time for this version, over the median."""
    fixed, fresh = (np.random.default_rng(key).normal() for key in ([seed, site], [seed, site, version + 1]))
    return np.exp(SIGMA * (PERSISTENT_SHARE**0.5 * fixed + (1 - PERSISTENT_SHARE) ** 0.5 * fresh))


def paced(batches: Iterator[Records], step_s: float, task: wardround.Task, way: str) -> Iterator[Records]:
    """Yields each batch when a slow machine would have finished it."""
    due = time.monotonic()
    for batch in batches:
        due += step_s
        while (wait := due - time.monotonic()) > 0:
            if task.cancelled if way == "whole" else task.should_stop:
                return
            time.sleep(min(wait, 0.02))
        yield batch


if __name__ == "__main__":
    main()
