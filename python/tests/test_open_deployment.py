"""Open bugs in the documented deployment. `journal/bug-NAME.md` has the cause of each."""

import fcntl
import os
import subprocess
import sys

import numpy as np
import pytest

import study
import wardround
from agent import ROOT
from alliance import SITES, SMALLEST_STUDY, command, free_port
from cluster import wait_for
from known_issue import known_issue, promise
from middleboxes import tool
from mishaps import within

NOBODY = 65534


@known_issue("deployment-fails")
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
    assert not mishaps.has_exited("a") or "several studies" in mishaps.log("a")
    promise(not mishaps.has_exited("a"), "it exits, because it has approved several studies")


@known_issue("deployment-fails")
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write into another user's kit")
def test_a_command_that_root_runs_leaves_the_kit_readable_for_the_service(mishaps):
    """`doctor` writes a renewed certificate as `enrol accept` writes this one."""
    mishaps.admit("a")
    kit = mishaps.folder / "a"
    for path in [kit, *kit.iterdir()]:
        os.chown(path, NOBODY, NOBODY)
    mishaps.run("enrol accept a.admission --kit a")
    taken = [path.name for path in kit.iterdir() if path.stat().st_uid != NOBODY]
    promise(not taken, f"only root can read {taken}")


@known_issue("deployment-fails")
def test_the_proxy_starts_although_one_nodes_name_does_not_resolve():
    # The C library asks no resolver about a name that begins with a dash.
    nodes = {"NODE_1": "127.0.0.1:7001", "NODE_2": "127.0.0.1:7002", "NODE_3": "-gone.invalid:7003"}
    environment = os.environ | nodes | {"LISTEN": f"127.0.0.1:{free_port()}"}
    words = [tool("haproxy"), "-c", "-f", ROOT / "deploy/haproxy.cfg"]
    run = subprocess.run(words, env=environment, capture_output=True, text=True)
    assert run.returncode == 0 or "could not resolve" in run.stderr, run.stderr
    promise(run.returncode == 0, run.stderr)


@known_issue("series-stalls")
def test_agents_for_a_series_work_for_the_run_that_was_started(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    for run in (1, 2):
        wardround.save_model({"w": np.full(4, run, np.float32)}, mishaps.folder / f"first-{run}.safetensors")
    study.write(mishaps.folder, SMALLEST_STUDY | {"runs": 2, "model": "first-{run}.safetensors"})
    mishaps.run("study sign study.toml --root root --out charter.json")
    mishaps.operate("study start study.toml --charter charter.json --run 2")
    mishaps.start_agents(*SITES, options="--study test")
    wait_for(lambda: all("the trainer is ready" in mishaps.log(site) for site in SITES), "the agents")
    promise(
        within(10, lambda: mishaps.status()["sites_online"]), "they wait for run 1, which was not started"
    )


@known_issue("agent-blocks-on-its-log")
def test_an_agent_goes_on_while_nobody_reads_its_log(mishaps):
    mishaps.begin()
    mishaps.end("a")
    unread, log = os.pipe()
    mishaps.callback(os.close, unread)
    mishaps.callback(os.close, log)
    os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
    # The trainer's own output goes elsewhere, so that only the agent meets the full pipe.
    trainer = ["sh", "-c", f"exec {sys.executable} train.py >/dev/null 2>&1"]
    words, streams = [*command("site --kit a --state a.state --"), *trainer], {"stdout": log, "stderr": log}
    agent = subprocess.Popen(words, cwd=mishaps.folder, env=os.environ | {"SITE": "a"}, **streams)
    mishaps.callback(agent.wait)
    mishaps.callback(agent.kill)
    goal = mishaps.allow(1)
    has_gone_on = within(10, lambda: mishaps.status()["version"] == goal)
    assert agent.poll() is None
    promise(has_gone_on, "it waits to write a line, and sends no update")
