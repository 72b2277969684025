"""This release takes over the folders, kits and backups that each release has left in testing/samples/stored.

store_alliance.py says what they hold, and test_migration.py tries the migration on troubled folders.
"""

import json
import shutil

import numpy as np
import pytest

import plain_trainer
import releases
import wardround
from alliance import NODES, SITES
from cluster import TIMEOUT_S
from store_alliance import LED, STUDIES, start_the_leads_sites
from stored import ALLIANCES, OLD, SAMPLES, Stored, folders

each_alliance = pytest.mark.parametrize("stored", ALLIANCES, indirect=True)


@each_alliance
def test_the_nodes_and_sites_start_from_their_folders_and_finish_their_rounds(stored):
    folder = stored.folder
    before = (folder / "data-1/audit/audit.jsonl").read_text()
    stored.run(f"migrate {folders(*NODES)}")
    stored.start_nodes()
    for study in "sealed", "open":
        for site in SITES:
            releases.start_site(stored, study, site)
    stored.operate("cluster wait")
    spend_more_of_the_budget(stored)
    if stored.name == "0.3.0-in-format-6":
        give_teams_by_a_revision(stored)
    for study in "sealed", "open", "private":
        for site in SITES:
            assert stored.processes[f"{study}-{site}"].wait(TIMEOUT_S) == 0, stored.log(f"{study}-{site}")

    assert not list(folder.glob("data-*/log/*.damaged"))
    assert releases.export(stored).startswith(before)
    aborted = [
        (line["study"], line["reason"]) for line in stored.audit("aborted") if line["reason"] != "recalibrate"
    ]
    withdrew = [(line["study"], line["site"]) for line in stored.audit("withdrew")]
    tasks = (folder / "tasks.log").read_text().splitlines()
    if stored.audit("upgraded"):
        assert (aborted, withdrew) == ([("sealed", "operator"), ("open", "operator")], [])
    else:
        # Site c had not masked its update. It masks nothing with secrets from its disk, so it withdraws.
        assert (aborted, withdrew) == ([("open", "too_few_uploads")], [("open", "c")])
    repeated = sorted(f"{study}-{site}-2" for study, _ in aborted for site in SITES)
    assert sorted(task.split()[0] for task in tasks if "-2" in task) == repeated
    assert f"open-a-3 {3 * plain_trainer.LOCAL_STEP}" in tasks, "the site's local tensor was lost"
    assert [line for line in stored.audit("voided") if line["study"] == "sealed"] == []
    releases.check_audit_logs(stored, folder / "export.jsonl")
    read_the_old_lines(stored)
    stored.operate("cluster backup backup")
    for study in "sealed", "open":
        stores = folder / "backup/models", folder / "archive"
        assert releases.check_versions(releases.export(stored), study, *stores) == 4


@pytest.mark.parametrize("stored", [name for name in ALLIANCES if name >= "0.6.0"], indirect=True)
def test_a_leads_study_goes_on_with_its_mandate_its_code_its_revision_and_its_teams(stored):
    stored.run(f"migrate {folders(*NODES)}")
    stored.start_nodes()
    start_the_leads_sites(stored)
    wardround.Client(stored.folder / "lena").study(LED).wait(timeout_s=TIMEOUT_S)
    saved = [line for line in stored.audit("saved") if line["study"] == LED]
    assert {"".join(line["sites"]) for line in saved} <= {"def", "ghi", "defghi"}
    assert len({line["code"] for line in saved}) == 1
    releases.check_audit_logs(stored, stored.folder / "export.jsonl")
    stored.operate("cluster backup backup")
    assert releases.check_versions(releases.export(stored), LED, stored.folder / "backup/models") == 4


def give_teams_by_a_revision(stored: Stored) -> None:
    """This study has a fourth site, and its release did not keep the weights of the other three."""
    assert "--revises" in stored.attempt("status --study open --kit operator").stdout
    stored.write_study(name="open", accepted_risks=["same_model"], sites=list(SITES), **STUDIES["open"])
    stored.operate("model get --study open --version 0 --out first.safetensors")
    stored.run("study sign study.toml --revises open.charter.json --root root --out revision.json")
    stored.operate("study revise revision.json")
    for site in SITES:
        stored.run(f"approve revision.json --kit {site}")


