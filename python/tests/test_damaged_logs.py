"""Replicas whose logs are each damaged in a different record, so that a good copy of every record exists."""

from alliance import NODES
from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import Mishaps
from test_disks import log_if_all_is_marked

PAGE_BYTES = 4096
SITES = ("first-site", "second-site", "third-site")
NAMES = [f"node-{node}" for node in NODES]
MEND = "cluster mend-logs data-1 data-2 data-3"


def test_logs_that_have_a_wrong_bit_in_different_records_are_mended(mishaps):
    enrol_and_stop(mishaps)
    for node, site in zip(NODES, SITES, strict=True):
        damage(mishaps, node, site)
        mishaps.start_node(node)
    wait_for(lambda: any(map(mishaps.has_exited, NAMES)), "a replica to stop")
    mishaps.end(*NAMES)

    assert mishaps.run(MEND) == {"logs": ["mended"] * 3}
    assert mishaps.run(MEND) == {"logs": ["not_needed"] * 3}
    assert_all_is_back(mishaps)


def test_two_mended_logs_bring_back_what_the_third_replica_missed(mishaps):
    enrol_and_stop(mishaps, lagging=3)
    damage(mishaps, 1, SITES[0])
    damage(mishaps, 2, SITES[2])
    assert mishaps.run(MEND) == {"logs": ["mended", "mended", "not_needed"]}
    assert_all_is_back(mishaps)


def test_a_damaged_log_from_before_the_last_loss_does_not_come_back(mishaps):
    enrol_and_stop(mishaps)
    damage(mishaps, 1, SITES[0])
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    log = mishaps.folder / "data-1/log"
    wait_for(lambda: not (log / "log.wal.lost").exists(), "node 1 to catch up")
    wait_for(lambda: any(path.stat().st_size for path in log.parent.glob("audit/*.jsonl")), "an audit line")
    mishaps.end(*NAMES)
    (log / "log.wal").unlink()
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


@known_issue("logs-damaged-in-different-records")
def test_logs_that_have_lost_the_first_page_of_different_records_are_mended(mishaps):
    enrol_and_stop(mishaps)
    for node, site in zip(NODES, SITES, strict=True):
        damage(mishaps, node, site, erases=True)
    run = mishaps.attempt(MEND)
    assert run.returncode == 0 or "cannot be mended" in run.stderr, run.stderr
    promise(run.returncode == 0, "only a backup can bring the cluster back")
    assert_all_is_back(mishaps)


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


def has_stored(mishaps: Mishaps, node: int, site: str) -> bool:
    return site.encode() in (log_if_all_is_marked(mishaps.folder / f"data-{node}/log/log.wal") or b"")


def damage(mishaps: Mishaps, node: int, site: str, erases: bool = False) -> None:
    """Flips a bit in the record that enrols the site, or erases its page, which holds its checksum too."""
    path = mishaps.folder / f"data-{node}/log/log.wal"
    contents = bytearray(path.read_bytes())
    at = contents.index(site.encode())
    if erases:
        page = at - at % PAGE_BYTES
        contents[page : page + PAGE_BYTES] = bytes(PAGE_BYTES)
    else:
        contents[at] ^= 1
    path.write_bytes(contents)


def assert_all_is_back(mishaps: Mishaps) -> None:
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(["one-more"])
    assert len(mishaps.audit("enrolled")) == len(SITES) + 1
