"""A restart or a repeated round costs no other site its training."""

from collections import Counter

import numpy as np
import pytest

from cluster import wait_for
from scripted import SMALL_STEPS, error
from wardround.algorithms import scaffold

# It notes each call. On version 1, sites 0 and 1 train until they are told to end.
HELD = """
with open("notes/calls", "a") as calls:
    calls.write(f"{task.version} s{site}\\n")
while site < 2 and task.version == 1 and not os.path.exists("notes/go") and not task.cancelled:
    __import__("time").sleep(0.05)
"""


def calls(scripted, version: int) -> Counter:
    lines = map(str.split, (scripted.folder / "notes/calls").read_text().splitlines())
    return Counter(site for on, site in lines if on == str(version))


@pytest.mark.parametrize(("sites", "quorum", "reason"), [(3, 3, "too_few_uploads"), (9, 3, "site_returned")])
def test_only_the_site_that_restarts_trains_again_and_all_are_counted(scripted, sites, quorum, reason):
    scripted.open(SMALL_STEPS + HELD, samples=[100 - 7 * site for site in range(sites)])
    scripted.play(1, {"w": np.zeros(1000, np.float32)}, quorum=quorum, expected_training_s=600)
    scripted.allow(1)
    wait_for(lambda: len(calls(scripted, 1)) == sites, "every trainer")
    wait_for(lambda: len(scripted.audit("cohort_formed")) == len(scripted.audit("invited")), "the cohort")
    before = len(scripted.audit("aborted"))
    scripted.end("s0")
    scripted.start_agents("s0")
    wait_for(lambda: len(scripted.audit("aborted")) > before, "the next attempt")
    scripted.write("notes/go", "")
    wait_for(lambda: scripted.status()["version"] == 2, "the version")
    assert scripted.audit("aborted")[before]["reason"] == reason
    assert calls(scripted, 1) == {f"s{site}": 1 + (site == 0) for site in range(sites)}
    assert len(scripted.audit("saved")[-1]["sites"]) == sites
    assert error(scripted.step(2), scripted.mean_update(2)) < 1e-3
    scripted.write("audit.jsonl", scripted.attempt("audit export --kit operator", check=True).stdout)
    scripted.run("audit verify audit.jsonl --kit operator")


def test_a_round_that_is_repeated_for_its_bound_calls_no_trainer(scripted):
    scripted.open(SMALL_STEPS + HELD, samples=[100, 90, 80])
    scripted.play(1, {"w": np.zeros(1000, np.float32)}, quorum=3, clip_norm="median")
    assert [line["cause"] for line in scripted.audit("recalibrated")] == ["no_median"]
    assert calls(scripted, 0) == {"s0": 1, "s1": 1, "s2": 1}


SCAFFOLD = """
from wardround.algorithms import scaffold
slope = given["w"] - draw(10, site)
new["w"] -= 0.1 * (slope + scaffold.correction(task, slope, samples=100, site=site, folder=f"notes/{site}"))
while os.path.exists("notes/hold") and not task.cancelled:
    __import__("time").sleep(0.05)
"""


def test_scaffold_does_not_take_the_last_versions_attempts_for_failed_trainings(scripted):
    scripted.open(SCAFFOLD)
    scripted.play(1, {"w": np.zeros(10)}, clip_norm="none", **scaffold.terms(10, 3))
    scripted.write("notes/hold")
    goal = scripted.allow(1)
    for round in (2, 3):
        wait_for(lambda round=round: len(scripted.audit("cohort_formed")) == round, "the cohort")
        scripted.operate(f"study abort-round {round}")
    (scripted.folder / "notes/hold").unlink()
    scripted.wait_for_version(goal)
    scripted.advance(1)
    assert scripted.audit("invited")[3]["training"] == 2
    assert np.linalg.norm(scripted.step(3)) > 0.01
