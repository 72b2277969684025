"""Each procedure of the runbook ends its trouble, when its steps are taken as they are printed."""

import contextlib
import json
import re
import shutil
import signal
import sys
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import test_damaged_logs as logs
import wardround
from agent import ROOT
from alliance import NODES, SITES, STEP, command, free_port
from cluster import wait_for
from manual import Section
from mishaps import Mishaps, lose_memory
from test_disks import who_waits

NAMES = [f"node-{node}" for node in NODES]
FOUR = (*SITES, "d")
KIT = "--kit olga"

# The sections with steps or commands that a test in another file follows.
PLAYED_ELSEWHERE = {
    "The newest version is lost": "test_lost_newest_version.py",
    "A node cannot mend its audit log": "test_lost_newest_version.py",
    "Take a model from a lone survivor": "test_cut_off_node.py",
    "A forced start gave entries up": "test_unmounted_volumes.py",
    "Every data folder is empty": "test_unmounted_volumes.py",
    "KeepRuleSuspended": "test_backups.py",
}
# These take a site that cheats. The episode `reinstating` in `bench/promises` follows the second.
NOT_PLAYED = {"VersionSpoiled", "SitesShutOut"}


@pytest.fixture
def mishaps(tmp_path: Path) -> Iterator[Mishaps]:
    """With the kit that the manual's commands name."""
    with Mishaps(tmp_path) as mishaps:
        mishaps.run("alliance issue operator olga --root root --out olga")
        yield mishaps


def test_every_section_with_steps_or_commands_is_played() -> None:
    played = set(re.findall(r'Section\(mishaps, "([^"]+)"\)', Path(__file__).read_text()))
    sections = re.findall(
        r"^##+ ([^\n]+)(.*?)(?=^##|\Z)", (ROOT / "docs/runbook.md").read_text(), re.M | re.S
    )
    procedures = {title for title, text in sections if re.search(r"^1\. |wardround |`study ", text, re.M)}
    assert procedures - played - set(PLAYED_ELSEWHERE) == NOT_PLAYED


def test_every_reason_for_an_abort_is_explained() -> None:
    source = (ROOT / "crates/core/protocol/src/refusal.rs").read_text()
    variants = re.findall(r"^    (\w+),$", source.partition("enum AbortReason {")[2].partition("}")[0], re.M)
    reasons = {re.sub(r"\B([A-Z])", r"_\1", variant).lower() for variant in variants}
    table = (ROOT / "docs/runbook.md").read_text().partition("## RoundsKeepAborting")[2].partition("\n#")[0]
    assert reasons and not reasons - set(re.findall(r"`(\w+)`", table))


def test_no_leader(mishaps: Mishaps) -> None:
    section, port = Section(mishaps, "NoLeader"), free_port()
    saved = save_versions(mishaps)
    mishaps.end(*NAMES)
    mishaps.start_node(1, f"--monitor 127.0.0.1:{port}")
    url = f"http://127.0.0.1:{port}{section.quotes('/readyz')}"
    assert wait_for(lambda: http_status(url), "the monitoring port") == 503
    mishaps.start_node(2)
    mishaps.start_node(3)
    wait_for(lambda: http_status(url) == 200, "node 1 to be ready")
    assert json.loads(section.run("status", f"{KIT} --json"))[section.quotes("waits_for_operator")] is None
    assert_goes_on(mishaps, saved)


def test_a_replica_is_gone_for_good_and_the_others_lose_power(mishaps: Mishaps) -> None:
    section = Section(mishaps, "When restarted replicas wait for an operator")
    saved = save_versions(mishaps)
    mishaps.end(*NAMES)
    mishaps.lose(3)
    for node in 1, 2:
        lose_memory(mishaps.folder / f"data-{node}")
        mishaps.start_node(node)
    wait_for(lambda: (who_waits(mishaps) or {}).get("restarted") == [1, 2], "`status` to name both")
    wait_for_advice(mishaps, section.quotes("--trust-disk"))
    for node in 1, 2:
        restart(mishaps, node, "--trust-disk")
    wait_for(lambda: (mishaps.ask_afresh(1, "status") or {}).get("leader"), "a leader")
    replace(mishaps, 3)
    assert_goes_on(mishaps, saved)


