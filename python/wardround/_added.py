"""What a site has added to one task's named sums, from whichever thread or child process."""

from __future__ import annotations

import contextlib
import fcntl
import math
import multiprocessing.reduction
import os
import threading
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from ._sums import Floats, Sum
from ._turns import nameless_file

# A file's lock belongs to a whole process, so its threads need another.
_threads = threading.RLock()


class Added:
    """The parts are in a file without a name, which children share.

    It begins with a flag that says whether they were taken. Each sum then has a flag, and its values.
    """

    def __init__(self, sums: Mapping[str, Sum], file: int | None = None) -> None:
        self._sums = dict(sums)
        self._file = nameless_file() if file is None and sums else file
        self._places, end = {}, 1
        for name, terms in sums.items():
            self._places[name], end = end, end + 1 + 8 * math.prod(terms["shape"])

    def add(self, parts: Mapping[str, Floats]) -> None:
        with self._locked() as file:
            if os.pread(file, 1, 0) == b"\1":
                raise RuntimeError("another thread or process has submitted; add to the sums before that")
            for name, part in parts.items():
                earlier = self._read(file, name)
                with np.errstate(all="ignore"):
                    total = part if earlier is None else part + earlier
                rest, place = memoryview(b"\1" + total.tobytes()), self._places[name]
                while rest:
                    written = os.pwrite(file, rest, place)
                    rest, place = rest[written:], place + written

    def take(self) -> dict[str, Floats]:
        """The sums that have been added to. Nothing can be added after this."""
        if not self._sums:
            return {}
        with self._locked() as file:
            os.pwrite(file, b"\1", 0)
            return {name: it for name in self._sums if (it := self._read(file, name)) is not None}

    def _read(self, file: int, name: str) -> Floats | None:
        shape, place = self._sums[name]["shape"], self._places[name]
        if os.pread(file, 1, place) != b"\1":
            return None
        return np.frombuffer(os.pread(file, 8 * math.prod(shape), place + 1)).reshape(shape)

    @contextlib.contextmanager
    def _locked(self) -> Iterator[int]:
        assert self._file is not None
        with _threads:
            try:
                fcntl.lockf(self._file, fcntl.LOCK_EX)
                yield self._file
            finally:
                fcntl.lockf(self._file, fcntl.LOCK_UN)

    def __del__(self) -> None:
        # Closing any copy of a file frees the process's lock on it.
        if self._file is not None:
            with _threads:
                os.close(self._file)

    def __reduce__(self) -> tuple[Any, ...]:
        """Lets `multiprocessing` hand a task to a process that it spawns, or to a pool."""
        if self._file is None:
            return Added, ({},)
        return _received, (self._sums, multiprocessing.reduction.DupFd(self._file))


def _received(sums: Mapping[str, Sum], duplicate: Any) -> Added:
    return Added(sums, duplicate.detach())


def _forget_other_threads() -> None:
    global _threads
    _threads = threading.RLock()


os.register_at_fork(after_in_child=_forget_other_threads)
