"""Model files, in the safetensors format.

The `safetensors` package cannot give bfloat16 to NumPy, and forgets the order of the tensors, on which a
Flower client depends. The format is a JSON header and raw bytes, so it is read and written here.
"""

from __future__ import annotations

import json
import os
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol

import numpy as np
from numpy.typing import NDArray

from . import _checkpoint, _extra_state, _opaque
from ._roles import is_network, parameters_and_buffers
from ._sums import Pooled, is_pooled, pooled_from
from ._tensors import NARROW, Weights, find_ties, is_bfloat16, is_narrow, to_array, widen
from ._writing import Kind, replacing

if TYPE_CHECKING:
    import torch


def load_model(path: str | os.PathLike[str]) -> Weights:
    """Reads a safetensors file, such as one from `wardround model get`, or a Hugging Face folder or index.

    bfloat16 tensors come as float32, and floats of 8 bits or fewer as raw bytes that remember their type.
    Tied tensors come as copies. If you pass the result to `save_model`, those that are still equal stay tied.
    """
    model = read(path)
    return _Loaded(model) if model.ties or model.extra_state else model.copy()


def load_sums(path: str | os.PathLike[str]) -> Pooled | None:
    """The named sums of the round that made the version in this file. It is `None` if there are none."""
    return pooled_from(read(path).pooled)


def save_model(weights: torch.nn.Module | Mapping[str, Any], path: str | os.PathLike[str]) -> None:
    """Writes a PyTorch network, its `state_dict` or NumPy arrays by name as a study's first model.

    Every later version keeps these names, shapes and types, and this order. Names that share their memory,
    as tied weights do, stay equal in every version. The file also notes which of a network's tensors are
    buffers, which no server optimizer may step.

    An earlier model at `path` stays until the new one is whole.
    """
    given: Any = weights
    state = given.state_dict() if is_network(given) else given
    if not hasattr(state, "items"):
        raise TypeError(
            f"the model is a {type(state).__name__}; pass its tensors by name, such as net.state_dict()"
        )
    # Each tensor is fetched once, since a mapping may read it from a file.
    weights = dict(state.items())
    extra = _extra_state.extra_state_in(weights)
    weights = {name: it for name, it in weights.items() if name not in extra}
    earlier_ties = {}
    if isinstance(state, _Loaded):
        earlier_ties, extra = dict(state.ties), _extra_state.values_of(state.extra_state) | extra
    ties = find_ties(weights | {copy: weights[it] for copy, it in _still_tied(weights, earlier_ties)})
    parameters, buffers = parameters_and_buffers(weights)
    notes = {_ORDER: list(weights), _TIES: ties, _PARAMETERS: parameters, _BUFFERS: buffers}
    header: dict[str, Any] = {"__metadata__": {key: json.dumps(it) for key, it in notes.items() if it}}
    if extra:
        header["__metadata__"][_extra_state.KEY] = _extra_state.to_text(extra)
    stored = {name: _store(name, value) for name, value in weights.items()}
    if not any(array.size for *_, array in stored.values()):
        raise ValueError("the model has no parameters; pass its tensors by name, such as net.state_dict()")
    # The widest types go first, so that every tensor is aligned.
    names = sorted(stored, key=lambda name: -stored[name][-1].itemsize)
    end = 0
    for name in names:
        dtype, shape, array = stored[name]
        header[name] = {"dtype": dtype, "shape": shape, "data_offsets": [end, end + array.nbytes]}
        end += array.nbytes
    text = json.dumps(header).encode()
    text += b" " * (-len(text) % 8)
    with replacing(path, _MODEL) as file:
        file.write(len(text).to_bytes(8, "little") + text)
        for name in names:
            file.write(stored[name][-1].tobytes())


class _Loaded(Weights):
    """A file's tensors. Tied ones do not share memory, or a change to each in place would count twice."""

    def __init__(self, model: Model) -> None:
        super().__init__(model.copy())
        self.ties, self.extra_state = model.ties, model.extra_state


