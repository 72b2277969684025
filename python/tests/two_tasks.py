"""A PyTorch trainer for partly labelled data, in which only site 0 has labels for the second task.

The loss leaves the missing labels out, so elsewhere only AdamW's weight decay moves that task's head.
"""

import sys

import torch
from torch import nn

import wardround

RECORDS, FEATURES, CLASSES = 256, 16, 4
State = dict[str, torch.Tensor]


def network() -> nn.ModuleDict:
    heads = {task: nn.Linear(32, CLASSES) for task in ("first", "second")}
    return nn.ModuleDict({"trunk": nn.Sequential(nn.Linear(FEATURES, 32), nn.ReLU()), **heads})


def records(site: int) -> tuple[torch.Tensor, State]:
    """The features, and the labels for each task."""
    features = torch.randn(RECORDS, FEATURES, generator=torch.Generator().manual_seed(site))
    return features, {"first": features[:, :CLASSES].argmax(1), "second": features[:, -CLASSES:].argmax(1)}


def trained(state: State, site: int) -> State:
    net, (features, labels) = network(), records(site)
    net.load_state_dict(state)
    optimizer = torch.optim.AdamW(net.parameters(), lr=0.01)
    has_labels = {"first": 1.0, "second": float(site == 0)}
    for rows in torch.arange(RECORDS).split(32):
        optimizer.zero_grad()
        hidden = net["trunk"](features[rows])
        losses = {task: nn.functional.cross_entropy(net[task](hidden), labels[task][rows]) for task in labels}
        torch.stack([has_labels[task] * loss for task, loss in losses.items()]).sum().backward()
        optimizer.step()
    return net.state_dict()


if __name__ == "__main__":
    for task in wardround.connect(samples=RECORDS):
        task.submit(trained(task.state_dict(), int(sys.argv[1])))
