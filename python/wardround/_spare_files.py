"""The files without names in which a trainer keeps a large model.

Writing over an earlier task's file takes a third of the time of filling a new one, and nothing must be freed.
That is safe only once nothing maps it, in this process or in a fork. So a file's user gets a descriptor of
its own with a lock, which the kernel holds for as long as any copy or mapping of that descriptor exists.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import shutil
import tempfile
from typing import IO

# A script's loop still has the last task when the next arrives, so it is the one before whose file is free.
_MOST_KEPT = 2
# Python names it only if it was built with recent headers.
_F_GET_SEALS = 1034


class SpareFiles:
    def __init__(self) -> None:
        self._kept: list[IO[bytes]] = []

    def take(self, size: int) -> IO[bytes] | None:
        """A file of this size with any contents, or `None` if no disk has room."""
        free = [file for file in self._kept if _is_free(file)]
        self._kept = [file for file in self._kept if file not in free]
        file = next((it for it in free if _has_room(it, size)), None)
        for other in free:
            if other is not file:
                other.close()
        file = file or nameless_file(size)
        if file is None or not (lent := _lend(file)):
            return file
        self._kept.append(file)
        if len(self._kept) > _MOST_KEPT:
            self._kept.pop(0).close()
        return lent

    def clear(self) -> None:
        while self._kept:
            self._kept.pop().close()

    def __del__(self) -> None:
        self.clear()

    def __reduce__(self) -> tuple[type[SpareFiles], tuple[()]]:
        return SpareFiles, ()


def nameless_file(size: int) -> IO[bytes] | None:
    """`/tmp` comes last, because many systems keep it in memory. As much again must stay free."""
    for folder in filter(None, (os.environ.get("TMPDIR"), "/var/tmp", "/tmp")):
        with contextlib.suppress(OSError), contextlib.ExitStack() as unless_made:
            if shutil.disk_usage(folder).free >= 2 * size:
                file = unless_made.enter_context(tempfile.TemporaryFile(dir=folder))
                os.posix_fallocate(file.fileno(), 0, size)
                unless_made.pop_all()
                return file
    return None


def _lend(file: IO[bytes]) -> IO[bytes] | None:
    """Opens the file again, with the lock. It is `None` if the file is not to be kept."""
    with contextlib.suppress(OSError):
        # Only files in memory have seals, and a spare one would take memory from the training.
        fcntl.fcntl(file, _F_GET_SEALS)
        return None
    with contextlib.suppress(OSError), contextlib.ExitStack() as unless_locked:
        lent = unless_locked.enter_context(open(f"/proc/self/fd/{file.fileno()}", "r+b"))
        fcntl.flock(lent, fcntl.LOCK_SH | fcntl.LOCK_NB)
        # Some file systems grant every lock.
        if not _is_free(file):
            unless_locked.pop_all()
            return lent
    return None


def _is_free(file: IO[bytes]) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(file, fcntl.LOCK_UN)
    except OSError:
        return False
    return True


def _has_room(file: IO[bytes], size: int) -> bool:
    """Some file systems write changed bytes to new places."""
    disk = os.fstatvfs(file.fileno())
    return os.fstat(file.fileno()).st_size == size and disk.f_bavail * disk.f_frsize >= size
