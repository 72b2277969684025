"""Where the pooled records cannot support a fit, the refusal names the true cause."""

from types import SimpleNamespace

import numpy as np
import pytest

import wardround
from wardround.algorithms import regression, trees

random = np.random.default_rng(0)
N = 600
AGE, PULSE, ONE = random.normal(60, 15, N), random.normal(0, 1, N), np.ones(N)
LEVEL, SITE, DAYS = random.integers(0, 3, N), np.arange(N) % 3, random.exponential(30, N)
DIED = random.random(N) < 1 / (1 + np.exp(-PULSE))
USUAL = {"intercept": ONE, "pulse": PULSE, "age": AGE}
A, B, C = (level == LEVEL for level in range(3))


def play(terms, train, rounds):
    """Three sites' rounds in this process. Returns the last model, and the totals that came with it."""
    model, pooled = terms["model"], None
    for _ in range(rounds):
        totals, new = dict.fromkeys(terms["sums"], 0.0), {}

        def add(parts=(), totals=totals, **named):
            for name, part in {**dict(parts), **named}.items():
                totals[name] = totals[name] + np.asarray(part, float)

        for site in range(3):
            task = SimpleNamespace(pooled=pooled, sums=terms["sums"], settings=terms.get("settings", {}))
            task.weights, task.add = {name: it.copy() for name, it in model.items()}, add
            task.submit = lambda weights, new=new, **_: new.update(weights)
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(wardround, "connect", lambda task=task, **_: [task])
                train(site == SITE)
        model, pooled = model | new, wardround.Pooled(totals, 3)
    return model, pooled


def fit(kind, columns, outcomes, rounds, records=N):
    def train(own):
        own = own & (np.arange(N) < records)
        table = {name: np.asarray(it, float)[own] for name, it in columns.items()}
        if kind == "cox":
            return regression.cox(table, DAYS[own], outcomes[own])
        return (regression.logistic if kind == "logistic" else trees.boost)(table, outcomes[own])

    if kind == "trees":
        return play(trees.terms(list(columns), trees=2), train, rounds)
    return regression.result(*play(regression.terms(list(columns)), train, rounds))


LOGISTIC = {
    "no events": (USUAL, ONE * 0, "is 0 in all 600 records"),
    "only events": (USUAL, ONE, "is 1 in all 600 records"),
    "no events and no intercept": ({"pulse": PULSE}, ONE * 0, "only one class"),
    "an empty level": (USUAL | {"d": LEVEL == 3}, DIED, "`d` never varies: it is 0 in every record"),
    "a constant": (USUAL | {"year": ONE * 2020}, DIED, "`intercept` and `year` never vary"),
    "a constant first": ({"year": ONE * 0.1} | USUAL, DIED, "`year` and `intercept` never vary"),
    "a copy": (USUAL | {"months": 12 * AGE}, DIED, "`months` is a combination of column `age`,"),
    "all levels": (
        USUAL | {"a": A, "b": B, "c": C},
        DIED,
        "`c` is a combination of columns `intercept`, `a` and `b`",
    ),
    "nearly a copy": (USUAL | {"x": AGE + 1e-6 * DAYS}, DIED, "is nearly a combination of column `(age|x)`"),
    "far from zero": (USUAL | {"date": 1e8 + DAYS}, DIED, "`date` hardly varies beside its distance from 0"),
    "tiny": (USUAL | {"dose": 1e-20 * DAYS}, DIED, "multiply column `dose`"),
    "tinier": (USUAL | {"dose": 1e-24 * DAYS}, DIED, "`dose` has values that are below"),
    "a threshold": (USUAL, AGE > 65, "column `age` predicts the outcome perfectly"),
    "a threshold on two": (USUAL, AGE + 15 * PULSE > 65, "`(age|pulse)` and `(age|pulse)` together predict"),
    "a level without events": (USUAL | {"b": B, "c": C}, DIED & ~C, "column `c` predicts"),
    "the outcome itself": (USUAL | {"autopsy": DIED}, DIED, "column `autopsy` predicts"),
    "a first level without events": (
        USUAL | {"b": B, "c": C},
        DIED & ~A,
        "`[bc]` and `[bc]` together predict",
    ),
    "one event": (USUAL, AGE.max() == AGE, "Only 1 records have an event"),
}
COX = {
    "no events": ({"age": AGE}, ONE * 0, "all 600 records are censored"),
    "an intercept": (USUAL, DIED, "`intercept` never varies within a site"),
    "a hospital's trait": ({"age": AGE, "beds": SITE * 100}, DIED, "`beds` never varies within a site"),
    "all levels": (
        {"a": A, "b": B, "c": C},
        DIED,
        "`c` is a combination of columns `a` and `b` within each site",
    ),
    "a level without events": ({"age": AGE, "c": C}, DIED & ~C, "column `c` predicts"),
    "the time itself": ({"age": AGE, "stay": DAYS}, DIED, "column `stay` predicts"),
}


@pytest.mark.parametrize("rounds", [25, 120])
@pytest.mark.parametrize(
    ("kind", "case"), [*(("logistic", it) for it in LOGISTIC), *(("cox", it) for it in COX)]
)
def test_a_regression_names_the_cause(kind, case, rounds):
    columns, outcomes, words = (COX if kind == "cox" else LOGISTIC)[case]
    with pytest.raises(ValueError, match=words):
        fit(kind, columns, outcomes, rounds)


def test_a_short_study_names_the_column_whose_steps_do_not_shrink():
    with pytest.raises(ValueError, match="Probably column `c` predicts"):
        fit("logistic", *LOGISTIC["a level without events"][:2], rounds=10)


@pytest.mark.parametrize("kind", ["logistic", "cox"])
def test_too_few_records_are_not_blamed_on_a_column(kind):
    columns = {f"gene {index}": values for index, values in enumerate(random.normal(size=(12, N)))}
    with pytest.raises(ValueError, match="only 9 records for 12 columns"):
        fit(kind, columns, np.arange(N) % 2, rounds=3, records=9)


@pytest.mark.parametrize("kind", ["logistic", "cox", "trees"])
def test_a_site_without_records_is_told_so(kind):
    with pytest.raises(ValueError, match="this site has no records"):
        fit(kind, {"age": AGE}, DIED, rounds=1, records=2)


def test_a_site_with_one_class_or_an_empty_level_is_no_obstacle():
    assert fit("logistic", USUAL | {"c": C & (SITE > 0)}, DIED & (SITE < 2), rounds=10).sites == 3


def test_a_hessian_with_the_wrong_sign_is_named():
    def train(_):
        regression.newton(lambda beta: (1 - beta, -np.eye(2)), samples=9)

    with pytest.raises(ValueError, match="negative Hessian"):
        play(regression.terms(2), train, rounds=2)


@pytest.mark.parametrize(
    ("columns", "outcomes", "words"),
    [
        (USUAL, ONE * 0, "only one class"),
        (USUAL, ONE, "only one class"),
        ({"intercept": ONE}, DIED, "no column varies"),
        (USUAL, AGE.max() == AGE, "too few records or events"),
    ],
)
def test_a_forest_that_would_give_all_records_one_risk_is_refused(columns, outcomes, words):
    with pytest.raises(ValueError, match=words):
        fit("trees", columns, outcomes, rounds=12)