def test_damaged_logs_are_mended_on_another_machine(mishaps: Mishaps) -> None:
    section = Section(mishaps, "When most logs are damaged")
    logs.enrol_and_stop(mishaps)
    for node, site in zip(NODES, logs.SITES, strict=True):
        logs.damage(mishaps, node, site)
        mishaps.start_node(node)
    wait_for(lambda: any(map(mishaps.has_exited, NAMES)), "a replica to stop")
    mishaps.end(*NAMES, by=signal.SIGTERM)
    for node in NODES:
        move(mishaps, f"data-{node}", f"machine-{node}")
        mishaps.copy(f"machine-{node}/log", f"data-{node}/log")
    section.run("cluster mend-logs")
    for node in NODES:
        mishaps.copy(f"data-{node}/log", f"machine-{node}/log")
        shutil.rmtree(mishaps.folder / f"data-{node}")
        move(mishaps, f"machine-{node}", f"data-{node}")
    logs.assert_all_is_back(mishaps)


def test_the_surviving_disk_lacks_a_version_that_the_backup_has(mishaps: Mishaps) -> None:
    section = Section(mishaps, "When most disks are lost")
    first = save_versions(mishaps)
    wait_for((mishaps.folder / "data-3/models" / first[1]).exists, "node 3 to have version 1")
    mishaps.operate("study pause --replica 3")
    mishaps.end("node-3")
    mishaps.advance(1)
    saved = mishaps.versions("olga")
    back_up(mishaps)

    mishaps.end(*NAMES)
    for node in 1, 2:
        section.run(f"mv data-{node}")
    mishaps.start_nodes()
    accept_loss(mishaps, section, 1, 2)
    forget_versions(section)
    section.run("cluster wait")
    section.run("study pause")
    assert [line["version"] for line in json.loads(section.run("model list", "--json"))] == list(first)
    back_up(mishaps, "after-the-loss")
    restore(mishaps)
    assert_goes_on(mishaps, saved, is_restored=True)


def test_a_node_is_on_its_folder_from_before_a_restore(mishaps: Mishaps) -> None:
    section = Section(mishaps, "A node is on the wrong data folder")
    saved = save_versions(mishaps)
    back_up(mishaps)
    restore(mishaps)
    mishaps.lose(3)
    move(mishaps, "before-restore-3", "data-3")
    mishaps.start_node(3)

    pattern = section.quotes("cluster-ID").replace("ID", "*")
    ids = {node: [path.name for path in mishaps.folder.glob(f"data-{node}/{pattern}")] for node in NODES}
    assert [node for node in NODES if ids[node] != ids[1]] == [3]
    wait_for(lambda: "wrong data folder" in mishaps.log("node-3"), "node 3 to name the section")
    mishaps.end("node-3", by=signal.SIGTERM)
    move(mishaps, "data-3", "kept")
    mishaps.start_node(3)
    assert_goes_on(mishaps, saved, is_restored=True)


def test_kits_that_have_served_a_cluster_start_one_from_nothing(mishaps: Mishaps) -> None:
    section = Section(mishaps, "The kits have served another cluster")
    mishaps.start_nodes()
    mishaps.enrol_sites(["earlier"])
    mishaps.operate("cluster wait")
    mishaps.lose(*NODES)
    mishaps.start_nodes()
    accept_loss(mishaps, section, *NODES)
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(["later"])
    assert [line["site"] for line in mishaps.audit("enrolled")] == ["later"]


def test_two_processes_run_as_one_node(mishaps: Mishaps) -> None:
    section, port = Section(mishaps, "Two processes run as one node"), free_port()
    mishaps.put_nodes_behind_relays()
    saved = save_versions(mishaps)
    mishaps.copy("node-2", "later")
    mishaps.start("later", command(f"node --kit later --data data-later --listen 127.0.0.1:{port}"))
    mishaps.relays[2].point_at(port)
    wait_for(lambda: mishaps.has_exited("node-2"), "the earlier process to stop")
    assert section.quotes("another process has started as this node") in mishaps.log("node-2")
    assert_goes_on(mishaps, saved)


def test_one_node_loses_its_disk_and_then_another_its_machine(mishaps: Mishaps) -> None:
    assert "the same kit and an empty `--data`" in Section(mishaps, "NodeDown").text
    saved = save_versions(mishaps)
    mishaps.lose(2)
    mishaps.start_node(2)
    mishaps.operate("cluster wait")
    mishaps.lose(3)
    replace(mishaps, 3)
    mishaps.operate("cluster wait")
    # No disk that saved version 1 is left after this.
    mishaps.lose(1)
    mishaps.start_node(1)
    assert_goes_on(mishaps, saved)


