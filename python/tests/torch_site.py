"""A PyTorch trainer whose `state_dict` holds every awkward kind of tensor."""

import sys

import torch
from torch import nn

import wardround


class Awkward(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.frozen = nn.Linear(3, 4).requires_grad_(False)
        self.norm = nn.BatchNorm1d(4)
        self.narrow = nn.Linear(4, 4).half()
        self.brain = nn.Linear(4, 1).bfloat16()
        self.temperature = nn.Parameter(torch.tensor(1.0))
        self.register_buffer("mask", torch.tensor([True, False]))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        hidden = self.narrow(self.norm(self.frozen(inputs)).half())
        return self.brain(hidden.bfloat16()).float() * self.temperature


def trained(state: dict[str, torch.Tensor], site: int) -> dict[str, torch.Tensor]:
    model = Awkward()
    model.load_state_dict(state)
    inputs = torch.randn(16, 3, generator=torch.Generator().manual_seed(site))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    for _ in range(3):
        optimizer.zero_grad()
        (model(inputs) - 1).square().mean().backward()
        optimizer.step()
    return model.state_dict(keep_vars=True)


if __name__ == "__main__":
    for task in wardround.connect(samples=16):
        task.submit(trained(task.state_dict(), int(sys.argv[1])))
