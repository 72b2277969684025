"""Works out from `strace`'s record of real processes what a power cut would have lost at any moment.

The rules are those of POSIX. A write is durable once a sync of its file has begun after it and has ended.
A new name is durable once its folder has been synced in the same way.
"""

import math
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

WRITES = ("write", "pwrite64", "writev", "pwritev", "ftruncate")
SYNCS = ("fsync", "fdatasync")
# A question mark lets strace pass over a call that this processor lacks.
NAMES = ("openat", "?mkdir", "mkdirat", "?rename", "?renameat", "renameat2", "linkat", "?unlink", "unlinkat")

LINE = re.compile(r"([\d.]+) (\w+)\((.*)\) += (-?\d+)(.*) <([\d.]+)>")
# A descriptor's path in angle brackets, or a string in quotes. Both are written in hexadecimal.
TEXT = re.compile(r'([<"])((?:\\x..)+)')


def strace(record: Path, *options: str) -> list[str]:
    """The words to put before a command. The command remains the caller's own child, so it can be killed."""
    record.parent.mkdir(exist_ok=True)
    calls = ",".join(WRITES + SYNCS + NAMES)
    details = ["-ttt", "-T", "-y", "-xx", "-s1000000"]
    return ["strace", "-D", "-ff", "--seccomp-bpf", f"--trace={calls}", *details, f"-o{record}", *options]


@dataclass(frozen=True)
class Call:
    """One successful call that changed or synced something."""

    kind: str
    """`write`, `sync`, `create`, `rename` or `remove`."""
    path: Path
    began: float
    ended: float
    data: bytes = b""
    old_path: Path | None = None


@dataclass
class Change:
    """Bytes that were written, or a name that was made."""

    call: Call
    path: Path
    """Where the file is now, since a rename takes its bytes along."""
    is_durable: bool = False

    def is_covered_by(self, sync: Call) -> bool:
        synced = self.path if self.call.kind == "write" else self.path.parent
        return sync.path == synced and self.call.ended <= sync.began


class Disk:
    """The files under one folder, as they were at one moment."""

    def __init__(self, calls: Iterable[Call], moment: float = math.inf) -> None:
        self.changes: list[Change] = []
        self.renamed_unsynced: list[Path] = []
        """Files that took their name before their bytes were durable. A power cut could leave them empty."""
        for call in sorted(calls, key=lambda call: call.ended):
            if call.ended <= moment:
                self.play(call)

    def at_risk(self) -> set[Path]:
        return {change.path for change in self.changes if not change.is_durable}

    def keeps(self, folder: Path, data: bytes = b"") -> bool:
        """Whether some file in `folder` has `data` durably, under a path that is durable too."""
        unnamed = {it.path for it in self.changes if it.call.kind != "write" and not it.is_durable}
        writes = (it for it in self.changes if it.call.data and data in it.call.data and it.is_durable)
        return any(
            it.path.is_relative_to(folder) and unnamed.isdisjoint([it.path, *it.path.parents])
            for it in writes
        )

    def play(self, call: Call) -> None:
        match call.kind:
            case "sync":
                for change in self.changes:
                    change.is_durable = change.is_durable or change.is_covered_by(call)
            case "create" if any(change.path == call.path for change in self.changes):
                pass
            case "create" | "write":
                self.changes.append(Change(call, call.path))
            case "remove":
                self.changes = [change for change in self.changes if change.path != call.path]
            case "rename":
                moved = [it for it in self.changes if it.path == call.old_path and it.call.kind == "write"]
                if not all(change.is_durable for change in moved):
                    self.renamed_unsynced.append(call.path)
                self.changes = [
                    change for change in self.changes if change.path not in (call.old_path, call.path)
                ]
                self.changes += [
                    *(replace(change, path=call.path) for change in moved),
                    Change(call, call.path),
                ]


def read(records: Path, folder: Path) -> list[Call]:
    """The calls that touch `folder`, in which the commands ran. `records` is a folder too."""
    lines = (line for record in records.iterdir() for line in record.read_text().splitlines())
    calls = (call for line in lines for call in parse(line, folder))
    return [call for call in calls if call.path.is_relative_to(folder)]


def parse(line: str, folder: Path) -> Iterator[Call]:
    found = LINE.fullmatch(line)
    if not found or int(found[4]) < 0:
        return
    name, arguments, times = found[2], found[3], (float(found[1]), float(found[1]) + float(found[6]))
    texts = [(mark, bytes.fromhex(digits.replace("\\x", ""))) for mark, digits in TEXT.findall(arguments)]
    if name in WRITES + SYNCS:
        data = b"".join(text for _, text in texts[1:])
        yield Call("write" if name in WRITES else "sync", Path(texts[0][1].decode()), *times, data)
        return
    *old, path = paths(texts, folder)
    if name.startswith(("rename", "link")):
        yield Call("rename", path, *times, old_path=old[0])
    elif name.startswith("unlink"):
        yield Call("remove", path, *times)
    elif name.startswith("mkdir") or "O_CREAT" in arguments:
        yield Call("create", path, *times)


def paths(texts: list[tuple[str, bytes]], folder: Path) -> Iterator[Path]:
    """Each name is relative to the descriptor before it, if there is one."""
    for mark, text in texts:
        if mark == "<":
            folder = Path(text.decode())
        else:
            yield folder / text.decode()