def test_room_is_made_by_archiving_and_by_deleting(mishaps: Mishaps) -> None:
    archive = Section(mishaps, "Archive old versions", "operations.md")
    stores = [mishaps.folder / "shared", mishaps.folder / "other"]
    saved = save_versions(mishaps, 4)
    back_up(mishaps)
    for store in stores:
        store.mkdir()
    for node in NODES:
        mishaps.operate("cluster wait")
        restart(mishaps, node, "--archive shared --second-archive other")
    archive.run("cluster archive", fill={"2500": 2})
    wait_for(lambda: not any(mishaps.folder.glob(f"data-*/models/{saved[1]}")), "the nodes to drop it")
    for store in stores:
        (store / f"{saved[1]}.safetensors").unlink()
    archive.run("for model in", fill={"/backups/sepsis": "backup", "/mnt/shared/sepsis": "shared"})
    assert_goes_on(mishaps, saved)

    delete = Section(mishaps, "Delete versions", "operations.md")
    delete.run("study sign-keep", fill={"--last 20": "--last 2"})
    delete.run("study keep")
    wait_for(lambda: not any(mishaps.folder.glob(f"data-*/models/{saved[3]}")), "the rule to delete")
    assert mishaps.operate("model get --version 4 --out fourth")["hash"] == saved[4]
    mishaps.operate("study stop --now")
    delete.run("study sign-delete", fill={"3000": 5})
    delete.run("study delete")
    wait_for(lambda: not any(mishaps.folder.glob(f"data-*/models/{saved[4]}")), "the deletion")
    assert mishaps.operate("model get --out fifth")["version"] == 5


def test_a_round_whose_trainer_hangs_is_started_afresh(mishaps: Mishaps) -> None:
    section = Section(mishaps, "StudyStalled")
    saved = save_versions(mishaps)
    mishaps.write("hold-c")
    goal = mishaps.allow(1)
    wait_for(lambda: mishaps.status()["accepted"] == 2, "the other two updates")
    stalled = json.loads(section.run("status", f"{KIT} --json"))["round"]
    section.run("study abort-round", KIT, {"ROUND": stalled})
    (mishaps.folder / "hold-c").unlink()
    mishaps.wait_for_version(goal)
    aborts = Section(mishaps, "RoundsKeepAborting")
    last = json.loads(aborts.run("audit export --kind aborted", KIT).splitlines()[-1])
    assert last["round"] == stalled and aborts.quotes(last["reason"])
    assert_goes_on(mishaps, saved)


def test_the_quorum_is_lowered_for_a_site_that_is_gone(mishaps: Mishaps) -> None:
    section = Section(mishaps, "TooFewSites")
    mishaps.begin(FOUR, expected_training_s=20)
    terms = {"rounds": 1000, "invite": 4, "expected_training_s": 20, "teams": False}
    mishaps.write_study(1000, quorum=4, **terms)
    mishaps.operate("study amend study.toml")
    mishaps.advance(1)
    saved = mishaps.versions()
    mishaps.write("hold-d")
    goal = mishaps.allow(1)
    wait_for(lambda: mishaps.status()["accepted"] == 3, "the other three updates")
    mishaps.end("d")
    wait_for(lambda: mishaps.status()["site_wait"], "the wait")

    assert re.search(r"^d ", section.run("roster list --offline", KIT), re.M)
    section.run("doctor", "--kit d --state d.state")
    mishaps.write_study(1000, quorum=3, **terms)
    section.run("study amend", f"study.toml {KIT}")
    section.run("study abort-round", f"{mishaps.status()['round']} {KIT}")
    mishaps.wait_for_version(goal)
    assert_goes_on(mishaps, saved)


def test_a_failing_site_is_named_until_its_trainer_is_mended(mishaps: Mishaps) -> None:
    section = Section(mishaps, "SiteFailing")
    saved = save_versions(mishaps)
    trainer = (mishaps.folder / "train.py").read_text()
    mishaps.end("c")
    mishaps.write("train.py", "import a_misspelt_module")
    mishaps.start_agents("c")
    wait_for(lambda: "failing  c: " in section.run("status", KIT), "`status` to name the site")
    assert re.search(r"^c .*trainer", section.run("roster list", KIT), re.M)
    assert "a_misspelt_module" in mishaps.log("c")
    doctor = section.line("doctor").removeprefix("wardround ")
    run = mishaps.attempt(f"{doctor} --kit c --state c.state -- {sys.executable} train.py")
    assert run.returncode == 1 and "a_misspelt_module" in run.stdout + run.stderr
    mishaps.write("train.py", trainer)
    assert_goes_on(mishaps, saved)
    assert not mishaps.status()["failing_sites"]


