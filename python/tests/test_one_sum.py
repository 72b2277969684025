"""No sum is opened that would show one site's update by itself, and `status` says what to change."""

import json

import numpy as np
import pytest

from cluster import wait_for
from scripted import SMALL_STEPS, Scripted, error

# Any further sites balance the weights, so that a round starts, and then withdraw from it.
FOUR_DELIVER = f"if site >= 4: continue\n{SMALL_STEPS}"
SIGNS = 'new["w"] += 1e-3 * np.sign(draw(1000, site))'


def is_kept_closed(scripted: Scripted, advice: str, **changes) -> bool:
    assert not scripted.saves(1, **changes)
    wait_for(lambda: advice in scripted.attempt("status --kit operator").stdout, "the advice")
    scripted.write("audit.jsonl", scripted.attempt("audit export --kit operator", check=True).stdout)
    scripted.run("audit verify audit.jsonl --kit operator")
    return not scripted.audit("opened")


@pytest.mark.parametrize("movers", [1, 2])
def test_no_sum_is_opened_in_which_only_one_or_two_sites_moved(scripted, movers):
    scripted.open(f"if site < {movers}: {SMALL_STEPS}", samples=[100] * 4)
    assert is_kept_closed(scripted, "take at least one step")
    assert "too_few_moved" in [line["reason"] for line in scripted.audit("aborted")]
    assert not scripted.audit("inquest_opened") and not scripted.audit("convicted")


def test_three_sites_that_moved_are_enough(scripted):
    scripted.open(f"if site < 3: {SMALL_STEPS}", samples=[100] * 4)
    assert scripted.saves(1, teams=False)


def test_no_sum_is_opened_in_which_one_site_has_nine_tenths_of_the_weight(scripted):
    scripted.open(FOUR_DELIVER, samples=[81, 3, 3, 3, 81, 81])
    assert is_kept_closed(scripted, "max_samples", quorum=4)


def test_no_sum_is_opened_from_which_one_of_two_heavy_sites_could_read_the_others_update(scripted):
    scripted.open(FOUR_DELIVER, samples=[4000, 4000, 3, 3, 4000])
    assert is_kept_closed(scripted, "max_samples", quorum=4)


def test_the_weight_of_sites_that_did_not_move_hides_nobody(scripted):
    scripted.open(f"if site < 3: {SMALL_STEPS}", samples=[4000, 3, 3, 1000, 1000])
    assert is_kept_closed(scripted, "max_samples")


def test_a_lower_max_samples_lets_a_study_go_on_whose_idle_sites_hide_nobody(scripted):
    scripted.open(f"if site < 3: {SMALL_STEPS}", samples=[4000, 3, 3, 1000, 1000])
    scripted.play(1, max_samples=4)


def test_a_shown_site_that_only_scores_leaves_the_others_their_weights(scripted):
    scripted.open(f"if site < 3: {SMALL_STEPS}", samples=[30, 20, 10, 1])
    scripted.play(1, disclosure={"shown_sites": ["s3"]})
    mean = np.average([scripted.update(1, site) for site in range(3)], 0, [30, 20, 10])
    assert error(scripted.step(1), mean) < 2e-3
    assert scripted.audit("saved")[0]["sites"] == scripted.sites
    scripted.write("audit.jsonl", scripted.attempt("audit export --kit operator", check=True).stdout)
    scripted.run("audit verify audit.jsonl --kit operator")


def test_a_shown_site_that_only_scores_has_no_say_in_the_state_on_which_the_others_agree(scripted):
    lines = 'task.add(cases=20)\nif site < 4: new["w"] = np.arange(1000) % 3 / 7'
    scripted.open(lines, samples=[40, 30, 20, 10, 1])
    assert scripted.saves(1, disclosure={"shown_sites": ["s4"]}, sums={"cases": {"limit": 99}})
    np.testing.assert_array_equal(scripted.model(1)["w"], np.float32(np.arange(1000) % 3 / 7))


def test_a_shown_site_that_declares_one_sample_and_trains_is_told_why_it_is_not_counted(scripted):
    scripted.open(samples=[30, 20, 10, 1])
    assert not scripted.saves(1, disclosure={"shown_sites": ["s3"]})
    log = scripted.folder / "s3.log"
    wait_for(lambda: "declare the true number of samples" in log.read_text(), "the agent to say why")


def test_a_site_that_claims_most_of_the_weight_is_named_and_the_study_goes_on_once_it_is_revoked(scripted):
    scripted.open(samples=[10**9, 100, 100, 100])
    assert scripted.sign(quorum=3)
    scripted.launch()
    scripted.allow(1)
    wait_for(lambda: (scripted.status()["cap_wait"] or {}).get("heaviest") == "s0", "the wait")
    scripted.operate("roster revoke s0")
    scripted.wait_for_version(1)
    assert not scripted.audit("aborted")


def test_a_site_with_no_samples_does_not_count_towards_the_quorum(scripted):
    """The Python package refuses to declare none, but a trainer in another language can."""
    scripted.open(samples=[100, 100, 100, 0])
    unchecked = "from wardround._connect import _source, _tasks\n"
    unchecked += "import wardround\nwardround.connect = lambda samples: _tasks(_source(), samples, False)\n"
    scripted.write("train.py", unchecked + (scripted.folder / "train.py").read_text())
    assert is_kept_closed(scripted, "declared no samples", teams=False)
    assert {(line["site"], line["cause"]) for line in scripted.audit("withdrew")} == {("s3", "no_samples")}


def test_the_default_number_of_colluders_leaves_most_of_the_quorum_honest(alliance):
    alliance.write_study(invite=300, quorum=17)
    alliance.run("study sign study.toml --root root --out charter.json")
    assert json.loads((alliance.folder / "charter.json").read_text())["body"]["colluders"] == 5


def test_a_site_sends_no_signs(scripted):
    scripted.open(SIGNS, samples=[230, 310, 470, 690])
    assert is_kept_closed(scripted, "few_values")
    assert not scripted.audit("accepted")
    assert {line["cause"] for line in scripted.audit("withdrew")} == {"few_values"}


@pytest.mark.parametrize("values", [16, 500])
def test_a_site_sends_no_signs_in_a_small_tensor_either(scripted, values):
    scripted.open(SIGNS.replace("1000", str(values)), samples=[230, 310, 470, 690])
    assert is_kept_closed(scripted, "few_values", first={"w": np.zeros(values, np.float32)})


def test_it_sends_them_with_one_warning_if_the_charter_accepts_the_risk(scripted):
    scripted.open(SIGNS, samples=[230, 310, 470, 690])
    scripted.play(2, accepted_risks=["few_values"])
    assert error(scripted.step(1), scripted.mean_update(1)) < 1e-3
    assert scripted.log("s0").count("the update has only a few distinct values in `w`") == 1
