"""From a script's new weights to an update: new minus old, as float32, with tensors sorted by name.

Frozen tensors are not part of it. A float64 tensor's part is also sent in float64.

The weights are checked first. The differences are then made a piece at a time, as they are sent.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._file import Model
from ._tensors import as_plain_array, is_torch, must_be_frozen, number_type, to_array, to_narrow_array, widen
from ._ties import aliases, find_drifting_tie

PIECE_VALUES = 1 << 20


class Steps:
    """One tensor's part of an update, in at least one piece."""

    def __init__(self, model: Model, name: str, value: Any) -> None:
        self._model, self._name, self._old, self._value = model, name, model.tensors[name], value

    @classmethod
    def checked(cls, model: Model, name: str, value: object) -> Steps:
        """For one tensor, whatever the others are."""
        return cls(model, name, _checked(name, model.tensors[name], value))

    def __iter__(self) -> Iterator[NDArray[np.float32]]:
        for part in self.parts():
            part.write(0, steps := np.empty(len(part), np.float32))
            yield steps

    def parts(self) -> Iterator[Difference]:
        model, name, old = self._model, self._name, self._old.reshape(-1)
        new = (self._value if _can_be_cut(self._value) else to_array(self._value)).reshape(-1)
        for first in range(0, old.size or 1, PIECE_VALUES):
            before, after = (
                old[first : first + PIECE_VALUES],
                to_narrow_array(new[first : first + PIECE_VALUES]),
            )
            yield Difference(before, after, name in model.frozen, name in model.local or not model.backing)
            model.release(before.nbytes)


@dataclass(slots=True)
class Difference:
    """A piece of `Steps` that any thread can work out."""

    before: NDArray[Any]
    after: NDArray[Any]
    is_frozen: bool
    may_be_local: bool

    def __len__(self) -> int:
        return len(self.before)

    def write(self, first: int, room: NDArray[np.float32]) -> None:
        place = slice(first, first + len(room))
        before, after = widen(self.before[place]), widen(self.after[place])
        # Subtract before narrowing, or a small step of a large counter or a float64 would be lost.
        integers = after.dtype.kind != "f" and before.dtype.kind != "f"
        wide = np.dtype(np.int64) if integers else np.result_type(after.dtype, before.dtype, np.float32)
        # The agent refuses what is not finite, and names the tensor.
        with np.errstate(all="ignore"):
            np.subtract(after, before, out=room, dtype=wide, casting="unsafe")
        # Only frozen and local tensors may hold such values, as a mask or a new observer does.
        if (self.is_frozen or self.may_be_local) and not np.isfinite(room).all():
            room[(after == before) | (np.isnan(after) & np.isnan(before))] = 0
            if not self.is_frozen:
                # The agent takes a local tensor from its new bytes, and not from its steps.
                room[np.isfinite(after) & ~np.isfinite(before)] = 0


class WrongShapeError(Exception):
    """The weights are not those of the study's model."""


def update(model: Model, new: object, *, partial: bool) -> list[Steps]:
    old = model.unfrozen()
    if new is None:
        raise WrongShapeError("they are None; have the function that trains return the new weights")
    if not isinstance(new, Mapping):
        raise WrongShapeError(f"they are a {type(new).__name__}, not a mapping from names to tensors")
    problems = []
    if unknown := new.keys() - model.tensors.keys() - aliases(model.tensors, new).keys():
        problems.append(f"the model has no {_some(unknown)}")
    if (missing := old.keys() - new.keys()) and not partial:
        problems.append(
            f"they lack {_some(missing)} (partial=True keeps absent tensors as they were, and a study "
            "can list those that no network has as `frozen`)"
        )
    frozen = model.frozen & new.keys()
    if changed := [name for name in frozen if _has_changed(model, name, new[name])]:
        problems.append(
            f"the study freezes {_some(changed)}, which changed (do not train the tensors in task.frozen, "
            "and keep frozen batch normalization in eval mode; leave out any whose type you convert)"
        )
    if problems:
        raise WrongShapeError(", and ".join(problems))
    new = _with_ties(model, new)
    checked = {name: _checked(name, old[name], new.get(name, old[name])) for name in sorted(old)}

    def differ(*names: str) -> bool:
        pairs = zip(*(Steps(model, name, checked[name]) for name in names), strict=True)
        return not all(np.array_equal(ours, theirs, equal_nan=True) for ours, theirs in pairs)

    for copy, source in model.ties.items():
        if copy in old and source in old and differ(copy, source):
            raise WrongShapeError(
                f"`{copy}` and `{source}` differ, but were one tensor when the first model was saved (tie "
                "them in the trainer too, or save a first model in which each has its own memory)"
            )
    if model.needs_noted_ties:
        averaged = {name: new[name] for name in old if name in new and name not in model.local}
        if pair := find_drifting_tie(model, averaged):
            raise WrongShapeError(
                f"`{pair[0]}` and `{pair[1]}` are one tensor in the trainer and two in the study's model, "
                "and its optimizer.learning_rate can drive them apart (sign a study with a lower rate, or "
                "with a first model that has only one of them, or one that wardround.save_model wrote from "
                "the tied network's own state_dict)"
            )
    return [Steps(model, name, value) for name, value in checked.items()]


