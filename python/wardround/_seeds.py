"""Gives a patient's process new seeds.

A fork copies the state of each random generator. Every patient would thus get the same numbers, such as
dropout's, in every round.
"""

from __future__ import annotations

import contextlib
import gc
import itertools
import logging
import os
import random
import sys
from typing import Any

# Seeding counts against each patient's time limit, so it must not grow with the number of patients.
_MOST_GENERATORS = 32
# A longer one holds records, and is not searched.
_COLLECTIONS, _LONGEST_COLLECTION = frozenset({list, tuple, set}), 8


def find_generators() -> list[Any]:
    """This process's generators of Python, NumPy and PyTorch."""
    kinds: list[type] = [random.Random]
    if numpy_random := sys.modules.get("numpy.random"):
        kinds += numpy_random.BitGenerator.__subclasses__()
    objects = gc.get_objects()
    found = _of_kinds(objects, set(kinds))
    if torch := sys.modules.get("torch"):
        # The collector does not list PyTorch's generators, but only what refers to them.
        holders = [it for it in objects if type(it) not in _COLLECTIONS or len(it) <= _LONGEST_COLLECTION]
        for start in range(0, len(holders), 1000):
            found |= _of_kinds(gc.get_referents(*holders[start : start + 1000]), {torch.Generator})
    if len(found) > _MOST_GENERATORS:
        logging.getLogger("wardround").warning(
            "the script has too many random generators to seed anew for each patient, so each repeats its "
            "numbers. If `gradient` draws any, make its generator there, with np.random.default_rng()"
        )
        return []
    return list(found.values())


def draw_new_seeds(generators: list[Any]) -> None:
    """Seeds the global generators, and these. Python seeds its own global one at each fork."""
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed(_new_seed() % 2**32)
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(_new_seed())
    for generator in generators:
        if isinstance(generator, random.Random):
            generator.seed(_new_seed())
        elif torch and isinstance(generator, torch.Generator):
            if generator.device.type == "cpu":
                generator.manual_seed(_new_seed())
        else:
            # Another library's kind may take other arguments.
            with contextlib.suppress(TypeError, ValueError, NotImplementedError):
                generator.state = type(generator)(_new_seed()).state


def _of_kinds(objects: list[Any], kinds: set[type]) -> dict[int, Any]:
    return {id(it): it for it in itertools.compress(objects, map(kinds.__contains__, map(type, objects)))}


def _new_seed() -> int:
    return int.from_bytes(os.urandom(7), "little")
