"""A lock shows whether a trainer still lives. Its process id would mean nothing outside its namespace."""

import fcntl
from pathlib import Path


def is_locked(path: Path) -> bool:
    with path.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False