def _still_tied(weights: Mapping[str, Any], ties: Mapping[str, str]) -> list[tuple[str, str]]:
    def are_equal(*names: str) -> bool:
        first, second = (to_array(weights[name]) for name in names)
        return first.dtype == second.dtype and np.array_equal(first, second)

    return [pair for pair in ties.items() if weights.keys() >= set(pair) and are_equal(*pair)]


class Backing(Protocol):
    """What holds the bytes of a model that an agent has sent."""

    def copy(self, *, keeps_bfloat16: bool) -> Weights:
        """Arrays that a script may change."""

    def note_changes(self) -> None:
        """Notes which of those arrays the script has changed, so that the next task's suit it."""

    def release(self, read: int | None = None) -> None:
        """Gives back the memory that reading the model's tensors has taken.

        Given the bytes that were just `read`, it waits until those of several calls are worth it.
        """


@dataclass(frozen=True)
class Model:
    """A parsed file, whose arrays may be views of its bytes. Those in bfloat16 may be `NARROW`."""

    tensors: Weights
    has_order: bool
    """Whether the file records the order of `tensors`. If not, they are sorted by name, 2 before 10."""
    frozen: frozenset[str] = frozenset()
    """The names of the tensors that the study does not train."""
    local: frozenset[str] = frozenset()
    """The names of the tensors that stay at this site."""
    ties: Mapping[str, str] = field(default_factory=dict)
    """For each tensor that is a copy of another, the name of that source."""
    needs_noted_ties: bool = False
    """Whether the study's optimizer could take tied weights apart that are not in `ties`."""
    bfloat16: frozenset[str] = frozenset()
    """The names of the tensors that the file has in that type."""
    backing: Backing | None = None
    pooled: Weights = field(default_factory=dict)
    """The tensors that hold named sums. They are not among `tensors`."""
    statistics: frozenset[str] = frozenset()
    """The names of the tensors that are buffers or running statistics, or may be."""
    extra_state: Mapping[str, str] = field(default_factory=dict)
    """The entries of the first model's `state_dict` that are no tensors, as Python's literals."""

    def unfrozen(self) -> Weights:
        return {name: array for name, array in self.tensors.items() if name not in self.frozen}

    def copy(self) -> Weights:
        if self.backing:
            return self.backing.copy(keeps_bfloat16=False)
        return {name: widen(it) if is_narrow(it) else it.copy() for name, it in self.tensors.items()}

    def release(self, read: int | None = None) -> None:
        if self.backing:
            self.backing.release(read)


def read(path: str | os.PathLike[str]) -> Model:
    path = _checkpoint.weights_in_folder(Path(path)) if Path(path).is_dir() else Path(path)
    file = path.read_bytes()
    if (index := _checkpoint.parse_index(file)) is None:
        return _parse_named(path, file)
    files = _checkpoint.shard_files(path, index)
    shards = {name: _parse_named(shard, shard.read_bytes()) for name, shard in files.items()}
    _checkpoint.check_shards(path, index, {name: shard.tensors for name, shard in shards.items()})
    tensors = {name: array for shard in shards.values() for name, array in shard.tensors.items()}
    return Model(
        {name: tensors[name] for name in sorted(tensors, key=_numbers_by_value)},
        has_order=False,
        ties={copy: source for shard in shards.values() for copy, source in shard.ties.items()},
        bfloat16=frozenset(name for shard in shards.values() for name in shard.bfloat16),
    )


def _parse_named(path: Path, file: bytes) -> Model:
    try:
        return parse(file)
    except (ValueError, KeyError, TypeError, AttributeError) as error:
        if file.startswith(b"version https://git-lfs"):
            what = "a Git LFS pointer and holds no weights; fetch them with `git lfs pull`"
        elif file.startswith(b"PK\x03\x04"):
            what = "a zip archive, such as an .npz file or a pickle; read it with numpy.load or torch.load"
        else:
            what = "not a whole safetensors file; fetch one with `wardround model get`"
        raise ValueError(f"{path} is {what}") from error


