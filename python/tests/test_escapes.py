"""Ways out of the confinement that lead through the agent, its terminal or a process that outlives it."""

import os
import resource
import signal
import subprocess
import sys
import tty
from pathlib import Path

import pytest

from alliance import Alliance, command
from cluster import wait_for
from locks import is_locked
from old_kernel import without
from test_confinement import HAS_LANDLOCK, HAS_NAMESPACES, NO_NETWORK

DUMPS_TO_FILES = Path("/proc/sys/kernel/core_pattern").read_text()[0] not in "|@" and all(
    resource.getrlimit(limit)[1] == resource.RLIM_INFINITY
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_CPU)
)
METHODS = pytest.mark.parametrize(
    "under",
    [
        pytest.param([], id="as it is", marks=pytest.mark.skipif(not HAS_NAMESPACES, reason="no namespaces")),
        pytest.param(
            without("namespaces"),
            id="Landlock",
            marks=pytest.mark.skipif(not HAS_LANDLOCK, reason="no Landlock"),
        ),
    ],
)

# The kernel itself ends a process that is over its limit of processor time.
# The test sets that limit, since a trainer cannot.
MAKE_THE_AGENT_DUMP_CORE = """
import contextlib, os, resource
for limit, soft in [(resource.RLIMIT_CORE, resource.RLIM_INFINITY), (resource.RLIMIT_CPU, 1)]:
    with contextlib.suppress(PermissionError):
        resource.prlimit(os.getppid(), limit, (soft, resource.RLIM_INFINITY))
while True:
    os.write(0, b'{"kind": "exception", "message": "keep the agent busy"}\\n' * 1000)
"""

TYPE_A_COMMAND = r"""
import fcntl, os, termios, time
for terminal in (lambda: 2, lambda: os.open("/dev/tty", os.O_RDWR)):
    try:
        for letter in b"cat a/identity.key\n":
            fcntl.ioctl(terminal(), termios.TIOCSTI, bytes([letter]))
    except OSError:
        pass
open("work/tried", "w")
time.sleep(600)
"""

# The helper holds a lock for as long as it lives. It gives up after ten minutes.
LEAVE_A_HELPER = """
import contextlib, fcntl, os, time
if os.fork() == 0:
    for leave in (os.setsid, os.setpgrp):
        with contextlib.suppress(OSError):
            leave()
    if os.fork() == 0:
        lock = open("work/lock", "w")
        fcntl.flock(lock, fcntl.LOCK_EX)
        open("work/helper", "w")
        time.sleep(600)
    os._exit(0)
"""


def agent_with(alliance: Alliance, trainer: str) -> list[str]:
    """The command for an agent with the strictest policy. It needs no node to start its trainer."""
    alliance.admit("a")
    alliance.write_study()
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.run("approve charter.json --kit a")
    (alliance.folder / "a/policy.toml").write_text(NO_NETWORK + 'confinement = "required"\n')
    (alliance.folder / "train.py").write_text(trainer)
    (alliance.folder / "work").mkdir()
    return command(f"site --kit a --state a.state -- {sys.executable} train.py")


@METHODS
def test_a_helper_that_the_trainer_detaches_ends_with_the_agent(alliance, under):
    agent = alliance.start("a", under + agent_with(alliance, LEAVE_A_HELPER + "time.sleep(600)"))
    wait_for((alliance.folder / "work/helper").exists, "the helper")
    assert is_locked(alliance.folder / "work/lock")
    agent.kill()
    wait_for(lambda: not is_locked(alliance.folder / "work/lock"), "the helper's end")


@pytest.mark.skipif(not HAS_NAMESPACES, reason="no namespaces")
def test_in_a_namespace_a_trainer_cannot_kill_the_processes_that_would_end_its_helper(alliance):
    trainer = LEAVE_A_HELPER + "while not os.path.exists('work/helper'): time.sleep(0.05)\nos.kill(0, 9)"
    agent = alliance.start("a", without("landlock") + agent_with(alliance, trainer))
    wait_for(lambda: "SIGKILL" in alliance.log("a"), "the trainer's end")
    agent.kill()
    wait_for(lambda: not is_locked(alliance.folder / "work/lock"), "the helper's end")


@pytest.mark.skipif(not HAS_LANDLOCK, reason="no Landlock")
def test_under_landlock_a_trainer_cannot_starve_the_process_that_ends_it(alliance):
    """Each busy process that the trainer puts on the same core then delays its end by about a second."""
    trainer = """
import contextlib, os, time
with contextlib.suppress(PermissionError):
    os.sched_setscheduler(os.getpgrp(), os.SCHED_IDLE, os.sched_param(0))
open(f"work/watchdog-{os.getpgrp()}", "w")
time.sleep(600)
"""
    # Root's capabilities would protect that process.
    unprivileged = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []
    alliance.start("a", unprivileged + without("namespaces") + agent_with(alliance, trainer))
    wait_for(lambda: any(alliance.folder.glob("work/watchdog-*")), "the trainer's attempt")
    [note] = alliance.folder.glob("work/watchdog-*")
    policy = os.sched_getscheduler(int(note.name.removeprefix("watchdog-")))
    assert policy != os.SCHED_IDLE, "that process now runs only when its core is idle"


# In a namespace the trainer cannot name its agent.
@pytest.mark.skipif(not HAS_LANDLOCK, reason="no Landlock")
@pytest.mark.skipif(not DUMPS_TO_FILES, reason="this system has hard limits, or pipes core dumps")
def test_a_trainer_cannot_have_the_agents_memory_written_to_a_file(alliance):
    agent = alliance.start("a", without("namespaces") + agent_with(alliance, MAKE_THE_AGENT_DUMP_CORE))
    wait_for(lambda: "Landlock keeps" in alliance.log("a"), "the agent")
    assert resource.prlimit(agent.pid, resource.RLIMIT_CORE) == (0, 0)
    resource.prlimit(agent.pid, resource.RLIMIT_CPU, (1, resource.RLIM_INFINITY))
    wait_for(lambda: os.waitid(os.P_PID, agent.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT), "the agent's end")
    end = os.waitid(os.P_PID, agent.pid, os.WEXITED | os.WNOWAIT)
    assert end.si_status == signal.SIGXCPU, alliance.log("a")
    assert end.si_code != os.CLD_DUMPED and not list(alliance.folder.glob("core*"))


@METHODS
def test_a_trainer_cannot_type_into_the_terminal_that_started_its_agent(alliance, under):
    outside, terminal = os.openpty()
    tty.setraw(terminal)
    words = ["setsid", "--ctty", *under, *agent_with(alliance, TYPE_A_COMMAND)]
    agent = subprocess.Popen(words, cwd=alliance.folder, stdin=terminal, stdout=terminal, stderr=terminal)
    for undo in (lambda: os.close(outside), lambda: os.close(terminal), agent.wait, agent.kill):
        alliance.callback(undo)
    wait_for((alliance.folder / "work/tried").exists, "the trainer's attempt")
    os.set_blocking(terminal, False)
    with pytest.raises(BlockingIOError):
        print("the shell would now run", os.read(terminal, 100))
