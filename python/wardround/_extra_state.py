"""The entries of a `state_dict` that a module's `get_extra_state` makes, where those are no tensors.

They cannot be averaged, so they are constants. The first model's metadata has those that are plain data.
"""

from __future__ import annotations

import ast
import json
import logging
from collections.abc import Mapping
from typing import Any

import numpy as np

KEY = "wardround.extra_state"

log = logging.getLogger("wardround")
_warned_of: set[str] = set()


def extra_state_in(state: Mapping[str, Any]) -> dict[str, Any]:
    def is_extra(name: object, value: object) -> bool:
        is_tensor = isinstance(value, np.generic) or hasattr(value, "__array__")
        return str(name).rpartition(".")[2] == "_extra_state" and not is_tensor

    return {name: value for name, value in state.items() if is_extra(name, value)}


def to_text(extra: Mapping[str, Any]) -> str:
    """Python's literals keep tuples, bytes and numeric keys, which JSON would change."""
    literals = {name: _literal(value) for name, value in extra.items()}
    for name in (name for name, text in literals.items() if text is None):
        log.warning(
            "`%s` is not plain data, so the model leaves it out, and each site keeps its network's own. "
            "Register any tensor in it as a buffer, if the study should average it",
            name,
        )
    return json.dumps({name: text for name, text in literals.items() if text is not None})


def values_of(literals: Mapping[str, str]) -> dict[str, Any]:
    return {name: ast.literal_eval(text) for name, text in literals.items()}


def without_extra_state(state: Any, literals: Mapping[str, str]) -> Any:
    """What a script submits, without these entries. `literals` are those of the study's model."""
    if not isinstance(state, Mapping) or not (extra := extra_state_in(state)):
        return state
    for name, saved in values_of(literals).items():
        if (
            name in extra
            and name not in _warned_of
            and (_literal(extra[name]) is None or extra[name] != saved)
        ):
            _warned_of.add(name)
            log.warning("`%s` has changed, but is no tensor, so each version keeps its first value", name)
    return {name: value for name, value in state.items() if name not in extra}


def _literal(value: object) -> str | None:
    try:
        return repr(value) if ast.literal_eval(repr(value)) == value else None
    except (ValueError, SyntaxError):
        return None
