"""This release takes over a cluster of 0.4.0 that has met its bugs, and mends what they have left.

store_troubled_alliance.py says what has happened to it.
"""

import json

import pytest

import releases
import wardround
from alliance import NODES, SITES, command
from cluster import TIMEOUT_S
from store_troubled_alliance import SIX_SITES, advance, begin, go_back
from stored import RESUMED, TROUBLED, Stored

troubled = pytest.mark.parametrize("stored", [TROUBLED], indirect=True)


def upgrade(stored: Stored, nodes=NODES, options: str = "") -> None:
    for node in nodes:
        stored.start(f"node-{node}", command(f"node --kit node-{node} --data data-{node} {options}"))
    stored.operate("cluster wait" if nodes == NODES else "status --study running")


def finish(stored: Stored, study: str, sites=SITES) -> None:
    for site in sites:
        releases.start_site(stored, study, site)
    for site in sites:
        assert stored.processes[f"{study}-{site}"].wait(TIMEOUT_S) == 0, stored.log(f"{study}-{site}")


def revise(stored: Stored, study: str, hospitals, **keys) -> None:
    """The root signs the study's file anew with these keys added, and the hospitals approve that."""
    path = stored.folder / f"{study}.toml"
    path.write_text("".join(f"{key} = {json.dumps(it)}\n" for key, it in keys.items()) + path.read_text())
    stored.run(f"study sign {study}.toml --revises {study}.json --root root --out revision.json")
    stored.operate("study revise revision.json")
    for site in hospitals:
        stored.run(f"approve revision.json --kit {site}")


def verify(stored: Stored) -> None:
    """The receipts of the two restored studies are those of the backup, so all are in the log."""
    releases.check_audit_logs(stored, stored.folder / "export.jsonl")


@troubled
@pytest.mark.parametrize("first_nodes", [(1, 2), (3, 2)])
def test_the_log_is_kept_and_the_open_study_finishes_whichever_nodes_start_first(stored, first_nodes):
    before = (stored.folder / "data-2/audit/audit.jsonl").read_text()
    # A stored cluster is like one that has lost power, so two replicas need this option to start alone.
    upgrade(stored, first_nodes, "--trust-disk")
    upgrade(stored, set(NODES) - set(first_nodes))
    stored.operate("cluster wait")
    finish(stored, "running")
    assert releases.export(stored).startswith(before)
    assert [line["format"] for line in stored.audit("upgraded")] == [9, 10]
    assert stored.operate("status --study running")["version"] == 4
    assert sorted(path.name for path in stored.folder.glob("data-*/format-*")) == ["format-10"] * len(NODES)
    verify(stored)


@troubled
def test_an_undone_renewal_and_a_lost_amendment_can_be_repeated(stored):
    upgrade(stored)
    stored.operate("roster add renewal.admission")
    standings = {it["membership"]["name"]: it["standing"] for it in stored.operate("roster list")}
    assert standings["renewed"] != "expired"

    path = stored.folder / "patience.toml"
    path.write_text(path.read_text().replace('"training_s" = 1', '"training_s" = 2'))
    stored.operate("study amend patience.toml")
    finish(stored, "patience")
    assert stored.operate("status --study patience")["version"] > 2
    verify(stored)


@troubled
def test_a_study_that_dropped_three_sites_goes_on_with_one_team_once_it_is_revised(stored):
    upgrade(stored)
    stored.operate("study resume --study sums")
    assert "--revises" in stored.attempt("status --study sums --kit operator").stdout
    revise(stored, "sums", SIX_SITES, sites=list(SIX_SITES))
    finish(stored, "sums", SIX_SITES)
    counted = [line["sites"] for line in stored.audit("saved") if line["study"] == "sums"]
    assert len(counted) == 5 and counted[2:] == [list(SIX_SITES)] * 3
    stored.operate("model get --study sums --out last.safetensors")
    assert wardround.load_sums(stored.folder / "last.safetensors")["sites"] == len(SIX_SITES)
    verify(stored)


@troubled
def test_newest_versions_that_nobody_has_stop_no_other_work_and_can_be_replaced(stored):
    upgrade(stored)
    begin(stored, "later")
    stored.operate("study form-teams --study later")
    advance(stored, "later", 1)
    go_back(stored, "skipped", 3)
    hashes = [version["hash"] for version in stored.operate("model list --study skipped")]
    assert stored.operate("model get --study skipped --out last.safetensors")["hash"] == hashes[3]
    stored.attempt("cluster backup after --kit operator --timeout 10s")
    assert stored.run("cluster restore after --kit node-1 --data restored --skip-damaged-versions")
    verify(stored)


@pytest.mark.parametrize("stored", [RESUMED], indirect=True)
def test_a_rule_keeps_the_version_that_reached_the_target_before_the_upgrade(stored):
    upgrade(stored)
    stored.operate("study keep rule.json")
    finish(stored, "running")
    assert [it["version"] for it in stored.operate("model list") if not it["deleted"]] == [0, 3, 4]
