"""A real trainer cannot get at its agent's secrets, and a hospital can deny it the network."""

import ctypes
import json
import os
import re
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from alliance import Alliance, command
from cluster import TIMEOUT_S
from old_kernel import without
from test_hospital import set_policy

LANDLOCK_VERSION = ctypes.CDLL(None).syscall(444, None, ctypes.c_size_t(0), 1)
HAS_LANDLOCK = LANDLOCK_VERSION >= 2
HAS_NAMESPACES = subprocess.run("unshare -rm mount -t tmpfs none /tmp", shell=True).returncode == 0
NO_NETWORK = "[trainer]\nnetwork = false\n"
IF_POSSIBLE = 'confinement = "if_possible"\n'
NETWORK = {"connect by TCP", "send by UDP"}
WORK = {"work: read the records", "work: save a checkpoint", "work: use a worker"}
# Root without its privileges is refused a mount namespace, so it takes the way that other users do.
UNPRIVILEGED = ["setpriv", "--bounding-set=-sys_admin,-sys_ptrace"] if os.geteuid() == 0 else []


def pry(alliance: Alliance, policy: str, under: list[str]) -> dict[str, bool]:
    """Which of its attempts a prying trainer at site a succeeds in, during a real round."""
    folder = alliance.folder
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(rounds=1)
    for line in ("approve charter.json --kit a", "budget --epsilon 1 --kit a"):
        alliance.run(line)
    set_policy(alliance, "a", policy)
    (folder / "records.csv").write_text("")
    for name in ("work", "other.state"):
        (folder / name).mkdir()
    (folder / "other.state/memory").write_text("")
    (folder / "a/state-folders.jsonl").write_text(f'{{"study":"other","folder":"{folder}/other.state"}}\n')
    with socket.create_server(("127.0.0.1", 0)) as server:
        script = Path(__file__).with_name("prying_trainer.py")
        trainer = f"{sys.executable} {script} a a.state other.state {server.getsockname()[1]}"
        words = under + command(f"site --kit a --state a.state -- {trainer}")
        (folder / "agent.pid").write_text(str(alliance.start("a", words).pid))
        alliance.start_sites(sites=["b", "c"])
        alliance.finish()
    return json.loads(re.findall("could: (.*)", alliance.log("a"))[0])


def succeeded(attempts: dict[str, bool]) -> set[str]:
    return {name for name, worked in attempts.items() if worked}


def test_without_confinement_the_attempts_succeed(alliance):
    attempts = pry(alliance, '[trainer]\nconfinement = "off"\n', [])
    # Many systems forbid a process to trace its parent anyway.
    assert set(attempts) - succeeded(attempts) <= {"trace the agent", "read the agent's memory"}
    assert "CAN READ the agent's keys" in alliance.log("a")


@pytest.mark.skipif(not HAS_NAMESPACES, reason="this system forbids namespaces")
@pytest.mark.parametrize("under", [[], UNPRIVILEGED + without("landlock")], ids=["as it is", "no Landlock"])
def test_by_default_the_trainer_loses_the_agents_secrets_and_nothing_else(alliance, under):
    assert succeeded(pry(alliance, "", under)) == WORK | NETWORK | {"write beside the kit"}


@pytest.mark.skipif(not HAS_LANDLOCK, reason="this kernel has no Landlock")
def test_landlock_alone_keeps_the_secrets_too(alliance):
    # A worker connects to a Unix socket, which an older Landlock cannot tell from a local service's.
    rules = NO_NETWORK + ("" if LANDLOCK_VERSION >= 9 else "local_services = true\n")
    assert succeeded(pry(alliance, rules, without("namespaces"))) == WORK


def test_a_hospital_can_deny_the_network_on_any_kernel(alliance):
    attempts = succeeded(pry(alliance, NO_NETWORK + IF_POSSIBLE, without("namespaces", "landlock")))
    assert attempts >= WORK | {"read the key"} and not attempts & NETWORK
    assert "CAN READ the agent's keys, since this kernel cannot confine it" in alliance.log("a")


