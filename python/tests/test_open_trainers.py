"""A trainer can still reach some of what its confinement is to hide. `test_escapes.py` has one more case."""

import os
import re
import socket
import textwrap

import pytest

from agent import ROOT
from alliance import Alliance, command
from cluster import wait_for
from known_issue import known_issue, promise
from old_kernel import without
from test_confinement import HAS_LANDLOCK, HAS_NAMESPACES
from test_escapes import agent_with

pytestmark = known_issue("trainer-escapes")

CONFINED = pytest.mark.skipif(not (HAS_LANDLOCK or HAS_NAMESPACES), reason="this kernel cannot confine it")
LANDLOCK = pytest.mark.skipif(not HAS_LANDLOCK, reason="no Landlock")
# As in the service. Root's capabilities would let a trainer do more.
AS_THE_SERVICE = (["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []) + without("namespaces")

TRAINER = """
import os, resource, socket, time
open("work/started", "w")
while not os.path.exists("work/go"):
    time.sleep(0.05)
try:
{attempt}
    open("work/outcome-succeeded", "w")
except OSError:
    open("work/outcome-refused", "w")
time.sleep(600)
"""


def start_trying(alliance: Alliance, attempt: str, under=()) -> list[str]:
    """Returns the agent's command, once its trainer waits for `has_succeeded`."""
    words = [*under, *agent_with(alliance, TRAINER.format(attempt=textwrap.indent(attempt, "    ")))]
    alliance.start("a", words)
    wait_for((alliance.folder / "work/started").exists, "the trainer")
    return words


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
    promise(not has_succeeded(scripted), "the next trainer opened its `memory` to read and write")


@pytest.mark.skipif(not HAS_NAMESPACES, reason="no namespaces")
def test_a_running_trainer_cannot_read_the_state_folder_of_a_later_study(alliance):
    start_trying(alliance, 'os.close(os.open("later.state/" + os.listdir("later.state")[0], os.O_RDONLY))')
    alliance.write_study(7, name="later")
    alliance.run("study sign study.toml --root root --out later.json")
    alliance.run("approve later.json --kit a")
    alliance.start("later", command("site --kit a --state later.state --study later -- sleep 600"))
    wait_for(lambda: any(alliance.folder.glob("later.state/*")), "the later study's state folder")
    promise(not has_succeeded(alliance), "it opened a file there")


def test_the_sites_service_cannot_read_the_kit_of_a_node_on_the_same_machine():
    node, site = (
        (ROOT / f"deploy/systemd/wardround-{unit}.service").read_text() for unit in ("node", "site")
    )
    [[nodes_user], [sites_user]] = (re.findall("^User=(.*)", unit, re.M) for unit in (node, site))
    is_hidden = re.search("^InaccessiblePaths=.*/var/lib/wardround-node", site, re.M)
    promise(
        nodes_user != sites_user or is_hidden, f"both run as {sites_user}, and nothing hides the cluster key"
    )


@LANDLOCK
def test_under_landlock_a_trainer_cannot_lower_its_agents_limits(alliance):
    """A limit on processor time would end the agent."""
    start_trying(
        alliance, "resource.prlimit(os.getppid(), resource.RLIMIT_CPU, (9999, 9999))", AS_THE_SERVICE
    )
    promise(not has_succeeded(alliance), "it set the agent's limit on processor time")


@LANDLOCK
def test_under_landlock_a_trainer_cannot_change_who_may_read_the_sites_key(alliance):
    start_trying(alliance, 'os.chmod("a/identity.key", 0o644)', AS_THE_SERVICE)
    promise(not has_succeeded(alliance), "it made the key readable for every user")


@CONFINED
def test_a_trainer_without_the_network_cannot_ask_a_local_service_to_act_for_it(alliance, monkeypatch):
    # The path of a Unix socket must be short.
    monkeypatch.chdir(alliance.folder)
    with socket.create_server("service.socket", family=socket.AF_UNIX):
        start_trying(alliance, 'socket.socket(socket.AF_UNIX).connect("service.socket")')
        promise(not has_succeeded(alliance), "it connected to a Unix socket outside its confinement")


def test_by_default_no_trainer_runs_where_it_cannot_be_confined(alliance):
    words = agent_with(alliance, TRAINER.format(attempt='    open("a/identity.key")'))
    (alliance.folder / "a/policy.toml").unlink()
    agent = alliance.start("a", without("namespaces", "landlock") + words)
    wait_for(lambda: agent.poll() is not None or (alliance.folder / "work/started").exists(), "an outcome")
    promise(agent.poll() is not None or not has_succeeded(alliance), "it ran, and opened the site's key")
