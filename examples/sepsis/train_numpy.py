"""One hospital's trainer, in NumPy. Run it under `wardround site`."""

from collections.abc import Iterable
from itertools import takewhile

import network
import wardround
from recipe import Recipe
from records import Records, from_command_line


def main() -> None:
    records, site = from_command_line(__doc__)
    for task in wardround.connect(samples=len(records)):
        recipe = Recipe(**task.settings)
        sample = recipe.sample(records)
        scores = network.predict(task.weights, sample.inputs)
        task.evaluate(sample.labels, scores, network.loss(sample.labels, scores))
        batches = until_stopped(recipe.batches(records, site, task.step), task)
        task.submit(train(task.weights, batches, recipe))


def train(start: wardround.Weights, batches: Iterable[Records], recipe: Recipe) -> wardround.Weights:
    """Stochastic gradient descent with weight decay and FedProx's proximal term."""
    weights = {name: array.copy() for name, array in start.items()}
    for batch in batches:
        for name, gradient in network.gradients(weights, batch.inputs, batch.labels).items():
            gradient += recipe.proximal * (weights[name] - start[name])
            if name.endswith("weight"):
                gradient += recipe.weight_decay * weights[name]
            weights[name] -= recipe.learning_rate * gradient
    return weights


def until_stopped(batches: Iterable[Records], task: wardround.Task) -> Iterable[Records]:
    """A slow site submits the steps that it has done when its time is up."""
    return takewhile(lambda _: not task.should_stop, batches)


if __name__ == "__main__":
    main()
