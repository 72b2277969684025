"""A node's kit carries revocations across the restore of an earlier backup."""

import shutil
import signal

import pytest

from alliance import NODES
from cluster import wait_for
from mishaps import flip_a_bit


def test_members_that_were_revoked_after_the_backup_stay_shut_out(mishaps):
    mishaps.begin(sites="abcd")
    mishaps.advance(1)
    for role in "reader", "operator":
        mishaps.run(f"alliance issue {role} former-{role} --root root --out former-{role}")
    mishaps.operate("cluster backup backup")
    for member in "d", "former-reader --role reader", "former-operator --role operator":
        mishaps.operate(f"roster revoke {member}")
    mishaps.restore()
    for kit in "d", "former-reader", "former-operator":
        run = mishaps.attempt(f"model get --out stolen --kit {kit}")
        assert run.returncode != 0 and "revoked" in run.stderr, f"{kit}: {run.stdout}{run.stderr}"

    # The manual has the operator repeat it.
    mishaps.operate("roster revoke d")
    mishaps.waive()
    mishaps.advance_after_restore(1, "abc")
    assert mishaps.audit("saved")[-1]["sites"] == list("abc")
    assert len(mishaps.audit("still_revoked")) == 3
    for kit in "operator", "a":
        mishaps.write(f"{kit}.jsonl", mishaps.attempt(f"audit export --kit {kit}", check=True).stdout)
        mishaps.run(f"audit verify {kit}.jsonl --kit {kit}")


def test_so_does_a_node(mishaps):
    mishaps.begin()
    mishaps.operate("cluster backup backup")
    mishaps.copy("node-3", "stolen")
    mishaps.operate("roster revoke 3 --role node")
    for node in 1, 2:
        addresses = mishaps.folder / f"node-{node}/cluster.toml"
        wait_for(lambda it=addresses: f":{mishaps.ports[3]}" not in it.read_text(), "the kit to drop node 3")
    mishaps.lose(*NODES)

    mishaps.copy("node-1", "with-the-old-list")
    shutil.copy(mishaps.folder / "stolen/cluster.toml", mishaps.folder / "with-the-old-list")
    run = mishaps.attempt("cluster restore backup --kit with-the-old-list --data refused")
    assert "node 3 was revoked after the backup" in run.stderr, "the thief is a replica again"

    mishaps.run("cluster restore backup --kit node-1 --data data-1")
    mishaps.forget_versions("operator")
    for node in 1, 2:
        mishaps.start_node(node)
    mishaps.operate("cluster wait")
    assert "revoked" in mishaps.attempt("model get --out taken --kit stolen --replica 1").stderr
    assert [line["name"] for line in mishaps.audit("still_revoked")] == ["node-3"]
    # The manual has the operator repeat it.
    mishaps.operate("roster revoke 3 --role node")
    mishaps.write("audit.jsonl", mishaps.attempt("audit export --kit operator", check=True).stdout)
    mishaps.run("audit verify audit.jsonl --kit operator")


