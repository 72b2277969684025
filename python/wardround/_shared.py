"""Memory that the agent shares for one task. A large model comes through it, and the update goes back.

It is a few *slots*, each for one piece. Whoever receives offers free slots on a socket of their own, and the
sender answers each offer with the piece that it has put there. spec/trainer-link.md specifies that.
"""

from __future__ import annotations

import errno
import functools
import mmap
import os
import socket
import struct
from collections.abc import Iterable, Iterator
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from ._threads import Job, run_in_threads

_OFFER = struct.Struct("<I")
_FILLED = struct.Struct("<II")
# With smaller parts, threads would mostly wait for Python's lock.
_MOST_PARTS_IN_A_JOB = 32


class Part(Protocol):
    """Some values of an update, which need not have been worked out yet."""

    def __len__(self) -> int: ...

    def write(self, first: int, room: NDArray[np.float32]) -> None:
        """Fills `room` with its values from `first` on. Any thread may call this."""


class SharedMemory:
    def __init__(self, memory: int, signals: int, slots: int, slot_bytes: int, model_bytes: int) -> None:
        self._memory = memoryview(mmap.mmap(memory, slots * slot_bytes))
        self._signals = socket.socket(fileno=os.dup(signals))
        self._signals.setblocking(True)
        self._slots, self._slot_bytes = slots, slot_bytes
        self._pieces, self._unread = self._receive(model_bytes), memoryview(b"")

    @classmethod
    def from_agent(cls, agent: socket.socket, task: dict[str, Any]) -> SharedMemory | None:
        """Reads the byte that follows the task's line. If the memory is of no use, the model follows that."""
        _, control, _, _ = agent.recvmsg(1, socket.CMSG_SPACE(8), socket.MSG_CMSG_CLOEXEC)
        files = [file for *_, data in control for (file,) in struct.iter_unpack("i", data)]
        try:
            # A security policy or a limit on open files may have taken some away.
            if len(files) < 2:
                return None
            return cls(
                files[0], files[1], task["shared"]["slots"], task["shared"]["slot_bytes"], task["bytes"]
            )
        except OSError:
            return None
        finally:
            for file in files:
                os.close(file)

    def lend(self, most: int) -> memoryview:
        """The model's next bytes, which stay as they are until the next call."""
        self._unread = self._unread or next(self._pieces)
        lent, self._unread = self._unread[:most], self._unread[most:]
        return lent

    def send(self, parts: Iterable[Part]) -> None:
        run_in_threads(self._jobs(parts))

    def close(self) -> None:
        self._pieces = iter(())
        self._signals.close()

    def __del__(self) -> None:
        if hasattr(self, "_signals"):
            self._signals.close()

    def _receive(self, length: int) -> Iterator[memoryview]:
        starts = range(0, length, self._slot_bytes)
        for slot in range(min(self._slots, len(starts))):
            self._signals.send(_OFFER.pack(slot))
        slot_of: dict[int, int] = {}
        for piece, start in enumerate(starts):
            while piece not in slot_of:
                slot, filled = self._hear(_FILLED)
                slot_of[filled] = slot
            yield self._slot(slot_of[piece])[: length - start]
            if piece + self._slots < len(starts):
                self._signals.send(_OFFER.pack(slot_of.pop(piece)))

    def _jobs(self, parts: Iterable[Part]) -> Iterator[Job]:
        for piece, contents in enumerate(self._pieces_of(parts)):
            if len(contents) > _MOST_PARTS_IN_A_JOB:
                self._fill(piece, contents)
            else:
                yield functools.partial(self._fill, piece, contents)

    def _pieces_of(self, parts: Iterable[Part]) -> Iterator[list[tuple[Part, int, int]]]:
        """What goes into each piece: parts, each with its first value there and the number of those."""
        free = capacity = self._slot_bytes // 4
        contents: list[tuple[Part, int, int]] = []
        for part in parts:
            first = 0
            while count := min(free, len(part) - first):
                contents.append((part, first, count))
                first, free = first + count, free - count
                if not free:
                    yield contents
                    free, contents = capacity, []
        if contents:
            yield contents

    def _fill(self, piece: int, contents: list[tuple[Part, int, int]]) -> None:
        (slot,) = self._hear(_OFFER)
        room = np.frombuffer(self._slot(slot), np.float32)
        for part, first, count in contents:
            part.write(first, room[:count])
            room = room[count:]
        self._signals.send(_FILLED.pack(slot, piece))

    def _slot(self, slot: int) -> memoryview:
        return self._memory[slot * self._slot_bytes :][: self._slot_bytes]

    def _hear(self, message: struct.Struct) -> tuple[int, ...]:
        if not (data := self._signals.recv(message.size)):
            raise ConnectionResetError(errno.ECONNRESET, "the agent has closed the shared memory")
        return message.unpack(data)
