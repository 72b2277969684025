"""Steps of the documented deployment that need no systemd. `under_systemd.py` has the others."""

import contextlib
import fcntl
import json
import os
import re
import shutil
import signal
import subprocess
import sys

import numpy as np
import pytest

import study
import wardround
from agent import ROOT
from alliance import SITES, SMALLEST_STUDY, command, free_port
from cluster import TIMEOUT_S, wait_for
from middleboxes import tool
from mishaps import TRAINER, Mishaps

NOBODY = 65534
AS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="only root can write into another user's kit")


def test_an_agent_restarts_as_the_service_starts_it_after_a_second_study_was_approved(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    mishaps.end("a")
    mishaps.write_study(name="second", parameters=7)
    mishaps.run("study sign study.toml --root root --out second.json")
    mishaps.run("approve second.json --kit a")
    mishaps.start_agents("a")
    goal = mishaps.allow(1)
    wait_for(lambda: mishaps.has_exited("a") or mishaps.status()["version"] == goal, "an outcome")
    assert not mishaps.has_exited("a"), "it exits, because it has approved several studies"


@AS_ROOT
def test_a_command_that_root_runs_leaves_the_kit_readable_for_the_service(mishaps):
    """`doctor` writes a renewed certificate as `enrol accept` writes this one."""
    mishaps.admit("a")
    kit = mishaps.folder / "a"
    for path in [kit, *kit.iterdir()]:
        os.chown(path, NOBODY, NOBODY)
    mishaps.run("enrol accept a.admission --kit a")
    mishaps.run("budget --epsilon 1 --kit a")
    taken = [path.name for path in kit.iterdir() if path.stat().st_uid != NOBODY]
    assert not taken, f"only root can read {taken}"


@AS_ROOT
@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_root_does_not_write_through_a_link_that_a_kits_owner_has_planted(mishaps, link):
    mishaps.admit("a")
    mishaps.write("roots-file", "a line without an end")
    os.chown(mishaps.folder / "a", NOBODY, NOBODY)
    link(mishaps.folder / "roots-file", mishaps.folder / "a/budget-records.jsonl")
    run = mishaps.attempt("budget --epsilon 1 --kit a")
    assert (mishaps.folder / "roots-file").read_text() == "a line without an end"
    assert run.returncode == 1 and "is a link" in run.stderr


@AS_ROOT
def test_a_doctor_that_root_runs_leaves_no_state_folder_that_the_service_cannot_use(mishaps):
    mishaps.admit("a")
    os.chown(mishaps.folder / "a", NOBODY, NOBODY)
    assert "disk_ok" in mishaps.attempt("--json doctor --kit a --state new/state --timeout 1s").stdout
    assert not (mishaps.folder / "new").exists()


@AS_ROOT
def test_root_does_not_give_the_alliances_key_to_whoever_made_its_folder(mishaps):
    (mishaps.folder / "planted").mkdir()
    os.chown(mishaps.folder / "planted", NOBODY, NOBODY)
    mishaps.run("alliance create --root planted --node https://127.0.0.1:7001")
    assert {path.stat().st_uid for path in (mishaps.folder / "planted").iterdir()} == {0}


def test_the_proxy_starts_although_one_nodes_name_does_not_resolve():
    # The C library asks no resolver about a name that begins with a dash.
    nodes = {"NODE_1": "127.0.0.1:7001", "NODE_2": "127.0.0.1:7002", "NODE_3": "-gone.invalid:7003"}
    environment = os.environ | nodes | {"LISTEN": f"127.0.0.1:{free_port()}"}
    words = [tool("haproxy"), "-c", "-f", ROOT / "deploy/haproxy.cfg"]
    run = subprocess.run(words, env=environment, capture_output=True, text=True)
    assert run.returncode == 0, run.stderr


def test_the_service_lets_a_trainer_list_the_network_interfaces():
    """Gloo and NCCL do that through netlink before they join their ranks."""
    unit = (ROOT / "deploy/systemd/wardround-site.service").read_text().splitlines()
    (families,) = [line for line in unit if line.startswith("RestrictAddressFamilies=")]
    assert "AF_NETLINK" in families.split()


def sign_series(mishaps: Mishaps, runs: int, **changes) -> None:
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    for run in range(1, runs + 1):
        wardround.save_model({"w": np.full(4, run, np.float32)}, mishaps.folder / f"first-{run}.safetensors")
    study.write(mishaps.folder, SMALLEST_STUDY | {"runs": runs, "model": "first-{run}.safetensors"} | changes)
    mishaps.run("study sign study.toml --root root --out charter.json")


def start_run(mishaps: Mishaps, run: int) -> None:
    mishaps.operate(f"study start study.toml --charter charter.json --run {run}")


def wait_for_end(mishaps: Mishaps, run: int) -> None:
    wait_for(lambda: mishaps.operate(f"status --study test-{run}")["finished"], f"the end of run {run}")


def test_agents_for_a_series_work_for_the_run_that_was_started(mishaps):
    sign_series(mishaps, 3)
    start_run(mishaps, 2)
    mishaps.start_agents(*SITES, options="--study test")
    wait_for_end(mishaps, 2)
    wait_for(lambda: all("study=test-1" in mishaps.log(site) for site in SITES), "the agents to await run 1")
    for run in (3, 1):
        start_run(mishaps, run)
        wait_for_end(mishaps, run)
    assert [mishaps.processes[site].wait(TIMEOUT_S) for site in SITES] == [0, 0, 0]


def test_the_agent_for_a_series_leaves_a_run_to_the_agent_that_it_has(mishaps):
    sign_series(mishaps, 3)
    mishaps.run("approve charter.json --kit a")
    agent = f"site --kit a --state {{}} --study {{}} -- {sys.executable} train.py"
    mishaps.start("own", command(agent.format("own.state", "test-1")), SITE="a")
    wait_for(lambda: "the trainer is ready" in mishaps.log("own"), "the run's own agent")
    mishaps.start("series", command(agent.format("series.state", "test")), SITE="a")
    wait_for(lambda: "the trainer is ready" in mishaps.log("series"), "the series' agent")
    assert "study=test-2" in mishaps.log("series") and "study=test-1" not in mishaps.log("series")
    assert "another agent of this kit" in mishaps.attempt(agent.format("third.state", "test-1")).stderr


@pytest.mark.parametrize("owners_study", ["test", "test-1"])
def test_so_it_does_if_it_comes_up_first_after_a_reboot(mishaps, owners_study):
    sign_series(mishaps, 2, rounds=10_000)
    start_run(mishaps, 1)
    mishaps.start_agents(*SITES, options=f"--study {owners_study}")
    wait_for(lambda: mishaps.given("a"), "the first round")
    mishaps.end("a")
    agent = f"site --kit a --state second.state --study test -- {sys.executable} train.py"
    mishaps.start("second", command(agent), SITE="a")
    wait_for(lambda: "the trainer is ready" in mishaps.log("second"), "the second agent")
    assert "study=test-2" in mishaps.log("second") and not (mishaps.folder / "second.state/test-1").exists()

    mishaps.end("second")
    state = "a.state/test-1" if owners_study == "test" else "a.state"
    (mishaps.folder / state).rename(mishaps.folder / "second.state/test-1")
    mishaps.start("moved", command(agent), SITE="a")
    wait_for(lambda: mishaps.given("moved"), "a round with the folder that was moved")


@pytest.mark.parametrize("idle_run", [1, 2])
def test_the_second_of_two_agents_for_a_series_returns_to_its_own_run(mishaps, idle_run):
    """Two runs go side by side. Hospital a stops both its agents, and starts only that of run 2."""
    sign_series(mishaps, 2, rounds=10_000)
    agent = f"site --kit {{}} --state {{}} --study test -- {sys.executable} train.py"
    for run in (1, 2):
        start_run(mishaps, run)
        mishaps.operate(f"study pause --study test-{run} --at-version {int(run != idle_run)}")
        for site in SITES:
            name = f"{site}{run}"
            mishaps.run(f"approve charter.json --kit {site}")
            mishaps.start(name, command(agent.format(site, name)), SITE=site)
            wait_for(lambda name=name: "the trainer is ready" in mishaps.log(name), "the agent")
        wait_for(lambda run=run: run == idle_run or mishaps.given(f"a{run}"), "the first round")
    mishaps.end("a1", "a2")
    mishaps.start("again", command(agent.format("a", "a2")), SITE="a")
    wait_for(lambda: "the trainer is ready" in mishaps.log("again"), "the restarted agent")
    assert "study=test-2" in mishaps.log("again") and "study=test-1" not in mishaps.log("again")


def test_a_hospital_that_once_had_a_second_agent_takes_the_runs_in_the_order_of_the_others(mishaps):
    sign_series(mishaps, 3, max_rounds=3)
    mishaps.run("approve charter.json --kit c")
    spare = f"site --kit c --state spare --study test-3 -- {sys.executable} train.py"
    mishaps.start("spare", command(spare), SITE="c")
    wait_for(lambda: "the trainer is ready" in mishaps.log("spare"), "the second agent")
    mishaps.end("spare")
    shutil.rmtree(mishaps.folder / "spare")
    for run in 1, 2, 3:
        start_run(mishaps, run)
    mishaps.operate("study pause --study test-2 --at-version 1")
    mishaps.start_agents(*SITES, options="--study test")
    wait_for(lambda: mishaps.operate("status --study test-2")["version"], "a version of run 2")
    path = mishaps.folder / "study.toml"
    path.write_text(re.sub(r'(?m)^("?rounds"? = )2', r"\g<1>3", path.read_text()))
    mishaps.operate("study amend study.toml --run 1")
    mishaps.operate("study resume --study test-2")

    def runs_taken() -> list[str]:
        return re.findall(r"the trainer is ready.* study=test-(\d)", mishaps.log("c"))

    wait_for(lambda: len(runs_taken()) >= 3, "the end of run 2")
    assert runs_taken()[:3] == ["1", "2", "3"]
    wait_for_end(mishaps, 3)
    wait_for_end(mishaps, 1)


@pytest.mark.parametrize("fate", ["in a read-only kit", "moved", "lost"])
def test_an_agent_that_takes_a_run_without_its_folder_does_not_reset_its_local_tensors(mishaps, fate):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    for run in 1, 2:
        first = {"w": np.full(4, run, np.float32), "own": np.zeros(1, np.float32)}
        wardround.save_model(first, mishaps.folder / f"first-{run}.safetensors")
    terms = {"runs": 2, "model": "first-{run}.safetensors", "local": ["own"], "rounds": 10}
    study.write(mishaps.folder, SMALLEST_STUDY | terms)
    mishaps.run("study sign study.toml --root root --out charter.json")
    if fate == "in a read-only kit":
        # No agent can write through this link, as none can write to a read-only kit.
        (mishaps.folder / "a/state-folders.jsonl").symlink_to("nowhere/list")
    start_run(mishaps, 1)
    mishaps.operate("study pause")
    mishaps.start_agents(*SITES, options="--study test")
    mishaps.advance(1)
    mishaps.end("a")
    if fate == "moved":
        (mishaps.folder / "a.state").rename(mishaps.folder / "moved")
    elif fate == "lost":
        shutil.rmtree(mishaps.folder / "a.state")
    agent = f"site --kit a --state other.state --study test -- {sys.executable} train.py"
    mishaps.start("other", command(agent), SITE="a")
    mishaps.allow(1)
    wait_for(lambda: mishaps.given("other") or mishaps.status()["lack_local_tensors"], "the other agent")
    assert not mishaps.given("other") and mishaps.status()["version"] == 1


def test_the_agent_for_a_series_leaves_a_run_whose_start_a_restore_has_taken_back(mishaps):
    sign_series(mishaps, 2)
    mishaps.operate("cluster backup backup")
    start_run(mishaps, 1)
    mishaps.start_agents("a", options="--study test")
    wait_for(lambda: "study=test-1" in mishaps.log("a"), "the agent to take run 1")
    mishaps.restore()
    start_run(mishaps, 2)
    wait_for(lambda: "study=test-2" in mishaps.log("a"), "the agent to take run 2")


def test_a_rebooted_agent_returns_to_the_run_under_way_and_an_extended_run_comes_after_it(mishaps):
    sign_series(mishaps, 2, max_rounds=3)
    # The list of ended runs is never written through a link that a trainer has left for it.
    (mishaps.folder / "a.state").mkdir()
    (mishaps.folder / "a.state/ended-runs.json").symlink_to("../a/identity.key")
    start_run(mishaps, 1)
    mishaps.start_agents(*SITES, options="--study test")
    wait_for(lambda: all("study=test-2" in mishaps.log(site) for site in SITES), "the end of run 1")
    mishaps.write("hold-c")
    start_run(mishaps, 2)
    wait_for(lambda: len(mishaps.given("c")) > 2, "a round of run 2")
    path = mishaps.folder / "study.toml"
    path.write_text(re.sub(r'(?m)^("?rounds"? = )2', r"\g<1>3", path.read_text()))
    mishaps.operate("study amend study.toml --run 1")
    mishaps.end("a")
    (mishaps.folder / "a.log").unlink()
    mishaps.start_agents("a", options="--study test")
    assert wait_for(lambda: re.search(r"study=(test-\d)", mishaps.log("a")), "its trainer")[1] == "test-2"
    (mishaps.folder / "hold-c").unlink()
    wait_for(lambda: mishaps.operate("status --study test-1")["version"] == 3, "the rest of run 1")


@pytest.mark.parametrize("absence", ["stopped", "frozen"])
def test_a_hospital_that_missed_a_runs_end_and_extension_joins_the_others_in_the_next(mishaps, absence):
    sign_series(mishaps, 2, max_rounds=3)
    mishaps.write("hold-c")
    start_run(mishaps, 1)
    mishaps.start_agents(*SITES, options="--study test")
    wait_for(lambda: mishaps.given("c"), "a round of run 1")
    if absence == "stopped":
        mishaps.end("c")
    else:
        mishaps.processes["c"].send_signal(signal.SIGSTOP)
        # The answer to its last poll must not tell it of the end.
        mishaps.operate("study abort-round 1 --study test-1")
    mishaps.operate("study stop --now --study test-1")
    start_run(mishaps, 2)
    wait_for(lambda: mishaps.operate("status --study test-2")["sites_online"] == 2, "two sites in run 2")
    path = mishaps.folder / "study.toml"
    path.write_text(re.sub(r'(?m)^("?rounds"? = )2', r"\g<1>3", path.read_text()))
    mishaps.operate("study amend study.toml --run 1")
    (mishaps.folder / "hold-c").unlink()
    if absence == "stopped":
        mishaps.start_agents("c", options="--study test")
    else:
        mishaps.processes["c"].send_signal(signal.SIGCONT)
    wait_for_end(mishaps, 2)
    wait_for_end(mishaps, 1)


def test_a_torn_line_in_the_list_of_state_folders_swallows_no_later_one(mishaps):
    sign_series(mishaps, 1)
    mishaps.write("a/state-folders.jsonl", '{"study":"old","fol')
    mishaps.start_agents("a")
    wait_for(lambda: "the trainer is ready" in mishaps.log("a"), "the agent")
    last = (mishaps.folder / "a/state-folders.jsonl").read_text().splitlines()[-1]
    assert json.loads(last)["study"] == "test-1"


def test_agents_for_a_series_agree_on_a_run_although_they_have_seen_different_runs_start(mishaps):
    sign_series(mishaps, 2)
    start_run(mishaps, 2)
    mishaps.start_agents("a", options="--study test")
    wait_for(lambda: "study=test-2" in mishaps.log("a"), "the first agent")
    start_run(mishaps, 1)
    mishaps.start_agents("b", "c", options="--study test")
    wait_for_end(mishaps, 2)
    wait_for_end(mishaps, 1)


def test_a_hospital_that_withdraws_from_one_run_still_works_for_the_later_ones(mishaps):
    sign_series(mishaps, 3)
    mishaps.write("hold-a")
    start_run(mishaps, 1)
    mishaps.start_agents(*SITES, options="--study test")
    wait_for(lambda: mishaps.given("a"), "the first round")
    mishaps.run("approve --withdraw test-2 --kit a")
    (mishaps.folder / "hold-a").unlink()
    start_run(mishaps, 3)
    wait_for_end(mishaps, 3)
    assert mishaps.processes["a"].wait(TIMEOUT_S) == 0


@pytest.mark.parametrize("stream", ["stderr", "stdout"])
def test_an_agent_and_its_trainer_go_on_while_nobody_reads_their_log(mishaps, stream):
    """The trainer prints a line for each task. In a container, standard output has a pipe of its own."""
    mishaps.begin()
    mishaps.end("a")
    mishaps.write("train.py", TRAINER.replace("sys.stderr", f"sys.{stream}"))
    unread, log = os.pipe()
    mishaps.callback(os.close, unread)
    mishaps.callback(os.close, log)
    os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
    words = command(f"site --kit a --state a.state -- {sys.executable} train.py")
    environment = os.environ | {"SITE": "a"}
    errors = log if stream == "stderr" else subprocess.DEVNULL
    agent = subprocess.Popen(words, cwd=mishaps.folder, env=environment, stdout=log, stderr=errors)
    mishaps.callback(agent.wait)
    mishaps.callback(agent.kill)
    mishaps.advance(1)
    os.set_blocking(unread, False)
    received = bytearray()

    def has_trainers_line() -> bool:
        with contextlib.suppress(BlockingIOError):
            received.extend(os.read(unread, 1 << 20))
        return b"given version" in received

    wait_for(has_trainers_line, "the lines that were held back")


def test_an_agent_that_fails_exits_although_nobody_reads_its_log(tmp_path):
    """Otherwise nothing would restart it, or report that it has stopped."""
    unread, log = os.pipe()
    with open(unread), open(log, "w"):
        os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
        words = command("site --kit missing --state state -- true")
        assert subprocess.run(words, cwd=tmp_path, stderr=log, timeout=TIMEOUT_S).returncode == 1
