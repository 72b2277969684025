"""A hospital that consents to its own figures being shown, so that it can be held out for validation."""

import sys

import numpy as np
import pytest

import wardround
from alliance import command
from cluster import TIMEOUT_S
from inline import as_command

STUDY = {
    "name": "validation",
    "train": False,
    "rounds": 1,
    "invite": 4,
    "quorum": 4,
    "expected_training_s": 600,
}
STUDY |= {"metrics": {"cases": "sum", "rare": "sum", "table": {"kind": "histogram", "shape": [2]}}}


def records(site: int) -> tuple[np.ndarray, np.ndarray]:
    """The model is worse at each further site."""
    rng = np.random.default_rng(site)
    labels = rng.random(2000 + 100 * site) < 0.2
    return labels, 1 / (1 + np.exp(-rng.normal((2 - site / 2) * labels)))


def roc_auc_score(labels: np.ndarray, scores: np.ndarray) -> float:
    return (scores[labels, None] > scores[~labels]).mean()


def validate(**keys) -> dict:
    def score(site: int) -> None:
        labels, scores = records(site)
        for task in wardround.connect(samples=len(labels)):
            task.evaluate(labels, scores)
            task.report(cases=labels.sum(), rare=3, table=np.bincount(scores > 0.5))
            task.submit()

    return wardround.simulate(as_command(score, records), STUDY | keys, quiet=True).history[0]


def test_a_held_out_hospital_gets_its_own_figures_and_the_pooled_ones_are_of_the_three_others():
    row = validate(disclosure={"shown_sites": ["site-3"]})
    assert list(row["by_site"]) == ["site-3"]
    others = map(np.concatenate, zip(*map(records, range(3)), strict=True))
    for figures, (labels, scores), sites in [(row, others, 3), (row["by_site"]["site-3"], records(3), 1)]:
        assert figures["auroc"] == pytest.approx(roc_auc_score(labels, scores), abs=2e-4)
        assert (figures["records"], figures["cases"]) == (len(labels), labels.sum())
        assert figures["table"] == np.bincount(scores > 0.5).tolist()
        assert figures["provenance"]["counted_sites"] == figures["provenance"]["sites"]["auroc"] == sites
    # Consent covers the hospital, and not its few patients.
    assert (row["rare"], row["by_site"]["site-3"]["rare"]) == (9, None)


def test_nothing_is_pooled_if_every_hospital_shows_its_own_figures():
    names = [f"site-{site}" for site in range(4)]
    row = validate(sites=names, disclosure={"shown_sites": names})
    expected = [roc_auc_score(*records(site)) for site in range(4)]
    assert [row["by_site"][name]["auroc"] for name in names] == pytest.approx(expected, abs=2e-4)
    assert row["auroc"] is None and row.get("cases") is None


def test_two_others_are_too_few_to_hide_each_other():
    with pytest.raises(wardround.SimulationError, match="raise quorum to 5"):
        validate(disclosure={"shown_sites": ["site-2", "site-3"]})


def test_a_hospitals_own_figure_can_choose_the_best_version():
    def train(site: int) -> None:
        for task in wardround.connect(samples=100):
            task.evaluate(loss=abs(task.step - (1 if site == 3 else 3)) + 0.12345, records=100)
            task.submit({"w": task.weights["w"] + 1})

    keys = {"train": True, "model": {"w": np.zeros(1, np.float32)}, "rounds": 3, "metrics": {}}
    keys |= {"max_abs_update": 2.0, "max_samples": 100, "disclosure": {"shown_sites": ["site-3"]}}
    result = wardround.simulate(
        as_command(train), STUDY | keys | {"best": {"metric": "loss", "site": "site-3"}}, quiet=True
    )
    assert [result.best["w"][0], result.model["w"][0]] == pytest.approx([1, 3], rel=1e-3)


def test_approve_tells_the_hospital_and_its_policy_can_refuse_also_after_an_approval(mishaps):
    mishaps.start_nodes()
    mishaps.enrol_sites("abcd")
    mishaps.start_study(invite=4, quorum=4, disclosure={"shown_sites": ["d"]})
    said = {site: mishaps.attempt(f"approve charter.json --kit {site}", check=True).stdout for site in "ad"}
    assert "THIS HOSPITAL'S OWN FIGURES WILL BE SHOWN" in said["d"] and "THIS HOSPITAL" not in said["a"]
    assert "shown under their names: d" in said["a"] and "at least 3 other hospitals" in said["a"]

    for site in "ad":
        mishaps.write(f"{site}/policy.toml", "allow_own_figures = false")
    refused = mishaps.attempt("approve charter.json --kit d")
    assert refused.returncode != 0 and "allow_own_figures is false" in refused.stderr
    mishaps.start_agents(*"abc")
    agent = mishaps.start(
        "d", command(f"site --kit d --state d.state -- {sys.executable} train.py"), SITE="d"
    )
    assert agent.wait(TIMEOUT_S) != 0 and "allow_own_figures is false" in mishaps.log("d")
    assert mishaps.given("d") == []
