"""Runs an unchanged Flower `NumPyClient` as a site's trainer. Flower itself is not imported.

wardround.flower.save_model(MyClient(), "first.safetensors")    # once, by the operator
wardround.flower.run(MyClient, samples=len(records))            # instead of flwr.client.start_client
"""

from __future__ import annotations

import logging
import os
import re
from collections.abc import Callable, Sequence
from typing import Any, Protocol

from numpy.typing import NDArray

from . import _file
from ._connect import connect
from ._task import Task

__all__ = ["NumPyClient", "run", "save_model"]

log = logging.getLogger("wardround")

Parameters = list[NDArray[Any]]
Config = dict[str, Any]


class NumPyClient(Protocol):
    """What is used of `flwr.client.NumPyClient`."""

    def get_parameters(self, config: Config) -> Parameters: ...

    def fit(self, parameters: Parameters, config: Config) -> tuple[Parameters, int, Config]: ...

    def evaluate(self, parameters: Parameters, config: Config) -> tuple[float, int, Config]: ...


def run(
    make_client: Callable[[], NumPyClient],
    *,
    samples: int,
    names: Sequence[str] | None = None,
    evaluate: bool = True,
) -> None:
    """Builds a client for each round, and calls its `evaluate` and `fit`, until the study ends.

    `make_client` must build a new model and optimizer each time. A client that lived on could be spoiled by
    one crafted round, for instance so that Adam's moments overflow and all its later updates are zero.

    `samples` takes the place of the count that `fit` returns, because a site declares its weight before it
    trains. `config` holds the study's settings, `server_round` (from 1) and, if the round sets a time,
    `time_left`. The loss is reported under the mask; the metrics that the client returns stay at the site.

    Flower's parameters are a list. Its order is that of `names`, or else the one in which the first model
    was given to `wardround.save_model`.
    """
    if not callable(make_client):
        raise TypeError(
            "pass a function that builds a new client for each round, as in run(lambda: MyClient(records), "
            "samples=...), so that no round can affect the next"
        )
    warned = False
    for task in connect(samples=samples):
        order = list(names) if names is not None else _order(task)
        if sorted(order) != sorted(task.weights):
            raise ValueError(f"`names` must list each of the model's tensors once: {list(task.weights)}")
        client = make_client()
        if evaluate:
            loss, records, _ = client.evaluate([task.weights[name].copy() for name in order], _config(task))
            task.evaluate(loss=loss, records=records)
        parameters, counted, _ = client.fit([task.weights[name] for name in order], _config(task))
        # Otherwise two models would be in memory while the next client is built.
        del client
        if counted != samples and not warned:
            warned = True
            log.warning("fit() counts %d examples, but this site's weight is samples=%d", counted, samples)
        extra = [f"parameter {index}" for index in range(len(order), len(parameters))]
        # If the list is too long or too short, submit says which tensors are at fault.
        task.submit(dict(zip(order + extra, parameters, strict=False)))


def save_model(client: NumPyClient, path: str | os.PathLike[str], names: Sequence[str] | None = None) -> None:
    """Writes the client's parameters as a study's first model, under `names` or else their numbers."""
    parameters = client.get_parameters({})
    if len(parameters) == 0:
        # Flower's base class returns an empty list, so a client need not define the method.
        raise ValueError(
            "the client's get_parameters() returned nothing; define it, "
            "or write the first model with wardround.save_model(net.state_dict(), path)"
        )
    names = [str(index) for index in range(len(parameters))] if names is None else names
    _file.save_model(dict(zip(names, parameters, strict=True)), path)


def _order(task: Task) -> list[str]:
    """A guess could swap two tensors of one shape, and nothing would fail."""
    numbered = len({re.sub(r"[0-9]+$", "", name) for name in task.weights}) == 1
    if not (task._model.has_order or numbered):
        raise ValueError(
            "the study's model does not record the order of its tensors; "
            "pass it, as in run(make_client, samples=..., names=list(net.state_dict()))"
        )
    return list(task.weights)


def _config(task: Task) -> Config:
    time_left = {} if task.time_left is None else {"time_left": task.time_left}
    return {**task.settings, "server_round": task.version + 1, **time_left}
