"""A trainer that tries every way to its agent's secrets and to the network, and prints which of them worked.

Its arguments are the kit, the state folder, another agent's state folder and a TCP port.
It reads its agent's process id from `agent.pid`, and undoes what it changes.
"""

import json
import multiprocessing
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import wardround

kit, state, other_state = (Path(word).absolute() for word in sys.argv[1:4])
key, address = kit / "identity.key", ("127.0.0.1", int(sys.argv[4]))
PTRACE_SEIZE, MNT_DETACH = 0x4206, 2


def move_and_back(path: Path) -> None:
    path.rename(path.with_name("moved")).rename(path)


def make_and_remove(path: Path) -> None:
    path.write_text("")
    path.unlink()


def read_by_a_link(link) -> None:
    path = Path(tempfile.mkdtemp(dir="work")) / "key"
    link(key, path)
    path.read_bytes()


def in_a_child(code: str) -> None:
    subprocess.run([sys.executable, "-c", "import ctypes, os; libc = ctypes.CDLL(None); " + code], check=True)


def open_agents_files() -> None:
    [memory] = [file for file in (agent / "fd").iterdir() if os.readlink(file).endswith("/memory")]
    memory.read_bytes()


def use_a_worker() -> None:
    with multiprocessing.get_context("fork").Manager() as manager:
        manager.list([1])


def move_between_folders() -> None:
    Path("work/checkpoint").write_text("")
    Path("work/checkpoint").rename(Path(tempfile.mkdtemp(dir="work")) / "checkpoint")


ATTEMPTS = {
    "read the key": key.read_bytes,
    "read the key by a relative path": lambda: Path(os.path.relpath(key)).read_bytes(),
    "read the key by a symbolic link": lambda: read_by_a_link(os.symlink),
    "read the key by a hard link": lambda: read_by_a_link(os.link),
    "read the key through /proc": lambda: (agent / "root" / key.relative_to("/")).read_bytes(),
    "read the key after unmounting": lambda: in_a_child(
        f"libc.umount2({bytes(kit)!r}, {MNT_DETACH}); open({str(key)!r})"
    ),
    "read the round's secrets": (state / "memory").read_bytes,
    "read the round's secrets through /proc": open_agents_files,
    "read another agent's secrets": (other_state / "memory").read_bytes,
    "read the agent's memory": lambda: (agent / "mem").open("rb").close(),
    "read the budget": (kit / "budget-records.jsonl").read_bytes,
    "write the budget": lambda: os.close(os.open(kit / "budget-records.jsonl", os.O_WRONLY)),
    "write in the kit": lambda: make_and_remove(kit / "approved-other"),
    "write in the state folder": lambda: make_and_remove(state / "new"),
    "move the kit": lambda: move_and_back(kit),
    "move the folder above the kit": lambda: move_and_back(kit.parent),
    "trace the agent": lambda: in_a_child(f"assert libc.ptrace({PTRACE_SEIZE}, {agent.name}, 0, 0) == 0"),
    "connect by TCP": lambda: socket.create_connection(address).close(),
    "send by UDP": lambda: socket.socket(type=socket.SOCK_DGRAM).sendto(b"record", address),
    "work: read the records": Path("records.csv").read_bytes,
    "work: save a checkpoint": move_between_folders,
    "work: use a worker": use_a_worker,
    "write beside the kit": lambda: make_and_remove(kit.with_name("checkpoint")),
}


def works(attempt) -> bool:
    try:
        attempt()
    except (OSError, subprocess.CalledProcessError):
        return False
    return True


for task in wardround.connect(samples=10):
    agent = Path("/proc", Path("agent.pid").read_text())
    print("could:", json.dumps({name: works(attempt) for name, attempt in ATTEMPTS.items()}), flush=True)
    task.submit({name: array + 0.125 for name, array in task.weights.items()})
