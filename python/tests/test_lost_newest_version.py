"""When no node has what a study needs for its next round, `status` names it, and its advice works."""

import json
import re
import shutil
import time

import numpy as np
import pytest

import study
import wardround
from agent import ROOT
from alliance import NODES, STUDY
from cluster import wait_for
from mishaps import Mishaps, damage_contents, within
from test_lost_versions import damage_every_copy


def waiting(mishaps: Mishaps) -> dict | None:
    run = mishaps.attempt("--json status --kit operator --timeout 1s")
    return json.loads(run.stdout or "{}").get("waits_for_operator")


def put_back(mishaps: Mishaps, copy: str, file: str) -> None:
    mishaps.end("node-1")
    shutil.copy(mishaps.folder / copy, mishaps.folder / "data-1/models" / file)
    mishaps.start_node(1)
    mishaps.operate("cluster wait")


def test_status_names_the_file_of_a_newest_version_that_is_damaged_on_every_node(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    file = mishaps.versions()[1]
    mishaps.operate("model get --out kept")
    damage_every_copy(mishaps, 1)
    mishaps.allow(1)
    wait_for(lambda: any("is damaged" in mishaps.log(f"node-{node}") for node in NODES), "a node to notice")
    assert within(15, lambda: file in mishaps.attempt("status --kit operator").stdout)
    put_back(mishaps, "kept", file)
    mishaps.wait_for_version(2)
    assert waiting(mishaps) is None


def test_status_names_a_version_that_the_lone_survivor_never_fetched(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    file = mishaps.versions()[1]
    mishaps.operate("model get --out kept")
    copy = mishaps.folder / "data-3/models" / file
    wait_for(lambda: copy.exists() and mishaps.ask_afresh(3, "model list"), "node 3 to have version 1")
    mishaps.lose(1, 2)
    mishaps.end("node-3")
    copy.unlink()
    mishaps.accept_loss(1, 2)
    mishaps.start_nodes()
    found = within(60, lambda: (waiting(mishaps) or {}).get("lost"))
    assert found == [{"study": "test", "version": 1, "is_optimizer_state": False, "hash": file}]
    for node in NODES:
        assert f"no sound copy of version 1 of test (file {file})" in mishaps.log(f"node-{node}")
    put_back(mishaps, "kept", file)
    assert mishaps.operate("model get --out model")["hash"] == file
    assert waiting(mishaps) is None


def test_status_names_an_optimizer_state_that_is_damaged_on_every_node(mishaps):
    mishaps.begin(optimizer={"name": "FedAdam"})
    mishaps.advance(1)
    mishaps.operate("cluster backup backup")
    (state,) = mishaps.folder.glob("backup/optimizer-*")
    file = state.name.removeprefix("optimizer-")
    copies = [mishaps.folder / f"data-{node}/models/{file}" for node in NODES]
    wait_for(lambda: all(copy.exists() for copy in copies), "every node to have the state")
    mishaps.end(*(f"node-{node}" for node in NODES))
    for copy in copies:
        damage_contents(copy)
    mishaps.start_nodes()
    advice = within(60, lambda: (found := waiting(mishaps)) and found.get("lost") and found["advice"])
    assert f"the optimizer's state for version 1 of test (file {file})" in (advice or "")
    put_back(mishaps, f"backup/{state.name}", file)
    mishaps.advance(1)


def test_one_studys_lost_model_keeps_no_restarted_node_from_serving_another_study(mishaps):
    mishaps.begin()
    mishaps.advance(1)
    file = mishaps.versions()[1]
    wardround.save_model({"other": np.ones(5, np.float32)}, mishaps.folder / "other.safetensors")
    study.write(mishaps.folder, STUDY | {"name": "other", "model": "other.safetensors"})
    mishaps.run("study sign study.toml --root root --out other.json")
    mishaps.operate("study start study.toml --charter other.json")
    copies = [mishaps.folder / f"data-{node}/models/{file}" for node in NODES]
    wait_for(lambda: all(copy.exists() for copy in copies), "every node to have version 1")
    mishaps.end(*(f"node-{node}" for node in NODES))
    for copy in copies:
        copy.unlink()
    mishaps.start_nodes()
    mishaps.operate("model get --study other --out got")
    assert within(15, lambda: file in mishaps.attempt("status --study test --kit operator").stdout)


def lose_a_file_of_version_3(mishaps: Mishaps, lost: str) -> None:
    mishaps.begin(optimizer={"name": "FedAdam"})
    mishaps.advance(3)
    mishaps.operate("cluster backup earlier")
    (state,) = mishaps.folder.glob("earlier/optimizer-*")
    file = mishaps.versions()[3] if lost == "model" else state.name.removeprefix("optimizer-")
    copies = [mishaps.folder / f"data-{node}/models/{file}" for node in NODES]
    wait_for(lambda: all(copy.exists() for copy in copies), "every node to have the file")
    mishaps.end(*(f"node-{node}" for node in NODES))
    for copy in copies:
        copy.unlink()
    mishaps.start_nodes()
    mishaps.versions()


@pytest.mark.parametrize("lost", ["model", "state"])
def test_one_studys_lost_file_keeps_no_other_study_out_of_the_backups(mishaps, lost):
    lose_a_file_of_version_3(mishaps, lost)
    mishaps.start_study(parameters=7, name="other")
    complaint = mishaps.attempt("cluster backup backup --kit operator --timeout 15s").stderr
    assert "can be restored only with --skip-damaged-versions" in complaint
    mishaps.lose(*NODES)
    mishaps.run("cluster restore backup --kit node-1 --data data-1 --skip-damaged-versions")
    mishaps.start_nodes()
    mishaps.operate("model get --study other --out got")
    mishaps.operate("model get --study test --version 2 --out earlier-version")


@pytest.mark.parametrize("lost", ["model", "state"])
def test_the_runbook_takes_a_study_back_whose_newest_version_is_lost(mishaps, lost):
    lose_a_file_of_version_3(mishaps, lost)
    section = (ROOT / "docs/runbook.md").read_text().partition("### The newest version is lost")[2]
    for line in re.findall(r"^ +wardround (.+)$", section.partition("\n#")[0], re.MULTILINE):
        line = line.replace("--from-version 2", "--from-version 3") if lost == "state" else line
        mishaps.run(line.replace("--kit operator", "--kit operator --timeout 100s"))
    mishaps.advance(1)


def test_the_runbook_mends_an_audit_line_that_is_damaged_on_every_node(mishaps):
    mishaps.begin(rounds=2)
    mishaps.advance(2)
    exported = mishaps.attempt("audit export --kit operator", check=True).stdout
    sound = exported.splitlines()[2].encode()
    damaged = sound.replace(b'"kind"', b'"kine"')
    logs = [mishaps.folder / f"data-{node}/audit/audit.jsonl" for node in NODES]
    # The nodes compact their logs meanwhile, and so cannot write that line again.
    time.sleep(10)
    mishaps.end(*(f"node-{node}" for node in NODES))
    for log in logs:
        log.write_bytes(log.read_bytes().replace(sound, damaged))
    mishaps.start_nodes()
    assert "kine" not in mishaps.attempt("audit export --kit operator --timeout 5s").stdout
    mishaps.end("node-1")
    logs[0].write_bytes(logs[0].read_bytes().replace(damaged, sound))
    mishaps.start_node(1)
    for node in NODES:
        line = f"audit export --kit operator --replica {node} --timeout 300s"
        assert mishaps.attempt(line, check=True).stdout.startswith(exported)
