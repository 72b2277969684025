"""This release takes over a cluster of 0.5.0 that has used its gate, as store_gated_alliance.py tells."""

import json
import shutil

import numpy as np
import pytest

import releases
import wardround
from alliance import NODES, command
from cluster import wait_for
from store_gated_alliance import FIVE_SITES
from store_troubled_alliance import kill, wait_until
from stored import GATED, Stored
from test_upgrade import finish, revise, verify

pytestmark = pytest.mark.parametrize("stored", [GATED], indirect=True)

# Each study's newest version when it was stored.
NEWEST = {"waived": 5, "capped": 1, "noised": 1, "running": 2, "unsaved": 1}
# By the step of a node's upgrade: the file, and the system calls at the first of which the node is killed.
STEPS = {
    "before the new mark": ("stocked", "unlink,unlinkat"),
    "with both marks": ("format-9", "unlink,unlinkat"),
    "at the first write to the log": ("log/log.wal", "pwrite64"),
    "at the first audit line": ("audit/audit.jsonl", "pwrite64,write"),
}


def start(stored: Stored, trusted=(), killed_at: str | None = None) -> None:
    for node in NODES:
        options = "--trust-disk" if node in trusted else ""
        words = command(f"node --kit node-{node} --data data-{node} --validate 'sh validate.sh' {options}")
        if killed_at:
            file, calls = STEPS[killed_at]
            paths = [f"-P{folder}data-{node}/{file}" for folder in ("", f"{stored.folder}/")]
            words = ["strace", "-D", "-f", "-o/dev/null", *paths, f"--inject={calls}:signal=KILL", *words]
        stored.start(f"node-{node}", words)


def check_that_nothing_is_lost(stored: Stored, before: str) -> None:
    stored.operate("cluster wait")
    assert releases.export(stored).startswith(before)
    assert [line["format"] for line in stored.audit("upgraded")] == [10]
    for study, newest in NEWEST.items():
        kept = [it for it in stored.operate(f"model list --study {study}") if not it["deleted"]]
        assert kept[-1]["version"] == newest
        for it in kept:
            options = f"--study {study} --version {it['version']} --out model.safetensors"
            assert stored.operate(f"model get {options}")["hash"] == it["hash"]
    assert stored.operate("status --study noised")["privacy"]["most_uploads"] == 1
    assert "was revoked" in stored.attempt("status --kit gone").stderr
    verify(stored)


def old_log(stored: Stored) -> str:
    return (stored.folder / "data-1/audit/audit.jsonl").read_text()


def last_step(stored: Stored, study: str) -> np.ndarray:
    models, newest = [], stored.operate(f"status --study {study}")["version"]
    for version in newest - 1, newest:
        stored.operate(f"model get --study {study} --version {version} --out model.safetensors")
        models.append(wardround.load_model(stored.folder / "model.safetensors")["w"].copy())
    return models[1] - models[0]


def mean_update(version: int, sites: str) -> np.ndarray:
    return np.mean([np.random.default_rng([version, ord(site)]).normal(0, 0.01, 50) for site in sites], 0)


@pytest.mark.parametrize("step", [*STEPS, "after the new lines"])
def test_an_upgrade_that_is_killed_is_finished_at_the_next_start(stored, step):
    before, nodes = old_log(stored), [f"node-{node}" for node in NODES]
    if step in STEPS:
        start(stored, killed_at=step)
        wait_for(lambda: any(stored.processes[node].poll() == -9 for node in nodes), "a node to be killed")
    else:
        start(stored)
        wait_for(lambda: '"upgraded"' in old_log(stored), "the upgrade")
    kill(stored, *nodes)
    start(stored)
    check_that_nothing_is_lost(stored, before)


def test_the_replica_that_was_behind_may_also_have_lost_its_folder(stored):
    before = old_log(stored)
    shutil.rmtree(stored.folder / "data-3")
    # A stored cluster is like one that has lost power, so two replicas need this option to start alone.
    start(stored, trusted=(1, 2))
    check_that_nothing_is_lost(stored, before)


def test_studies_with_noise_or_with_all_their_sites_go_on_with_the_weights_that_they_had(stored):
    start(stored)
    for study in "capped", "noised":
        stored.operate(f"study resume --study {study}")
    for study, sites in {"capped": "bch", "noised": "abc", "running": "abd", "unsaved": "abc"}.items():
        finish(stored, study, sites)
    # Site h has 100 times the samples of the others, and keeps the weight of the lowered cap.
    for study, version, sites in ("capped", 2, "bch"), ("running", 3, "abd"), ("unsaved", 2, "abc"):
        np.testing.assert_allclose(last_step(stored, study), mean_update(version, sites), atol=1e-4)
    first, second = (line["epsilon_spent"] for line in stored.audit("saved") if line["study"] == "noised")
    assert second > first
    verify(stored)


@pytest.mark.parametrize("keys", [{}, {"max_wait_s": 500}, {"accepted_risks": ["changing_sites"]}])
def test_a_study_whose_sites_changed_waits_until_a_revision_gives_it_teams_or_accepts_the_risk(stored, keys):
    start(stored)
    stored.operate("study resume --study waived")
    for site in FIVE_SITES:
        releases.start_site(stored, "waived", site)
    wait_until(stored, "waived", sites_online=len(FIVE_SITES))
    assert "study sign --revises" in stored.attempt("status --study waived --kit operator").stdout
    revise(stored, "waived", FIVE_SITES, **keys)
    wait_until(stored, "waived", finished=True)
    lines = [json.loads(line) for line in releases.export(stored).splitlines()]
    kinds = [line["kind"] for line in lines if line.get("study") == "waived" or line["kind"] == "upgraded"]
    assert "invited" not in kinds[kinds.index("upgraded") : kinds.index("revised")]
    assert ("teams_formed" in kinds) == ("accepted_risks" not in keys)
    assert stored.operate("status --study waived")["version"] == 8
    verify(stored)


def test_the_backup_is_restored_with_its_deletions_and_its_revocation(stored):
    for node in NODES:
        shutil.rmtree(stored.folder / f"data-{node}")
    for seen in stored.folder.glob("operator/seen-version-*"):
        seen.unlink()
    stored.run("cluster restore backup --kit node-1 --data data-1")
    start(stored)
    stored.operate("cluster wait")
    assert [it["version"] for it in stored.operate("model list --study waived") if not it["deleted"]] == [
        4,
        5,
    ]
    assert "was revoked" in stored.attempt("status --kit gone").stderr
    (stored.folder / "restored.jsonl").write_text(releases.export(stored))
    stored.run("audit verify restored.jsonl --kit operator --against backup/audit.jsonl")
