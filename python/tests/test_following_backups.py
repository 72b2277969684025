"""`cluster backup --follow` keeps a folder current and restorable, and costs an idle cluster nothing."""

import os
import random
import signal
import time

from alliance import NODES, command
from cluster import wait_for
from mishaps import Mishaps, flip_a_bit
from test_backups import restored_version


def follow(mishaps: Mishaps) -> None:
    mishaps.start("backup", command("cluster backup backup --follow --kit operator --timeout 2s"))


def wait_until_current(mishaps: Mishaps) -> None:
    def is_current() -> bool:
        assert not mishaps.has_exited("backup"), mishaps.log("backup")
        backup = mishaps.status()["backup"]
        return backup["taken_at"] and not backup["behind_since"]

    wait_for(is_current, "the backup to lack nothing")


def models(mishaps: Mishaps) -> set[str]:
    return {path.name for path in (mishaps.folder / "backup/models").glob("[0-9a-f]*")}


def test_it_follows_through_an_election_and_an_outage_and_writes_nothing_while_nothing_happens(mishaps):
    mishaps.begin(optimizer={"name": "FedAdam"})
    assert "backup   none yet" in mishaps.attempt("status --kit operator").stdout
    assert mishaps.run("status --kit a")["backup"] is None
    follow(mishaps)
    wait_until_current(mishaps)

    leader = mishaps.status()["leader"]
    mishaps.end(f"node-{leader}")
    mishaps.advance(1)
    wait_until_current(mishaps)
    assert restored_version(mishaps) == 1

    mishaps.end(*(f"node-{node}" for node in NODES if node != leader))
    flip_a_bit(mishaps.folder / "backup/audit.jsonl")
    flip_a_bit(mishaps.folder / "backup/models" / min(models(mishaps)))
    time.sleep(4)
    mishaps.start_nodes()
    mishaps.advance(1)
    wait_until_current(mishaps)
    assert restored_version(mishaps) == 2
    mishaps.run("audit verify backup/audit.jsonl --kit operator")
    assert "old; it lacks nothing" in mishaps.attempt("status --kit operator").stdout

    runs = len(mishaps.audit("backed_up"))
    time.sleep(4)
    assert len(mishaps.audit("backed_up")) == runs
    mishaps.end("backup", by=signal.SIGTERM)
    assert mishaps.processes["backup"].returncode == 0
    mishaps.advance(1)
    assert "it lacks the changes of the last" in mishaps.attempt("status --kit operator").stdout


def test_under_a_rule_the_folder_loses_what_the_root_deletes_but_nothing_of_an_earlier_backup(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("cluster backup backup")
    mishaps.run("study sign-keep charter.json --last 2 --root root --out rule.json")
    mishaps.operate("study keep rule.json")
    follow(mishaps)
    for _ in range(2):
        mishaps.advance(2)
        wait_until_current(mishaps)
    wait_for(
        lambda: sum(it["deleted"] for it in mishaps.operate("model list")) == 4,
        "the backup to hold no version back",
    )
    wait_until_current(mishaps)
    assert models(mishaps) == {mishaps.versions()[version] for version in (0, 1, 4, 5)}
    assert restored_version(mishaps) == 5


def test_the_folder_can_be_restored_whenever_it_is_killed(mishaps):
    mishaps.begin(optimizer={"name": "FedAdam"})
    mishaps.run("study sign-keep charter.json --last 2 --root root --out rule.json")
    mishaps.operate("study keep rule.json")
    follow(mishaps)
    wait_until_current(mishaps)
    mishaps.operate("study resume")
    moments, versions = random.Random(1), []
    ledger = mishaps.folder / "backup/ledger"
    for _ in range(10):
        mishaps.end("backup")
        versions.append(restored_version(mishaps))
        before, began = ledger.stat().st_ino, time.monotonic()
        follow(mishaps)
        while ledger.stat().st_ino == before:
            assert not mishaps.has_exited("backup"), mishaps.log("backup")
            time.sleep(0.001)
        took = time.monotonic() - began
        mishaps.end("backup")
        versions.append(restored_version(mishaps))
        # This one is killed at any moment of its first run, and the one above as it clears up.
        follow(mishaps)
        time.sleep(moments.uniform(0, took))
    assert versions == sorted(versions)


def test_it_stops_for_another_clusters_folder_or_a_kit_that_may_not_back_up(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.operate("cluster backup backup")
    mishaps.run("alliance issue reader rey --root root --out rey")
    assert "role may not" in mishaps.attempt("cluster backup other --follow --kit rey").stderr
    before = [(mishaps.folder / "backup" / name).read_bytes() for name in ("ledger", "audit.jsonl")]
    mishaps.lose(*NODES)
    mishaps.accept_loss(*NODES)
    mishaps.start_nodes()
    assert "does not go on from" in mishaps.attempt("cluster backup backup --follow --kit operator").stderr
    assert [(mishaps.folder / "backup" / name).read_bytes() for name in ("ledger", "audit.jsonl")] == before


def test_a_version_that_hangs_keeps_no_later_one_out_of_the_folder(mishaps):
    mishaps.begin()
    mishaps.advance(3)
    first, *later = mishaps.versions().values()
    (mishaps.folder / "backup/models").mkdir(parents=True)
    os.mkfifo(mishaps.folder / "backup/models" / first)
    follow(mishaps)
    wait_for(lambda: models(mishaps) >= set(later), "the later versions")
    assert mishaps.status()["backup"]["taken_at"] is None


def test_it_founds_no_cluster_even_with_the_first_operators_kit(mishaps):
    mishaps.start_nodes()
    for node in NODES:
        wait_for(lambda it=node: "only an operator founds" in mishaps.log(f"node-{it}"), "the node to wait")
    follow(mishaps)
    wait_for(lambda: "waits for the cluster" in mishaps.log("backup"), "its first look")
    time.sleep(2)
    assert [mark.name for mark in mishaps.folder.glob("data-*/cluster-*")] == ["cluster-undecided"] * 3
    mishaps.operate("cluster wait")
    wait_until_current(mishaps)
