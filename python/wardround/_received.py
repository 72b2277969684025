"""A task's model, as it comes from the agent.

A large one goes to files without names, and its arrays are mappings of those. So it takes memory only where
the script changes it. The frozen tensors have a file of their own, which serves every task of this process.

Changing a mapped tensor costs a page fault for each 4 KiB, which takes several times as long as copying it.
So a tensor that the script has changed all over in one task is a plain copy in the next.
"""

from __future__ import annotations

import contextlib
import json
import mmap
import os
import shutil
import tempfile
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from ._file import Model, from_header, view
from ._tensors import Weights, is_narrow, widen

_MOST_IN_MEMORY = 16 << 20
_PIECE_BYTES = 1 << 20
# A script that keeps a mapped tensor keeps its whole file, so small tensors are copied.
_LEAST_MAPPED = 1 << 20
_ALIGNMENT = 64
# A tensor counts as changed all over if it is so in this many places.
_PLACES_COMPARED = 16
_BYTES_COMPARED = 4096
# Without this flag, Linux refuses a mapping that is larger than the memory. Python names it from 3.13 on.
_MAP_NORESERVE = getattr(mmap, "MAP_NORESERVE", 0x4000)

Fill = Callable[[memoryview], None]
"""Fills a buffer with the next bytes from the agent."""


class Rewrites:
    """The large arrays that a script has changed in place, by the names of their tensors."""

    def __init__(self) -> None:
        self._given: dict[str, weakref.ref[NDArray[Any]]] = {}
        self._rewritten: set[str] = set()

    def note_given(self, name: str, array: NDArray[Any]) -> None:
        self._given[name] = weakref.ref(array)

    def has_given(self) -> bool:
        return bool(self._given)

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
        self, fill: Fill, fields: Mapping[str, Any], earlier: Group | None, rewrites: Rewrites
    ) -> None:
        self._rewrites = rewrites
        length = _read(fill, 8)
        self._head = length + _read(fill, int.from_bytes(length, "little"))
        self._header = json.loads(self._head[8:])
        ranges = {name: it["data_offsets"] for name, it in self._header.items() if name != "__metadata__"}
        sizes = {name: end - begin for name, (begin, end) in sorted(ranges.items(), key=lambda it: it[1])}

        def group(names: Collection[str], *, is_secret: bool = False) -> Group:
            return Group({name: size for name, size in sizes.items() if name in names}, is_secret)

        frozen, local = set(fields.get("frozen", ())), set(fields.get("local", ()))
        kept = earlier if fields.get("without_frozen") else None
        self.frozen = kept or group(frozen)
        self._groups = (self.frozen, group(local, is_secret=True), group(sizes.keys() - frozen - local))
        self._group_of = {name: next(it for it in self._groups if name in it.places) for name in sizes}
        for name, place in self._group_of.items():
            if place is not kept:
                place.receive(name, fill)

    def model(self) -> Model:
        return from_header(self._header, lambda name: self._group_of[name].bytes_of(name), self)

    def pieces(self, *, without_frozen: bool) -> Iterator[NDArray[np.uint8]]:
        """The file again, for another rank."""
        yield np.frombuffer(self._head, np.uint8)
        for name, group in self._group_of.items():
            if not (without_frozen and group is self.frozen):
                yield np.frombuffer(group.bytes_of(name), np.uint8)
                group.release()

    def copy(self, *, keeps_bfloat16: bool) -> Weights:
        private = {group: group.map_privately() for group in self._groups}
        expected = self._rewrites.expected()
        blank = {group: group.map_blank() for group in self._groups if expected & group.places.keys()}

        def copied(name: str, array: NDArray[Any]) -> NDArray[Any]:
            group = self._group_of[name]
            if is_narrow(array) and not keeps_bfloat16:
                array = widen(array)
            elif array.nbytes < _LEAST_MAPPED or not (mapping := private[group]):
                array = array.copy()
            else:
                place = group.places[name]
                if name in expected and (memory := blank[group]):
                    mapping = memory
                    mapping[place] = group.bytes_of(name)
                array = view(self._header[name], mapping[place])
                self._rewrites.note_given(name, array)
            group.release()
            return array

        return {name: copied(name, array) for name, array in self.model().tensors.items()}

    def note_changes(self) -> None:
        if self._rewrites.has_given():
            self._rewrites.compare_with(self.model().tensors)
            self.release()

    def release(self) -> None:
        for group in self._groups:
            group.release()


class Group:
    """The bytes of some tensors. They are in memory if they are few or secret, or if no disk has room."""

    def __init__(self, sizes: Mapping[str, int], is_secret: bool) -> None:
        self.places: dict[str, slice] = {}
        self.size = sum(sizes.values())
        end = 0
        for name, size in sizes.items():
            self.places[name] = slice(end, end + size)
            end += size + -size % _ALIGNMENT
        self._file = None if is_secret or end <= _MOST_IN_MEMORY else _nameless_file(end)
        self._bytes: mmap.mmap | bytearray = (
            mmap.mmap(self._file.fileno(), end, access=mmap.ACCESS_READ) if self._file else bytearray(end)
        )

    def receive(self, name: str, fill: Fill) -> None:
        if self._file is None:
            return fill(self.bytes_of(name))
        place = self.places[name]
        room = memoryview(bytearray(min(_PIECE_BYTES, place.stop - place.start)))
        self._file.seek(place.start)
        for start in range(place.start, place.stop, _PIECE_BYTES):
            fill(piece := room[: place.stop - start])
            self._file.write(piece)
        self._file.flush()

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


def _read(fill: Fill, length: int) -> bytearray:
    fill(memoryview(data := bytearray(length)))
    return data


def _nameless_file(size: int) -> IO[bytes] | None:
    """`/tmp` comes last, because many systems keep it in memory. As much again must stay free."""
    for folder in filter(None, (os.environ.get("TMPDIR"), "/var/tmp", "/tmp")):
        with contextlib.suppress(OSError), contextlib.ExitStack() as unless_made:
            if shutil.disk_usage(folder).free >= 2 * size:
                file = unless_made.enter_context(tempfile.TemporaryFile(dir=folder))
                os.posix_fallocate(file.fileno(), 0, size)
                unless_made.pop_all()
                return file
    return None
