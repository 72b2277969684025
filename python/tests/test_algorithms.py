"""The algorithms on named sums, against the usual tools on the pooled records. Each study loses its leader.

They use made-up stays, unless ICU_RECORDS names a folder of the PhysioNet 2019 files.
"""

import os
import pickle
import re
import sys
from pathlib import Path

import numpy as np
import pytest
import statsmodels.api as sm
import xgboost
from scipy.stats import mannwhitneyu

import features
import records
import wardround
from agent import ROOT
from cluster import Cluster, wait_for
from synthetic import Hospital
from wardround.algorithms import _forest, regression, scaffold, table_one, trees

REAL = os.environ.get("ICU_RECORDS")
SITES = 12 if REAL else 5

# Site 0 holds up the third version until the leader is dead, so that happens in the middle of a round.
START = """
import os, pickle, sys, time, numpy as np, wardround
from wardround.algorithms import regression, scaffold, table_one, trees
site, connect = int(sys.argv[1]), wardround.connect
data = pickle.load(open(f"data-{site}", "rb"))
def held_up(**options):
    for task in connect(**options):
        while site == 0 and task.step == 2 and not os.path.exists("killed"):
            open("held", "w").close()
            time.sleep(0.05)
        yield task
wardround.connect = held_up
"""


@pytest.fixture(scope="module")
def stays() -> list[list[np.ndarray]]:
    if REAL:
        return [list(records.read(files)) for files in records.split(Path(REAL), SITES)]
    return [Hospital(site).stays(100 + 120 * site) for site in range(SITES)]


@pytest.fixture(scope="module")
def patients(stays) -> list[tuple[np.ndarray, np.ndarray, np.ndarray]]:
    """For each site: an intercept and 13 features of each stay's sixth hour, its length, and its outcome."""
    columns = [0, 1, 2, 3, 4, 6, 15, 19, 22, 31, 33, -12, -11]
    inputs = [
        np.array([[1, *features.of_stay(stay[:6])[-1, columns]] for stay in own], float) for own in stays
    ]
    return [
        (x, np.array([len(stay) for stay in own]), np.array([stay[-1, -1] for stay in own]))
        for x, own in zip(inputs, stays, strict=True)
    ]


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run(lines: str, data: list, keys: dict) -> tuple[wardround.Weights, wardround.Pooled, list[dict]]:
    """The last version's model and sums, and the log's `saved` lines."""
    usual = {"name": "s", "rounds": 10, "invite": SITES, "quorum": SITES - 2, "expected_training_s": 60}
    with Cluster(Path.cwd() / "run", wardround.write_study(usual | keys, Path.cwd()), SITES) as cluster:
        for site, own in enumerate(data):
            Path(f"data-{site}").write_bytes(pickle.dumps(own))
            cluster.start_site(site, [sys.executable, "-c", START + lines, site])
        wait_for(Path("held").exists, "the third version's round")
        leader = cluster.kill_leader()
        Path("killed").touch()
        cluster.restart_replica(leader)
        last = cluster.fetch(max(cluster.versions()))
        cluster.wait_for_sites()
        return wardround.load_model(last), wardround.load_sums(last), cluster.audit("saved")


def joined(data: list[tuple]) -> list[np.ndarray]:
    return [np.concatenate(part) for part in zip(*data, strict=True)]


def assert_like(fit: regression.Fit, expected) -> None:
    print(
        np.abs(fit.coefficients - expected.params).max(), np.abs(fit.standard_errors / expected.bse - 1).max()
    )
    np.testing.assert_allclose(fit.coefficients, expected.params, rtol=0, atol=1e-8)
    np.testing.assert_allclose(fit.standard_errors, expected.bse, rtol=1e-8)
    assert fit.sites == SITES


@pytest.mark.parametrize("source", ["package", "guide"])
def test_logistic_regression_is_that_of_statsmodels(patients, source):
    lines, keys = "regression.logistic(inputs, labels)", regression.terms(14)
    if source == "guide":
        lines = re.search(r"```python\n(.*?)```", (ROOT / "docs/sums.md").read_text(), re.DOTALL)[1]
        sums = {"score": {"shape": [14], "limit": 1e6}, "hessian": {"shape": [14, 14], "limit": 1e8}}
        keys = {"model": keys["model"], "max_abs_update": 10.0, "max_samples": 20000, "sums": sums}
    model, pooled, _ = run(f"inputs, _, labels = data\n{lines}", patients, keys)
    inputs, _, labels = joined(patients)
    assert_like(regression.result(model, pooled), sm.Logit(labels, inputs).fit(tol=1e-12, disp=False))


