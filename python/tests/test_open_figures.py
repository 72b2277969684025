"""Open bugs in the pooled figures and in targets. `journal/bug-NAME.md` has the cause of each."""

import json
import sys
from types import SimpleNamespace

import numpy as np
import pytest

import wardround
from alliance import SMALLEST_STUDY
from known_issue import known_issue, promise
from scripted import SMALL_STEPS, Scripted

# In the first round the risks lie close together, and the true AUROC is 1. In the second, site 0 is very
# large, and the model tells nothing about its patients. In the third the loss is tiny, and in the fourth
# every prediction is NaN.
EVALUATIONS = f"""
{SMALL_STEPS}
labels = np.arange(3_000_000 if (task.version, site) == (1, 0) else 100_000) % 2 == 0
if task.version == 0:
    task.evaluate(labels, np.where(labels, 0.02001, 0.02))
elif task.version == 1:
    task.evaluate(labels, np.where(labels & (site > 0), 0.9, 0.1))
elif task.version == 2:
    task.evaluate(loss=4e-7, records=100)
else:
    task.evaluate(labels, np.full(len(labels), np.nan), loss=np.nan)
"""


@pytest.fixture(scope="module")
def shown(tmp_path_factory):
    with Scripted(tmp_path_factory.mktemp("figures")) as scripted:
        scripted.open(EVALUATIONS)
        scripted.play(4, exact_metrics=True)
        rows = scripted.attempt("metrics --kit operator --json --timeout 300s", check=True).stdout
        return SimpleNamespace(rows=list(map(json.loads, rows.splitlines())), status=scripted.status())


@known_issue("pooled-figures")
def test_the_auroc_of_scores_that_lie_close_together_is_right_or_withheld(shown):
    auroc = shown.rows[0]["auroc"]
    promise(auroc is None or auroc > 0.995, f"1 is shown as {auroc}")


@known_issue("pooled-figures")
def test_a_site_with_millions_of_records_counts_in_full(shown):
    auroc, records = shown.rows[1]["auroc"], shown.rows[1]["records"]
    truth = 0.5 + 0.5 * 200_000 / 3_200_000
    is_right = auroc is None or (abs(auroc - truth) < 0.005 and records == 3_200_000)
    promise(is_right, f"{truth} on 3200000 records is shown as {auroc} on {records}")


@known_issue("pooled-figures")
def test_a_tiny_loss_is_not_shown_as_zero(shown):
    loss = shown.rows[2]["loss"]
    promise(loss == pytest.approx(4e-7, rel=1e-3), f"4e-7 is shown as {loss}")


@known_issue("pooled-figures")
def test_status_does_not_show_old_figures_for_a_model_that_predicts_nan(shown):
    assert shown.rows[3]["loss"] is None
    metrics = shown.status["metrics"]
    promise(not metrics or "version" in metrics, f"it shows {metrics}, and not which version had them")


@known_issue("target-missed")
def test_a_study_that_ends_at_its_target_delivers_a_model_that_meets_it(tmp_path):
    trainer = """
import wardround
for task in wardround.connect(samples=100):
    w = task.weights["w"]
    task.evaluate(loss=float((w[0] - 1) ** 2), records=100)
    task.submit({"w": w + 0.5})
"""
    terms = SMALLEST_STUDY | {"model": {"w": np.zeros(4, np.float32)}, "rounds": 10, "target": {"loss": 0.1}}
    result = wardround.simulate([sys.executable, "-c", trainer], terms, dir=tmp_path / "trial", quiet=True)
    assert len(result.history) < 10
    loss = (result.model["w"][0] - 1) ** 2
    promise(loss <= 0.1, f"its loss is {loss:.2f}")


@known_issue("false-metrics")
def test_one_sites_false_loss_does_not_end_the_study(scripted):
    lie = "task.evaluate(loss=0.7 if site else 0.0, records=100 if site else 10**6)"
    scripted.open(f"{SMALL_STEPS}\n{lie}")
    scripted.play(1, target={"loss": 0.1})
    promise(not scripted.status()["finished"], "the true loss is 0.7, and the study has ended at its target")