def test_a_key_that_was_enrolled_and_revoked_after_the_backup_cannot_be_enrolled_again(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites("a")
    mishaps.operate("cluster backup backup")
    mishaps.enrol_sites("b")
    mishaps.operate("roster revoke b")
    mishaps.restore()
    run = mishaps.attempt("roster add b.admission --kit operator")
    assert run.returncode != 0 and "revoked" in run.stderr, run.stdout


def test_a_damaged_note_of_revocations_does_not_count_as_none(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites("a")
    mishaps.operate("cluster backup backup")
    mishaps.operate("roster revoke a")
    mishaps.lose(*NODES)
    flip_a_bit(mishaps.folder / "node-1/revoked.json")
    run = mishaps.attempt("cluster restore backup --kit node-1 --data data-1")
    assert run.returncode != 0 and "revoked.json" in run.stderr
    run = mishaps.attempt("cluster restore backup --kit node-2 --data data-2")
    assert run.returncode == 0 and "the site a is revoked" in run.stderr


def test_a_site_that_got_a_new_key_after_the_backup_is_not_told_that_this_key_is_revoked(mishaps):
    """Its agent would exit, where it should wait for the operator to repeat the enrolment."""
    mishaps.start_nodes()
    mishaps.enrol_sites("a")
    mishaps.operate("cluster backup backup")
    mishaps.operate("roster revoke a")
    shutil.move(mishaps.folder / "a", mishaps.folder / "stolen")
    mishaps.admit("a", "--new-key a")
    mishaps.operate("roster add a.admission")
    mishaps.restore()
    assert "revoked" in mishaps.attempt("status --kit stolen").stderr
    assert "revoked" not in mishaps.attempt("status --kit a").stderr
    mishaps.operate("roster add a.admission")
    wait_for(lambda: mishaps.attempt("status --kit a").returncode == 0, "the new key to be served")


@pytest.mark.parametrize("way_on", ["restore", "survivor", "nothing"])
def test_members_stay_shut_out_whom_only_the_other_replicas_kits_list(mishaps, way_on):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.enrol_sites("ab")
    mishaps.run("alliance issue reader former --root root --out former")
    mishaps.operate("cluster backup backup")
    mishaps.end("node-1")
    for member in "a", "former --role reader":
        mishaps.operate(f"roster revoke {member}")
    for node in 2, 3:
        note = mishaps.folder / f"node-{node}/revoked.json"
        wait_for(lambda it=note: it.exists() and "former" in it.read_text(), "the kit's note")

    if way_on == "restore":
        mishaps.restore()
    else:
        lost = (2, 3) if way_on == "survivor" else NODES
        mishaps.lose(*lost)
        mishaps.accept_loss(*lost)
        mishaps.start_nodes()
        mishaps.operate("cluster wait")
    lines = ["status --kit former", "status --kit a"]
    if way_on == "nothing":
        lines.append("roster add a.admission --kit operator")
    for node in NODES:
        for line in lines:
            run = mishaps.attempt(f"{line} --replica {node}")
            assert run.returncode != 0 and "revoked" in run.stderr, f"{line}: {run.stdout}{run.stderr}"
    mishaps.operate("roster add b.admission")
    wait_for(lambda: mishaps.attempt("status --kit b").returncode == 0, "the other site to be served")
    mishaps.operate("roster revoke former --role reader")
    mishaps.write("audit.jsonl", mishaps.attempt("audit export --kit operator", check=True).stdout)
    mishaps.run("audit verify audit.jsonl --kit operator")


def test_a_revocation_that_one_kit_lists_outlasts_that_kit(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites("a")
    mishaps.run("alliance issue reader rita --root root --out rita")
    mishaps.operate("cluster backup backup")
    for node in 2, 3:
        mishaps.copy(f"node-{node}", f"fresh-{node}")
    for member in "a", "rita --role reader":
        mishaps.operate(f"roster revoke {member}")
    note = mishaps.folder / "node-1/revoked.json"
    wait_for(lambda: note.exists() and "rita" in note.read_text(), "the kit's note")
    mishaps.lose(*NODES)
    for node in 2, 3:
        mishaps.copy(f"fresh-{node}", f"node-{node}")
    mishaps.run("cluster restore backup --kit node-3 --data data-3")
    mishaps.start_nodes()
    wait_for(lambda: len(mishaps.status()["revoked_in_kits"]) == 2, "the log to take them")
    assert "roster revoke rita --role reader" in mishaps.attempt("status --kit operator").stdout

    mishaps.end("node-1", by=signal.SIGTERM)
    for node in 2, 3:
        mishaps.end(f"node-{node}", by=signal.SIGTERM)
        mishaps.start_node(node)
        mishaps.operate(f"audit export --kind founded --replica {node}")
    for node in 2, 3:
        for kit in "rita", "a":
            run = mishaps.attempt(f"status --kit {kit} --replica {node}")
            assert run.returncode != 0 and "revoked" in run.stderr, f"{kit}: {run.stdout}{run.stderr}"

    for member in "a", "rita --role reader":
        mishaps.operate(f"roster revoke {member}")
    assert mishaps.status()["revoked_in_kits"] == []
    mishaps.write("audit.jsonl", mishaps.attempt("audit export --kit operator", check=True).stdout)
    mishaps.run("audit verify audit.jsonl --kit operator")


def test_an_operator_whom_a_kit_from_another_cluster_locks_out_is_told_why_and_what_to_do(mishaps):
    mishaps.run("alliance issue operator second --root root --out second")
    for node in NODES:
        mishaps.copy(f"node-{node}", f"fresh-{node}")
    mishaps.start_nodes()
    mishaps.operate("roster revoke second --role operator")
    wait_for((mishaps.folder / "node-3/revoked.json").exists, "the kit's note")
    mishaps.lose(*NODES)
    shutil.copy(mishaps.folder / "node-3/revoked.json", mishaps.folder / "fresh-3")
    for node in NODES:
        mishaps.copy(f"fresh-{node}", f"node-{node}")
    mishaps.start_nodes()
    mishaps.operate("cluster found")

    (line,) = wait_for(lambda: mishaps.audit("revoked_in_kit"), "the audit line")
    assert (line["node"], line["role"], line["name"]) == (3, "operator", "second")
    said = mishaps.attempt("roster list --kit second").stderr
    assert "revoked.json" in said and "a kit under a new name" in said, said
    logs = [f"node-{node}" for node in NODES]
    wait_for(lambda: any("revoked.json in the kit of node 3" in mishaps.log(it) for it in logs), "a warning")

    # No operator has signed that word, so it falls with its node.
    mishaps.operate("cluster wait")
    mishaps.operate("roster revoke 3 --role node")
    wait_for(lambda: mishaps.attempt("roster list --kit second").returncode == 0, "the operator's return")
