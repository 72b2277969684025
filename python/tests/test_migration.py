"""`wardround migrate` as an operator runs it, on the folders that release 0.3.0 stored.

The tests of `crates/apps/migration` cut it off at every write, and try each of its refusals.
"""

import json
import os
import shutil

import pytest

import releases
from alliance import NODES, SITES, command
from cluster import TIMEOUT_S, wait_for
from stored import Stored, folders


def test_a_node_that_refuses_a_folder_does_not_tidy_it(stored):
    (leftover := stored.folder / "data-1/models/.unfinished-0").write_bytes(b"half a model")
    assert "wardround migrate" in refusal(stored, f"node {folders(1)}")
    assert leftover.exists()


def test_each_machine_migrates_its_own_folder_from_the_reports(stored):
    assert "missing: 2,3" in refusal(stored, f"migrate {folders(1)}")
    assert "wardround migrate" in refusal(stored, f"node {folders(1)}")
    for node in NODES:
        stored.run(f"migrate {folders(node)} --out {node}.report")
    assert (stored.folder / "1.report").stat().st_mode & 0o077 == 0
    assert "is not finished" in refusal(stored, f"node {folders(1)}")
    assert "missing: 3" in refusal(stored, f"migrate {folders(1)} --with 2.report")

    for node in NODES:
        assert stored.run(f"migrate {folders(node)} --with 1.report 2.report 3.report")["migrated"] == [node]
    assert stored.run(f"migrate {folders(*NODES)}")["migrated"] == []
    stored.start_nodes()
    finish_a_study(stored)
    assert "stop every node" in refusal(stored, f"migrate {folders(*NODES)}")


def test_a_lost_replica_and_files_that_only_one_replica_has_cost_nothing(stored):
    folder = stored.folder
    models = sorted({*os.listdir(folder / "data-1/models")} & {*os.listdir(folder / "data-2/models")})
    shutil.rmtree(folder / "data-3")
    (folder / "data-3").mkdir()
    for index, name in enumerate(models):
        (folder / f"data-{1 + index % 2}/models/{name}").unlink()
    assert "--lost 3" in refusal(stored, f"migrate {folders(*NODES)}")

    stored.run(f"migrate {folders(*NODES)} --lost 3")
    stored.start_nodes()
    finish_a_study(stored)
    releases.check_audit_logs(stored, folder / "export.jsonl")


@pytest.mark.parametrize("stored", ["0.2.0"], indirect=True)
def test_two_replicas_go_on_alone_and_the_third_is_migrated_later(stored):
    stored.run(f"migrate {folders(1, 2)} --lost 3")
    stored.run(f"migrate {folders(1)} --out 1.report")
    for node in 1, 2:
        stored.start(f"node-{node}", command(f"node {folders(node)} --trust-disk"))
    finish_a_study(stored)

    stored.run(f"migrate {folders(3)} --with 1.report data-2/migration")
    stored.start_node(3)
    stored.operate("cluster wait")
    releases.check_audit_logs(stored, stored.folder / "export.jsonl")


def test_the_folder_of_dev_is_migrated_with_one_option(stored):
    assert "holds no cluster" in refusal(stored, "migrate --dir .")
    for node in NODES:
        (stored.folder / f"data-{node}").rename(stored.folder / f"replica-{node}")
    assert stored.run("migrate --dir .")["migrated"] == list(NODES)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make files in another user's folder")
def test_root_does_not_fill_the_folder_of_another_user(stored):
    os.chown(stored.folder / "data-2", 1000, 1000)
    assert "run this as that user" in refusal(stored, f"migrate {folders(*NODES)}")


def refusal(stored: Stored, line: str) -> str:
    run = stored.attempt(line)
    assert run.returncode == 1, run.stdout
    return run.stderr


def finish_a_study(stored: Stored) -> None:
    for site in SITES:
        releases.start_site(stored, "sealed", site)
    for site in SITES:
        assert stored.processes[f"sealed-{site}"].wait(TIMEOUT_S) == 0, stored.log(f"sealed-{site}")
    stored.operate("cluster backup new-backup")
    log = releases.export(stored)
    assert log.startswith((stored.folder / "export.jsonl").read_text())
    assert releases.check_versions(log, "sealed", stored.folder / "new-backup/models") == 4


def test_one_migrated_folder_beside_empty_ones_starts_no_cluster(stored):
    """Its node may have been down while a first attempt was cancelled and the old cluster ran on."""
    stored.run(f"migrate {folders(*NODES)}")
    for node in 1, 2:
        shutil.rmtree(stored.folder / f"data-{node}")
    stored.start_nodes()

    def outcome() -> dict | None:
        seen = json.loads(stored.attempt("--json status --kit operator --timeout 1s").stdout or "{}")
        return seen if seen.get("leader") or seen.get("waits_for_operator") else None

    advice = (wait_for(outcome, "an outcome")["waits_for_operator"] or {}).get("advice", "")
    assert "`accept-loss` in the data folder of node 3" in advice
