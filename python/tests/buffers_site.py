"""Networks with unusual entries in their `state_dict`, and their trainers: `buffers_site.py NETWORK LOOP`."""

import os
import sys

import torch
from torch import nn

import wardround


class Unusual(nn.Linear):
    """It has an infinite constant, and extra state that it insists on."""

    def __init__(self):
        super().__init__(6, 6)
        self.register_buffer("mask", torch.full((6, 6), -torch.inf).triu(1))

    def get_extra_state(self):
        return {"shape": (6, 6), 1: None}

    def set_extra_state(self, state):
        assert state == self.get_extra_state()


def observed():
    """Its observers start at infinity."""
    from torch.ao import quantization

    net = nn.Sequential(quantization.QuantStub(), nn.Linear(6, 6))
    net.qconfig = quantization.get_default_qat_qconfig("qnnpack")
    return quantization.prepare_qat(net)


def masked():
    net = nn.Linear(6, 6)
    net.register_buffer("mask", Unusual().mask)
    return net


def spectral():
    return nn.Sequential(nn.utils.spectral_norm(nn.Linear(6, 8)), nn.ReLU(), nn.Linear(8, 6))


def train(net):
    torch.manual_seed(os.getpid())
    optimizer = torch.optim.SGD(net.parameters(), 0.05)
    for _ in range(5):
        optimizer.zero_grad()
        records = torch.randn(32, 6)
        (net(records) - records).pow(2).mean().backward()
        optimizer.step()


def by_the_guide(net):
    for task in wardround.connect(samples=10):
        net.load_state_dict(task.state_dict(net))
        train(net)
        task.submit(net.state_dict())


def as_flower(net):
    import wardround.flower

    class Client:
        def fit(self, parameters, config):
            net.load_state_dict(dict(zip(net.state_dict(), map(torch.tensor, parameters), strict=True)))
            train(net)
            return [it.numpy() for it in net.state_dict().values()], 10, {}

    wardround.flower.run(Client, samples=10, evaluate=False)


def as_flare(net, sends_differences=False):
    import nvflare.client as flare

    flare.init()
    while flare.is_running():
        given = flare.receive().params
        net.load_state_dict(given)
        train(net)
        new = net.state_dict()
        if sends_differences:
            new = {name: it - given[name] if torch.is_tensor(it) else it for name, it in new.items()}
        flare.send(flare.FLModel(params=new, params_type="DIFF" if sends_differences else "FULL"))


def as_flare_with_differences(net):
    as_flare(net, sends_differences=True)


if __name__ == "__main__":
    globals()[sys.argv[2]](globals()[sys.argv[1]]())
