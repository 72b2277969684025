"""How this package writes every file. A file takes its name only once it is whole and on the disk."""

from __future__ import annotations

import contextlib
import os
import re
import secrets
import stat
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO


@dataclass(frozen=True)
class Kind:
    """A kind of file. A file replaces only one of its own kind, so a mistyped name destroys no key."""

    name: str
    start: bytes
    """A regular expression for its first bytes."""
    suffix: str | None = None
    """An ending that no other kind of file has."""

    def check_replaceable(self, path: Path) -> None:
        if not path.is_file() or path.suffix == self.suffix:
            return
        with open(path, "rb") as file:
            start = file.read(4096)
        if start and not re.match(self.start, start, re.DOTALL):
            raise FileExistsError(f"{path} exists and is not {self.name}; choose another name, or delete it")


@contextlib.contextmanager
def replacing(path: str | os.PathLike[str], kind: Kind) -> Iterator[BinaryIO]:
    """Opens a file that takes the place of `path`, or of the file that it links to, if the block succeeds."""
    if os.path.exists(path) and not os.path.isfile(path):
        # A device or a pipe holds nothing that could be lost.
        with open(path, "wb") as file:
            yield file
        return
    target = Path(os.path.realpath(path))
    kind.check_replaceable(target)
    if target.exists() and not os.access(target, os.W_OK):
        raise PermissionError(f"{path} is read-only; choose another name")
    draft = target.with_name(f".unfinished-{secrets.token_hex(8)}")
    try:
        with open(draft, "xb") as file:
            if target.exists():
                os.fchmod(file.fileno(), stat.S_IMODE(target.stat().st_mode))
            yield file
            file.flush()
            os.fsync(file)
        os.replace(draft, target)
    except FileNotFoundError as error:
        raise FileNotFoundError(error.errno, error.strerror, os.fspath(path)) from None
    finally:
        draft.unlink(missing_ok=True)
    folder = os.open(target.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
