"""Which tensors of a PyTorch network are trained, and which are buffers. A server optimizer may step only the
first kind. A `state_dict` does not say that, so the answer comes from the modules that own its memory."""

from __future__ import annotations

import gc
import sys
from collections.abc import Mapping
from typing import Any

from ._tensors import is_torch, place_in_memory


def is_network(value: object) -> bool:
    torch = sys.modules.get("torch")
    return torch is not None and isinstance(value, torch.nn.Module)


def living_modules() -> list[Any]:
    """Every PyTorch module of this process."""
    torch = sys.modules.get("torch")
    return [it for it in gc.get_objects() if issubclass(type(it), torch.nn.Module)] if torch else []


def parameters_and_buffers(weights: Mapping[str, Any]) -> tuple[list[str], list[str]]:
    """The names of the tensors that a module trains, and of those that one holds as a buffer.

    Any other is in neither list, so signing asks about it. That is a copy, a tensor whose module is gone, or
    a parameter without gradients, which a script may either unfreeze or update by hand.
    """
    trained, held = set(), set()
    for module in map(vars, living_modules() if any(map(is_torch, weights.values())) else []):
        trained |= {place_in_memory(it) for it in _tensors(module, "_parameters") if it.requires_grad}
        held |= {place_in_memory(it) for it in _tensors(module, "_buffers")}
    places = {name: place for name, it in weights.items() if is_torch(it) and (place := place_in_memory(it))}
    parameters = [name for name, place in places.items() if place in trained - held]
    return parameters, [name for name, place in places.items() if place in held - trained]


def _tensors(module: Mapping[str, Any], kind: str) -> list[Any]:
    """Those of a plain type. Others, such as a lazy module's, may have no memory to point to."""
    torch = sys.modules["torch"]
    tensors = [it for _, it in module.get(kind, {}).items() if type(it) in (torch.Tensor, torch.nn.Parameter)]
    return [it for it in tensors if it.layout == torch.strided and not it.is_nested]
