"""The link to the agent under a launcher such as `srun`, which gives the script pipes and not the socket.

Tasks come on standard input as they would on the socket. Answers share standard output with all that is
printed, so they go as short, marked lines. spec/trainer-link.md specifies those. A launcher may store them,
so they are encrypted once a task has brought the agent's key.
"""

from __future__ import annotations

import binascii
import contextlib
import multiprocessing.reduction
import os
import select
import stat
import threading
import time
from collections.abc import Callable
from typing import Any

# A line with this many bytes stays under the 1,024 that `srun` keeps whole.
_BYTES_IN_A_LINE = 696
# A pipe mixes no other process's output into a write of up to 4,096 bytes.
_BYTES_IN_A_WRITE = 4 * _BYTES_IN_A_LINE
_ORPHAN_GRACE_S = 3


class Pipes:
    """Standard input and output, with those methods of a socket that `Link` uses."""

    def __init__(self, source: int, sink: int, agent_key: bytes | None = None) -> None:
        self.agent_key = agent_key
        self._source, self._sink = os.fdopen(source, "rb", 0), os.fdopen(sink, "wb", 0)

    @staticmethod
    def are_given() -> bool:
        """Whether a launcher is at the other ends. An update must never be written to a file."""
        return _is_stream(0) and (_is_stream(1) or os.isatty(1))

    def fileno(self) -> int:
        return self._sink.fileno()

    def incoming(self) -> int:
        return self._source.fileno()

    def setblocking(self, blocks: bool) -> None:
        for pipe in self._source, self._sink:
            os.set_blocking(pipe.fileno(), blocks)

    def recv_into(self, buffer: memoryview) -> int:
        return self._source.readinto(buffer)

    def sendall(self, data: bytes | memoryview) -> None:
        if not (total := memoryview(data).nbytes):
            return
        view = memoryview(data).cast("B")
        if self.agent_key is None:
            return self._write_frames(view, 0, total, b"")
        from ._encryption import encrypted_message

        (total, pieces), offset = encrypted_message(self.agent_key, view), 0
        for piece in pieces:
            self._write_frames(memoryview(piece), offset, total, b"encrypted ")
            offset += len(piece)

    def _write_frames(self, piece: memoryview, offset: int, total: int, label: bytes) -> None:
        """Writes the piece that begins at `offset` in a message of `total` bytes."""
        for first in range(0, len(piece), _BYTES_IN_A_WRITE):
            lines = b""
            for start in range(first, min(first + _BYTES_IN_A_WRITE, len(piece)), _BYTES_IN_A_LINE):
                end = min(start + _BYTES_IN_A_LINE, len(piece))
                encoded = label + binascii.b2a_base64(piece[start:end], newline=False)
                lines += b"<wardround-link %d-%d/%d %b>\n" % (offset + start, offset + end, total, encoded)
            while lines:
                lines = lines[self._sink.write(lines) :]

    def shutdown(self, _: int) -> None:
        self._sink.write(b"<wardround-link end>\n")

    def __reduce__(self) -> tuple[Any, ...]:
        """Lets `multiprocessing` hand a task to a process that it spawns, or to a pool."""
        source, sink = map(multiprocessing.reduction.DupFd, (self.incoming(), self.fileno()))
        return _received, (source, sink, self.agent_key)


def end_with(descriptor: int, reason: str, unless: Callable[[], bool] = lambda: False) -> None:
    """Ends this process soon after the other end of `descriptor` closes.

    The agent cannot kill a job that another daemon has started, and one that hung would keep its GPUs.
    """

    def watch() -> None:
        waiting = select.poll()
        waiting.register(descriptor, select.POLLRDHUP)
        waiting.poll()
        time.sleep(_ORPHAN_GRACE_S)
        if not unless():
            with contextlib.suppress(OSError):
                os.write(2, f"{reason}\n".encode())
            os._exit(1)

    threading.Thread(target=watch, name="wardround-orphan", daemon=True).start()


def _is_stream(descriptor: int) -> bool:
    try:
        return stat.S_IFMT(os.fstat(descriptor).st_mode) in (stat.S_IFIFO, stat.S_IFSOCK)
    except OSError:
        return False


def _received(source: Any, sink: Any, agent_key: bytes | None) -> Pipes:
    return Pipes(source.detach(), sink.detach(), agent_key)
