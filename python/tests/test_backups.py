"""Whatever happens to a run of `cluster backup`, its folder restores its earlier state or a whole new one."""

import contextlib
import os
import shutil
import signal
from collections.abc import Iterator

import pytest

from alliance import NODES, SITES, command, free_port
from cluster import TIMEOUT_S, wait_for
from mishaps import UNPRIVILEGED, Mishaps, damage_contents, flip_a_bit, lose_memory


@contextlib.contextmanager
def stalled_backup(mishaps: Mishaps, at_version: int, options: str = "--timeout 300s") -> Iterator[None]:
    """Begins a backup, and holds it up for the `with` block when it comes to this version's file."""
    pipe = mishaps.folder / "backup/models" / mishaps.versions()[at_version]
    pipe.parent.mkdir(parents=True, exist_ok=True)
    pipe.unlink(missing_ok=True)
    os.mkfifo(pipe)
    mishaps.start("backup", command(f"cluster backup backup --kit operator {options}"))

    def open_if_read():
        assert not mishaps.has_exited("backup"), mishaps.log("backup")
        with contextlib.suppress(OSError):
            return os.fdopen(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK), "wb")

    with wait_for(open_if_read, "the backup to come to that file"):
        pipe.unlink()
        yield
    mishaps.processes["backup"].wait(TIMEOUT_S)


def restored_version(mishaps: Mishaps) -> int:
    shutil.rmtree(mishaps.folder / "restored", ignore_errors=True)
    return mishaps.run("cluster restore backup --kit node-1 --data restored")["newest"]["test"]


