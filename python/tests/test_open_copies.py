"""In a study with named sums, one trainer submits a tensor of few values that no other has."""

import pytest

from cluster import wait_for
from known_issue import known_issue, promise

ONE_SENDS_SIGNS = """
step = 1e-3 * draw(1000, task.version, site)
new["w"] += 2.0**-10 * np.sign(step) if site == 0 else step
task.add(count=1)
"""


@pytest.mark.parametrize(
    "risks", [["changing_sites"], pytest.param([], marks=known_issue("one-site-disagrees"))]
)
def test_one_trainer_with_few_values_cannot_stop_a_study_unnamed(scripted, risks):
    scripted.open(ONE_SENDS_SIGNS, samples=[100] * 6)
    assert scripted.sign(
        quorum=3, expected_training_s=20, sums={"count": {"limit": 10}}, accepted_risks=risks
    )
    scripted.launch()
    scripted.allow(1)

    def lost() -> int:
        return [line["reason"] for line in scripted.audit("aborted")].count("sites_disagree")

    wait_for(lambda: scripted.status()["version"] == 1 or lost() >= 4, "a version or four lost rounds")
    promise(lost() < 4, "four rounds in a row were aborted as sites_disagree")
