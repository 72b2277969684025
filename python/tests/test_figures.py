"""A pooled figure is within its stated error or is withheld, and a target names the version that met it."""

import json
import sys
from types import SimpleNamespace

import numpy as np
import pytest

import wardround
from alliance import SMALLEST_STUDY
from scripted import SMALL_STEPS, Scripted

# In the first round the risks lie close together, and the true AUROC is 1. In the second, site 0 is very
# large, and the model tells nothing about its patients. In the third the loss is tiny, and in the fourth
# every prediction is NaN. In the fifth, float32 could not tell the risks apart.
EVALUATIONS = f"""
{SMALL_STEPS}
labels = np.arange(3_000_000 if (task.version, site) == (1, 0) else 100_000) % 2 == 0
if task.version == 0:
    task.evaluate(labels, np.where(labels, 0.02001, 0.02))
elif task.version == 1:
    task.evaluate(labels, np.where(labels & (site > 0), 0.9, 0.1))
elif task.version == 2:
    task.evaluate(loss=4e-7, records=100)
elif task.version == 3:
    task.evaluate(labels, np.full(len(labels), np.nan), loss=np.nan)
else:
    task.evaluate(labels, np.where(labels, 1 - 1e-12, 1 - 1e-9), loss=-5e7 if site else 1e7)
"""


@pytest.fixture(scope="module")
def shown(tmp_path_factory):
    with Scripted(tmp_path_factory.mktemp("figures")) as scripted:
        scripted.open(EVALUATIONS)
        scripted.play(4, exact_metrics=True)
        status = scripted.status()
        scripted.advance(1)
        text = scripted.attempt("status --kit operator --timeout 300s", check=True).stdout
        return SimpleNamespace(rows=rows_of(scripted), status=status, text=text)


def rows_of(scripted):
    rows = scripted.attempt("metrics --kit operator --json --timeout 300s", check=True).stdout
    return list(map(json.loads, rows.splitlines()))


def test_the_auroc_of_scores_that_lie_close_together_is_right_or_withheld(shown):
    auroc = shown.rows[0]["auroc"]
    assert auroc is None or auroc > 0.995


def test_a_site_with_millions_of_records_counts_in_full(shown):
    row = shown.rows[1]
    assert (row["auroc"], row["records"]) == (0.5 + 0.5 * 200_000 / 3_200_000, 3_200_000)


def test_a_tiny_loss_is_not_shown_as_zero(shown):
    assert shown.rows[2]["loss"] == pytest.approx(4e-7, rel=1e-9)


def test_status_does_not_show_old_figures_for_a_model_that_predicts_nan(shown):
    assert shown.rows[3]["loss"] is None
    assert shown.status["metrics"] is None


def test_scores_keep_their_float64_digits_and_a_loss_may_be_large_or_negative(shown):
    assert (shown.rows[4]["auroc"], shown.rows[4]["loss"]) == (1, pytest.approx(-3e7))


def test_figures_name_their_version_and_their_sites(shown):
    provenance = shown.rows[4]["provenance"]
    assert provenance["evaluated_version"] == 4
    assert provenance["sites"] == {"loss": 3, "auroc": 3, "auprc": 3}
    assert "version 4: AUROC 1.0000" in shown.text and "at 3 sites" in shown.text


# Logistic regression from zeros, on 2% of cases. The first version gives every patient the same risk.
REGRESSION = """
inputs = draw((4000, 8), site) + 0.2 * draw(8, site, 1)
labels = inputs @ draw(8, 9) + 2 * draw(4000, site, 2) > 7
def predict(w):
    return 1 / (1 + np.exp(-inputs @ w[1:].astype(float) - w[0]))
risks = predict(given["w"])
losses = -np.log(np.where(labels, risks, 1 - risks))
np.save(f"notes/scores-{task.version}-{site}", [labels, risks, losses])
task.evaluate(labels, risks, loss=losses.mean())
for _ in range(10):
    errors = predict(new["w"]) - labels
    new["w"] -= 0.3 * np.append(errors.mean(), errors @ inputs / len(errors))
"""


def test_a_real_trainer_gets_every_figure_within_its_stated_error(scripted):
    scripted.open(REGRESSION)
    scripted.play(6, {"w": np.zeros(9, np.float32)}, exact_metrics=True, max_abs_update=10.0)
    for version, row in enumerate(rows_of(scripted)):
        notes = [np.load(scripted.folder / f"notes/scores-{version}-{site}.npy") for site in range(3)]
        labels, risks, losses = np.concatenate(notes, axis=1)
        cases, others = risks[labels == 1, None], risks[labels == 0]
        truths = {
            "auroc": ((cases > others) + 0.5 * (cases == others)).mean(),
            "auprc": ((cases <= cases.T).sum(axis=1) / (cases <= risks).sum(axis=1)).mean(),
        }
        assert row["loss"] == pytest.approx(losses.mean(), rel=1e-12)
        for name, truth in truths.items():
            assert abs(row[name] - truth) <= row["provenance"]["errors"][name] + 1e-9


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
    assert loss <= 0.1


@pytest.mark.parametrize("exact", [False, True])
def test_a_loss_is_exact_whether_or_not_counts_are_blurred_and_so_reaches_a_close_target(scripted, exact):
    """The losses cancel if they are weighted by their records, and not by the weights of the sites."""
    scripted.open(
        f"{SMALL_STEPS}\ntask.evaluate(loss=(site - 1) * 2**0.5, records=10**6)", samples=[10, 20, 30]
    )
    scripted.play(1, target={"loss": 0.4715}, exact_metrics=exact)
    status = scripted.status()
    assert status["metrics"]["loss"] == pytest.approx(0 if exact else 2**0.5 / 3, abs=1e-12)
    assert "loss" not in status["metrics"]["provenance"]["errors"] and status["target_reached_by"] == 0


# The true loss is 0.7.
LIE = "task.evaluate(loss=0.7 if site else -1.3123, records=100)"


def test_one_sites_false_loss_does_not_end_the_study(scripted):
    scripted.open(f"{SMALL_STEPS}\n{LIE}")
    scripted.play(1, target={"loss": 0.1})
    status = scripted.status()
    assert (status["finished"], status["target_reached_by"]) == (False, 0)
    text = scripted.attempt("status --kit operator --timeout 300s", check=True).stdout
    assert "version 0 has reached the target" in text and "wardround study stop" in text
    fetched = scripted.attempt("model get --kit operator --out newest --timeout 300s", check=True)
    assert "--version 0" in fetched.stderr
    scripted.operate("study resume")
    scripted.wait_for_version(2)
    assert not scripted.status()["finished"]


CODES = [(0, 100), (1, 2), (1, -1), (9, 3), (0.9, 0.1)]


def test_a_flag_shows_neither_one_patient_nor_one_site_however_it_is_coded(scripted):
    scripted.open(f"""
{SMALL_STEPS}
cases = {{"one": site == 1, "seven": 7 * (site == 1), "many": 70}}
for name, count in cases.items():
    is_rare = np.arange(300 + 41 * site) < count
    task.report({{f"{{name}}-{{it}}": np.where(is_rare, *codes) for it, codes in enumerate({CODES})}})
""")
    names = [f"{name}-{it}" for name in ("one", "seven", "many") for it in range(len(CODES))]
    scripted.play(1, metrics=dict.fromkeys(names, "mean"))
    [row] = rows_of(scripted)
    assert [name for name in names if row[name] is not None] == names[-len(CODES) :]
    for index, (rare, usual) in enumerate(CODES):
        assert (row[f"many-{index}"] - usual) / (rare - usual) == pytest.approx(210 / 1023, abs=0.04)
