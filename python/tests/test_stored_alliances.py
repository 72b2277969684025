"""This release takes over the folders, kits and backups that each release has left in testing/samples/stored.

store_alliance.py says what they hold. Every process has its clock set to two days after they were stored, so
the certificates have always just expired, the memberships never have, and today's date does not matter.
"""

import contextlib
import json
import re
import shutil
import tarfile
import time
from pathlib import Path

import pytest

import plain_trainer
import releases
from agent import ROOT
from alliance import NODES, SITES, Alliance, free_port
from cluster import TIMEOUT_S
from middleboxes import shifted_clock

FOLDERS = sorted((ROOT / "testing/samples/stored").iterdir())
DAY_S = 24 * 3600


class Stored(Alliance):
    """An alliance that exists already. Its nodes get new ports, as an operator would give them."""

    def __init__(self, folder: Path, old_ports: list[int]) -> None:
        contextlib.ExitStack.__init__(self)
        self.folder, self.processes = folder, {}
        self.ports = {node: free_port() for node in NODES}
        moves = dict(zip(old_ports, self.ports.values(), strict=True))
        for path in folder.glob("*/cluster.toml"):
            path.write_text(
                re.sub(r"(?<=127.0.0.1:)\d+", lambda port: str(moves[int(port[0])]), path.read_text())
            )


@pytest.fixture(params=FOLDERS, ids=lambda folder: folder.name)
def stored(request, tmp_path, monkeypatch):
    with tarfile.open(request.param / "alliance.tar.xz") as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall(tmp_path)
    facts = json.loads((tmp_path / "stored.json").read_text())
    for name, value in shifted_clock(f"{facts['stored_at'] + 2 * DAY_S - int(time.time()):+}").items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("WARDROUND_ARCHIVE", "archive")
    with Stored(tmp_path, facts["ports"]) as alliance:
        yield alliance


def test_the_nodes_and_sites_start_from_their_folders_and_finish_their_rounds(stored):
    folder = stored.folder
    stored.start_nodes()
    for study in "sealed", "open":
        for site in SITES:
            releases.start_site(stored, study, site)
    stored.operate("cluster wait")
    spend_more_of_the_budget(stored)
    for study in "sealed", "open", "private":
        for site in SITES:
            assert stored.processes[f"{study}-{site}"].wait(TIMEOUT_S) == 0, stored.log(f"{study}-{site}")

    assert not list(folder.glob("data-*/log/*.damaged"))
    # Site c had not masked its update. It masks nothing with secrets from its disk, so its round is repeated.
    assert [(line["study"], line["site"]) for line in stored.audit("withdrew")] == [("open", "c")]
    aborted = [line for line in stored.audit("aborted") if line["reason"] != "recalibrate"]
    assert [(line["study"], line["reason"]) for line in aborted] == [("open", "too_few_uploads")]
    tasks = (folder / "tasks.log").read_text().splitlines()
    assert sorted(task.split()[0] for task in tasks if "-2" in task) == [f"open-{site}-2" for site in SITES]
    assert f"open-a-3 {3 * plain_trainer.LOCAL_STEP}" in tasks, "the site's local tensor was lost"
    assert [line for line in stored.audit("voided") if line["study"] == "sealed"] == []
    releases.check_audit_logs(stored, folder / "export.jsonl")
    stored.operate("cluster backup backup")
    for study in "sealed", "open":
        stores = folder / "backup/models", folder / "archive"
        assert releases.check_versions(releases.export(stored), study, *stores) == 4


def spend_more_of_the_budget(stored: Stored) -> None:
    def uploads() -> int:
        return stored.run("budget --kit a")[0]["studies"][0]["uploads"]

    before = uploads()
    path = stored.folder / "study.toml"
    path.write_text(path.read_text().replace("\nrounds = 1\n", "\nrounds = 2\n"))
    stored.operate("study amend study.toml")
    for site in SITES:
        releases.start_site(stored, "private", site)
    assert stored.processes["private-a"].wait(TIMEOUT_S) == 0, stored.log("private-a")
    assert uploads() > before > 0


def test_the_backup_is_restored_and_serves_every_version_also_from_the_archive(stored):
    for node in NODES:
        shutil.rmtree(stored.folder / f"data-{node}")
    stored.run("cluster restore backup --kit node-1 --data data-1")
    stored.start_nodes()
    stored.operate("cluster wait")
    (stored.folder / "fetched").mkdir()
    for version in stored.operate("model list --study sealed"):
        stored.operate(
            f"model get --study sealed --version {version['version']} --out fetched/{version['hash']}"
        )
    assert releases.check_versions(releases.export(stored), "sealed", stored.folder / "fetched") == 2
    stored.operate("roster add not-on-the-roster.admission")


@pytest.mark.parametrize("stored", [ROOT / "testing/samples/stored/0.2.0"], ids=["0.2.0"], indirect=True)
def test_a_backup_of_format_6_gives_out_no_number_before_the_format_is_raised(stored):
    # The lost cluster may have started this study after the backup.
    stored.write_study(name="later")
    stored.run("study sign study.toml --root root --out later.json")
    for node in NODES:
        shutil.rmtree(stored.folder / f"data-{node}")
    stored.run("cluster restore backup --kit node-1 --data data-1")
    stored.start_nodes()
    stored.operate("cluster wait")
    formed = stored.audit("restored_cluster_formed")[-1]["at"]
    terms = f"--at-version {stored.operate('status --study open')['version']} --after-backup {formed}"
    stored.run(f"study sign-waiver open.charter.json {terms} --root root --out after-backup.json")
    lines = [
        "study allow-retry after-backup.json --study open",
        "study start study.toml --charter later.json",
    ]
    for line in lines:
        run = stored.attempt(f"{line} --kit operator --timeout {TIMEOUT_S}s")
        assert run.returncode != 0 and "finish-upgrade" in run.stderr, line

    stored.operate("cluster finish-upgrade")
    for line in lines:
        stored.operate(line)
    gaps = {line["study"]: line["version"] // 1_000_000 for line in stored.audit("versions_lost")}
    assert gaps == {"open": formed // 1000, "later": formed // 1000}
    stored.operate("cluster backup second-backup")
    stored.run("audit verify second-backup/audit.jsonl --kit operator")


def test_the_signed_documents_and_the_audit_export_are_accepted(stored):
    receipts = " ".join(f"--against {path}" for path in stored.folder.glob("*.state/receipts.jsonl"))
    stored.run(f"audit verify export.jsonl --kit operator --against backup/audit.jsonl {receipts}")
    for study in "sealed", "open", "private":
        assert stored.run(f"approve {study}.charter.json --kit a --show")["approved"]
    stored.run("alliance admit applicant.request --root root --out applicant.admission")
    stored.run("enrol accept applicant.admission --kit applicant")
