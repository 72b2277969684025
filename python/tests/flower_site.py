"""A client written for Flower alone. Only their order tells its twelve parameters apart."""

import sys

import numpy as np
from flwr.client import NumPyClient


class Client(NumPyClient):
    def get_parameters(self, config):
        return [np.full(2, float(index), np.float32) for index in range(12)]

    def fit(self, parameters, config):
        assert [int(array[0]) for array in parameters] == list(range(12))
        step = config["step"] * config["server_round"]
        return [array + step * index for index, array in enumerate(parameters)], 10, {"private": 1.0}

    def evaluate(self, parameters, config):
        return 0.5, 4, {}


if __name__ == "__main__":
    import wardround.flower

    wardround.flower.run(Client, samples=10, names=sys.argv[1:] or None)
