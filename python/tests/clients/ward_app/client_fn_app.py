"""A `NumPyClient` behind a `client_fn`, as in Flower's earlier quick starts."""

import torch
from flwr.client import ClientApp, NumPyClient
from flwr.common import Context
from ward_app import task


class WardClient(NumPyClient):
    def __init__(self, loader):
        self.net = task.Net()
        self.loader = loader

    def load(self, parameters):
        self.net.load_state_dict(dict(zip(self.net.state_dict(), map(torch.tensor, parameters), strict=True)))

    def fit(self, parameters, config):
        self.load(parameters)
        task.train(self.net, self.loader, task.make_optimizer(self.net, config["lr"]))
        return [tensor.numpy() for tensor in self.net.state_dict().values()], len(self.loader.dataset), {}

    def evaluate(self, parameters, config):
        self.load(parameters)
        loss, accuracy = task.score(self.net, self.loader)
        return loss, len(self.loader.dataset), {"accuracy": accuracy}


def client_fn(context: Context):
    loader = task.load_data(context.node_config["partition-id"], context.run_config["batch-size"])
    return WardClient(loader).to_client()


app = ClientApp(client_fn)
