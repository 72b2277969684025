"""Regressions on seeded records of any width, unit and strength, against statsmodels."""

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm

import wardround
from pooled import run
from wardround.algorithms import regression


def draw(seed: int, columns: int) -> tuple[list[tuple], np.ndarray]:
    """Three unequal sites' inputs, tied times and events, and each column's unit.

    The first column is a rare and strong factor. The smallest site has no events.
    """
    random = np.random.default_rng(seed)
    kinds, shares = random.integers(0, 3, columns), np.geomspace(0.02, 0.4, columns)
    effects = random.normal(0, 0.5, columns) / np.sqrt(columns)
    kinds[0], effects[0] = 0, np.log(12)
    units = 10.0 ** random.permutation(np.linspace(-9, 13, columns).round())
    sites = []
    for count in 4000, 700, 9:
        shape = (count, columns)
        flags, skewed = random.random(shape) < shares, random.lognormal(0, 1, shape)
        x = np.choose(kinds, [flags, random.normal(5, 1, shape), skewed])
        risk = np.exp((x - x.mean(axis=0)) @ effects)
        times = random.exponential(250 / risk)
        sites.append((x * units, np.ceil(times.clip(0, 40) / 2), (times < 40) & (count > 9)))
    return sites, units


def assert_optimal(fit: regression.Fit, reference, units: np.ndarray) -> None:
    """The reference has all columns in plain units. Its own optimizer fails on some of these records."""
    beta = fit.coefficients * units
    covariance = np.linalg.inv(-reference.hessian(beta))
    errors = np.sqrt(covariance.diagonal())
    assert np.abs(covariance @ reference.score(beta) / errors).max() < 1e-8
    np.testing.assert_allclose(fit.standard_errors * units, errors, rtol=1e-8)


def joined(sites: list[tuple]) -> list[np.ndarray]:
    return [np.concatenate(part) for part in zip(*sites, strict=True)]


@pytest.mark.parametrize(("seed", "columns"), [(0, 2), (1, 17), (2, 300)])
def test_logistic_regression_is_that_of_the_pooled_records(seed, columns):
    sites, units = draw(seed, columns)
    for x, _, _ in sites:
        x[:, -1] = units[-1]
    last = run("regression.logistic(data[0], data[2])", sites, regression.terms(columns) | {"rounds": 10})
    x, _, events = joined(sites)
    assert_optimal(regression.result(last.model, last.pooled), sm.Logit(events, x / units), units)


@pytest.mark.parametrize(
    ("seed", "columns", "ties"), [(3, 1, "breslow"), (4, 6, "efron"), (5, 129, "breslow")]
)
def test_cox_regression_is_that_of_the_pooled_records(seed, columns, ties):
    sites, units = draw(seed, columns)
    last = run(f"regression.cox(*data, ties={ties!r})", sites, regression.terms(columns))
    x, times, events = joined(sites)
    strata = np.repeat(range(3), [len(it[0]) for it in sites])
    reference = sm.PHReg(times, x / units, events, strata=strata, ties=ties)
    assert_optimal(regression.result(last.model, last.pooled), reference, units)


def test_a_model_of_ones_own_comes_back_from_a_step_that_overflows():
    random = np.random.default_rng(8)
    inputs = [np.column_stack([np.ones(count), random.normal(size=count)]) for count in (500, 90, 7)]
    sites = [(x, random.poisson(np.exp(x @ [7, 0.3]))) for x in inputs]
    poisson = """
x, y = data
derivatives = lambda beta: (x.T @ (y - np.exp(x @ beta)), (x.T * np.exp(x @ beta)) @ x)
regression.newton(derivatives, samples=1, log_likelihood=lambda beta: y @ x @ beta - np.exp(x @ beta).sum())
"""
    last = run(poisson, sites, regression.terms(2))
    x, y = joined(sites)
    assert_optimal(regression.result(last.model, last.pooled), sm.Poisson(y, x), np.ones(2))


FORWARD_DIFFERENCES = """
x, y = data
score = lambda beta: x.T @ (y - 1 / (1 + np.exp(-x @ beta)))
hessian = lambda beta: np.array([(score(beta) - score(beta + step)) / {0} for step in {0} * np.eye(3)])
regression.newton(lambda beta: (score(beta), hessian(beta).T), samples=len(y))
"""


