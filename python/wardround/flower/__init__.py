"""Runs an unchanged Flower client as a site's trainer.

    python -m wardround.flower --samples 5000        # in the folder of a Flower app, instead of `flwr run`
    wardround.flower.run(app, samples=len(records))  # or from a script

Flower is imported only for a `ClientApp` or a `client_fn`, which have imported it already.
"""

from __future__ import annotations

import inspect
import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Literal

from .. import _file
from .._adapting import UnsupportedError
from .._connect import connect
from ._common import Options, is_a
from ._numpy_client import NumPyClient, NumPyClientAdapter

__all__ = ["NumPyClient", "UnsupportedError", "run", "save_model"]


def run(
    client: Callable[..., Any],
    *,
    samples: int,
    node_config: Mapping[str, Any] | None = None,
    run_config: Mapping[str, Any] | None = None,
    names: Sequence[str] | None = None,
    evaluate: bool = True,
    loss: str | None = None,
    state: Literal["keep", "forget"] | None = None,
    state_folder: str | os.PathLike[str] | None = None,
    any_count: bool = False,
) -> None:
    """In each round, has the client evaluate the model and then train it, until the study ends.

    `client` is a `ClientApp`, a `client_fn(context)`, or a function without arguments that builds a
    `NumPyClient`. It must build a new model and optimizer in each round. One that lived on could be spoiled
    by a crafted round, for instance so that Adam's moments overflow and all its later updates are zero.

    A site declares its weight, `samples`, before it trains. Training must return that count, unless
    `any_count` is set. The loss, and the metrics that the study's `[metrics]` names, are reported under the
    mask. `loss` names the evaluation's metric that is the loss, if that has none of the usual names.

    Each message's config holds the study's settings, the round's number from 1, and `time_left` if the round
    sets a time. `context.node_config` is `node_config`. `context.run_config` is `run_config`, with the
    study's settings laid over it. A client that uses `context.state` needs `state`: "keep" stores it for
    each version in `state_folder`, and "forget" starts each round empty.

    A `NumPyClient`'s parameters are a list. Its order is that of `names`, or else the one in which the first
    model was given to `wardround.save_model`.
    """
    if state not in (None, "keep", "forget"):
        raise ValueError(f'state is {state!r}; pass "keep" or "forget"')
    configs = dict(node_config or {}), dict(run_config or {})
    options = Options(samples, *configs, names, evaluate, loss, state, state_folder, any_count)
    play_round = _adapt(client, options)
    for task in connect(samples=samples, sharded=False):
        play_round(task)


def save_model(client: NumPyClient, path: str | os.PathLike[str], names: Sequence[str] | None = None) -> None:
    """Writes a `NumPyClient`'s parameters as a study's first model, under `names` or else their numbers."""
    client = getattr(client, "numpy_client", client)
    # Flower's base class returns an empty list, so a client need not define the method.
    parameters = client.get_parameters({}) if hasattr(client, "get_parameters") else []
    if len(parameters) == 0:
        raise ValueError(
            "the client has no get_parameters(), or get_parameters() returned nothing; "
            "write the first model with wardround.save_model(net.state_dict(), path)"
        )
    names = [str(index) for index in range(len(parameters))] if names is None else names
    _file.save_model(dict(zip(names, parameters, strict=True)), path)


def _adapt(client: Any, options: Options) -> Callable[[Any], None]:
    if is_a(client, "ServerApp"):
        raise UnsupportedError(
            "a ServerApp cannot run here, because the coordinator sees only the sum of the updates; "
            "pass the ClientApp, and choose the strategy with [optimizer] in study.toml"
        )
    needs_arguments = callable(client) and not is_a(client, "ClientApp") and not _takes(client, 0)
    if not callable(client) or (needs_arguments and (inspect.isclass(client) or not _takes(client, 1))):
        raise TypeError(
            "pass a ClientApp, a client_fn, or a function that builds a new client for each round, as in "
            "run(lambda: MyClient(records), samples=...), so that no round can affect the next"
        )
    if is_a(client, "ClientApp") or needs_arguments:
        from ._client_app import ClientAppAdapter

        return ClientAppAdapter(client, options).play_round
    return NumPyClientAdapter(client, options).play_round


def _takes(function: Callable[..., Any], arguments: int) -> bool:
    try:
        inspect.signature(function).bind(*[None] * arguments)
    except TypeError:
        return False
    return True