def new_bytes(model: Model, new: Mapping[str, Any], names: Iterable[str]) -> list[NDArray[Any]]:
    """Some tensors among weights that `update` has accepted, in the file's types."""
    new, tensors = _with_ties(model, new), []
    for name in names:
        dtype, values = number_type(model.tensors[name]), to_array(new.get(name, model.tensors[name]))
        if dtype.kind != "f" and values.dtype.kind == "f":
            values = np.rint(values)
        with np.errstate(all="ignore"):
            stored = np.array(values, dtype, order="C", ndmin=1)
        if not (np.isfinite(stored) == np.isfinite(values) if dtype.kind == "f" else stored == values).all():
            raise WrongShapeError(f"`{name}` has a value that {dtype} cannot hold")
        if name in model.bfloat16:
            # It is the upper half of a float32, rounded to the nearest.
            bits = stored.view(np.uint32)
            stored = ((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype("<u2")
        tensors.append(stored)
    return tensors


def _with_ties(model: Model, new: Mapping[str, Any]) -> Mapping[str, Any]:
    """A tied tensor that is given under one of its names is given under all."""
    sources = {source: new[copy] for copy, source in model.ties.items() if copy in new} | dict(new)
    return {copy: sources[source] for copy, source in model.ties.items() if source in sources} | sources


def no_update(model: Model, given: Mapping[str, Any]) -> list[Steps]:
    """The update of a script that passes no weights. It must not have trained those that it was `given`."""
    for name, old in model.unfrozen().items():
        if name in given and not np.array_equal(widen(old), to_array(given[name]), equal_nan=True):
            raise WrongShapeError(f"none were passed, but `{name}` has changed; submit task.weights")
        model.release(old.nbytes)
    return update(model, {}, partial=True)


def in_float64(model: Model, new: Mapping[str, Any]) -> Iterator[tuple[str, NDArray[np.float64]]]:
    """The update of each float64 tensor that float32 cannot hold exactly."""
    new = _with_ties(model, new)
    for name, old in model.unfrozen().items():
        if old.dtype == np.float64 and name in new and name not in model.local:
            with np.errstate(all="ignore"):
                exact = np.ascontiguousarray(np.subtract(to_array(new[name]), old, dtype=np.float64))
                loses_digits = (exact != exact.astype(np.float32)).any()
            model.release()
            if loses_digits:
                yield name, exact


def _has_changed(model: Model, name: str, value: object) -> bool:
    if must_be_frozen(old := model.tensors[name]):
        has_changed = _dense(name, value).tobytes() != old.tobytes()
        model.release()
        return has_changed
    return any(piece.any() for piece in Steps.checked(model, name, value))


def _dense(name: str, value: object) -> NDArray[Any]:
    try:
        return to_array(value)
    except (TypeError, ValueError) as error:
        raise WrongShapeError(f"`{name}` is not a dense tensor ({error})") from error


def _checked(name: str, old: NDArray[Any], value: Any) -> Any:
    """`value` itself, if it can take the place of `old`. A converted copy of each would fill the memory."""
    if (plain := as_plain_array(value)) is not None:
        value, dtype, shape = plain, plain.dtype, plain.shape
    elif _can_be_cut(value) and old.size > 1 and tuple(value.shape) == old.shape:
        dtype, shape = _dense(name, value[(slice(1),) * old.ndim]).dtype, old.shape
    else:
        dtype, shape = (array := _dense(name, value)).dtype, array.shape
    if dtype.kind not in "fiub":
        raise WrongShapeError(f"`{name}` holds {dtype}, not real numbers")
    if shape != old.shape:
        raise WrongShapeError(f"`{name}` has shape {shape}, not {old.shape}")
    return value


def _can_be_cut(value: Any) -> bool:
    return type(value) is np.ndarray or (is_torch(value) and str(value.layout) == "torch.strided")


def _some(names: Iterable[object]) -> str:
    quoted = sorted(f"`{name}`" for name in names)
    return ", ".join(quoted[:3]) + (f" and {len(quoted) - 3} more" if len(quoted) > 3 else "")