def parse(file: bytes | bytearray) -> Model:
    start = 8 + int.from_bytes(file[:8], "little")
    header = json.loads(file[8:start])
    data = memoryview(file)[start:]
    return from_header(header, lambda name: data[slice(*header[name]["data_offsets"])])


def from_header(
    header: Mapping[str, Any], bytes_of: Callable[[str], memoryview], backing: Backing | None = None
) -> Model:
    header = dict(header)
    metadata = header.pop("__metadata__", None) or {}
    order, ties = json.loads(metadata.get(_ORDER, "[]")), json.loads(metadata.get(_TIES, "{}"))
    pooled = {name: view(it, bytes_of(name)) for name, it in header.items() if is_pooled(name)}
    header = {name: it for name, it in header.items() if name not in pooled}
    has_order = sorted(order) == sorted(header)
    names = order if has_order else sorted(header, key=_numbers_by_value)
    bfloat16 = frozenset(name for name in names if header[name]["dtype"] == "BF16")
    tensors = {name: view(header[name], bytes_of(name)) for name in names}
    noted = {*json.loads(metadata.get(_STATISTICS, "{}")), *json.loads(metadata.get(_BUFFERS, "[]"))}
    statistics = frozenset(name for name in names if name in noted or _NAME_OF_STATISTIC.search(name))
    return Model(
        tensors,
        has_order,
        ties=ties,
        bfloat16=bfloat16,
        backing=backing,
        pooled=pooled,
        statistics=statistics,
        extra_state=json.loads(metadata.get(_extra_state.KEY, "{}")),
    )


_MODEL = Kind("a safetensors file", rb".{4}\0{4}\{", ".safetensors")
_ORDER = "wardround.order"
_TIES = "wardround.tied"
_PARAMETERS = "wardround.parameters"
_BUFFERS = "wardround.buffers"
_STATISTICS = "wardround.statistics"
_NAME_OF_STATISTIC = re.compile("running_mean|running_var|moving_mean|moving_variance")
_TYPES = {
    "F64": "<f8",
    "F32": "<f4",
    "F16": "<f2",
    "I64": "<i8",
    "I32": "<i4",
    "I16": "<i2",
    "I8": "|i1",
    "U64": "<u8",
    "U32": "<u4",
    "U16": "<u2",
    "U8": "|u1",
    "BOOL": "|b1",
    "C64": "<c8",
}


def view(entry: Mapping[str, Any], data: memoryview) -> NDArray[Any]:
    """The tensor that has this entry in a header, and these bytes."""
    if entry["dtype"] in _opaque.TYPES:
        return _opaque.from_file(entry["dtype"], entry["shape"], data)
    dtype = NARROW if entry["dtype"] == "BF16" else _TYPES[entry["dtype"]]
    return np.frombuffer(data, dtype).reshape(entry["shape"])


def _store(name: str, value: Any) -> tuple[str, Sequence[int], NDArray[Any]]:
    """A tensor's type, shape and values in a file."""
    if isinstance(value, Mapping):
        raise ValueError(
            f"`{name}` is a mapping and not a tensor; if this is a checkpoint, pass only its model's tensors"
        )
    array = to_array(value)
    if opaque := _opaque.in_file(array):
        return *opaque, array
    if is_bfloat16(value):
        return "BF16", array.shape, np.asarray(array.view(np.uint32) >> 16, "<u2")
    for dtype, code in _TYPES.items():
        if array.dtype.newbyteorder("<") == code:
            return dtype, array.shape, array.astype(code, copy=False)
    nearest = "complex64" if array.dtype.kind == "c" else "float32"
    raise ValueError(f"`{name}` has type {array.dtype}, which safetensors lacks; convert it to {nearest}")


def _numbers_by_value(name: str) -> list[str | int]:
    return [int(part) if index % 2 else part for index, part in enumerate(re.split(r"([0-9]+)", name))]