def test_a_revision_with_a_lower_max_samples_lets_lopsided_sites_go_on(mishaps: Mishaps) -> None:
    section = Section(mishaps, "UnequalWeights")
    trainer = (mishaps.folder / "train.py").read_text()
    mishaps.write("train.py", trainer.replace("samples=10", "samples=dict(a=5000, b=3000, c=500)[site]"))
    mishaps.begin()
    goal = mishaps.allow(1)
    wait_for(lambda: "max_samples = 4499" in section.run("status", KIT), "`status` to name the number")
    mishaps.write("study.toml", (mishaps.folder / "study.toml").read_text().replace("20000", "4499"))
    section.run("study sign")
    section.run("study revise")
    for site in SITES:
        section.run("approve", fill={"st-marys": site})
    mishaps.wait_for_version(goal)
    assert_goes_on(mishaps, mishaps.versions())


def test_a_study_goes_back_and_then_lacks_a_site_of_the_repeated_step(mishaps: Mishaps) -> None:
    back = Section(mishaps, "Go back to an earlier version", "operations.md")
    mishaps.begin((*SITES, "st-marys"))
    mishaps.advance(2)
    saved = mishaps.versions()
    back.run("study sign-restore", fill={"38": 1, "41": 2})
    back.run("study restore restore.json")
    mishaps.operate("roster revoke st-marys")
    mishaps.operate("study pause --at-version 4")
    mishaps.wait_for_version(4)
    assert_serves(mishaps, saved)
    np.testing.assert_allclose(newest_weights(mishaps), 2 * STEP, rtol=1e-3)


def test_refusals_name_their_callers(mishaps: Mishaps) -> None:
    section = Section(mishaps, "ManyRefusals")
    mishaps.begin()
    mishaps.operate("roster revoke c")
    fill = {"REASON": section.quotes("revoked")}
    lines = wait_for(lambda: section.run("audit export --reason", KIT, fill), "a refusal")
    assert all('"c"' in line for line in lines.splitlines())


def test_a_nodes_kit_is_stolen(mishaps: Mishaps) -> None:
    section = Section(mishaps, "A node's kit is stolen")
    rotate = Section(mishaps, "Rotate the cluster key", "operations.md")
    saved = save_versions(mishaps)
    back_up(mishaps)
    section.run("roster revoke", KIT, {"ID": 3, "OTHER": 1})
    for start in "audit export", "alliance rotate-key", "cluster rotate-key":
        rotate.run(start)
    send_rotation(mishaps, *SITES)
    nodes, url = start_node_4(mishaps)
    nodes.run("cluster add", KIT, {"URL": url})
    assert_goes_on(mishaps, saved)
    mishaps.write("audit.jsonl", mishaps.attempt(f"audit export {KIT}", check=True).stdout)
    receipts = " ".join(f"--against {site}.state/receipts.jsonl" for site in SITES)
    mishaps.run(f"audit verify audit.jsonl {KIT} {receipts}")

    # The steps of "Restore" for a cluster whose nodes and key have changed since the backup.
    mishaps.end("node-3")
    for kit in "root", "node-1", "node-2", "node-4":
        shutil.copy(mishaps.folder / "olga/cluster.toml", mishaps.folder / kit)
    rotate.run("alliance rotate-key", fill={"1,2": "1,2,4", "checkpoint.json": "backup/audit.jsonl"})
    restore(mishaps, nodes=(1, 2, 4), is_rotated=True)
    assert_goes_on(mishaps, saved, is_restored=True)


def test_memberships_are_renewed(mishaps: Mishaps) -> None:
    section = Section(mishaps, "Renew memberships", "guides/operator.md")
    saved = save_versions(mishaps)
    for start in "roster list", "alliance renew", "roster add":
        section.run(start)
    assert len(mishaps.audit("enrolled")) == 2 * len(SITES)
    for node in NODES:
        Section(mishaps, "Restart one node at a time", "operations.md").run("cluster wait")
        mishaps.end(f"node-{node}", by=signal.SIGTERM)
        move(mishaps, f"node-{node}", f"old-kit-{node}")
        mishaps.run(f"alliance issue node {node} --root root --out node-{node}")
        mishaps.start_node(node)
    assert_goes_on(mishaps, saved)


