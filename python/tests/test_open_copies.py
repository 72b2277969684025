"""In a study with named sums, one trainer submits a tensor of few values that no other has."""

import pytest

from cluster import wait_for
from known_issue import known_issue, promise

ONE_SENDS_SIGNS = """
step = 1e-3 * draw(1000, task.version, site)
new["w"] += 2.0**-10 * np.sign(step) if site == 0 else step
task.add(count=1)
"""
ONE_SENDS_OTHER_SIGNS = """
new["w"] += 2.0**-10 * np.sign(draw(1000, task.version, site == 0))
task.add(count=1)
"""


def start(scripted, lines: str, risks: list[str], versions: int) -> None:
    scripted.open(lines, samples=[100] * 6)
    assert scripted.sign(
        quorum=3, expected_training_s=20, sums={"count": {"limit": 10}}, accepted_risks=risks
    )
    scripted.launch()
    scripted.allow(versions)


def lost(scripted) -> int:
    return [line["reason"] for line in scripted.audit("aborted")].count("sites_disagree")


def named(scripted) -> list[str]:
    return (scripted.status()["aborts"] or {}).get("failing", [])


def test_one_trainer_with_few_values_cannot_stop_a_study_that_can_do_without_it(scripted):
    start(scripted, ONE_SENDS_SIGNS, ["changing_sites"], 1)
    wait_for(
        lambda: scripted.status()["version"] == 1 or lost(scripted) >= 4, "a version or four lost rounds"
    )
    assert lost(scripted) <= 1


@pytest.mark.parametrize("since", [0, 1])
def test_a_study_that_needs_such_a_trainer_names_it(scripted, since):
    start(scripted, ONE_SENDS_SIGNS.replace("site == 0", f"site == 0 and task.version >= {since}"), [], 2)
    wait_for(lambda: named(scripted) or lost(scripted) >= 2, "a name or two lost rounds")
    assert named(scripted) == ["s0"]
    # A site that holds its only tensor back is idle too.
    withdrawals = {(line["site"], line["cause"]) for line in scripted.audit("withdrew")}
    assert withdrawals and withdrawals <= {("s0", "few_values"), ("s0", "idle")}


@known_issue("one-site-disagrees")
def test_a_trainer_that_differs_on_a_tensor_which_all_hold_back_is_named(scripted):
    start(scripted, ONE_SENDS_OTHER_SIGNS, [], 1)
    wait_for(lambda: named(scripted) or lost(scripted) >= 4, "a name or four lost rounds")
    assert named(scripted) in ([], ["s0"])
    promise(named(scripted) == ["s0"], "four rounds in a row were aborted as sites_disagree")
