"""Converts between a task's weights and the `params` of FLARE's formats of exchange."""

from __future__ import annotations

import re
import sys
from collections.abc import Mapping
from typing import Any

import numpy as np

from .._adapting import UnsupportedError
from .._extra_state import without_extra_state
from .._task import Task
from .._tensors import to_array

# FLARE's server has this name for each array in the list of a Keras layer.
_OF_A_LAYER = re.compile(r"(.*)_nvf_([0-9]+)")


def received(task: Task, form: str | None) -> dict[str, Any]:
    places = [_OF_A_LAYER.fullmatch(name) for name in task._model.tensors]
    if form == "keras" and not all(places):
        raise UnsupportedError(
            "--params keras needs tensors with FLARE's names, such as `dense_nvf_0`. Save the first model as "
            "{f'{layer.name}_nvf_{index}': array}, for each array in each layer's get_weights()"
        )
    if form in (None, "keras") and all(places):
        layers: dict[str, list[Any]] = {}
        for place in sorted(filter(None, places), key=lambda it: int(it[2])):
            layers.setdefault(place[1], []).append(task.weights[place[0]])
        return layers
    return task.state_dict() if (form or likely_form()) == "pytorch" else task.weights


def likely_form() -> str:
    return "pytorch" if "torch" in sys.modules else "numpy"


def new_weights(task: Task, params: Mapping[str, Any], *, are_steps: bool) -> dict[str, Any]:
    # The script may have changed the arrays that it received, so this takes the originals.
    old = task._model.tensors
    weights: dict[str, Any] = {}
    for name, value in without_extra_state(params, task._model.extra_state).items():
        if isinstance(value, list | tuple) and name not in old:
            weights |= {f"{name}_nvf_{index}": array for index, array in enumerate(value)}
        else:
            weights[name] = value
    return {name: _add(old.get(name), step) for name, step in weights.items()} if are_steps else weights


def _add(old: Any, step: Any) -> Any:
    """A step of an unknown tensor or of the wrong shape is passed on, so that `submit` can name it."""
    if old is None or old.shape != (steps := to_array(step)).shape:
        return step
    # The difference of an infinite constant from itself is NaN.
    return to_array(old) + np.where(np.isfinite(to_array(old)), steps.astype("float64"), 0)
