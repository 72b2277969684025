"""A task's model, as it comes from the agent.

A large one goes to files without names, and its arrays are mappings of those. So it takes memory only where
the script changes it. The frozen tensors have a file of their own, which serves every task of this process.

Changing a mapped tensor costs a page fault for each 4 KiB, which takes several times as long as copying it.
So a tensor that the script has changed all over in one task is a plain copy in the next.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
import json
import mmap
import os
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from ._file import Model, from_header, view
from ._spare_files import SpareFiles, nameless_file
from ._tensors import Weights, is_narrow, widen
from ._threads import Job, run_in_threads

_MOST_IN_MEMORY = 16 << 20
_COPIED_BYTES = 4 << 20
# Pages of a file count as this process's memory once they are read, until they are released.
_MOST_UNRELEASED = 16 << 20
# A script that keeps a mapped tensor keeps its whole file, so small tensors are copied.
_LEAST_MAPPED = 1 << 20
_ALIGNMENT = 64
# A tensor counts as changed all over if it is so in this many places.
_PLACES_COMPARED = 16
_BYTES_COMPARED = 4096
# Without this flag, Linux refuses a mapping that is larger than the memory. Python names it from 3.13 on.
_MAP_NORESERVE = getattr(mmap, "MAP_NORESERVE", 0x4000)

Lend = Callable[[int], memoryview]
"""Gives the next bytes from the agent: at least one, and at most so many. They last until the next call."""


class Rewrites:
    """The large arrays that a script has changed in place, by the names of their tensors."""

    def __init__(self) -> None:
        self._given: dict[str, weakref.ref[NDArray[Any]]] = {}
        self._rewritten: set[str] = set()

    def note_given(self, name: str, array: NDArray[Any]) -> None:
        self._given[name] = weakref.ref(array)

    def given(self) -> set[str]:
        return set(self._given)

    def compare_with(self, originals: Mapping[str, NDArray[Any]]) -> None:
        """Looks at a few pages of each array that the script still has."""
        given = {name: array() for name, array in list(self._given.items()) if name in originals}
        self._rewritten = {
            name for name, it in given.items() if it is not None and _differs_all_over(it, originals[name])
        }

    def expected(self) -> set[str]:
        """Leaves out the arrays that the script has kept, since a copy would then take more memory."""
        return {name for name in self._rewritten if self._given[name]() is None}

    def __reduce__(self) -> tuple[type[Rewrites], tuple[()]]:
        return Rewrites, ()


class Received:
    """One safetensors file. `earlier` has the frozen tensors, if the sender has left them out."""

    def __init__(
        self,
        lend: Lend,
        fields: Mapping[str, Any],
        earlier: Group | None,
        rewrites: Rewrites,
        files: SpareFiles,
    ) -> None:
        self._rewrites = rewrites
        self._unreleased = 0
        length = _read(lend, 8)
        self._head = length + _read(lend, int.from_bytes(length, "little"))
        self._header = json.loads(self._head[8:])
        ranges = {name: it["data_offsets"] for name, it in self._header.items() if name != "__metadata__"}
        sizes = {name: end - begin for name, (begin, end) in sorted(ranges.items(), key=lambda it: it[1])}

        def group(names: Collection[str], make_file: Callable[[int], IO[bytes] | None]) -> Group:
            return Group({name: size for name, size in sizes.items() if name in names}, make_file)

        frozen, local = set(fields.get("frozen", ())), set(fields.get("local", ()))
        kept = earlier if fields.get("without_frozen") else None
        self.frozen = kept or group(frozen, nameless_file)
        # Local tensors are secret, so they get no file.
        self._groups = (
            self.frozen,
            group(local, lambda _: None),
            group(sizes.keys() - frozen - local, files.take),
        )
        self._group_of = dict.fromkeys(sizes, self.frozen) | {
            name: it for it in self._groups[1:] for name in it.places
        }
        self._order: list[str] = []
        for place, names in itertools.groupby(sizes, self._group_of.__getitem__):
            if place is not kept:
                place.receive(names, lend)

    def model(self) -> Model:
        model = from_header(self._header, lambda name: self._group_of[name].bytes_of(name), self)
        self._order = list(model.tensors)
        return model

    def pieces(self, *, without_frozen: bool) -> Iterator[NDArray[np.uint8]]:
        """The file again, for another rank."""
        yield np.frombuffer(self._head, np.uint8)
        for name, group in self._group_of.items():
            if not (without_frozen and group is self.frozen):
                yield (piece := np.frombuffer(group.bytes_of(name), np.uint8))
                self.release(piece.nbytes)
        self.release()

    def copy(self, *, keeps_bfloat16: bool) -> Weights:
        private = {group: group.map_privately() for group in self._groups}
        expected = self._rewrites.expected()
        blank = {group: group.map_blank() for group in self._groups if expected & group.places.keys()}
        jobs: list[Job] = []

        def copied(name: str, array: NDArray[Any]) -> NDArray[Any]:
            group, is_widened = self._group_of[name], is_narrow(array) and not keeps_bfloat16
            place = group.places[name]
            if array.nbytes < _LEAST_MAPPED or not (mapping := private[group]):
                array = widen(array) if is_widened else array.copy()
                self.release(array.nbytes)
                return array
            if is_widened:
                wide, step = np.empty(array.size, np.uint32), _COPIED_BYTES // 4
                for first in range(0, wide.size, step):
                    jobs.append(
                        functools.partial(group.widen_into, place.start + 2 * first, wide[first:][:step])
                    )
                return wide.view(np.float32).reshape(array.shape)
            if name in expected and (memory := blank[group]):
                mapping = memory
                for start in range(place.start, place.stop, _COPIED_BYTES):
                    room = memory[start : min(start + _COPIED_BYTES, place.stop)]
                    jobs.append(functools.partial(group.read_into, start, room))
            array = view(self._header[name], mapping[place])
            self._rewrites.note_given(name, array)
            return array

        weights = {name: copied(name, self._tensor(name)) for name in self._order or self.model().tensors}
        self.release()
        run_in_threads(jobs)
        return weights

    def note_changes(self) -> None:
        if given := self._rewrites.given() & self._group_of.keys():
            self._rewrites.compare_with({name: self._tensor(name) for name in given})
        self.release()

    def release(self, read: int | None = None) -> None:
        self._unreleased += _MOST_UNRELEASED if read is None else read
        if self._unreleased >= _MOST_UNRELEASED:
            self._unreleased = 0
            for group in self._groups:
                group.release()

    def _tensor(self, name: str) -> NDArray[Any]:
        return view(self._header[name], self._group_of[name].bytes_of(name))


class Group:
    """The bytes of some tensors. They are in memory if they are few or secret, or if no disk has room."""

    def __init__(self, sizes: Mapping[str, int], make_file: Callable[[int], IO[bytes] | None]) -> None:
        self.places: dict[str, slice] = {}
        self.size = sum(sizes.values())
        end = 0
        for name, size in sizes.items():
            self.places[name] = slice(end, end + size)
            end += size + -size % _ALIGNMENT
        self._file = None if end <= _MOST_IN_MEMORY else make_file(end)
        self._bytes: mmap.mmap | bytearray = (
            mmap.mmap(self._file.fileno(), end, access=mmap.ACCESS_READ) if self._file else bytearray(end)
        )

    def receive(self, names: Iterable[str], lend: Lend) -> None:
        """Tensors that have no gap between them are written together."""
        start = end = 0
        for name in names:
            if (place := self.places[name]).start != end:
                self._receive(start, end, lend)
                start = place.start
            end = place.stop
        self._receive(start, end, lend)

    def _receive(self, start: int, end: int, lend: Lend) -> None:
        while start < end:
            piece = lend(end - start)
            if self._file is None:
                self._bytes[start : start + len(piece)] = piece
            else:
                written = 0
                while written < len(piece):
                    written += os.pwrite(self._file.fileno(), piece[written:], start + written)
            start += len(piece)

    def read_into(self, start: int, room: memoryview) -> None:
        """Unlike a read of the mapping, this adds no pages of the file to the process."""
        if self._file is None:
            room[:] = memoryview(self._bytes)[start : start + len(room)]
        elif os.preadv(self._file.fileno(), [room], start) < len(room):
            raise OSError("the temporary file of the model has been cut short")

    def widen_into(self, start: int, room: NDArray[np.uint32]) -> None:
        """Reads bfloat16, which is the upper half of a float32."""
        narrow = np.empty(len(room), "<u2")
        self.read_into(start, narrow.view(np.uint8).data)
        np.left_shift(narrow, np.uint32(16), out=room, dtype=np.uint32)

    def bytes_of(self, name: str) -> memoryview:
        return memoryview(self._bytes)[self.places[name]]

    def map_privately(self) -> memoryview | None:
        """The kernel copies each page that is changed there, so no change reaches the file."""
        flags = mmap.MAP_PRIVATE | _MAP_NORESERVE
        return memoryview(mmap.mmap(self._file.fileno(), 0, flags)) if self._file else None

    def map_blank(self) -> memoryview | None:
        """As much room in huge pages. Only those that are written take memory."""
        if not self._file:
            return None
        memory = mmap.mmap(-1, len(self._bytes), mmap.MAP_PRIVATE | _MAP_NORESERVE)
        with contextlib.suppress(OSError):
            memory.madvise(mmap.MADV_HUGEPAGE)
        return memoryview(memory)

    def release(self) -> None:
        if isinstance(self._bytes, mmap.mmap):
            self._bytes.madvise(mmap.MADV_DONTNEED)

    def __del__(self) -> None:
        if file := getattr(self, "_file", None):
            file.close()

    def __getstate__(self) -> dict[str, Any]:
        """Lets `multiprocessing` hand a task to a process that it spawns, or to a pool."""
        return vars(self) | {"_file": None, "_bytes": bytearray(self._bytes)}


def _differs_all_over(array: NDArray[Any], original: NDArray[Any]) -> bool:
    # The script may have changed the array's shape or strides too.
    if array.nbytes != original.nbytes or not array.flags.c_contiguous:
        return False
    new, old = (it.reshape(-1).view(np.uint8) for it in (array, original))
    places = (slice(it, it + _BYTES_COMPARED) for it in range(0, old.size, old.size // _PLACES_COMPARED + 1))
    return not any(np.array_equal(new[place], old[place]) for place in places)


def _read(lend: Lend, length: int) -> bytearray:
    data = bytearray()
    while len(data) < length:
        data += lend(length - len(data))
    return data
