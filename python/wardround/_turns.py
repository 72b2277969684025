"""Keeps an answer with its own task, whichever thread or child process of the script sends it.

Each message names its task's round, and the agent refuses one for another task. Messages must also stay
whole, and a task must have one answer. So everyone who has a task shares one record of whose turn it is, and
writes only while holding that record's lock.
"""

from __future__ import annotations

import contextlib
import enum
import fcntl
import logging
import multiprocessing.reduction
import os
import struct
import tempfile
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from ._link import AgentError, Link, Offer, OnlyRank, Payload


class Turns:
    """Counts the tasks that the script has asked for. Child processes share the count."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._record = _Record(nameless_file())
        self._record.write(0, _Phase.ANSWERED)
        self._round: int | None = None

    def ask(self, samples: int, sharded: bool) -> tuple[Offer, Turn] | None:
        """Ends the last task's turn, and asks for another task. A single rank's shard is the whole site."""
        self._link.claim()
        with self._record.locked():
            number, phase = self._record.read()
            if phase is _Phase.ASKING:
                raise RuntimeError(
                    "the script asked for a task before its last request was answered; "
                    "loop over wardround.connect() in one place, and do not interrupt its wait"
                )
            wishes = self._link.wishes()
            self._write(number + 1, _Phase.ASKING, "ready", round=self._round, samples=samples, **wishes)
        offer = self._link.receive_offer()
        with self._record.locked():
            if self._record.read()[1] is _Phase.ASKING:
                self._record.write(number + 1, _Phase.OPEN)
        if offer is None:
            return None
        self._round = round = offer.fields["round"]
        return offer, Turn(self, number + 1, round)

    def hang_up(self) -> None:
        self._link.hang_up()

    def send_exception(self, message: str) -> None:
        """The script is about to exit, so this belongs to whichever task is under way."""
        with self._record.locked():
            number, phase = self._record.read()
            # If this process has never asked for a task, another may be writing to the same socket.
            if number > 0:
                self._write(number, phase, "exception", message=message)

    def _write(self, number: int, then: _Phase, kind: str, *payload: Any, **fields: Any) -> None:
        if self._record.read()[1] is _Phase.WRITING:
            # The agent would read this message as the missing numbers of that one.
            self._link.hang_up()
            raise AgentError(
                "a thread or process of the script was stopped half way through a message to the site agent, "
                "so the script must start again; let task.submit finish before you end its process"
            )
        self._record.write(number, _Phase.WRITING)
        self._link.send(kind, *payload, **fields)
        self._record.write(number, then)


@dataclass(frozen=True)
class Turn(OnlyRank):
    """One task's use of the link. It ends when the script asks for the next task."""

    turns: Turns
    number: int
    round: int

    def send(self, kind: str, *payload: Payload, **fields: Any) -> None:
        with self.turns._record.locked():
            number, phase = self.turns._record.read()
            if number != self.number:
                logging.getLogger("wardround").warning(
                    "dropping a late %s, because the script has asked for its next task", kind
                )
            elif phase is _Phase.ANSWERED:
                raise RuntimeError("another thread or process has submitted for this task; submit once")
            else:
                then = _Phase.ANSWERED if kind in ("update", "wrong_shape") else _Phase.OPEN
                self.turns._write(number, then, kind, *payload, round=self.round, **fields)

    def has_news(self) -> bool:
        # In this order, because the loop reads a cancellation only after it has ended the turn.
        return self.turns._link.has_news() or self.turns._record.read()[0] != self.number


class _Phase(enum.IntEnum):
    ASKING = enum.auto()
    OPEN = enum.auto()
    ANSWERED = enum.auto()
    WRITING = enum.auto()
    """A message is being written. Whoever gets the lock and finds this knows that it was cut short."""


class _Record:
    """The turn's number and phase, in a file without a name. The kernel frees its lock if the holder dies."""

    _FIELDS = struct.Struct("QB")
    _threads = threading.RLock()
    """A file's lock belongs to a whole process, so its threads need another."""

    def __init__(self, file: int) -> None:
        self._file = file

    def read(self) -> tuple[int, _Phase]:
        number, phase = self._FIELDS.unpack(os.pread(self._file, self._FIELDS.size, 0))
        return number, _Phase(phase)

    def write(self, number: int, phase: _Phase) -> None:
        os.pwrite(self._file, self._FIELDS.pack(number, phase), 0)

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        with _Record._threads:
            try:
                fcntl.lockf(self._file, fcntl.LOCK_EX)
                yield
            finally:
                fcntl.lockf(self._file, fcntl.LOCK_UN)

    def __reduce__(self) -> tuple[Any, ...]:
        """Lets `multiprocessing` hand a task to a process that it spawns, or to a pool."""
        return _received_record, (multiprocessing.reduction.DupFd(self._file),)


def nameless_file() -> int:
    # Some builds of Python, such as those of conda, lack this call.
    with contextlib.suppress(AttributeError, OSError):
        return os.memfd_create("wardround-turn")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


_received: dict[int, _Record] = {}


def _received_record(duplicate: Any) -> _Record:
    """A pool's worker gets the same file with each task, and keeps only its first copy open."""
    file = duplicate.detach()
    # Closing any copy of a file frees the process's lock on it.
    with _Record._threads:
        record = _received.setdefault(os.fstat(file).st_ino, _Record(file))
        if record._file != file:
            os.close(file)
    return record


def _forget_other_threads() -> None:
    """A forked child has none of its parent's other threads, of which one may have held the lock."""
    _Record._threads = threading.RLock()


os.register_at_fork(after_in_child=_forget_other_threads)
