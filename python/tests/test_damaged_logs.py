"""Replicas whose logs are each damaged in a different record, so that a good copy of every record exists."""

from functools import partial
from pathlib import Path

import pytest

from alliance import NODES
from cluster import wait_for
from mishaps import Mishaps, hashes
from test_disks import log_files, log_if_all_is_marked, save_without_node_3

PAGE_BYTES = 4096
SITES = ("first-site", "second-site", "third-site")
NAMES = [f"node-{node}" for node in NODES]
MEND = "cluster mend-logs data-1 data-2 data-3"
FORCED_STARTS = ["trusting an old disk", "emptying most folders"]


@pytest.mark.parametrize("loses_the_mark_too", [False, True])
def test_nodes_that_have_lost_a_page_of_one_file_repair_their_logs_by_themselves(mishaps, loses_the_mark_too):
    enrol_and_stop(mishaps)
    for node, site in zip(NODES, SITES, strict=True):
        path = log_files(mishaps, node)[0]
        erase_page(path, path.read_bytes().index(site.encode()))
        if loses_the_mark_too:
            erase_page(path, 0)
    assert_all_is_back(mishaps)


def test_two_nodes_repair_their_snapshots_beside_one_that_lags(mishaps):
    mishaps.put_nodes_behind_relays()
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("cluster wait")
    saved = save_without_node_3(mishaps)
    mishaps.end("node-1", "node-2")
    mishaps.thaw(3)
    for node in (1, 2):
        erase_page(log_files(mishaps, node)[0], PAGE_BYTES)
        mishaps.start_node(node)
    assert hashes(wait_for(lambda: mishaps.ask_afresh(2, "model list"), "node 2")) == saved


def test_two_nodes_whose_first_files_are_old_lose_nothing_beside_one_that_lags(mishaps):
    mishaps.put_nodes_behind_relays()
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("cluster wait")
    paths = {node: log_files(mishaps, node)[0] for node in (1, 2)}
    old = {
        node: wait_for(partial(log_if_all_is_marked, path), "a whole file") for node, path in paths.items()
    }
    saved = save_without_node_3(mishaps)
    mishaps.end("node-1", "node-2")
    mishaps.thaw(3)
    for node, path in paths.items():
        path.write_bytes(old[node])
        mishaps.start_node(node)
    assert hashes(wait_for(lambda: mishaps.ask_afresh(2, "model list"), "node 2")) == saved


@pytest.mark.parametrize("erases", [False, True])
def test_logs_whose_two_files_are_damaged_in_different_records_on_each_node_are_mended(mishaps, erases):
    enrol_and_stop(mishaps)
    for node, site in zip(NODES, SITES, strict=True):
        damage(mishaps, node, site, erases)
        mishaps.start_node(node)
    wait_for(lambda: any(map(mishaps.has_exited, NAMES)), "a replica to stop")
    mishaps.end(*NAMES)

    assert mishaps.run(MEND) == {"logs": ["mended"] * 3}
    assert mishaps.run(MEND) == {"logs": ["not_needed"] * 3}
    assert_all_is_back(mishaps)


def test_logs_that_have_lost_their_first_a_middle_and_their_last_record_are_mended(mishaps):
    enrol_and_stop(mishaps)
    for path in log_files(mishaps, 1):
        erase_page(path, PAGE_BYTES)
    damage(mishaps, 2, SITES[0], erases=True)
    damage(mishaps, 3, SITES[2], erases=True)
    assert mishaps.run(MEND) == {"logs": ["mended"] * 3}
    assert_all_is_back(mishaps)


def test_two_mended_logs_bring_back_what_the_third_replica_missed(mishaps):
    enrol_and_stop(mishaps, lagging=3)
    damage(mishaps, 1, SITES[0])
    damage(mishaps, 2, SITES[2])
    assert mishaps.run(MEND) == {"logs": ["mended", "mended", "not_needed"]}
    assert_all_is_back(mishaps)


def test_two_logs_that_have_lost_their_first_pages_and_a_record_are_mended_beside_one_that_lags(mishaps):
    enrol_and_stop(mishaps, lagging=3)
    for node, site in [(1, SITES[0]), (2, SITES[2])]:
        damage(mishaps, node, site, erases=True)
        for path in log_files(mishaps, node):
            erase_page(path, 0)
    assert mishaps.run(MEND) == {"logs": ["mended", "mended", "not_needed"]}
    assert_all_is_back(mishaps)


