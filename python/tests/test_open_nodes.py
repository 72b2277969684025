"""Open bugs that show when nodes restart or links fail. `journal/bug-NAME.md` has the cause of each."""

import signal

import pytest

from alliance import SITES
from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import within


@known_issue("restart-with-one-gone")
@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM], ids=["crash", "clean_stop"])
def test_two_replicas_of_three_need_no_operator_after_one_of_them_restarts(mishaps, ending):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-3")
    mishaps.enrol_sites(["a"])
    mishaps.end("node-2", by=ending)
    mishaps.start_node(2)
    wait_for(lambda: mishaps.status()["waits_for_operator"] or mishaps.ask_afresh(2, "roster list"), "node 2")
    promise(within(5, lambda: mishaps.ask_afresh(2, "roster list")), "a majority runs, and elects no leader")


@known_issue("going-back-needs-a-waiver")
def test_going_back_after_a_site_has_left_is_refused_or_lets_the_study_go_on(mishaps):
    mishaps.begin([*SITES, "d"])
    mishaps.advance(2)
    assert "d" in mishaps.audit("saved")[-1]["sites"]
    mishaps.operate("roster revoke d")
    mishaps.run(
        "study sign-restore charter.json --from-version 1 --at-version 2 --root root --out restore.json"
    )
    run = mishaps.attempt("study restore restore.json --kit operator --timeout 300s")
    if run.returncode != 0:
        assert "waiver" in run.stderr
        return
    goal = mishaps.allow(1)
    wait_for(lambda: (status := mishaps.status())["retry_blocked"] or status["version"] == goal, "an outcome")
    promise(mishaps.status()["version"] == goal, "the study now waits for the root's waiver")
