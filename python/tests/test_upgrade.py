"""A rolling upgrade, a roll back and a second upgrade, as in docs/upgrading.md, while a study runs.

`make upgrade-test` names two programs in WARDROUND_OLD and WARDROUND_NEW. Without them, one build plays both
releases: as the new one, it claims one more protocol and one more format.
"""

import os
import shlex
import shutil
import subprocess

import pytest

import plain_trainer
import releases
from alliance import NODES, SITES, Alliance
from cluster import TIMEOUT_S

OLD = [os.environ.get("WARDROUND_OLD") or os.environ["WARDROUND"]]
NEW = [os.environ.get("WARDROUND_NEW")]
if NEW == [None]:
    NEW = ["env", "WARDROUND_PRETEND_NEXT_RELEASE=1", os.environ["WARDROUND"]]


class Upgrade(Alliance):
    """Each process runs the program that it was last given. So does the operator's command."""

    operator = OLD
    given_up: frozenset[int] = frozenset()
    """The rounds from which a site withdrew because its agent was restarted."""

    def attempt(self, line: str, check=False, program=None) -> subprocess.CompletedProcess:
        words = [*(program or self.operator), *shlex.split(line)]
        run = subprocess.run(words, cwd=self.folder, capture_output=True, text=True, timeout=2 * TIMEOUT_S)
        assert run.returncode == 0 or not check, f"`{line}` failed: {run.stderr}"
        return run

    def run_node(self, node: int, program: list[str]) -> None:
        self.start(f"node-{node}", [*program, *node_line(node).split()])

    def stop(self, name: str) -> None:
        assert self.processes[name].poll() is None, self.log(name)
        self.processes[name].terminate()
        self.processes[name].wait(TIMEOUT_S)

    def change_node(self, node: int, program: list[str], wipe=False) -> None:
        self.stop(f"node-{node}")
        if wipe:
            shutil.rmtree(self.folder / f"data-{node}")
        self.run_node(node, program)
        self.operate("cluster wait")
        self.goes_on()

    def change_site(self, site: str, program: list[str]) -> None:
        """An agent that restarts before it has masked withdraws, and each round here needs every site."""
        before = len(self.audit("withdrew"))
        self.stop(f"test-{site}")
        releases.start_site(self, "test", site, program)
        self.goes_on()
        withdrawals = self.audit("withdrew")[before:]
        assert [(line["site"], line["cause"]) for line in withdrawals] in ([], [(site, "update_lost")])
        self.given_up |= {line["round"] for line in withdrawals}

    def goes_on(self) -> None:
        """Waits for a whole round. It needs every site."""
        self.wait_for_version(self.operate("status")["version"] + 2)

    def fails(self, line: str, program: list[str], saying: str) -> None:
        run = self.attempt(line, program=program)
        assert run.returncode == 1 and saying in run.stderr, run


def node_line(node: int) -> str:
    return f"node --kit node-{node} --data data-{node}"


@pytest.fixture
def cluster(tmp_path):
    with Upgrade(tmp_path) as cluster:
        for node in NODES:
            cluster.run_node(node, OLD)
        cluster.enrol()
        releases.use_plain_trainer(cluster)
        study = releases.STUDY | {"rounds": 10**6, "settings": {"training_s": 0.1}}
        cluster.start_study(plain_trainer.PARAMETERS, **study)
        for site in SITES:
            cluster.run(f"approve charter.json --kit {site}")
            releases.start_site(cluster, "test", site, OLD)
        cluster.goes_on()
        yield cluster


def test_nodes_and_sites_go_forward_and_back_and_no_node_costs_a_round(cluster):
    old_format = cluster.operate("cluster list")["format"]

    # One hospital does not wait for the coordinator.
    cluster.change_site("a", NEW)
    cluster.change_node(1, NEW)
    new_format = cluster.operate("cluster list")["nodes"][0]["formats"]["newest"]
    assert new_format > old_format or "WARDROUND_NEW" in os.environ, "build the program with `make built`"
    if new_format > old_format:
        cluster.fails("cluster finish-upgrade --kit operator", NEW, "node 2 runs release")
    cluster.operator = NEW
    cluster.change_node(2, NEW)
    cluster.change_node(3, NEW)
    cluster.operate("cluster backup backup")
    cluster.attempt("cluster restore backup --kit node-1 --data restored", check=True, program=OLD)

    # The first node to go back has lost its disk, so it gets everything from the new release.
    cluster.change_node(1, OLD, wipe=True)
    cluster.change_node(2, OLD)
    cluster.change_node(3, OLD)
    cluster.change_site("a", OLD)
    before = cluster.folder / "before.jsonl"
    before.write_text(releases.export(cluster))
    cluster.attempt("audit verify before.jsonl --kit operator", check=True, program=OLD)

    for node in NODES:
        cluster.change_node(node, NEW)
    assert cluster.operate("cluster finish-upgrade")["format"] == new_format
    cluster.goes_on()
    if new_format > old_format:
        the_old_release_stays_out(cluster, f"is in format {new_format}, and release")
    for site in SITES:
        cluster.change_site(site, NEW)

    releases.pause(cluster, "test")
    releases.check_audit_logs(cluster, before)
    cluster.operate("cluster backup backup")
    versions = releases.check_versions(releases.export(cluster), "test", cluster.folder / "backup/models")
    assert versions == cluster.operate("status")["version"]
    lost = {line["round"] for line in cluster.audit("aborted") if line["reason"] != "recalibrate"}
    assert lost == cluster.given_up
    print(f"from format {old_format} to {new_format}: all {versions} versions are right")


def the_old_release_stays_out(cluster: Upgrade, complaint: str) -> None:
    cluster.operate("cluster backup newer-backup")
    cluster.fails("cluster restore newer-backup --kit node-1 --data refused", OLD, complaint)
    cluster.fails("audit verify newer-backup/audit.jsonl --kit operator", OLD, complaint)
    cluster.stop("node-3")
    cluster.fails(node_line(3), OLD, f"data-3 {complaint}")
    cluster.fails("cluster finish-upgrade --kit operator", NEW, "node 3 does not answer")
    shutil.rmtree(cluster.folder / "data-3")
    cluster.fails(node_line(3), OLD, f"the cluster {complaint}")
    cluster.run_node(3, NEW)
    cluster.operate("cluster wait")
    cluster.goes_on()


def test_an_old_node_stops_at_the_entry_that_names_a_newer_format(tmp_path):
    """Without a study the log is not compacted, so the node gets that entry and no snapshot."""
    with Upgrade(tmp_path) as cluster:
        for node in NODES:
            cluster.run_node(node, OLD)
        old_format = cluster.operate("cluster wait")["format"]
        for node in NODES:
            cluster.stop(f"node-{node}")
            if node == 3:
                shutil.copytree(tmp_path / "data-3", tmp_path / "old-copy")
            cluster.run_node(node, NEW)
            cluster.operate("cluster wait")
        new_format = cluster.operate("cluster finish-upgrade")["format"]
        if new_format == old_format:
            pytest.skip("the two programs have the same format")
        cluster.stop("node-3")
        cluster.fails("node --kit node-3 --data old-copy", OLD, f"the cluster is in format {new_format}")
        cluster.start("node-3", [*NEW, "node", "--kit", "node-3", "--data", "old-copy"])
        cluster.operate("cluster wait")
        assert (tmp_path / f"old-copy/format-{new_format}").exists()
