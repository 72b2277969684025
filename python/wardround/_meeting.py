"""How the ranks of one trainer find each other. A *rank* is one of the processes that train together.

Rank 0 listens on a port. It leaves the address and a secret where only its own job looks for them.
Only a process that knows the secret can make an encrypted connection to it.
"""

from __future__ import annotations

import atexit
import os
import secrets
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol

from ._link import AgentError, is_taken, protocol_of_input

if TYPE_CHECKING:
    from ._encryption import EncryptedSocket

_VARIABLE = "WARDROUND_RANK_0"
_LOOPBACK = "127.0.0.1"
_GREETING_S = 30
_LOOK_EVERY_S = 0.1
# The agent allows this for a trainer's first start, in which rank 0 may be the last to load its records.
_START_S = 3600


class Noticeboard(Protocol):
    """Where rank 0 says how to reach it."""

    def post(self, notice: str) -> None: ...

    def read(self) -> str | None: ...


@dataclass(frozen=True)
class Meeting:
    """This process's place among the ranks."""

    rank: int
    size: int | None
    """The number of ranks, or `None` if Lightning may start them later."""
    host: str
    """The name by which the others reach rank 0's machine."""
    board: Noticeboard

    @staticmethod
    def find() -> Meeting | None:
        """`None` for a process that trains by itself, or is only a child of a rank."""
        variables = os.environ
        if is_taken():
            rank = int(variables.get("LOCAL_RANK", 0))
            return Meeting(rank, None, _LOOPBACK, _Environment()) if rank and _VARIABLE in variables else None
        meeting = _through_pytorch() or _through_slurm()
        if meeting is None and {"lightning.fabric", "lightning_fabric"} & sys.modules.keys():
            return Meeting(0, None, _LOOPBACK, _Environment()) if _has_network() else None
        return meeting

    def listen(self, serve: Callable[[EncryptedSocket], None]) -> str:
        """Calls `serve` in a new thread for each process that has the notice, which it posts and returns."""
        from ._encryption import EncryptedSocket

        if self.host != _LOOPBACK and socket.has_dualstack_ipv6():
            server = socket.create_server(("", 0), family=socket.AF_INET6, dualstack_ipv6=True)
        else:
            server = socket.create_server((_LOOPBACK if self.host == _LOOPBACK else "", 0))
        secret = secrets.token_hex(16)

        def greet(caller: socket.socket) -> None:
            with caller:
                try:
                    caller.settimeout(_GREETING_S)
                    connection = EncryptedSocket(_prepared(caller), secret.encode(), is_caller=False)
                except OSError:
                    return
                serve(connection)

        def accept() -> None:
            while True:
                threading.Thread(target=greet, args=(server.accept()[0],), daemon=True).start()

        threading.Thread(target=accept, name="wardround-ranks", daemon=True).start()
        self.board.post(notice := f"{self.host} {server.getsockname()[1]} {secret}")
        return notice

    def note_arrivals(self, count: int) -> None:
        """Removes the file once all ranks have come, so that a job which is killed later leaves none."""
        if count == self.size and isinstance(self.board, _File):
            self.board.remove()

    def call(self) -> EncryptedSocket:
        """Connects to rank 0, once that has called `connect` too."""
        deadline = time.monotonic() + _START_S
        while (notice := self.board.read()) is None:
            if time.monotonic() > deadline:
                raise AgentError("rank 0 has not called wardround.connect(); every rank must run the loop")
            time.sleep(_LOOK_EVERY_S)
        return call_first_rank(notice, f"rank {self.rank}")


def call_first_rank(notice: str, caller: str) -> EncryptedSocket:
    from ._encryption import EncryptedSocket

    host, port, secret = notice.split()
    try:
        first = socket.create_connection((host, int(port)), _GREETING_S)
        return EncryptedSocket(_prepared(first), secret.encode(), is_caller=True)
    except OSError as error:
        raise AgentError(
            f"{caller} cannot reach rank 0 at {host}:{port} ({error}); "
            "see whether rank 0 has ended, or a firewall lies between them"
        ) from error


def _through_pytorch() -> Meeting | None:
    """For a script that has made its process group, or that `torchrun` or its like has started."""
    variables, distributed = os.environ, sys.modules.get("torch.distributed")
    is_launched = {"RANK", "LOCAL_RANK", "MASTER_ADDR", "MASTER_PORT"} <= variables.keys()
    if distributed and distributed.is_available() and distributed.is_initialized():
        store = distributed.distributed_c10d._get_default_store()
        rank, size = distributed.get_rank(), distributed.get_world_size()
    elif is_launched and variables.get("WORLD_SIZE", "1") != "1":
        from torch.distributed import rendezvous

        store, rank, size = next(rendezvous("env://"))
    else:
        return None
    host = variables.get("MASTER_ADDR") or socket.gethostname()
    if host == "localhost" or variables.get("LOCAL_WORLD_SIZE") == str(size):
        host = _LOOPBACK
    return Meeting(rank, size, host, _TorchStore(store)) if size > 1 else None


def _through_slurm() -> Meeting | None:
    """For the tasks of `srun`. If the script has the agent's socket, it is the agents that are the tasks."""
    variables = os.environ
    size = int(variables.get("SLURM_STEP_NUM_TASKS", 1))
    if size == 1 or protocol_of_input() is not None:
        return None
    host = _LOOPBACK if variables["SLURM_STEP_NUM_NODES"] == "1" else socket.gethostname()
    step = ".".join(variables.get(f"SLURM_{name}", "0") for name in ("JOB_ID", "STEP_ID", "RESTART_COUNT"))
    return Meeting(int(variables["SLURM_PROCID"]), size, host, _File(Path.cwd() / f".wardround-ranks-{step}"))


class _TorchStore:
    """PyTorch's own key-value store, which outlives the ranks if `torchrun` restarts them."""

    def __init__(self, store: Any) -> None:
        self._store = store
        self._key = f"wardround/{os.environ.get('TORCHELASTIC_RESTART_COUNT', 0)}"

    def post(self, notice: str) -> None:
        self._store.set(self._key, notice)

    def read(self) -> str | None:
        return self._store.get(self._key).decode() if self._store.check([self._key]) else None


class _File:
    """A file that only this user can read, in a folder that the cluster's machines share."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def post(self, notice: str) -> None:
        with tempfile.NamedTemporaryFile("w", dir=self._path.parent, delete=False) as file:
            file.write(notice)
        os.replace(file.name, self._path)
        atexit.register(self.remove)

    def remove(self) -> None:
        self._path.unlink(missing_ok=True)

    def read(self) -> str | None:
        # Listing the folder makes NFS look again, where it would remember a missing name for a minute.
        if self._path.name not in os.listdir(self._path.parent):
            return None
        with open(self._path) as file:
            return file.read() if os.fstat(file.fileno()).st_uid == os.geteuid() else None


class _Environment:
    """A variable, for ranks that rank 0 starts itself."""

    def post(self, notice: str) -> None:
        os.environ[_VARIABLE] = notice

    def read(self) -> str | None:
        return os.environ.pop(_VARIABLE)


def _has_network() -> bool:
    """A hospital may deny it, and Lightning then still works in one process."""
    try:
        socket.socket().close()
    except PermissionError:
        return False
    return True


def _prepared(connection: socket.socket) -> socket.socket:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # A machine that loses power closes nothing. These probes notice that within three minutes.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:
        connection.setsockopt(socket.IPPROTO_TCP, option, 15)
    return connection
