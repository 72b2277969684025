"""`study restore` says beforehand whose protection it would cost."""

import numpy as np

import wardround
from alliance import SITES
from cluster import wait_for
from known_issue import known_issue, promise


def test_going_back_after_a_site_has_left_is_refused_unless_the_waiver_comes_with_it(mishaps):
    mishaps.begin([*SITES, "d"])
    mishaps.advance(2)
    assert "d" in mishaps.audit("saved")[-1]["sites"]
    mishaps.operate("roster revoke d")
    sign = "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} restore.json --from-version 1 --at-version 2")
    mishaps.run(f"study sign-waiver {sign} early.json --at-version 2 --site d")
    mishaps.run(f"study sign-waiver {sign} same.json --at-version 3 --same-sites")
    mishaps.run(f"study sign-waiver {sign} d.json --at-version 3 --site d")
    (mishaps.folder / "forged.json").write_text(
        (mishaps.folder / "same.json").read_text().replace("[]", '["d"]')
    )

    for waivers, advice in [
        ("", "--at-version 3 --site d`"),
        ("--waiver same.json", "--at-version 3 --site d`"),
        ("--waiver early.json", "--at-version 3"),
        ("--waiver forged.json", "not signed by this alliance's root"),
    ]:
        run = mishaps.attempt(f"study restore restore.json {waivers} --kit operator --timeout 300s")
        assert run.returncode != 0
        assert advice in run.stderr
        assert mishaps.status()["version"] == 2

    mishaps.operate("study restore restore.json --waiver d.json --waiver same.json")
    mishaps.advance(1)
    assert mishaps.audit("saved")[-1]["version"] == 4


@known_issue("retry-waits-for-root")
def test_a_study_with_no_site_to_spare_goes_on_after_going_back_without_a_waiver(mishaps):
    mishaps.begin()
    mishaps.advance(2)
    mishaps.run("study sign-restore charter.json --root root --out back.json --from-version 1 --at-version 2")
    mishaps.operate("study restore back.json")
    goal = mishaps.allow(1)

    def outcome() -> dict | None:
        status = mishaps.status()
        return status if status["retry_wait"] or status["version"] == goal else None

    status = wait_for(outcome, "a version or a wait")
    promise(status["version"] == goal, f"the study waits for the root: {status['retry_wait']}")


def test_restore_and_resume_say_that_the_study_goes_on_only_if_it_does(mishaps):
    def steer(words: str) -> str:
        return mishaps.attempt(f"study {words} --kit operator --timeout 300s", check=True).stdout

    mishaps.begin()
    mishaps.advance(2)
    sign = "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} back.json --from-version 1 --at-version 2")
    said = steer("restore back.json")
    assert "no round starts yet" in said and "paused" in said
    wait_for(lambda: mishaps.status()["sites_online"] == len(SITES), "the sites")
    for said in steer("resume"), steer("restore back.json"):
        assert "no round starts yet" in said and "--at-version 3 --same-sites" in said
        assert "The study goes on." not in said

    mishaps.run(f"study sign-waiver {sign} same.json --at-version 3 --same-sites")
    assert "no round starts yet" not in steer("allow-retry same.json")
    assert steer("resume") == "The study goes on.\n"
    wait_for(lambda: mishaps.status()["version"] > 3, "the next version")


BUSY_TRAINER = """
import os, time, wardround
for task in wardround.connect(samples=10):
    is_busy = os.path.exists("busy-" + os.environ["SITE"])
    while is_busy and not task.should_stop:
        time.sleep(0.05)
    task.submit({name: array + (0.0625 if is_busy else 0.125) for name, array in task.weights.items()})
"""


def test_a_site_that_is_cut_short_in_a_repeated_step_is_named_and_not_shown(mishaps):
    mishaps.write("train.py", BUSY_TRAINER)
    mishaps.begin([*SITES, "d"], quorum=4, expected_training_s=4)
    mishaps.advance(2)
    sign = "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} back.json --from-version 1 --at-version 2")
    mishaps.run(f"study sign-waiver {sign} same.json --at-version 3 --same-sites")
    mishaps.write("busy-d", "")
    mishaps.operate("study restore back.json --waiver same.json")
    goal = mishaps.allow(1)

    def outcome() -> dict | None:
        status = mishaps.status()
        return status if status["retry_wait"] or status["version"] == goal else None

    status = wait_for(outcome, "a version or a wait")
    assert status["version"] == 3
    assert (status["retry_wait"]["exposed"], status["retry_wait"]["changed_terms"]) == (["d"], "other_work")
    (mishaps.folder / "busy-d").unlink()
    mishaps.wait_for_version(goal)


LOCAL_TRAINER = """
import os, wardround
for task in wardround.connect(samples=10):
    if (os.environ["SITE"], task.version) != ("e", 1):
        own = task.weights["own"] + 0.03125
        task.submit({"w": task.weights["w"] + own, "own": own})
"""


def test_a_site_that_had_older_local_tensors_and_then_none_is_not_shown_by_a_repeated_step(mishaps):
    mishaps.write("train.py", LOCAL_TRAINER)
    first = {"w": np.zeros(4, np.float32), "own": np.zeros(1, np.float32)}
    wardround.save_model(first, mishaps.folder / "local.safetensors")
    mishaps.begin(
        [*SITES, "d", "e"], quorum=4, model="local.safetensors", local=["own"], expected_training_s=600
    )
    mishaps.advance(3)
    assert [len(line["sites"]) for line in mishaps.audit("saved")[-3:]] == [5, 4, 5]
    sign = "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} back.json --from-version 2 --at-version 3")
    mishaps.run(f"study sign-waiver {sign} same.json --at-version 4 --same-sites")
    mishaps.operate("study restore back.json --waiver same.json")
    for file in list((mishaps.folder / "e.state").rglob("local-*.safetensors")):
        file.unlink()
    goal = mishaps.allow(1)

    def outcome() -> dict | None:
        status = mishaps.status()
        return status if status["retry_wait"] or status["version"] == goal else None

    status = wait_for(outcome, "a version or a wait")
    assert status["version"] == 4
    assert (status["retry_wait"]["exposed"], status["retry_wait"]["changed_terms"]) == (["e"], "other_work")