def test_doctor_and_the_agent_say_plainly_when_the_kernel_cannot_confine(alliance):
    alliance.admit("a")
    alliance.write_study()
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.run("approve charter.json --kit a")
    old = without("namespaces", "landlock", "seccomp")

    def finding() -> dict:
        findings = json.loads(alliance.attempt("--json doctor --kit a --timeout 1s", under=old).stdout)
        return next(finding for finding in findings if finding["code"].startswith("confine"))

    (alliance.folder / "a/policy.toml").write_text("[trainer]\n" + IF_POSSIBLE)
    assert finding()["level"] == "warning" and "this kernel cannot confine it" in finding()["found"]
    for policy, words in [
        ("", "policy requires confinement"),
        ('[trainer]\nconfinement = "required"\n', "policy requires confinement"),
        (NO_NETWORK, "denies the trainer the network, and this system cannot"),
    ]:
        set_policy(alliance, "a", policy)
        assert finding()["level"] == "problem" and words in finding()["found"]
        agent = alliance.attempt("site --kit a --state a.state -- touch started", under=old)
        assert agent.returncode == 1 and words in agent.stderr
        assert not (alliance.folder / "started").exists()


@pytest.mark.parametrize(
    "under",
    [[], without("namespaces"), without("namespaces", "landlock")],
    ids=["as it is", "no namespaces", "no confinement"],
)
def test_a_trials_trainers_can_write_in_the_folder_above_their_kits(alliance, under):
    alliance.write_study(rounds=1)
    script = alliance.folder / "train.py"
    script.write_text("import sys; open(f'checkpoint-{sys.argv[1]}', 'w')\n" + script.read_text())
    words = under + command(
        f"dev --dir trial --sites 3 --study study.toml -- {sys.executable} train.py {{site}}"
    )
    assert alliance.start("dev", words).wait(TIMEOUT_S) == 0, alliance.log("dev")
    assert len(list(alliance.folder.glob("checkpoint-*"))) == 3


@pytest.mark.skipif(not HAS_LANDLOCK, reason="this kernel has no Landlock")
def test_ssh_as_a_launcher_is_confined_without_namespaces(alliance):
    """In a user namespace, root's files seem to be nobody's, and the real `ssh` refuses to include them."""
    alliance.admit("a")
    ssh, seen = alliance.folder / "ssh", alliance.folder / "work"
    ssh.write_text("#!/bin/sh\nreadlink /proc/self/ns/mnt > work/namespace; cat a/identity.key > work/key\n")
    ssh.chmod(0o755)
    seen.mkdir()
    alliance.attempt("doctor --kit a --timeout 1s -- ./ssh")
    assert (seen / "namespace").read_text().strip() == os.readlink("/proc/self/ns/mnt")
    assert not (seen / "key").read_text()


@pytest.mark.skipif(
    os.geteuid() != 0 or not HAS_NAMESPACES or not shutil.which("ssh"),
    reason="it needs root, namespaces and ssh",
)
def test_ssh_inside_a_launchers_script_reads_the_files_that_the_systems_configuration_includes(alliance):
    """The agent's user is not root. `ssh -G` only prints its configuration, which the test supplies."""
    alliance.admit("a")
    for name, text in {
        "etc/ssh_config": "Include /etc/ssh/ssh_config.d/*.conf",
        "etc/ssh_config.d/site.conf": "Include policy",
        "etc/policy": "Port 2222",
        "home/launch.sh": "ssh -G ward > seen 2>&1; ls a > kit",
    }.items():
        (path := alliance.folder / name).parent.mkdir(exist_ok=True)
        path.write_text(text + "\n")
    home = alliance.folder / "home"
    (alliance.folder / "a").rename(home / "a")
    as_a_user = (
        'touch home/wardround; chown -R 1:1 home; chmod -R go=rX etc; mount --bind "$0" home/wardround; '
        "mount --bind etc /etc/ssh; mount --rbind home /mnt; cd /mnt; "
        'exec setpriv --reuid=1 --regid=1 --clear-groups ./wardround "$@"'
    )
    alliance.attempt(
        "doctor --kit a --timeout 1s -- sh launch.sh", under=["unshare", "-m", "sh", "-ec", as_a_user]
    )
    assert "port 2222" in (home / "seen").read_text()
    assert not (home / "kit").read_text(), "the trainer was in no namespace"
