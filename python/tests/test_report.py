"""`wardround report` says what it could not check. `test_hospital.py` has its ordinary use."""

import json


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