def test_a_backup_that_is_cut_off_leaves_the_earlier_one_whole(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    mishaps.operate("cluster backup backup")
    mishaps.advance(2)
    # The run has the newest version, as if an earlier one had been killed after fetching it.
    mishaps.operate(f"model get --out backup/models/{mishaps.versions()[3]}")
    with stalled_backup(mishaps, at_version=2, options="--timeout 5s"):
        mishaps.end(*(f"node-{node}" for node in NODES))
    assert mishaps.processes["backup"].returncode != 0
    assert restored_version(mishaps) == 1
    assert "stays as it is" in mishaps.log("backup")


def test_a_backup_that_is_overtaken_leaves_the_later_one(mishaps):
    mishaps.begin(optimizer={"name": "FedAdam"})
    mishaps.advance(1)
    with stalled_backup(mishaps, at_version=0):
        mishaps.advance(1)
        assert mishaps.operate("cluster backup backup")["newest"] == {"test": 2}
    assert restored_version(mishaps) == 2
    assert mishaps.processes["backup"].returncode == 0, mishaps.log("backup")


def test_the_next_backup_removes_what_a_killed_one_has_left(mishaps):
    mishaps.begin()
    with stalled_backup(mishaps, at_version=0):
        mishaps.end("backup")
    mishaps.operate("cluster backup backup")
    files = {path.name for path in (mishaps.folder / "backup").iterdir() if path.stat().st_size}
    assert files - {"models"} == {"ledger", "audit.jsonl"}


def test_under_a_rule_a_backup_gets_all_that_it_lists_and_holds_nothing_once_it_has_ended(mishaps):
    def kept() -> list[int]:
        return [it["version"] for it in mishaps.operate("model list") if not it["deleted"]]

    mishaps.begin()
    mishaps.run("study sign-keep charter.json --last 2 --root root --out rule.json")
    mishaps.operate("study keep rule.json")
    mishaps.operate("cluster backup backup")
    mishaps.advance(4)
    assert kept() == [3, 4]
    with stalled_backup(mishaps, at_version=3):
        mishaps.advance(2)
        assert mishaps.operate("cluster backup other")["versions"] == 2
        assert kept() == [3, 4, 5, 6]
    assert mishaps.processes["backup"].returncode == 0, mishaps.log("backup")
    assert (restored_version(mishaps), kept()) == (4, [5, 6])

    # This backup's ledger names versions that only the first one held.
    shutil.rmtree(mishaps.folder / "backup")
    (mishaps.folder / "other").rename(mishaps.folder / "backup")
    mishaps.restore()
    assert kept() == [5, 6] and mishaps.status()["keep_rule_suspended"]
    mishaps.operate("study keep rule.json")
    assert not mishaps.status()["keep_rule_suspended"]
    mishaps.write("audit.jsonl", mishaps.attempt("audit export --kit operator", check=True).stdout)
    mishaps.run("audit verify audit.jsonl --kit operator")


def test_the_loss_of_a_finished_studys_optimizer_state_costs_no_backup(mishaps):
    mishaps.begin(optimizer={"name": "FedAdam"})
    mishaps.advance(1)
    mishaps.operate("study stop --now")
    mishaps.operate("cluster backup backup")
    (state,) = (mishaps.folder / "backup").glob("optimizer-*")
    copies = [mishaps.folder / f"data-{it}/models" / state.name.removeprefix("optimizer-") for it in NODES]
    wait_for(lambda: all(copy.exists() for copy in copies), "every node to have the state")
    mishaps.end(*(f"node-{node}" for node in NODES))
    for copy in copies:
        damage_contents(copy)
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.operate("cluster backup backup")
    assert restored_version(mishaps) == 1

    flip_a_bit(state)
    assert "optimizer state" in mishaps.attempt("cluster backup backup --kit operator --timeout 300s").stderr
    mishaps.lose(*NODES)
    line = "cluster restore backup --kit node-1"
    assert "--skip-damaged-versions" in mishaps.attempt(f"{line} --data unasked").stderr
    mishaps.run(f"{line} --data data-1 --skip-damaged-versions")
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.operate("cluster backup new")


def test_no_backup_is_written_into_a_nodes_data_folder(mishaps):
    mishaps.begin()
    refused = mishaps.attempt("cluster backup data-1 --kit operator --timeout 300s")
    assert refused.returncode != 0 and "data folder" in refused.stderr
    assert not (mishaps.folder / "data-1/ledger").exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_a_backup_by_root_leaves_the_folder_to_its_owner(mishaps):
    mishaps.begin(optimizer={"name": "FedAdam"})
    mishaps.advance(1)
    (folder := mishaps.folder / "backup").mkdir()
    os.chown(folder, nobody := 65534, nobody)
    mishaps.operate("cluster backup backup")
    assert [path.name for path in folder.rglob("*") if path.stat().st_uid != nobody] == []


def test_a_backup_needs_no_right_to_write_the_lock_files_of_an_earlier_one(mishaps):
    mishaps.begin()
    mishaps.operate("cluster backup backup")
    for lock in (mishaps.folder / "backup").glob(".*"):
        lock.chmod(0o444)
    mishaps.attempt("cluster backup backup --kit operator --timeout 300s", check=True, under=UNPRIVILEGED)


def test_agents_that_run_through_a_restore_keep_the_addresses_that_they_have_learned(mishaps):
    def knows(kit: str, url: str) -> bool:
        return url in (mishaps.folder / kit / "cluster.toml").read_text()

    mishaps.begin()
    kits = ["a", "b", "c", *(f"node-{node}" for node in NODES)]
    for node in NODES:
        address = f"127.0.0.1:{free_port()}"
        mishaps.operate(f"cluster move {node} https://{address}")
        mishaps.end(f"node-{node}", by=signal.SIGTERM)
        mishaps.start_node(node, f"--listen {address}")
        wait_for(lambda address=address: all(knows(kit, address) for kit in kits), "the move")
        mishaps.operate("cluster wait")
        mishaps.operate("cluster list")
    mishaps.operate("cluster backup backup")
    mishaps.restore()
    mishaps.waive()
    mishaps.renew_teams()
    mishaps.advance(1)
    for node in NODES:
        mishaps.end(f"node-{node}")
        mishaps.advance(1)
        mishaps.start_node(node)
        mishaps.operate("cluster wait")


def test_a_backup_gives_up_on_a_silent_archive_and_can_be_restored(mishaps):
    for store in "archive", "second":
        (mishaps.folder / store).mkdir()
    mishaps.node_options = "--archive archive --second-archive second"
    mishaps.begin()
    mishaps.advance(6)
    mishaps.operate("cluster archive --before 5")
    for name in [mishaps.versions()[version] for version in range(1, 5)]:
        wait_for(lambda it=name: not list(mishaps.folder.glob(f"data-*/models/{it}")), "the nodes to drop it")
        # Whoever opens a pipe waits for a writer.
        (mishaps.folder / "archive" / f"{name}.safetensors").unlink()
        os.mkfifo(mishaps.folder / "archive" / f"{name}.safetensors")
    shutil.rmtree(mishaps.folder / "second")
    run = mishaps.attempt("cluster backup backup --kit operator --replica 1 --timeout 20s")
    assert "can be restored, but it lacks 4 of the archived versions" in run.stderr
    assert run.stderr.count("is not in the backup") == 3, "it has waited for every version"
    mishaps.restore()
    assert mishaps.status()["version"] == 6


def test_a_backup_does_not_give_up_on_an_archive_that_lacks_a_version_of_each_of_two_studies(mishaps):
    for store in "archive", "second":
        (mishaps.folder / store).mkdir()
    mishaps.node_options = "--archive archive --second-archive second"
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    for name, parameters, lost in ("one", 100, 2), ("two", 200, 0):
        mishaps.start_study(parameters, name=name, rounds=4)
        mishaps.start_agents(*SITES, options=f"--study {name}")
        for site in SITES:
            assert mishaps.processes[site].wait(TIMEOUT_S) == 0
            shutil.rmtree(mishaps.folder / f"{site}.state")
        mishaps.operate(f"cluster archive --before 3 --study {name}")
        file = mishaps.operate(f"model list --study {name}")[lost]["hash"]
        wait_for(lambda it=file: not list(mishaps.folder.glob(f"data-*/models/{it}")), "the nodes to drop it")
        for store in "archive", "second":
            (mishaps.folder / store / f"{file}.safetensors").unlink()
    run = mishaps.attempt("cluster backup backup --kit operator --timeout 31s")
    assert "can be restored, but it lacks 2 of the archived versions" in run.stderr


@pytest.mark.parametrize("mishap", ["nothing else", "a restore before", "a power cut after"])
def test_a_forced_start_does_not_bring_back_a_rule_that_the_root_has_ended(mishaps, mishap):
    def kept() -> list[int]:
        return [it["version"] for it in mishaps.operate("model list") if not it["deleted"]]

    mishaps.begin()
    mishaps.run("study sign-keep charter.json --last 2 --root root --out rule.json")
    mishaps.operate("study keep rule.json")
    mishaps.advance(3)
    newest = mishaps.versions()[3]
    if mishap == "a restore before":
        mishaps.operate("cluster backup backup")
        mishaps.restore()
        mishaps.operate("study keep rule.json")
        wait_for(lambda: not mishaps.operate("status --replica 3")["keep_rule_suspended"], "node 3")
    wait_for(lambda: mishaps.ask_afresh(3, "model list"), "node 3 to catch up")
    for version in 2, 3:
        mishaps.operate(f"model get --version {version} --out model-{version} --replica 3")
    mishaps.end("node-3")
    mishaps.run("study sign-keep charter.json --last 2 --every 1 --root root --out all.json")
    mishaps.operate("study keep all.json")
    mishaps.lose(1, 2)
    mishaps.accept_loss(1, 2)
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    assert mishaps.versions()[3] == newest
    if mishap == "a power cut after":
        mishaps.end(*(f"node-{node}" for node in NODES))
        for node in NODES:
            lose_memory(mishaps.folder / f"data-{node}")
        mishaps.start_nodes()
        mishaps.operate("cluster wait")
    if mishap == "a restore before":
        mishaps.waive()
    mishaps.advance_after_restore(3)
    last = mishaps.status()["version"]
    renumbered = [last - 3] if mishap == "a restore before" else []
    assert kept() == [2, 3, *renumbered, last - 2, last - 1, last] and last % 10**6 == 6
    assert mishaps.status()["keep_rule_suspended"]

    mishaps.operate("study keep rule.json")
    assert kept() == [last - 1, last]
    mishaps.write("audit.jsonl", mishaps.attempt("audit export --kit operator", check=True).stdout)
    mishaps.run("audit verify audit.jsonl --kit operator")