@pytest.mark.parametrize("step", [1e-5, 1e-4])
def test_a_hessian_from_forward_differences_gives_the_fit(step):
    random = np.random.default_rng(9)
    inputs = [random.normal([1, 60, 140], [0, 15, 4], (count, 3)) for count in (2000, 700, 90)]
    sites = [(x, random.random(len(x)) < 1 / (1 + np.exp(-x @ [3, 0.03, -0.05]))) for x in inputs]
    last = run(FORWARD_DIFFERENCES.format(step), sites, regression.terms(3))
    fit, expected = regression.result(last.model, last.pooled), sm.Logit(*joined(sites)[::-1]).fit(disp=False)
    np.testing.assert_allclose(fit.coefficients, expected.params, rtol=1e-6)
    np.testing.assert_allclose(fit.standard_errors, expected.bse, rtol=0.01)


def test_a_matrix_that_is_not_symmetric_is_no_hessian():
    def fit(matrix: list) -> regression.Fit:
        lines = "regression.newton(lambda beta: (data @ (1 - beta), data), samples=9)"
        last = run(lines, [np.array(matrix)] * 3, regression.terms(2) | {"rounds": 4})
        return regression.result(last.model, last.pooled)

    np.testing.assert_allclose(fit([[4e12, 1.5], [1.6, 1]]).coefficients, 1)
    with pytest.raises(ValueError, match="not symmetric"):
        fit([[4, 1.5], [0, 1]])


def test_columns_are_matched_by_their_signed_names():
    sites, units = draw(6, 3)
    frames = [pd.DataFrame(x, columns=list("cab")).assign(note="text") for x, _, _ in sites]
    tables = [frames[0][["note", *"abc"]], frames[1].to_dict("list"), sites[2][0]]
    days = [times.astype("timedelta64[D]") for _, times, _ in sites]
    data = [(table, ends, site[2]) for table, ends, site in zip(tables, days, sites, strict=True)]
    last = run("regression.cox(*data)", data, regression.terms(list("cab")))
    x, times, events = joined(sites)
    strata = np.repeat(range(3), [len(it[0]) for it in sites])
    reference = sm.PHReg(times, x / units, events, strata=strata)
    assert_optimal(regression.result(last.model, last.pooled), reference, units)


def test_a_column_that_predicts_the_outcome_gives_no_fit_however_long_the_study_runs():
    random = np.random.default_rng(0)
    labels = random.random(500) < 0.5
    x = np.column_stack([random.normal(size=500), labels & (random.random(500) < 0.1)])
    terms = regression.terms(["age", "autopsy"]) | {"rounds": 40}
    with pytest.raises((ValueError, wardround.SimulationError), match=r"`autopsy`.* predicts the outcome"):
        last = run("regression.logistic(*data)", [(x, labels)] * 3, terms)
        regression.result(last.model, last.pooled)


def test_nor_does_it_in_a_study_that_continues_anothers_fit():
    random = np.random.default_rng(0)
    labels = random.random(500) < 0.5
    x = np.column_stack([random.normal(size=500), labels & (random.random(500) < 0.1)])
    terms = regression.terms(["age", "autopsy"]) | {"rounds": 20}
    terms["model"]["beta"][1] = 20
    last = run("regression.logistic(*data)", [(x, labels)] * 3, terms)
    with pytest.raises(ValueError, match=r"`autopsy`.* predicts the outcome"):
        regression.result(last.model, last.pooled)


def terms_of_0_4_0(columns: int) -> dict:
    sums = {"score": {"shape": [columns], "limit": 1e12}, "hessian": {"shape": [columns] * 2, "limit": 1e15}}
    keys = {"model": {"beta": np.zeros(columns)}, "max_abs_update": 1e6, "max_samples": 1}
    return keys | {"clip_norm": "none", "sums": sums}


def test_a_study_of_release_0_4_0_goes_on_with_plain_arrays_unless_its_sums_are_too_coarse():
    sites, units = draw(7, 129)
    data = [(pd.DataFrame(x / units).add_prefix("x"), events) for x, _, events in sites]
    few = "data[0][['x0', 'x1', 'x2']]"
    with pytest.raises(wardround.SimulationError, match=r"signed no names.*to_numpy"):
        run(f"regression.logistic({few}, data[1])", data, terms_of_0_4_0(3))
    last = run(f"regression.logistic({few}.to_numpy(), data[1])", data, terms_of_0_4_0(3))
    x, _, events = joined(sites)
    reference = sm.Logit(events, (x / units)[:, :3])
    assert_optimal(regression.result(last.model, last.pooled), reference, np.ones(3))
    with pytest.raises(wardround.SimulationError, match=r"too coarse.*Sign a new study"):
        run("regression.logistic(data[0].to_numpy(), data[1])", data, terms_of_0_4_0(129))