def test_two_logs_that_have_lost_one_file_and_two_pages_of_the_other_are_mended(mishaps):
    enrol_and_stop(mishaps, lagging=3)
    for node, site in [(1, SITES[0]), (2, SITES[2])]:
        damage(mishaps, node, site, erases=True)
        for path in log_files(mishaps, node):
            erase_page(path, 0)
        log_files(mishaps, node)[node - 1].unlink()
    assert mishaps.run(MEND) == {"logs": ["mended", "mended", "not_needed"]}
    assert_all_is_back(mishaps)


def test_two_logs_that_have_lost_their_snapshots_are_mended_from_an_earlier_one_that_lags(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(SITES[:1])
    purge_by_starting_a_study(mishaps, "first", NODES)
    # Node 3 is left as if it had crashed just before its next purge.
    old_files = {path: mishaps.folder / path.name for path in log_files(mishaps, 3)}
    for path, old in old_files.items():
        old.hardlink_to(path)
    purge_by_starting_a_study(mishaps, "second", NODES)
    mishaps.end("node-3")
    for path, old in old_files.items():
        old.replace(path)
    mishaps.enrol_sites(SITES[1:])
    mishaps.end(*NAMES)
    lose_snapshots(mishaps, 1, 2)

    assert mishaps.run(MEND) == {"logs": ["mended", "mended", "not_needed"]}
    assert_all_is_back(mishaps)


def test_a_log_that_has_lost_its_snapshot_takes_a_later_one_but_only_of_its_own_cluster(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(SITES[:1])
    purge_by_starting_a_study(mishaps, "first", NODES)
    mishaps.end("node-1")
    mishaps.enrol_sites(SITES[1:])
    purge_by_starting_a_study(mishaps, "second", [2, 3])
    mishaps.end(*NAMES)
    lose_snapshots(mishaps, 1, 2)

    mishaps.copy("data-3", "foreign")
    (mark,) = (mishaps.folder / "foreign/log").glob("cluster-*")
    mark.rename(f"{mark}0")
    assert "data-1 cannot be mended" in mishaps.attempt("cluster mend-logs data-1 foreign").stderr
    assert mishaps.run(MEND) == {"logs": ["mended", "mended", "not_needed"]}
    assert_all_is_back(mishaps)


@pytest.mark.parametrize("forced_by", FORCED_STARTS)
def test_a_snapshot_is_not_taken_from_a_folder_that_a_forced_start_gave_up(mishaps, forced_by):
    give_up_a_study(mishaps, forced_by)
    mishaps.end(*NAMES)
    # A start stores the snapshot once more. Every copy names the first site.
    for path in log_files(mishaps, 1) + log_files(mishaps, 2):
        while (at := path.read_bytes().find(SITES[0].encode())) > 0:
            erase_page(path, at)

    mending = mishaps.attempt("cluster mend-logs data-2 given-up")
    assert not has_stored(mishaps, 2, "given-up-"), "it took the snapshot"
    assert "data-2 cannot be mended" in mending.stderr
    assert mishaps.run(f"{MEND} given-up") == {"logs": ["mended", "mended", "not_needed", "not_needed"]}
    assert_all_is_back(mishaps)
    assert [line["site"] for line in mishaps.audit("enrolled")] == [*SITES, "one-more"]


@pytest.mark.parametrize("forced_by", FORCED_STARTS)
def test_a_node_stops_on_a_folder_that_a_forced_start_gave_up(mishaps, forced_by):
    give_up_a_study(mishaps, forced_by)
    mishaps.lose(1)
    mishaps.copy("given-up", "data-1")
    mishaps.start_node(1)
    outcome = wait_for(lambda: mishaps.has_exited("node-1") or mishaps.ask_afresh(1, "roster list"), "node 1")
    assert outcome is True, f"it serves {outcome}"
    assert "holds entries that were given up" in mishaps.log("node-1")

    mishaps.lose(1)
    mishaps.start_node(1)
    mishaps.operate("cluster wait")
    assert [line["site"] for line in mishaps.audit("enrolled")] == list(SITES)


def test_a_start_without_two_volumes_is_undone_as_the_stopped_nodes_advise(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(SITES[:1])
    mishaps.end("node-3")
    mishaps.enrol_sites(SITES[1:])
    purge_by_starting_a_study(mishaps, "first", [1, 2])
    mishaps.end(*NAMES)
    for node in 1, 2:
        (mishaps.folder / f"data-{node}").rename(mishaps.folder / f"volume-{node}")
    mishaps.accept_loss(1, 2)
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.lose(1, 2)
    for node in 1, 2:
        (mishaps.folder / f"volume-{node}").rename(mishaps.folder / f"data-{node}")
        mishaps.start_node(node)
    wait_for(lambda: any(map(mishaps.has_exited, NAMES)), "a node to stop")
    mishaps.end(*NAMES)
    assert "it can still be undone" in mishaps.log("node-1") + mishaps.log("node-2")

    mishaps.lose(3)
    for node in NODES:
        mishaps.start_node(node, "" if node == 3 else "--trust-disk")
    mishaps.operate("cluster wait")
    assert [line["site"] for line in mishaps.audit("enrolled")] == list(SITES)
    assert list(mishaps.versions()) == [0]


def test_a_damaged_log_from_before_the_last_loss_does_not_come_back(mishaps):
    enrol_and_stop(mishaps)
    damage(mishaps, 1, SITES[0])
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    log = mishaps.folder / "data-1/log"
    wait_for(lambda: not (log / "log.wal.lost").exists(), "node 1 to catch up")
    wait_for(lambda: any(path.stat().st_size for path in log.parent.glob("audit/*.jsonl")), "an audit line")
    mishaps.end(*NAMES)
    for path in log_files(mishaps, 1):
        path.unlink()
    mishaps.start_node(1)
    wait_for((log / "log.wal").exists, "an empty log")
    mishaps.end("node-1")

    assert "data-1 cannot be mended" in mishaps.attempt(MEND).stderr
    assert (log / "log.wal.damaged").exists() and (log / "log.wal.lost").exists()


def test_the_log_of_a_running_node_is_not_touched(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    run = mishaps.attempt(MEND)
    assert run.returncode != 0 and "cannot use data-1" in run.stderr


def enrol_and_stop(mishaps: Mishaps, lagging: int | None = None) -> None:
    """Each site makes a record in each log. No round runs, since its end would purge the logs."""
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    if lagging:
        mishaps.end(f"node-{lagging}")
    for site in SITES:
        mishaps.enrol_sites([site])
        for node in set(NODES) - {lagging}:
            wait_for(lambda node=node, site=site: has_stored(mishaps, node, site), f"node {node}")
    mishaps.end(*NAMES)


def give_up_a_study(mishaps: Mishaps, forced_by: str) -> None:
    """Leaves the cluster running without what nodes 1 and 2 did alone, which is in the folder `given-up`."""
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(SITES[:1])
    purge_by_starting_a_study(mishaps, "first", NODES)
    mishaps.end("node-2", "node-3")
    for folder in ("data-2", "operator"):
        mishaps.copy(folder, f"old-{folder}")
    mishaps.start_node(2)
    mishaps.enrol_sites([f"given-up-{number}" for number in range(8)])
    purge_by_starting_a_study(mishaps, "second", [1, 2])
    mishaps.end(*NAMES)
    mishaps.copy("data-1", "given-up")

    mishaps.lose(1, 2)
    mishaps.copy("old-operator", "operator")
    trusts = forced_by == "trusting an old disk"
    if trusts:
        mishaps.copy("old-data-2", "data-2")
    mishaps.accept_loss(1, 2)
    for node in NODES:
        mishaps.start_node(node, "--trust-disk" if trusts and node == 2 else "")
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(SITES[1:])


def purge_by_starting_a_study(mishaps: Mishaps, name: str, nodes) -> None:
    """A purge moves a log to new files."""
    paths = [path for node in nodes for path in log_files(mishaps, node)]
    before = {path: path.stat().st_ino for path in paths}
    mishaps.start_study(name=name, accepted_risks=["same_model"])
    wait_for(lambda: all(path.stat().st_ino != before[path] for path in paths), "the purges")


def lose_snapshots(mishaps: Mishaps, *nodes: int) -> None:
    for node in nodes:
        for path in log_files(mishaps, node):
            erase_page(path, PAGE_BYTES)


def has_stored(mishaps: Mishaps, node: int, site: str) -> bool:
    return all(site.encode() in (log_if_all_is_marked(path) or b"") for path in log_files(mishaps, node))


def damage(mishaps: Mishaps, node: int, site: str, erases: bool = False) -> None:
    """In both files, flips a bit in the record that enrols the site, or erases its page and checksum."""
    for path in log_files(mishaps, node):
        contents = bytearray(path.read_bytes())
        at = contents.index(site.encode())
        contents[at] ^= 1
        path.write_bytes(contents)
        if erases:
            erase_page(path, at)


def erase_page(path: Path, at: int) -> None:
    with path.open("r+b") as file:
        file.seek(at - at % PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))


def assert_all_is_back(mishaps: Mishaps) -> None:
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(["one-more"])
    assert len(mishaps.audit("enrolled")) == len(SITES) + 1
