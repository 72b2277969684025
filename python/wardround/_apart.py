"""Works out one patient's gradient in a process of its own, which is killed when its time is up.

Every such process is a fork of the same trainer. So nothing that happens for one patient reaches another:
not a long call into native code, not a crash, and not a mode that an interruption would have left switched.
Forks do share the cores and the positions of open files, so a patient may start no process, and opens
the files again.
"""

from __future__ import annotations

import _posixsubprocess
import contextlib
import fcntl
import gc
import mmap
import os
import select
import signal
import stat
import sys
import time
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from ._seeds import count_streams, draw_new_seeds, find_generators

Values = NDArray[np.float64]

_DONE = b"\0"
_OPEN_FILES = "/proc/self/fd"
# One write of this many bytes to a pipe arrives whole.
_LONGEST_REPORT = select.PIPE_BUF
# Seeding counts against each patient's time limit, so it must not grow with the number of patients.
_MOST_GENERATORS = 32
# The audit events with which Python starts a process.
_STARTS = frozenset({"os.fork", "os.forkpty", "os.posix_spawn", "os.system", "subprocess.Popen"})


class PatientError(Exception):
    """A patient's process raised an exception, crashed or ran out of time."""


class Apart:
    """Runs each piece of work in a new process. Use it in a `with` block, which collects the last one."""

    def __init__(self, seconds_each: float) -> None:
        self._seconds = seconds_each
        self._dying: int | None = None
        self._files = _files_being_read()
        self._generators = _generators_to_seed()

    def __enter__(self) -> Apart:
        return self

    def __exit__(self, *_: object) -> None:
        self._collect()

    def run(self, work: Callable[[Values], None], length: int) -> Values:
        """Returns the zeros that `work` has filled in. Its time includes the start of its process."""
        deadline = time.monotonic() + self._seconds
        # The memory is new each time, since a process that is being killed may still write to it.
        values = np.frombuffer(mmap.mmap(-1, 8 * length), np.float64)
        _flush_output()
        reader, writer = os.pipe()
        with open(reader, "rb", buffering=0) as reports:
            try:
                child = os.fork()
                if child == 0:
                    _work_and_exit(work, values, writer, self._seconds, self._files, self._generators)
            finally:
                os.close(writer)
            try:
                waiting = select.poll()
                waiting.register(reports, select.POLLIN)
                milliseconds = int(min(max(deadline - time.monotonic(), 0) * 1e3, 2**31 - 1))
                report = reports.read(_LONGEST_REPORT) if waiting.poll(milliseconds) else None
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(child, signal.SIGKILL)
                # A large process is slow to free its memory, so it does that while the next one works.
                self._collect()
                self._dying = child
        if report is None:
            raise PatientError(
                f"it took more than seconds_each, which is {self._seconds}. That includes starting its "
                "process, and any module that it imports"
            )
        if report != _DONE:
            raise PatientError(report.decode(errors="replace") or "its process crashed")
        return values

    def _collect(self) -> None:
        if self._dying is not None:
            with contextlib.suppress(ChildProcessError):
                os.waitpid(self._dying, 0)
            self._dying = None


def _generators_to_seed() -> list[Any]:
    if count_streams(generators := find_generators()) > _MOST_GENERATORS:
        del generators
        gc.collect()
        if count_streams(generators := find_generators()) > _MOST_GENERATORS:
            raise ValueError(
                f"the script keeps over {_MOST_GENERATORS} random generators, which is too many to seed anew "
                "for each patient, so all patients would get the same numbers. Keep fewer, and make any "
                "other inside `gradient`, with np.random.default_rng()"
            )
    return generators


def _work_and_exit(
    work: Callable[[Values], None],
    values: Values,
    reports: int,
    seconds: float,
    files: list[int],
    generators: list[Any],
) -> NoReturn:
    try:
        try:
            # This ends the process if the trainer is killed meanwhile.
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(int(min(seconds, 1e6)) + 2)
            draw_new_seeds(generators, salt=os.urandom(16))
            _forbid_processes()
            _open_again(files)
            work(values)
            report = _DONE
        except BaseException:
            report = traceback.format_exc().encode(errors="replace")[-_LONGEST_REPORT:]
        _flush_output()
        os.write(reports, report)
    finally:
        os._exit(0)


def _files_being_read() -> list[int]:
    """The descriptors of the regular files that are open for reading only."""
    files = []
    for descriptor in map(int, os.listdir(_OPEN_FILES) if os.path.isdir(_OPEN_FILES) else []):
        with contextlib.suppress(OSError):
            is_read = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
            if is_read and stat.S_ISREG(os.fstat(descriptor).st_mode):
                files.append(descriptor)
    return files


def _open_again(files: list[int]) -> None:
    """A buffered file trusts its position, so it would give wrong bytes once another patient had moved it."""
    for descriptor in files:
        with contextlib.suppress(OSError):
            position = os.lseek(descriptor, 0, os.SEEK_CUR)
            own = os.open(f"{_OPEN_FILES}/{descriptor}", os.O_RDONLY)
            os.lseek(own, position, os.SEEK_SET)
            os.dup2(own, descriptor)
            os.close(own)


def _forbid_processes() -> None:
    """They would outlive this one, and take time from the later patients. A confined trainer can make no
    process group with which to kill them."""

    def refuse(*_: object) -> NoReturn:
        raise RuntimeError("a patient's gradient may not start a process")

    sys.addaudithook(lambda event, _: refuse() if event in _STARTS else None)
    # `multiprocessing` calls this directly, which makes no audit event.
    _posixsubprocess.fork_exec = refuse


def _flush_output() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(AttributeError, OSError, ValueError):
            stream.flush()
