"""One hospital's trainer, in PyTorch. Run it under `wardround site`."""

from collections.abc import Iterable
from itertools import pairwise

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as cross_entropy

import features
import wardround
from recipe import Recipe
from records import Records, from_command_line


class Network(nn.Module):
    def __init__(self, widths: list[int]) -> None:
        super().__init__()
        self.layers = nn.ModuleList(nn.Linear(*pair) for pair in pairwise([features.COUNT, *widths]))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        for layer in self.layers[:-1]:
            inputs = layer(inputs).relu()
        return self.layers[-1](inputs)[:, 0]


def main() -> None:
    records, site = from_command_line(__doc__)
    for task in wardround.connect(samples=len(records)):
        recipe = Recipe(**task.settings)
        # The study's first model decides the size.
        model = Network([len(task.weights[f"layers.{n}.bias"]) for n in range(len(task.weights) // 2)])
        model.load_state_dict(task.state_dict())
        with torch.no_grad():
            inputs, labels = tensors(recipe.sample(records))
            logits = model(inputs)
            task.evaluate(labels, logits.sigmoid(), cross_entropy(logits, labels))
        train(model, recipe.batches(records, site, task.step), recipe, task)
        task.submit(model.state_dict())


def train(model: Network, batches: Iterable[Records], recipe: Recipe, task: wardround.Task) -> None:
    """Stochastic gradient descent with weight decay and FedProx's proximal term."""
    start = task.state_dict()
    decayed = {"params": [layer.weight for layer in model.layers], "weight_decay": recipe.weight_decay}
    biases = {"params": [layer.bias for layer in model.layers]}
    optimizer = torch.optim.SGD([decayed, biases], lr=recipe.learning_rate)
    for inputs, labels in map(tensors, batches):
        if task.should_stop:
            break
        drift = sum((weight - start[name]).square().sum() for name, weight in model.named_parameters())
        optimizer.zero_grad()
        (cross_entropy(model(inputs), labels) + recipe.proximal / 2 * drift).backward()
        optimizer.step()


def tensors(records: Records) -> tuple[torch.Tensor, torch.Tensor]:
    return torch.from_numpy(records.inputs), torch.from_numpy(records.labels)


if __name__ == "__main__":
    main()
