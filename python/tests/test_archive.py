"""An archived version has two copies, and is in every backup."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from agent import ROOT
from alliance import NODES, command
from archives import FOLDERS, use_two_folders
from cluster import TIMEOUT_S, wait_for
from mishaps import Mishaps, flip_a_bit, within


def get_version_1(mishaps: Mishaps) -> bytes:
    mishaps.operate("model get --version 1 --out model")
    return (mishaps.folder / "model").read_bytes()


def make_unreadable(path: Path) -> None:
    """A link to itself stands in for a bad sector, which also gives an error and not wrong bytes."""
    path.unlink()
    path.symlink_to(path.name)


@pytest.mark.parametrize("harm", [flip_a_bit, Path.unlink, make_unreadable])
def test_one_flipped_bit_in_the_archive_loses_no_version(mishaps, harm):
    first, second = use_two_folders(mishaps)
    intact = get_version_1(mishaps)
    harm(first)
    assert get_version_1(mishaps) == intact
    wait_for(lambda: first.exists() and first.read_bytes() == intact, "the first copy to be mended")
    harm(second)
    mishaps.run(
        "study sign-restore charter.json --from-version 1 --at-version 2 --root root --out restore.json"
    )
    mishaps.operate("study restore restore.json")
    assert mishaps.versions()[3] == first.stem


@pytest.mark.parametrize("harm", [flip_a_bit, Path.unlink])
def test_reading_a_version_mends_the_copy_that_was_not_read(mishaps, harm):
    first, second = use_two_folders(mishaps)
    harm(second)
    get_version_1(mishaps)
    wait_for(lambda: second.exists() and second.read_bytes() == first.read_bytes(), "the second copy")


def test_no_version_leaves_the_nodes_for_folders_that_only_one_machine_has(mishaps):
    use_two_folders(mishaps)
    # Version 3, which is the last to be archived, is in the shared folders already.
    mishaps.run("study sign-restore charter.json --from-version 1 --at-version 2 --root root --out back.json")
    mishaps.operate("study restore back.json")
    mishaps.advance(1)
    for folder in FOLDERS:
        (mishaps.folder / f"local-{folder}").mkdir()
    mishaps.end("node-1")
    mishaps.node_options = "--archive local-archive --second-archive local-second"
    mishaps.start_node(1)
    mishaps.operate("cluster wait")
    run = mishaps.attempt("cluster archive --before 4 --replica 1 --kit operator --timeout 300s")
    assert run.returncode != 0 and "does not find the archived versions" in run.stderr, run.stderr
    assert len(mishaps.audit("archived")) == 1


def test_a_new_leader_mends_a_copy_that_nobody_reads(mishaps):
    first, second = use_two_folders(mishaps)
    flip_a_bit(second)
    mishaps.end(*(f"node-{node}" for node in NODES))
    mishaps.start_nodes()
    wait_for(lambda: second.read_bytes() == first.read_bytes(), "the second copy to be mended")


@pytest.mark.parametrize(
    ("second", "reason"), [("", "does not have two stores"), ("--second-archive alias", "are one store")]
)
def test_no_version_leaves_the_nodes_for_a_single_store(mishaps, second, reason):
    (mishaps.folder / "archive").mkdir()
    (mishaps.folder / "alias").symlink_to("archive")
    mishaps.node_options = f"--archive archive {second}"
    mishaps.begin()
    mishaps.advance(1)
    run = mishaps.attempt("cluster archive --before 1 --kit operator --timeout 300s")
    assert run.returncode != 0 and reason in run.stderr, run.stderr
    assert not mishaps.audit("archived") and not list((mishaps.folder / "archive").iterdir())


@pytest.mark.parametrize("detour", ["", "root/../"])
def test_nodes_start_while_one_store_is_away_and_use_it_once_it_is_back(mishaps, detour):
    intact = use_two_folders(mishaps)[0].read_bytes()
    assert "--archive archive" in mishaps.node_options
    mishaps.node_options = mishaps.node_options.replace("--archive ", f"--archive {detour}")
    first, second = (mishaps.folder / folder for folder in FOLDERS)
    mishaps.end(*(f"node-{node}" for node in NODES))
    away = first.rename(mishaps.folder / "away")
    mishaps.start_nodes()
    wait_for(lambda: mishaps.has_exited("node-1") or mishaps.ask_afresh(1, "status"), "node 1")
    assert not mishaps.has_exited("node-1"), mishaps.log("node-1")
    assert get_version_1(mishaps) == intact
    assert not within(3, first.exists), "a node has made the folder on its own disk"
    away.rename(first)
    shutil.rmtree(second)
    assert get_version_1(mishaps) == intact


def test_a_backup_holds_archived_versions_and_can_fill_an_archive_that_is_lost(mishaps):
    intact = use_two_folders(mishaps)[0].read_bytes()
    assert mishaps.operate("cluster backup backup")["versions"] == 3
    for folder in FOLDERS:
        shutil.rmtree(mishaps.folder / folder)
        (mishaps.folder / folder).mkdir()
    line = re.search(r"^for model in .*", (ROOT / "docs/operations.md").read_text(), re.M)[0]
    line = line.replace("/backups/sepsis", "backup").replace("/mnt/shared/sepsis", "archive")
    subprocess.run(["sh", "-ec", line], cwd=mishaps.folder, check=True)
    mishaps.restore()
    assert get_version_1(mishaps) == intact


def test_versions_are_archived_up_to_and_across_the_gap_that_a_restore_leaves(mishaps):
    intact = use_two_folders(mishaps)[0].read_bytes()
    mishaps.operate("cluster backup backup")
    mishaps.restore()
    mishaps.waive()
    renumbered = mishaps.status()["version"]
    mishaps.advance_after_restore(1)
    for before in (100, renumbered, renumbered + 1):
        line = f"cluster archive --before {before} --kit operator --timeout 300s"
        assert mishaps.start("archiving", command(line)).wait(TIMEOUT_S) == 0
    kept = [listed["version"] for listed in mishaps.operate("model list") if not listed["archived"]]
    assert kept == [renumbered + 1]
    shutil.rmtree(mishaps.folder / "backup")
    assert mishaps.operate("cluster backup backup")["versions"] == 5
    mishaps.run("audit verify backup/audit.jsonl --kit operator")
    mishaps.restore()
    assert get_version_1(mishaps) == intact


def test_a_backup_fails_but_holds_all_else_if_the_archive_has_lost_a_version(mishaps):
    use_two_folders(mishaps)
    versions = mishaps.versions()
    for folder in FOLDERS:
        flip_a_bit(mishaps.folder / folder / f"{versions[0]}.safetensors")
    # The short timeout is for the lost version. On a busy machine it may also end a run before that.
    line = "cluster backup backup --kit operator --timeout 1s"
    wait_for(
        lambda: "lacks 1 of the archived" in (run := mishaps.attempt(line)).stderr and run.returncode, line
    )
    assert {path.name for path in (mishaps.folder / "backup/models").iterdir()} == {versions[1], versions[2]}
    mishaps.run("cluster restore backup --kit node-1 --data restored")


def test_the_nodes_unit_lets_it_write_to_the_documented_archive_folders():
    folders = re.findall(r"--(?:second-)?archive (/\S+)", (ROOT / "docs/operations.md").read_text())
    unit = (ROOT / "deploy/systemd/wardround-node.service").read_text()
    assert "\nProtectSystem=strict\n" in unit and len(set(folders)) == 2
    writable = " ".join(re.findall("^ReadWritePaths=(.*)", unit, re.M)).split()
    # Without the dash, a node whose machine lacks the folder would not start.
    assert {f"-{folder}" for folder in folders} <= set(writable)
