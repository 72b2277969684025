"""`wardround report` says what it could not check. `test_hospital.py` has its ordinary use."""

import json
import resource
import subprocess

from alliance import command
from watched import advance, watched


def test_the_report_fails_if_it_could_not_check_the_audit_log(mishaps):
    mishaps.admit("a")
    run = mishaps.attempt("report --kit a --timeout 1s")
    assert "majority of its replicas" in run.stdout + run.stderr
    assert run.returncode != 0, "it exits with 0, although no node runs"
    mishaps.run("report --kit a --offline")


def test_the_report_names_a_state_folder_that_another_study_has_taken_over(mishaps):
    mishaps.admit("a")
    folder = str((mishaps.folder / "a.state").resolve())
    uses = [json.dumps({"study": study, "folder": folder}) + "\n" for study in ("first", "second")]
    mishaps.write("a/state-folders.jsonl", "".join(uses))
    studies = mishaps.run("report --kit a --offline")["studies"]
    assert studies["first"]["missing_state_folders"] == [folder]


def test_a_log_that_cannot_be_signed_is_not_taken_for_one_that_was_cut(tmp_path):
    """The followers still confirm their leader, but cannot store a checkpoint over the newest receipts."""
    with watched(tmp_path) as cluster:
        advance(cluster, 1)
        leader = cluster.status()["leader"]
        for follower in {1, 2, 3} - {leader}:
            resource.prlimit(cluster.replica(follower)["pid"], resource.RLIMIT_FSIZE, (0, 0))
        line = f"report --kit {tmp_path}/cluster/site-0 --replica {leader} --timeout 8s"
        run = subprocess.run(command(line), capture_output=True, text=True)
        assert "the audit log could not be fetched" in run.stderr, run.stdout + run.stderr