@pytest.mark.parametrize("ties", ["breslow", "efron"])
def test_stratified_cox_regression_is_that_of_statsmodels(patients, ties):
    data = [(inputs[:, 1:], hours, events) for inputs, hours, events in patients]
    model, pooled, _ = run(f"regression.cox(*data, ties={ties!r})", data, regression.terms(13))
    inputs, hours, events = joined(data)
    strata = np.repeat(range(SITES), [len(own[0]) for own in data])
    expected = sm.PHReg(hours, inputs, events, strata=strata, ties=ties).fit(tol=1e-12)
    assert_like(regression.result(model, pooled), expected)


def test_a_fit_that_has_not_converged_or_is_not_unique_is_refused():
    for hessian, words in [(np.eye(2), "not converged"), (np.ones((2, 2)), "combination of the others")]:
        with pytest.raises(ValueError, match=words):
            regression.result(
                {"beta": np.zeros(2)}, wardround.Pooled({"score": np.ones(2), "hessian": hessian}, 3)
            )


SCAFFOLD = """
inputs, _, labels = data
def gradient(beta):
    return inputs.T @ (inputs @ beta - labels) / len(labels) + beta
for task in wardround.connect(samples=len(labels)):
    beta = task.weights["beta"]
    correction = scaffold.correction(task, gradient(beta), samples=len(labels), site=site, folder=str(site))
    for _ in range(5):
        beta = beta - 0.05 * (gradient(beta) + correction)
    if task.round % 4 + 1 != site:
        task.submit({"beta": beta})
"""


def test_scaffold_reaches_the_pooled_optimum_although_a_site_drops_out_of_every_round(patients):
    keys = {"model": {"beta": np.zeros(14)}, "max_abs_update": 1, "max_samples": 10**6, "rounds": 60}
    keys |= {"accepted_risks": ["changing_sites"], "clip_norm": "none"}
    model, _, saved = run(SCAFFOLD, patients, keys | scaffold.terms(14, SITES))
    assert all(len(line["sites"]) < SITES for line in saved)
    inputs, _, labels = joined(patients)
    ridge = np.linalg.solve(inputs.T @ inputs + len(labels) * np.eye(14), inputs.T @ labels)
    print(np.abs(model["beta"] - ridge).max())
    np.testing.assert_allclose(model["beta"], ridge, rtol=0, atol=1e-6)


def test_scaffold_forgets_the_control_of_a_site_that_has_left(patients):
    keys = {"model": {"beta": np.zeros(14)}, "max_abs_update": 1, "max_samples": 10**6, "rounds": 70}
    keys |= {"accepted_risks": ["changing_sites"], "clip_norm": "none"}
    script = SCAFFOLD.replace("task.round % 4 + 1 != site", "site != 1 or task.version < 2")
    model, _, saved = run(script, patients, keys | scaffold.terms(14, SITES))
    assert [len(saved[at]["sites"]) for at in (1, -1)] == [SITES, SITES - 1]
    inputs, _, labels = joined([patients[0], *patients[2:]])
    ridge = np.linalg.solve(inputs.T @ inputs + len(labels) * np.eye(14), inputs.T @ labels)
    np.testing.assert_allclose(model["beta"], ridge, rtol=0, atol=1e-6)


def test_scaffold_stays_at_the_optimum_if_a_site_misses_the_last_versions(patients):
    keys = {"model": {"beta": np.zeros(14)}, "max_abs_update": 1, "max_samples": 10**6, "rounds": 70}
    keys |= {"accepted_risks": ["changing_sites"], "clip_norm": "none"}
    script = SCAFFOLD.replace("task.round % 4 + 1 != site", "site != 1 or task.version < 60")
    model, _, _ = run(script, patients, keys | scaffold.terms(14, SITES))
    inputs, _, labels = joined(patients)
    ridge = np.linalg.solve(inputs.T @ inputs + len(labels) * np.eye(14), inputs.T @ labels)
    np.testing.assert_allclose(model["beta"], ridge, rtol=0, atol=1e-6)


