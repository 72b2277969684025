"""Finds a script's random generators, and gives them new seeds.

A fork copies the state of each generator, and so does a new start of a script that has a fixed seed. Every
patient, or every round, would then get the same numbers, such as dropout's or those that pick a batch.
"""

from __future__ import annotations

import contextlib
import gc
import hashlib
import itertools
import random
import sys
from collections.abc import Iterable
from typing import Any

# Of a longer collection only this many items are looked at, unless a generator is among them.
_COLLECTIONS, _FIRST_ITEMS = frozenset({list, tuple, set}), 8


def find_generators() -> list[Any]:
    """This process's generators of Python, NumPy and PyTorch, with NumPy's sources of seeds."""
    kinds: list[type] = [random.Random]
    if numpy_random := sys.modules.get("numpy.random"):
        kinds += numpy_random.BitGenerator, numpy_random.RandomState, numpy_random.SeedSequence
    objects = all_objects()
    found = _of_kinds(objects, _with_subclasses(kinds))
    if torch := sys.modules.get("torch"):
        found |= _held_by(objects, _with_subclasses([torch.Generator]))
        found[id(torch.default_generator)] = torch.default_generator
    return [it for it in found.values() if not isinstance(it, random.SystemRandom)]


def count_streams(generators: list[Any]) -> int:
    """A NumPy generator consists of up to three objects, and counts once."""
    numpy_random = sys.modules.get("numpy.random")
    sequences = sum(bool(numpy_random and isinstance(it, numpy_random.SeedSequence)) for it in generators)
    wrappers = sum(bool(numpy_random and isinstance(it, numpy_random.RandomState)) for it in generators)
    return max(len(generators) - sequences - wrappers, sequences)


def draw_new_seeds(generators: list[Any], salt: bytes) -> None:
    """Each new seed follows from the generator's state and `salt`, so generators that agreed still do."""
    numpy_random, torch = sys.modules.get("numpy.random"), sys.modules.get("torch")

    def seed(state: object) -> int:
        text = state if isinstance(state, bytes) else repr(state).encode()
        return int.from_bytes(hashlib.sha256(salt + text).digest()[:7], "little")

    for it in generators:
        if isinstance(it, random.Random):
            it.seed(seed(it.getrandbits(64)))
        elif torch and isinstance(it, torch.Generator):
            # A fork cannot reach a GPU.
            if it.device.type == "cpu":
                it.manual_seed(seed(it.get_state().numpy().tobytes()))
        elif numpy_random and isinstance(it, numpy_random.SeedSequence):
            # `spawn` makes its generators from this, and not from the state of the generator that owns it.
            numpy_random.SeedSequence.__init__(it, seed(it.state), pool_size=it.pool_size)
        elif numpy_random and isinstance(it, numpy_random.RandomState):
            # It makes normal values in pairs, and keeps the second for the next call.
            it.set_state(it.get_state(legacy=False) | {"has_gauss": 0})
        else:
            # Another library's kind may take other arguments.
            with contextlib.suppress(TypeError, ValueError, NotImplementedError):
                it.state = type(it)(seed(it.random_raw())).state


def all_objects() -> list[Any]:
    """All that the garbage collector tracks, even if the script has called `gc.freeze`."""
    was_frozen = gc.get_freeze_count() > 0
    gc.unfreeze()
    objects = gc.get_objects()
    if was_frozen:
        gc.freeze()
    return objects


def _held_by(holders: list[Any], kinds: set[type]) -> dict[int, Any]:
    """The collector lists neither PyTorch's generators, nor a dictionary or tuple that holds only those."""

    def holds_records(it: Any) -> bool:
        is_long = type(it) in _COLLECTIONS and len(it) > _FIRST_ITEMS
        return is_long and kinds.isdisjoint(map(type, itertools.islice(it, _FIRST_ITEMS)))

    found: dict[int, Any] = {}
    while holders := list(itertools.filterfalse(holds_records, holders)):
        untracked: dict[int, Any] = {}
        for start in range(0, len(holders), 1000):
            held = gc.get_referents(*holders[start : start + 1000])
            found |= _of_kinds(held, kinds)
            untracked |= _of_kinds(list(itertools.filterfalse(gc.is_tracked, held)), {dict, tuple})
        holders = list(untracked.values())
    return found


def _with_subclasses(kinds: Iterable[type]) -> set[type]:
    return {it for kind in kinds for it in (kind, *_with_subclasses(type.__subclasses__(kind)))}


def _of_kinds(objects: list[Any], kinds: set[type]) -> dict[int, Any]:
    return {id(it): it for it in itertools.compress(objects, map(kinds.__contains__, map(type, objects)))}
