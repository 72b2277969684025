"""What can happen to a replica's disk."""

import contextlib
import fcntl
import os
import random
import struct
import subprocess
from pathlib import Path

from blake3 import blake3

PAGE_BYTES = 4096
#: Linux's FS_IOC_SHUTDOWN, and its flag to write out neither data nor the file system's journal.
SHUTDOWN, WRITE_NOTHING = 0x8004587D, 2


def mount_image(folder: Path) -> None:
    """Mounts a file system in a sparse file, which is made first if it is not there."""
    image = folder.with_suffix(".img")
    if not image.exists():
        subprocess.run(["mkfs.ext4", "-q", "-m0", image, "6G"], check=True, capture_output=True)
    # Without these options the file system would write early, and so hide a missing fsync.
    subprocess.run(["mount", "-o", "loop,commit=600,noauto_da_alloc,discard", image, folder], check=True)


def unmount(folder: Path) -> None:
    subprocess.run(["umount", folder], check=True)


def mount_again(folder: Path) -> None:
    """Each trainer's mount namespace keeps the old file system alive, so this mounts a copy of its image."""
    image, copy = folder.with_suffix(".img"), folder.with_suffix(".copy")
    subprocess.run(["cp", "--sparse=always", image, copy], check=True)
    discard(folder)
    copy.rename(image)
    mount_image(folder)


def discard(folder: Path) -> None:
    unmount(folder)
    os.truncate(folder.with_suffix(".img"), 0)


def cut_power(folder: Path) -> None:
    """Drops all that was not synced. The file system then fails every call until it is mounted again."""
    handle = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(handle, SHUTDOWN, struct.pack("I", WRITE_NOTHING))
    os.close(handle)


def fill(filler: Path) -> None:
    """Takes all the free space that there is now."""
    with filler.open("ab") as file:
        for step in (1 << 30, 1 << 24, 1 << 18, PAGE_BYTES):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), filler.stat().st_size, step)


def tear(data: Path, draws: random.Random) -> None:
    """Leaves what a power cut can: a part of one more record in the log, and half of one more audit line."""
    for path in data.rglob("log.wal"):
        log = path.read_bytes()
        body = draws.randbytes(draws.randrange(100, 5 * PAGE_BYTES))
        record = blake3(body).digest() + struct.pack("<Q", len(body)) + body
        with path.open("r+b") as file:
            file.seek(_end_of_records(log))
            file.write(record[: draws.randrange(1, len(record))])
            if draws.random() < 0.5:
                # The first page is written in place, so it can be torn too.
                file.seek(0)
                file.write(draws.randbytes(16))
    for path in data.rglob("audit.jsonl"):
        with path.open("ab") as lines:
            lines.write(b'{"seq":1,"at":17')


def damage(data: Path, draws: random.Random) -> None:
    """Spoils bytes that were synced: a record in both files of the log, and a byte each in some others."""
    in_the_log = None
    for path in sorted(data.rglob("*")):
        size = path.stat().st_size if path.is_file() else 0
        if path.name == "log.wal":
            at = in_the_log = draws.randrange(PAGE_BYTES, _end_of_records(path.read_bytes()), PAGE_BYTES) + 41
        elif path.name == "log.wal.copy" and in_the_log and in_the_log < size:
            at = in_the_log
        elif size > PAGE_BYTES and draws.random() < 0.1:
            at = draws.randrange(size)
        else:
            continue
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 0xFF]), at)


def _end_of_records(log: bytes) -> int:
    """Each page has a checksum, a length, a format, and then its kind, which is 1 for a part of a record."""
    end = PAGE_BYTES
    while True:
        length = int.from_bytes(log[end + 32 : end + 40], "little")
        if blake3(log[end + 40 : end + 40 + length]).digest() != log[end : end + 32] or log[end + 41] != 1:
            return end
        end += PAGE_BYTES
