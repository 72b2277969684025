"""Open bugs that show when nodes restart or links fail. `journal/bug-NAME.md` has the cause of each."""

from alliance import SITES
from cluster import wait_for
from known_issue import known_issue, promise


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
