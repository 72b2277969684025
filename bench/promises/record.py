"""The record of a run: a folder with one file of JSON lines for each kind of observation."""

import contextlib
import json
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Row = dict[str, Any]

_CLOCK_OFFSET = time.time() - time.monotonic()


def now() -> float:
    """The time of day, which stays right while a fault sets the machine's clock wrong."""
    return time.monotonic() + _CLOCK_OFFSET


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - now()))


def in_background(work: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def read_rows(path: Path) -> list[Row]:
    """Skips lines that are not JSON, such as one that a killed process left unfinished."""
    rows = []
    for line in path.read_bytes().splitlines():
        with contextlib.suppress(ValueError):
            rows.append(json.loads(line))
    return rows


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def add(self, kind: str, **row: object) -> None:
        """Appends with one system call, so that many processes can share a file."""
        file = os.open(self.folder / f"{kind}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
        os.write(file, json.dumps(row).encode() + b"\n")
        os.close(file)

    def rows(self, pattern: str) -> list[Row]:
        return [row for path in sorted(self.folder.glob(f"{pattern}.jsonl")) for row in read_rows(path)]
