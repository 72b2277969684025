"""A Flower client with batch normalization, whose tensors have numbers for names."""

import sys

import torch

import wardround.flower

CHANNELS = 4000


class Client:
    """A large model. Its first columns vary widely, and its last ones hardly at all."""

    def __init__(self, site: int = 0) -> None:
        torch.manual_seed(site)
        self.net = torch.nn.Sequential(
            torch.nn.BatchNorm1d(CHANNELS, momentum=1.0), torch.nn.Linear(CHANNELS, 300)
        )
        self.records = torch.randn(16, CHANNELS) * torch.logspace(1.5, -4, CHANNELS)

    def get_parameters(self, config):
        return [tensor.numpy() for tensor in self.net.state_dict().values()]

    def fit(self, parameters, config):
        self.net.load_state_dict(dict(zip(self.net.state_dict(), map(torch.tensor, parameters), strict=True)))
        self.net(self.records)
        return self.get_parameters(config), 16, {}

    def evaluate(self, parameters, config):
        return 0.0, 0, {}


if __name__ == "__main__":
    wardround.flower.run(lambda: Client(int(sys.argv[1])), samples=16)
