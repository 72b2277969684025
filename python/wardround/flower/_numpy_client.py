"""Plays a round with a `NumPyClient`, by calling its methods. This needs no Flower."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

from .._adapting import UnsupportedError
from .._task import Task
from ._common import Config, Options, Parameters, config, is_a, report, report_training


class NumPyClient(Protocol):
    """What is used of `flwr.client.NumPyClient`."""

    def get_parameters(self, config: Config) -> Parameters: ...

    def fit(self, parameters: Parameters, config: Config) -> tuple[Parameters, int, Config]: ...

    def evaluate(self, parameters: Parameters, config: Config) -> tuple[float, int, Config]: ...


@dataclass(frozen=True)
class NumPyClientAdapter:
    make_client: Callable[[], Any]
    options: Options

    def play_round(self, task: Task) -> None:
        order = self.options.order(task)
        client = self._build()
        if self.options.evaluate:
            loss, records, metrics = client.evaluate(
                [task.weights[name].copy() for name in order], config(task, "evaluate")
            )
            # A client that does not implement `evaluate` answers with no records.
            if records > 0:
                task.evaluate(loss=loss, records=records)
            report(task, metrics, records)
        if task.scoring:
            return task.submit()
        parameters, counted, metrics = client.fit(
            [task.weights[name] for name in order], config(task, "train")
        )
        self.options.check_count(task, counted)
        report_training(task, metrics, counted)
        self.options.submit_list(task, parameters)

    def _build(self) -> NumPyClient:
        built = self.make_client()
        # `NumPyClient.to_client()` wraps the client in another.
        client: NumPyClient = getattr(built, "numpy_client", built)
        if not hasattr(client, "fit") or is_a(client, "Client"):
            raise UnsupportedError(
                f"the function built a {type(client).__name__}, which is not a NumPyClient. Pass a ClientApp "
                "itself, and for Flower's low-level Client pass a client_fn that takes the context"
            )
        return client
