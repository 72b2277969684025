"""A trainer reaches no secret of another study or of a node, and cannot turn on its agent."""

import os
import re
import shutil
import signal
import socket
import textwrap

import pytest

from agent import ROOT
from alliance import Alliance, command
from cluster import TIMEOUT_S, wait_for
from known_issue import known_issue, promise
from old_kernel import landlock_of_version, without
from test_confinement import HAS_LANDLOCK, HAS_NAMESPACES
from test_deployment import NOBODY
from test_escapes import METHODS, agent_with

CONFINED = pytest.mark.skipif(not (HAS_LANDLOCK or HAS_NAMESPACES), reason="this kernel cannot confine it")
LANDLOCK = pytest.mark.skipif(not HAS_LANDLOCK, reason="no Landlock")
# As in the service. Root's capabilities would let a trainer do more.
AS_THE_SERVICE = (["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []) + without("namespaces")

TRAINER = """
import fcntl, os, resource, signal, socket, struct, time
open("work/started", "a").write("once more\\n")
while not os.path.exists("work/go"):
    time.sleep(0.05)
try:
{attempt}
    open("work/outcome-succeeded", "w")
except OSError:
    open("work/outcome-refused", "w")
time.sleep(600)
"""


def start_trying(alliance: Alliance, attempt: str, under=(), rules="") -> list[str]:
    """Returns the agent's command, once its trainer waits for `has_succeeded`."""
    words = [*under, *agent_with(alliance, TRAINER.format(attempt=textwrap.indent(attempt, "    ")))]
    with open(alliance.folder / "a/policy.toml", "a") as policy:
        policy.write(rules)
    alliance.start("a", words)
    started = alliance.folder / "work/started"
    wait_for(lambda: started.exists() and started.read_text(), "the trainer")
    return words


def wait_until_restarted(alliance: Alliance) -> None:
    wait_for(lambda: (alliance.folder / "work/started").read_text().count("\n") > 1, "the next trainer")


def has_succeeded(alliance: Alliance) -> bool:
    (alliance.folder / "work/go").touch()
    [outcome] = wait_for(lambda: list(alliance.folder.glob("work/outcome-*")), "the trainer's attempt")
    return outcome.name == "outcome-succeeded"


@CONFINED
def test_a_state_folder_that_was_renamed_for_a_later_study_stays_hidden(scripted):
    """The hospital's guide says to rename it."""
    scripted.open()
    scripted.play(1)
    scripted.end("s0")
    (scripted.folder / "s0.state").rename(scripted.folder / "s0.state-old")
    (scripted.folder / "work").mkdir()
    assert (scripted.folder / "s0.state-old/memory").exists()
    scripted.write("train.py", TRAINER.format(attempt='    open("s0.state-old/memory", "r+b")'))
    scripted.start_agents("s0")
    assert not has_succeeded(scripted), "the next trainer opened its `memory` to read and write"


def start_later_study(alliance: Alliance, state: str) -> None:
    alliance.write_study(7, name="later")
    alliance.run("study sign study.toml --root root --out later.json")
    alliance.run("approve later.json --kit a")
    alliance.start("later", command(f"site --kit a --state {state} --study later -- sleep 600"))


@METHODS
def test_a_running_trainer_cannot_read_the_state_folder_of_a_later_study(alliance, under):
    """The folder lies where even Landlock allows everything."""
    (alliance.folder / "elsewhere").mkdir()
    start_trying(alliance, 'open("elsewhere/later.state/memory")', under)
    start_later_study(alliance, "elsewhere/later.state")
    wait_for((alliance.folder / "elsewhere/later.state/memory").exists, "the later study's state")
    assert not has_succeeded(alliance), "it opened a file there"


@CONFINED
def test_a_later_agent_keeps_no_secret_until_the_earlier_one_has_hidden_its_folder(alliance):
    start_trying(alliance, "pass")
    alliance.processes["a"].send_signal(signal.SIGSTOP)
    start_later_study(alliance, "later.state")
    wait_for(lambda: "waiting until the kit's other agents" in alliance.log("later"), "the later agent")
    assert not (alliance.folder / "later.state/memory").exists()
    alliance.processes["a"].send_signal(signal.SIGCONT)
    wait_for((alliance.folder / "later.state/memory").exists, "the later study's state")


@CONFINED
def test_a_trainer_is_not_restarted_for_a_state_folder_that_is_hidden_already(alliance):
    (alliance.folder / "states").mkdir()
    start_trying(alliance, 'open("states/later/memory")', rules='hide = ["../states"]\n')
    start_later_study(alliance, "states/later")
    wait_for((alliance.folder / "states/later/memory").exists, "the later study's state")
    assert not has_succeeded(alliance) and "starting the trainer again" not in alliance.log("a")


@CONFINED
def test_a_trainer_is_restarted_only_once_its_task_is_done(mishaps):
    mishaps.begin()
    mishaps.write("hold-a")
    goal = mishaps.allow(2)
    wait_for(lambda: mishaps.given("a"), "the task")
    start_later_study(mishaps, "later.state")
    wait_for(lambda: "waiting until the kit's other agents" in mishaps.log("later"), "the later agent")
    (mishaps.folder / "hold-a").unlink()
    mishaps.wait_for_version(goal)
    wait_for((mishaps.folder / "later.state/memory").exists, "the later study's state")
    assert not mishaps.audit("withdrew")


SAVE_AFTER_SUBMITTING = """
import os, time, wardround
for task in wardround.connect(samples=10):
    task.submit({name: array + 0.125 for name, array in task.weights.items()})
    open("saving", "w")
    while not os.path.exists("may-finish"):
        time.sleep(0.05)
    open("saved", "w")
"""


@pytest.mark.skipif(not HAS_NAMESPACES, reason="no namespaces")
def test_a_trainer_is_not_restarted_while_it_saves_a_checkpoint_after_its_task(mishaps):
    mishaps.begin()
    mishaps.end("a")
    mishaps.write("train.py", SAVE_AFTER_SUBMITTING)
    mishaps.start_agents("a")
    mishaps.advance(1)
    wait_for((mishaps.folder / "saving").exists, "the checkpoint's beginning")
    start_later_study(mishaps, "later.state")
    wait_for(lambda: "starting the trainer again" in mishaps.log("a"), "the first agent")
    mishaps.write("may-finish")
    wait_for((mishaps.folder / "later.state/memory").exists, "the later study's state")
    assert (mishaps.folder / "saved").exists()


@CONFINED
def test_an_agent_returns_to_its_own_folder_without_waiting_for_another_studys_trainer(alliance):
    """It may hold shares that its round needs."""
    start_trying(alliance, "pass")
    start_later_study(alliance, "later.state")
    wait_for((alliance.folder / "later.state/memory").exists, "the later study's state")
    alliance.processes["later"].kill()
    alliance.processes["later"].wait()
    alliance.processes["a"].send_signal(signal.SIGSTOP)
    alliance.start("third", command("site --kit a --state third.state --study later -- sleep 600"))
    wait_for(lambda: "waiting until the kit's other agents" in alliance.log("third"), "the third agent")
    alliance.start("again", command("site --kit a --state later.state --study later -- sleep 600"))
    wait_for(lambda: "trainer" in alliance.log("again"), "the agent that returns")
    assert "waiting until" not in alliance.log("again")


@CONFINED
@pytest.mark.parametrize(("state", "trainer"), [("later.state", "no-such-program"), (".", "true")])
def test_an_agent_that_cannot_start_leaves_the_other_trainers_alone(alliance, state, trainer):
    """A service would try again and again. Nor may a mistaken folder stay hidden from every trainer."""
    start_trying(alliance, "pass")
    listed = (alliance.folder / "a/state-folders.jsonl").read_text()
    assert alliance.attempt(f"site --kit a --state {state} -- {trainer}").returncode == 1
    assert (alliance.folder / "a/state-folders.jsonl").read_text() == listed


@METHODS
def test_a_trainer_cannot_pass_a_folder_of_its_own_off_as_one_that_is_hidden(alliance, under):
    """It makes the folder again that the hospital has renamed. An empty `memory` holds no secret to guess."""
    (alliance.folder / "elsewhere").mkdir()
    start_trying(alliance, 'open("elsewhere/later.state/memory")', under)
    start_later_study(alliance, "elsewhere/later.state")
    state = alliance.folder / "elsewhere/later.state"
    wait_for((state / "memory").exists, "the later study's state")
    alliance.processes["later"].kill()
    alliance.processes["later"].wait()
    shutil.copytree(state.rename(alliance.folder / "elsewhere/old.state"), state)
    alliance.start("again", command(f"site --kit a --state {state} --study later -- sleep 600"))
    wait_for(lambda: "cannot see" in alliance.log("again") or "keeps" in alliance.log("again"), "the agent")
    assert not has_succeeded(alliance)


CRASH_ONCE = 'if not os.path.exists("work/crashed"): open("work/crashed", "w"); os._exit(1)\n'


@METHODS
@pytest.mark.parametrize("fate", ["renamed", "renamed and made again", "deleted"])
def test_a_trainer_restarts_confined_after_another_studys_folder_has_gone(alliance, under, fate):
    """Its agent runs meanwhile. The trainer can crash at will, and make a folder under the old name."""
    start_trying(alliance, CRASH_ONCE + 'open("old.state/memory")', under)
    start_later_study(alliance, "later.state")
    wait_for((alliance.folder / "later.state/memory").exists, "the later study's state")
    alliance.processes["later"].kill()
    alliance.processes["later"].wait()
    wait_until_restarted(alliance)
    old = (alliance.folder / "later.state").rename(alliance.folder / "old.state")
    if fate == "deleted":
        shutil.rmtree(old)
    elif fate == "renamed and made again":
        (alliance.folder / "later.state").mkdir()
    assert not has_succeeded(alliance) and (alliance.folder / "work/crashed").exists()


@METHODS
def test_a_trainer_does_not_restart_once_a_folder_that_the_policy_hides_has_been_renamed(alliance, under):
    (alliance.folder / "private").mkdir()
    (alliance.folder / "private/secret").touch()
    start_trying(alliance, CRASH_ONCE + 'open("moved/secret")', under, rules='hide = ["../private"]\n')
    (alliance.folder / "private").rename(alliance.folder / "moved")
    (alliance.folder / "work/go").touch()
    opened = alliance.folder / "work/outcome-succeeded"
    wait_for(lambda: opened.exists() or "cannot hide" in alliance.log("a"), "the next start")
    assert not opened.exists()


@METHODS
@pytest.mark.skipif(not os.access("/proc/pressure/memory", os.R_OK), reason="this kernel has no such file")
def test_no_part_of_proc_is_taken_for_a_state_folder_that_was_renamed(alliance, under):
    """In a container the state folder may be `/state`, which lies beside `/proc`."""
    words = agent_with(alliance, TRAINER.format(attempt='    open("/proc/pressure/memory")'))
    (alliance.folder / "a/state-folders.jsonl").write_text('{"study":"old","folder":"/renamed-state"}\n')
    alliance.start("a", under + words)
    assert has_succeeded(alliance)


@CONFINED
@pytest.mark.parametrize("link", ["link", "symlink"])
def test_an_agent_refuses_a_state_folder_in_which_a_trainer_has_left_a_link(alliance, link):
    plant = f'os.mkdir("work/later"); os.{link}(os.path.abspath("work/started"), "work/later/masked-upload")'
    start_trying(alliance, plant)
    assert has_succeeded(alliance)
    start_later_study(alliance, "work/later")
    assert alliance.processes["later"].wait(TIMEOUT_S) == 1 and "is a link" in alliance.log("later")


def test_the_sites_service_cannot_read_the_kit_of_a_node_on_the_same_machine():
    """`under_systemd.py` has a trainer try it."""
    node, site = (
        (ROOT / f"deploy/systemd/wardround-{unit}.service").read_text().splitlines()
        for unit in ("node", "site")
    )
    assert "WorkingDirectory=/var/lib/wardround-node" in node and "TemporaryFileSystem=/var/lib:ro" in site


@LANDLOCK
def test_under_landlock_a_trainer_cannot_lower_its_agents_limits(alliance):
    """A limit on processor time would end the agent."""
    start_trying(
        alliance, "resource.prlimit(os.getppid(), resource.RLIMIT_CPU, (9999, 9999))", AS_THE_SERVICE
    )
    assert not has_succeeded(alliance), "it set the agent's limit on processor time"


# An access list that lets every user read: its version, and the rights of owner, group and others.
OPEN_TO_ALL = 'struct.pack("<I" + "HHi" * 3, 2, 1, 6, -1, 4, 4, -1, 32, 4, -1)'


@LANDLOCK
@pytest.mark.parametrize(
    "attempt",
    [
        'os.chmod("a/identity.key", 0o644)',
        'os.fchmod(os.open("a", os.O_RDONLY), 0o777)',
        f'os.setxattr("a/identity.key", "system.posix_acl_access", {OPEN_TO_ALL})',
    ],
    ids=["the key", "its folder", "an access list"],
)
def test_under_landlock_a_trainer_cannot_change_who_may_read_the_sites_key(alliance, attempt):
    """`chmod` reports success, so the test looks at the files."""
    start_trying(alliance, attempt, AS_THE_SERVICE)
    paths = [alliance.folder / "a", alliance.folder / "a/identity.key"]
    modes = [path.stat().st_mode for path in paths]
    has_succeeded(alliance)
    assert [path.stat().st_mode for path in paths] == modes


@LANDLOCK
@pytest.mark.parametrize(
    "attempt", ['os.truncate("a/policy.toml", 0)', 'os.open("a/policy.toml", 3 | os.O_TRUNC)']
)
def test_under_the_landlock_of_linux_5_19_a_trainer_cannot_cut_a_file_of_the_kit_short(alliance, attempt):
    start_trying(alliance, attempt, AS_THE_SERVICE + landlock_of_version(2, alliance.folder))
    assert not has_succeeded(alliance) and (alliance.folder / "a/policy.toml").read_text()


@LANDLOCK
@pytest.mark.parametrize(
    "attempt",
    [
        "os.kill(os.getpgrp(), signal.SIGKILL)",
        "signal.signal(signal.SIGUSR1, signal.SIG_IGN); os.kill(0, signal.SIGUSR1)",
        "signal.pidfd_send_signal(os.pidfd_open(os.getpgrp()), signal.SIGKILL)",
        "fcntl.fcntl(os.pipe()[0], fcntl.F_SETOWN, os.getpgrp())",
    ],
    ids=["by its id", "by its group", "by a pidfd", "by a file's signal"],
)
def test_under_the_landlock_of_linux_5_19_a_trainer_cannot_kill_the_process_that_ends_it(alliance, attempt):
    start_trying(alliance, attempt, AS_THE_SERVICE + landlock_of_version(2, alliance.folder))
    assert not has_succeeded(alliance)


@known_issue("trainer-escapes")
@LANDLOCK
def test_under_the_landlock_of_linux_5_19_a_trainer_cannot_signal_its_agent(alliance):
    under = AS_THE_SERVICE + landlock_of_version(2, alliance.folder)
    start_trying(alliance, "os.kill(os.getppid(), signal.SIGCONT)", under)
    promise(not has_succeeded(alliance), "it could as well have killed the agent")


@LANDLOCK
def test_under_landlock_a_trainer_cannot_hold_up_whoever_opens_a_file_of_the_kit(alliance):
    """Landlock lets any file be opened in mode 3. A lease on it would stop the kit's agents for 45 s."""
    attempt = 'fcntl.fcntl(os.open("a/approved-test", 3), fcntl.F_SETLEASE, fcntl.F_WRLCK)'
    start_trying(alliance, attempt, AS_THE_SERVICE)
    assert not has_succeeded(alliance)


RAISE_OOM_SCORE = """
read -r _ _ _ agent watchdog _ < /proc/self/stat
for name in self $agent $watchdog; do
    if echo 1000 > /proc/$name/oom_score_adj; then echo "raised $name"; fi
done
echo tried
sleep 600
"""


@LANDLOCK
def test_under_landlock_a_trainer_cannot_have_its_agent_killed_first_when_memory_runs_out(alliance):
    """Nor the process that cleans up after it. The agent is not root, who would own those files anyway."""
    agent_with(alliance, "")
    under = without("namespaces")
    if os.geteuid() == 0:
        for path in [alliance.folder, *alliance.folder.rglob("*")]:
            os.chown(path, NOBODY, NOBODY)
        # With this it finds the program and the test's folder, wherever they are.
        reach = "--inh-caps=+dac_override --ambient-caps=+dac_override"
        under += f"setpriv --reuid={NOBODY} --regid={NOBODY} --clear-groups {reach}".split()
    words = ["setpriv", "--inh-caps=-all", "--ambient-caps=-all", "/bin/sh", "-c", RAISE_OOM_SCORE]
    alliance.start("a", under + command("site --kit a --state a.state --") + words)
    wait_for(lambda: "tried" in alliance.log("a"), "the trainer's attempt")
    assert re.findall("raised (.*)", alliance.log("a")) == ["self"], alliance.log("a")


CONNECT = 'socket.socket(socket.AF_UNIX).connect("service.socket")'
SEND = 'socket.socketpair(type=socket.SOCK_DGRAM)[0].sendto(b"record", "service.socket")'


@METHODS
@pytest.mark.parametrize("is_old", [False, True], ids=["this kernel", "Linux 5.19"])
@pytest.mark.parametrize(
    ("kind", "attempt"),
    [(socket.SOCK_STREAM, CONNECT), (socket.SOCK_DGRAM, SEND)],
    ids=["stream", "datagram"],
)
def test_a_trainer_without_the_network_cannot_ask_a_local_service_to_act_for_it(
    alliance, monkeypatch, under, is_old, kind, attempt
):
    # The path of a Unix socket must be short.
    monkeypatch.chdir(alliance.folder)
    with socket.socket(socket.AF_UNIX, kind) as service:
        service.bind("service.socket")
        if kind == socket.SOCK_STREAM:
            service.listen()
        start_trying(alliance, attempt, under + (landlock_of_version(2, alliance.folder) if is_old else []))
        assert not has_succeeded(alliance), "it reached a Unix socket outside its confinement"


@CONFINED
def test_a_hospital_can_leave_local_services_to_a_trainer_without_the_network(alliance, monkeypatch):
    monkeypatch.chdir(alliance.folder)
    with socket.create_server("service.socket", family=socket.AF_UNIX):
        start_trying(alliance, CONNECT, rules="local_services = true\n")
        assert has_succeeded(alliance)


def test_by_default_no_trainer_runs_where_it_cannot_be_confined(alliance):
    words = agent_with(alliance, TRAINER.format(attempt='    open("a/identity.key")'))
    (alliance.folder / "a/policy.toml").unlink()
    agent = alliance.start("a", without("namespaces", "landlock") + words)
    wait_for(lambda: agent.poll() is not None or (alliance.folder / "work/started").exists(), "an outcome")
    assert agent.poll() is not None or not has_succeeded(alliance), "it ran, and opened the site's key"
