"""What the adapters for Flower's two kinds of client share."""

from __future__ import annotations

import functools
import logging
import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from numpy.typing import NDArray

from .._task import Task

Parameters = list[NDArray[Any]]
Config = dict[str, Any]


class UnsupportedError(Exception):
    """The client uses a part of Flower that has no counterpart here."""


@dataclass(frozen=True)
class Options:
    """The arguments of `run`."""

    samples: int
    node_config: Config
    run_config: Config
    names: Sequence[str] | None
    evaluate: bool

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

    def check_count(self, counted: object) -> None:
        if counted is not None and counted != self.samples:
            warn_once(
                f"the client counts {counted} examples, but this site's weight is samples={self.samples}"
            )


def config(task: Task) -> Config:
    """Flower's strategies call the round `server-round`, and its older examples `server_round`."""
    left = task._clock.tell(was_asked=False)
    time_left = {} if left is None else {"time_left": left}
    return {**task.settings, "server-round": task.step + 1, "server_round": task.step + 1, **time_left}


def report(task: Task, metrics: Config, records: int | None, *, is_from_training: bool = False) -> None:
    """Sends the metrics that the study names. No hospital has agreed to send any other."""
    unnamed = task._pass_on(metrics, records, is_from_training=is_from_training)
    others = set(unnamed) - {"num-examples", "num_examples", "loss", "eval_loss"}
    if others and task.privacy is None:
        warn_once(
            f"the metrics {sorted(others)} are not sent; to pool them, name them in the study's [metrics]"
        )


def report_training(task: Task, metrics: Config, records: int | None, *, lacks_records: bool) -> None:
    """A site that `lacks_records` to evaluate cannot tell which names the others take from evaluation."""
    if not lacks_records:
        report(task, metrics, records, is_from_training=True)
    elif metrics:
        warn_once("this site evaluated no records, so the metrics of its training are not sent either")


def is_a(value: object, flower_class: str) -> bool:
    """Like `isinstance`, without importing Flower."""
    kinds = type(value).__mro__
    return any(kind.__module__.startswith("flwr.") and kind.__name__ == flower_class for kind in kinds)


@functools.lru_cache(maxsize=16)
def warn_once(message: str) -> None:
    logging.getLogger("wardround").warning(message)
