"""What the adapters for Flower's two kinds of client share."""

from __future__ import annotations

import os
import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from numpy.typing import NDArray

from .._adapting import UnsupportedError, pass_on, warn_of_missing_metrics
from .._task import Task

Parameters = list[NDArray[Any]]
Config = dict[str, Any]

_COUNTS = ("num-examples", "num_examples")


@dataclass(frozen=True)
class Options:
    """The arguments of `run`."""

    samples: int
    node_config: Config
    run_config: Config
    names: Sequence[str] | None
    evaluate: bool
    loss: str | None
    state: str | None
    state_folder: str | os.PathLike[str] | None
    any_count: bool

    def order(self, task: Task) -> list[str]:
        """The tensors' names, in the order of Flower's list. A guess could swap two tensors unnoticed."""
        if self.names is not None:
            if sorted(self.names) != sorted(task.weights):
                raise ValueError(f"`names` must list each of the model's tensors once: {list(task.weights)}")
            return list(self.names)
        numbered = len({re.sub(r"[0-9]+$", "", name) for name in task.weights}) == 1
        if not (task._model.has_order or numbered):
            raise ValueError(
                "the study's model does not record the order of its tensors; write it with "
                "wardround.save_model, or pass the order as in run(..., names=list(net.state_dict()))"
            )
        return list(task.weights)

    def submit_list(self, task: Task, parameters: Parameters) -> None:
        order = self.order(task)
        extra = [f"parameter {index}" for index in range(len(order), len(parameters))]
        # If the list is too long or too short, submit says which tensors are at fault.
        task.submit(dict(zip(order + extra, parameters, strict=False)))

    def check_count(self, task: Task, counted: object) -> None:
        """Flower would weigh the site by that count. With differential privacy all sites weigh the same."""
        if counted not in (None, self.samples) and not (self.any_count or task.privacy):
            cure = f"Give --samples {counted}" if counted else "Check its records"
            raise UnsupportedError(
                f"the client counts {counted} examples, which is its weight in Flower, but this site has "
                f"declared {self.samples}. {cure}, or add --any-count to keep the declared "
                "weight. In `run`, those are `samples` and `any_count=True`"
            )


def round_of(task: Task, kind: str) -> int:
    """Flower counts from 1, and evaluates a version in the round that has made it."""
    return task.step + 1 if kind == "train" else max(task.step, 1)


def config(task: Task, kind: str) -> Config:
    """Flower's strategies call the round `server-round`, and its older examples `server_round`."""
    left = task.time_left
    time_left = {} if left is None else {"time_left": left}
    number = round_of(task, kind)
    return {**task.settings, "server-round": number, "server_round": number, **time_left}


def report(task: Task, metrics: Config, records: int | None, loss: str = "loss") -> None:
    pass_on(task, metrics, records, used=(*_COUNTS, loss))


def report_training(task: Task, metrics: Config, records: int | None) -> None:
    """These describe the site's own new model, so they must not pass for figures of the version."""
    renamed = {
        name if name.startswith("train") or name in _COUNTS else f"train_{name}": value
        for name, value in metrics.items()
    }
    pass_on(task, renamed, records, used=_COUNTS)
    warn_of_missing_metrics(task)


def is_a(value: object, flower_class: str) -> bool:
    """Like `isinstance`, without importing Flower."""
    kinds = type(value).__mro__
    return any(kind.__module__.startswith("flwr.") and kind.__name__ == flower_class for kind in kinds)
