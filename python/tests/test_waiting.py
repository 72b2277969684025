"""When a cluster waits for an operator, `wardround status` says so, and its advice works."""

import json
import os
import signal
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest

import study
import wardround
from alliance import SMALLEST_STUDY, command
from cluster import Cluster, wait_for
from mishaps import lose_memory


def start(folder, replicas: int) -> Cluster:
    wardround.save_model({"w": np.ones(4, np.float32)}, folder / SMALLEST_STUDY["model"])
    study.write(folder, SMALLEST_STUDY)
    return Cluster(folder, folder / "study.toml", sites=3, replicas=replicas)


def status(cluster: Cluster, options: str = "") -> subprocess.CompletedProcess:
    line = f"status --kit {cluster.folder / 'cluster/operator'} --timeout 1s {options}"
    return subprocess.run(command(line), capture_output=True, text=True)


def report(cluster: Cluster, options: str = "") -> dict:
    return json.loads(status(cluster, f"--json {options}").stdout or "{}")


def is_down(cluster: Cluster, node: int) -> bool:
    url = urlsplit(cluster.replica(node)["url"])
    with socket.socket() as probe:
        return probe.connect_ex((url.hostname, url.port)) != 0


def kill(cluster: Cluster, nodes: list[int]) -> None:
    for node in nodes:
        os.kill(cluster.replica(node)["pid"], signal.SIGKILL)
    wait_for(lambda: all(is_down(cluster, node) for node in nodes), "the nodes to stop")


def restart(cluster: Cluster, nodes: list[int], *options: str) -> None:
    """As after a loss of power."""
    kill(cluster, nodes)
    for node in nodes:
        line = cluster.replica(node)["command"]
        lose_memory(Path(line[line.index("--data") + 1]))
        cluster.replica(node)["command"] += options
        cluster.restart_replica(node)


def wait_until_led(cluster: Cluster, nodes) -> None:
    for node in nodes:
        wait_for(lambda node=node: report(cluster, f"--replica {node}").get("leader"), "a leader")


@pytest.mark.parametrize(
    ("replicas", "gone", "restarted"),
    [
        (3, [3], [2]),
        (3, [3], [1, 2]),
        (5, [5], [3, 4]),
        (5, [4, 5], [3]),
        (5, [5], [1, 2, 3, 4]),
    ],
)
def test_status_names_who_waits_for_whom_and_trusting_their_disks_ends_the_wait(
    tmp_path, replicas, gone, restarted
):
    with start(tmp_path, replicas) as cluster:
        running = [node for node in range(1, replicas + 1) if node not in gone]
        wait_until_led(cluster, running + gone)
        assert report(cluster)["waits_for_operator"] is None
        kill(cluster, gone)
        restart(cluster, restarted)

        def waits_as_expected() -> bool:
            waiting = report(cluster).get("waits_for_operator") or {}
            return (waiting.get("restarted"), waiting.get("silent")) == (restarted, gone)

        wait_for(waits_as_expected, "status to say who waits")
        text = status(cluster)
        assert "waits for an operator" in text.stdout
        assert f"Start or reconnect node {gone[0]}" in text.stdout
        assert f"node {restarted[-1]} once with --trust-disk" in text.stdout
        # With every node waiting there is no study to show, and a script must not take that for success.
        assert (text.returncode == 0) == (running != restarted)

        restart(cluster, restarted, "--trust-disk")
        wait_until_led(cluster, running)
        cluster.steer("pause")
        assert report(cluster)["waits_for_operator"] is None


def test_five_replicas_with_one_gone_survive_restarts_one_at_a_time(tmp_path):
    with start(tmp_path, 5) as cluster:
        wait_until_led(cluster, [1, 2, 3, 4, 5])
        kill(cluster, [5])
        for node in (3, 4):
            restart(cluster, [node])
            wait_until_led(cluster, [node])


def test_the_wait_ends_by_itself_when_the_silent_replica_returns(tmp_path):
    with start(tmp_path, 3) as cluster:
        wait_until_led(cluster, [1, 2, 3])
        kill(cluster, [3])
        restart(cluster, [2])
        wait_for(lambda: report(cluster).get("waits_for_operator"), "status to say so")
        cluster.restart_replica(3)
        wait_until_led(cluster, [1, 2, 3])


@pytest.mark.parametrize("ending", ["crash", "clean_stop", "reboot"])
def test_two_replicas_of_three_need_no_operator_after_one_of_them_restarts(mishaps, ending):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-3")
    for site, node in [("a", 2), ("b", 1)]:
        mishaps.enrol_sites([site])
        mishaps.end(f"node-{node}", by=signal.SIGKILL if ending == "crash" else signal.SIGTERM)
        if ending == "reboot":
            lose_memory(mishaps.folder / f"data-{node}")
        mishaps.start_node(node)
        wait_for(lambda node=node: mishaps.ask_afresh(node, "roster list"), "a leader")
    mishaps.enrol_sites(["c"])