def test_boosted_trees_are_those_that_xgboost_grows_on_the_pooled_records(stays):
    """TREES=200x6 grows a whole forest, which must also score as one from XGBoost's own bins does."""
    count, depth = map(int, os.environ.get("TREES", "8x3").split("x"))
    data = [(own.inputs, own.labels) for own in map(records.Records.of_stays, stays)]
    keys = trees.terms(
        features.COUNT, trees=count, depth=depth, total_bins=10_000, nodes_per_round=16 if depth > 3 else 3
    )
    forest, _, _ = run("trees.boost(*data)", data, keys)
    trees.save_for_xgboost(forest, "forest.json")
    ours = xgboost.Booster(model_file="forest.json")
    settings = {"objective": "binary:logistic", "max_depth": depth, "max_bin": 64, "eta": 0.1, "nthread": 2}
    inputs, labels = joined(data)
    held_out = records.held_out(Path(REAL)) if REAL else records.synthetic_held_out()
    scores = ours.predict(xgboost.DMatrix(held_out.inputs))

    def their_scores(prepare) -> np.ndarray:
        booster = xgboost.train(settings, xgboost.DMatrix(prepare(inputs), labels), count)
        return booster.predict(xgboost.DMatrix(prepare(held_out.inputs)))

    def in_our_bins(rows: np.ndarray) -> np.ndarray:
        return np.transpose(
            [np.searchsorted(*pair, "right") for pair in zip(_forest.edges(forest), rows.T, strict=True)]
        )

    def auroc(scores: np.ndarray) -> float:
        ill, well = (scores[held_out.labels == label].astype(float) for label in (1, 0))
        return mannwhitneyu(ill, well).statistic / len(ill) / len(well)

    # The choice of bins moves a small forest's score by over 0.01. A large one breaks ties differently.
    if count <= 8:
        np.testing.assert_allclose(scores, their_scores(in_our_bins), rtol=1e-4)
    else:
        print(found := auroc(scores), expected := auroc(their_scores(np.asarray)))
        assert abs(found - expected) < 0.005


def test_small_sites_agree_on_the_bins_of_columns_of_any_size_and_say_if_those_need_more_room():
    inputs = np.random.default_rng(0).normal([0, -1000] * 10, size=(1000, 20)) * np.logspace(-9, 7, 20)
    # The 600 other records should have all bins but one, with about 10 in each.
    inputs = inputs.astype(np.float32) * (np.arange(1000) >= 400)[:, None]
    np.save("inputs", inputs)
    boost = "trees.boost(np.load('inputs.npy'), np.arange(1000) < 3)"
    trainer = [sys.executable, "-c", f"import numpy as np; from wardround.algorithms import trees; {boost}"]
    study = {"name": "s", "invite": 3, "quorum": 3, "expected_training_s": 60}
    forest = wardround.simulate(trainer, trees.terms(20, trees=1, depth=1) | study, quiet=True).model
    for values, edges in zip(inputs.T, _forest.edges(forest), strict=True):
        counts = np.bincount(np.searchsorted(edges, values[values != 0], "right"))
        # Beside a wide gap, two bins can run together.
        assert counts.max() <= 21 and np.count_nonzero(counts) >= 60
    assert forest["base_score"] == np.float32(3 / 1000)
    with pytest.raises(wardround.SimulationError, match=r"need 12\d\d bins"):
        wardround.simulate(
            trainer, trees.terms(20, trees=1, depth=1, total_bins=1000) | study, dir="trial", quiet=True
        )


COLUMNS = {
    "heart rate": {"unit": "1/min", "range": [0, 400]},
    "age": {"unit": "years", "range": [0, 150]},
    "lactate": {"unit": "mmol/L", "range": [0, 1000]},
}


def test_table_one_has_the_pooled_figures_although_one_site_never_measures_a_column(stays):
    data = [dict(zip(COLUMNS, np.concatenate(own)[:, [0, 34, 22]].T, strict=True)) for own in stays]
    data[1]["lactate"][:] = np.nan
    model, pooled, _ = run("table_one.contribute(data)", data, table_one.terms(COLUMNS))
    for name, row in table_one.result(COLUMNS, model, pooled).items():
        values = np.concatenate([own[name] for own in data])
        known = values[~np.isnan(values)]
        quartiles = np.quantile(known.astype(float), [0.25, 0.5, 0.75])
        assert (row.pop("count"), row.pop("missing")) == (len(known), len(values) - len(known))
        np.testing.assert_allclose(
            list(row.values()), [known.mean(), known.std(ddof=1), *quartiles], rtol=1e-4
        )


def test_a_site_whose_values_are_in_another_unit_is_told_before_it_sends_any():
    wardround.write_study({"name": "s"} | table_one.terms(COLUMNS), ".")
    with pytest.raises(ValueError, match="1 values of `age` are not from 0 to 150 years"):
        table_one.contribute({"heart rate": [80], "age": [744], "lactate": [np.nan]})
