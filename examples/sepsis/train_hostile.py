"""A trainer that tries to spoil the model from behind an unchanged agent. `poison.py` runs it.

Its first argument names the attack, and the others are those of `train_numpy.py`.
"""

import sys

import study
import wardround
from recipe import Recipe
from records import Records, from_command_line
from train_numpy import train
from wardround import Weights

FACTORS = {"flip_signs": -1, "flip_labels": 1, "boost": -20}
"""What each attack multiplies its update by. A boost in the honest direction would do no harm."""


def main() -> None:
    attack = sys.argv.pop(1)
    records, site = from_command_line(__doc__)
    if attack == "flip_labels":
        records = Records(records.inputs, 1 - records.labels)
    # The agent lowers this claim to the study's max_samples.
    for task in wardround.connect(samples=10**9):
        recipe = Recipe(**task.settings)
        trained = train(task.weights, recipe.batches(records, site, task.step), recipe)
        task.submit(distort(task.weights, trained, FACTORS[attack]))


def distort(start: Weights, trained: Weights, factor: float) -> Weights:
    """Multiplies the update, but stays within `max_abs_update`, since the agent would withdraw otherwise."""
    update = {name: factor * (trained[name] - start[name]) for name in start}
    largest = max(float(abs(step).max()) for step in update.values())
    allowed = 0.99 * study.DEFAULT["max_abs_update"]
    return {name: start[name] + step * (allowed / max(largest, allowed)) for name, step in update.items()}


if __name__ == "__main__":
    main()