def read_the_old_lines(stored: Stored) -> None:
    """The report also verifies the site's own export against its receipts."""
    saved = [line for line in stored.audit("saved") if line["study"] == "open"]
    rows = stored.attempt("metrics --study open --kit operator --json").stdout.splitlines()
    assert [json.loads(row)["round"] for row in rows] == [it["round"] for it in saved]
    states = " ".join(f"--state {study}={study}-a.state" for study in ("sealed", "open", "private"))
    rounds = stored.run(f"report --kit a {states}")["studies"]["open"]["rounds"]
    counted = [int(number) for number, it in rounds.items() if it["outcome"] == "counted"]
    assert counted == [it["round"] for it in saved]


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
    first, second = (line["epsilon_spent"] for line in stored.audit("saved") if line["study"] == "private")
    assert second > first


@each_alliance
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


@pytest.mark.parametrize("stored", OLD, indirect=True)
def test_an_old_backup_gives_out_no_number_again(stored):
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
    stored.operate("study allow-retry after-backup.json --study open")
    stored.operate("study start study.toml --charter later.json")
    stored.run(
        f"study sign-waiver later.json --at-version 0 --after-backup {formed} --root root --out w.json"
    )
    stored.operate("study allow-retry w.json --study later")
    gaps = {line["study"]: line["version"] // 1_000_000 for line in stored.audit("versions_lost")}
    assert gaps == {"open": formed // 1000, "later": formed // 1000}
    stored.operate("cluster backup second-backup")
    stored.run("audit verify second-backup/audit.jsonl --kit operator")


@pytest.mark.parametrize("stored", ["0.3.0-in-format-6"], indirect=True)
@pytest.mark.parametrize("source", ["folders", "backup"])
def test_whoever_was_revoked_stays_so(stored, source):
    if source == "folders":
        stored.run(f"migrate {folders(*NODES)}")
    else:
        for node in NODES:
            shutil.rmtree(stored.folder / f"data-{node}")
        stored.run("cluster restore backup --kit node-1 --data data-1")
    stored.start_nodes()
    stored.operate("cluster wait")
    for line in (
        "status --kit revoked",
        "status --kit revoked-auditor",
        "roster add revoked.admission --kit operator",
    ):
        run = stored.attempt(line)
        assert run.returncode != 0 and "was revoked" in run.stderr, line


@each_alliance
def test_the_signed_documents_and_the_audit_export_are_accepted(stored):
    receipts = " ".join(f"--against {path}" for path in stored.folder.glob("*.state/receipts.jsonl"))
    stored.run(f"audit verify export.jsonl --kit operator --against backup/audit.jsonl {receipts}")
    for study in "sealed", "open", "private":
        assert stored.run(f"approve {study}.charter.json --kit a --show")["approved"]
    stored.run(
        "alliance rotate-key --root root --nodes 1,2,3 --checkpoint backup/audit.jsonl --out next.json"
    )
    stored.run("alliance admit applicant.request --root root --out applicant.admission")
    stored.run("enrol accept applicant.admission --kit applicant")


# Release 0.2.0 signed this study with the stored root, and wrote no note of the variance, which is tensor 3.
NUMBERED_STUDY = {"name": "numbered", "clip_norm": "none", "optimizer": {"name": "FedAvgM"}}
SHRINKING_TRAINER = """
import numpy as np, wardround
for task in wardround.connect(samples=10):
    task.submit(dict(task.weights) | {"3": task.weights["3"] * np.linspace(0.1, 0.11, 8, dtype=np.float32)})
"""


@pytest.mark.parametrize("stored", ["0.2.0"], indirect=True)
def test_momentum_takes_no_numbered_variance_of_an_old_charter_below_zero(stored):
    stored.run(f"migrate {folders(*NODES)}")
    stored.start_nodes()
    stored.operate("cluster wait")
    stored.write_study(**NUMBERED_STUDY)
    for file in "charter.json", "first.safetensors":
        shutil.copy(SAMPLES / "numbered-study-of-0.2.0" / file, stored.folder)
    (stored.folder / "train.py").write_text(SHRINKING_TRAINER)
    stored.operate("study start study.toml --charter charter.json")
    for site in SITES:
        stored.run(f"approve charter.json --kit {site}")
        releases.start_site(stored, "numbered", site)
    assert stored.processes["numbered-a"].wait(TIMEOUT_S) == 0, stored.log("numbered-a")
    stored.operate("model get --study numbered --version 2 --out last.safetensors")
    variance = wardround.load_model(stored.folder / "last.safetensors")["3"]
    np.testing.assert_allclose(variance, np.linspace(0.1, 0.11, 8) ** 2, atol=1e-3)