def save_versions(mishaps: Mishaps, count: int = 1) -> dict[int, str]:
    mishaps.begin()
    mishaps.advance(count)
    mishaps.operate("cluster wait")
    return mishaps.versions()


def assert_serves(mishaps: Mishaps, saved: dict[int, str]) -> None:
    for version, file in saved.items():
        assert mishaps.operate(f"model get --version {version} --out got-{version}")["hash"] == file


def assert_goes_on(mishaps: Mishaps, saved: dict[int, str], is_restored: bool = False) -> None:
    """Every node is ready, these versions are still served, and the next step is right."""
    mishaps.operate("cluster wait")
    assert_serves(mishaps, saved)
    before = newest_weights(mishaps)
    if is_restored:
        mishaps.advance_after_restore(1)
    else:
        mishaps.advance(1)
    np.testing.assert_allclose(newest_weights(mishaps) - before, STEP, rtol=1e-3)


def newest_weights(mishaps: Mishaps) -> np.ndarray:
    path = mishaps.folder / "newest.safetensors"
    path.unlink(missing_ok=True)
    mishaps.operate(f"model get --out {path}")
    return np.array(wardround.load_model(path)["w"])


def back_up(mishaps: Mishaps, folder: str = "backup") -> None:
    Section(mishaps, "Back up", "operations.md").run("cluster backup", fill={"/backups/sepsis": folder})


def restore(mishaps: Mishaps, nodes: tuple[int, ...] = NODES, is_rotated: bool = False) -> None:
    section = Section(mishaps, "Restore", "operations.md")
    mishaps.end(*(f"node-{node}" for node in nodes))
    for node in nodes:
        move(mishaps, f"data-{node}", f"before-restore-{node}")
    if is_rotated:
        send_rotation(mishaps, *(f"node-{node}" for node in nodes))
    section.run("cluster restore", fill={"/backups/sepsis": "backup"})
    for node in nodes:
        mishaps.start_node(node)
    forget_versions(section)
    mishaps.operate("cluster wait")
    if is_rotated:
        section.run("cluster rotate-key", f"rotation.json {KIT}")
    option = wait_for(lambda: re.search(r"--after-backup \d+", section.run("status", KIT)), "the number")
    fill = {"41 --after-backup 1798804800000": f"{mishaps.status()['version']} {option[0]}"}
    section.run("study sign-waiver", fill=fill)
    section.run("study allow-retry")
    back_up(mishaps, "after-the-restore")


def accept_loss(mishaps: Mishaps, section: Section, *nodes: int) -> None:
    wait_for_advice(mishaps, f"kit of {' and '.join(f'node {node}' for node in nodes)}")
    wait_for_advice(mishaps, section.title)
    for node in nodes:
        mishaps.write(f"data-{node}/{section.quotes('accept-loss')}")
        restart(mishaps, node)


def forget_versions(section: Section) -> None:
    for kit in "olga", "operator":
        for path in (section.alliance.folder / kit).glob(section.quotes("seen-version-*")):
            path.unlink()


def send_rotation(mishaps: Mishaps, *kits: str) -> None:
    section = Section(mishaps, "A hospital that reaches only the thief", "operations.md")
    for kit in kits:
        section.run("enrol accept-rotation", fill={"--kit kit": f"--kit {kit}"})


def start_node_4(mishaps: Mishaps) -> tuple[Section, str]:
    section = Section(mishaps, "Replace, add or remove a node", "operations.md")
    url = f"https://127.0.0.1:{free_port()}"
    section.run("alliance issue node", fill={"https://four.example.org:7001": url})
    mishaps.start("node-4", command(section.line("node --kit").removeprefix("wardround ")))
    return section, url


def replace(mishaps: Mishaps, node: int) -> None:
    section, url = start_node_4(mishaps)
    section.run("cluster replace", fill={"3 4 https://four.example.org:7001": f"{node} 4 {url}"})


def restart(mishaps: Mishaps, node: int, options: str = "") -> None:
    mishaps.end(f"node-{node}", by=signal.SIGTERM)
    mishaps.start_node(node, options)


def move(mishaps: Mishaps, source: str, to: str) -> None:
    (mishaps.folder / source).rename(mishaps.folder / to)


def wait_for_advice(mishaps: Mishaps, words: str) -> None:
    wait_for(lambda: words in (who_waits(mishaps) or {}).get("advice", ""), f"`status` to say {words!r}")


def http_status(url: str) -> int | None:
    with contextlib.suppress(OSError):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
                return reply.status
        except urllib.error.HTTPError as error:
            return error.code
    return None
