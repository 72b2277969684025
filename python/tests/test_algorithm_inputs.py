"""The ready-made algorithms refuse records that they would misread, and name the cause. These run alone."""

import sys
import types

import numpy as np
import pandas as pd
import pytest
import xgboost

import wardround
from wardround._metrics import measure
from wardround._records import to_floats
from wardround.algorithms import regression, table_one, trees

X = np.random.default_rng(0).normal(size=(40, 2))
FRAME, LABELS, DAYS = pd.DataFrame(X, columns=["age", "pulse"]), np.arange(40) % 2, np.arange(1, 41)
IS_LAST = np.arange(40) == 39
TRAINERS = {
    "logistic": (regression.terms, regression.logistic),
    "cox": (regression.terms, lambda inputs, labels: regression.cox(inputs, DAYS, labels)),
    "trees": (trees.terms, trees.boost),
}
MISTAKES = {
    "masked": (np.ma.array(X, mask=np.c_[IS_LAST & False, IS_LAST]), LABELS, "`pulse` has missing"),
    "masked rows": ([np.ma.array(row, mask=[0, 1]) for row in X], LABELS, "`pulse` has missing"),
    "NA": (FRAME.assign(age=pd.Series(LABELS, dtype="boolean").mask(IS_LAST)), LABELS, "`age` has missing"),
    "None": ([*X[:-1].tolist(), [None, 1]], LABELS, "`age` has missing"),
    "dates": (FRAME.assign(age=DAYS.astype("datetime64[D]")), LABELS, "`age` must hold numbers: dates"),
    "text": (FRAME.assign(pulse="high"), LABELS, "`pulse` must hold numbers"),
    "masked label": (X, np.ma.array(LABELS, mask=IS_LAST), "outcome is missing"),
    "NA label": (X, pd.Series(LABELS, dtype="boolean").mask(IS_LAST), "outcome is missing"),
    "labels of 1 and 2": (X, LABELS + 1, "neither 0 nor 1"),
    "infinite": (FRAME.assign(age=np.inf), LABELS, "`age` has infinite"),
    "one label": (X, [1], "each of the 40 records"),
    "shuffled labels": (FRAME, pd.Series(LABELS)[::-1], "another order"),
    "shuffled beside a dictionary": (dict(FRAME), pd.Series(LABELS)[::-1], "another order"),
    "shuffled column": (dict(FRAME) | {"age": FRAME.age[::-1]}, LABELS, "another order"),
    "absent column": (FRAME[["age"]], LABELS, r"names: \['pulse'\]"),
    "column twice": (FRAME[["age", "pulse", "age"]], LABELS, r"names: \['age'\]"),
    "narrow array": (X[:, :1], LABELS, "a row of 2 columns"),
}


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def sign(terms: dict) -> None:
    wardround.write_study({"name": "s", "rounds": 3} | terms, ".")


@pytest.mark.parametrize(("inputs", "labels", "words"), MISTAKES.values(), ids=MISTAKES)
@pytest.mark.parametrize(("terms", "train"), TRAINERS.values(), ids=TRAINERS)
def test_a_mistake_in_the_records_is_named(terms, train, inputs, labels, words):
    sign(terms(["age", "pulse"]))
    with pytest.raises(ValueError, match=words):
        train(inputs, labels)


@pytest.mark.parametrize("table", [FRAME, FRAME.to_records(index=False), dict(FRAME)], ids=type)
@pytest.mark.parametrize(("terms", "train"), TRAINERS.values(), ids=TRAINERS)
def test_named_columns_are_refused_if_the_study_signed_no_names(terms, train, table):
    sign(terms(2))
    with pytest.raises(ValueError, match="signed no names"):
        train(table, LABELS)
    train(FRAME.to_numpy(), LABELS)


@pytest.mark.parametrize("wrap", [np.asarray, pd.Series, list])
def test_a_missing_time_is_refused(wrap):
    days = DAYS.astype("timedelta64[D]")
    days[7] = np.timedelta64("NaT")
    with pytest.raises(ValueError, match="finite time for each record"):
        regression.cox(X, wrap(days), LABELS)


@pytest.mark.parametrize(("pulse", "words"), [(2 * X[:, 0], "a combination"), (0.1, "never varies")])
def test_a_column_that_adds_nothing_is_named(pulse, words):
    sign(regression.terms(["age", "pulse"]))
    with pytest.raises(ValueError, match=f"`pulse` (is )?{words}"):
        regression.cox(FRAME.assign(pulse=pulse), DAYS, LABELS)


def test_an_exported_forest_knows_its_columns():
    trees.save_for_xgboost(trees.terms(FRAME.columns)["model"], "forest.json")
    assert xgboost.Booster(model_file="forest.json").feature_names == ["age", "pulse"]


def test_a_forest_whose_names_xgboost_forbids_takes_plain_arrays_and_says_if_it_is_unfinished(caplog):
    forest = trees.terms(["age", "lactate [mmol/L]"])["model"]
    forest["cursor"][0], forest["base_score"][0] = 1, 0.5
    trees.save_for_xgboost(forest, "forest.json")
    assert len(xgboost.Booster(model_file="forest.json").predict(xgboost.DMatrix(X))) == len(X)
    assert "has 1 of its 200 trees" in caplog.text


def test_table_one_takes_a_structured_array():
    sign(table_one.terms({"age": {"unit": "years", "range": [-9, 9]}}))
    table_one.contribute(FRAME.to_records())
    with pytest.raises(ValueError, match="needs the column `age`"):
        table_one.contribute(FRAME[["pulse"]].to_records())


@pytest.mark.parametrize("ends", [[0, 5, 30], [30, 0.5], [1, 1], ["0", "9"], [0, np.inf], 30, None])
def test_a_range_is_checked_before_it_is_signed(ends):
    with pytest.raises(ValueError, match="the range of `lactate`"):
        table_one.terms({"lactate": {"unit": "mmol/L", "range": ends}})


def test_a_table_of_release_0_4_0_is_refused_with_the_step_to_take():
    columns = {"age": {"unit": "years", "range": [0, 110]}}
    sign(table_one.terms(columns) | {"model": (model := {"cell": np.zeros((1, 3), np.int64)})})
    with pytest.raises(ValueError, match="Sign a new study"):
        table_one.contribute({"age": [70]})
    with pytest.raises(ValueError, match="Sign a new study"):
        table_one.result(columns, model, wardround.Pooled({}, 3))


def test_the_nulls_of_arrow_are_missing_even_if_numpy_gets_a_category_for_them(monkeypatch):
    class Column(list):
        """Like a categorical `ChunkedArray` of pyarrow 27."""

        def is_null(self) -> list[bool]:
            return [False, True]

    class Table(list):
        columns = (Column([3, 15]),)

    arrow = types.SimpleNamespace(Array=Column, ChunkedArray=Column, Table=Table, RecordBatch=Table)
    monkeypatch.setitem(sys.modules, "pyarrow", arrow)
    for values in Column([3, 15]), [Column([3, 15])], Table([[3], [15]]):
        assert to_floats(values, missing=-1).ravel().tolist() == [3, -1]


def test_the_gaps_of_a_categorical_are_missing_in_a_frame_of_whole_numbers():
    frame = pd.DataFrame({0: [1, 2], 1: pd.Categorical([3, None])})
    narrow = pd.DataFrame({0: np.int32([1, 2]), 1: pd.Categorical([3, None], np.int32([3]))})
    for values in frame, frame.to_numpy(), frame.to_numpy().astype(np.float32), narrow.to_numpy():
        assert to_floats(values, missing=-1).tolist() == [[1, 3], [2, -1]]


@pytest.mark.parametrize(("terms", "train"), TRAINERS.values(), ids=TRAINERS)
def test_a_study_that_continues_a_model_must_keep_the_order_of_its_columns(terms, train):
    sign(terms(["age", "pulse"]) | {"model": terms(["pulse", "age"])["model"]})
    with pytest.raises(ValueError, match="in that order"):
        train(FRAME, LABELS)


def test_times_and_events_in_different_orders_are_refused():
    sign(regression.terms(2))
    with pytest.raises(ValueError, match="another order"):
        regression.cox(X, pd.Series(DAYS), pd.Series(LABELS)[::-1])


def test_a_table_of_labels_is_refused_by_its_shape_whatever_a_site_has_in_it():
    sign({"model": {"w": np.zeros(2)}})
    task, one_hot = next(wardround.connect(samples=40)), np.eye(2)[LABELS]
    rare_findings = np.eye(40, 3)
    for labels in one_hot, one_hot.T, rare_findings, np.zeros((40, 3)):
        with pytest.raises(ValueError, match=r"labels\[:, 1\].*labels.ravel"):
            task.evaluate(labels, np.full(labels.shape, 0.5))
    task.evaluate(rare_findings.ravel(), np.full((120, 1), 0.5))


@pytest.mark.parametrize("kind", ["mean", "feature"])
def test_a_comparison_that_was_broadcast_is_not_taken_for_more_records(kind):
    with pytest.raises(ValueError, match=r"shape \(40, 40\).*ravel"):
        measure("accuracy", {"kind": kind}, LABELS[:, None] == LABELS, 40)
    assert measure("accuracy", {"kind": kind}, np.ones((40, 1)), 40)["records"] == 40


@pytest.mark.parametrize("gap", [pd.NA, np.ma.masked, None, np.nan])
def test_a_missing_total_is_not_taken_for_zero(gap):
    assert measure("alarms", {"kind": "sum"}, gap, 40) is None
    with pytest.raises(ValueError, match="must hold counts"):
        measure("cells", {"kind": "histogram", "shape": [2]}, [3, gap], 40)
    sign({"train": False, "sums": {"n": {"limit": 9}}})
    with pytest.raises(ValueError, match="`n` has NaN"):
        for task in wardround.connect(samples=1):
            task.add(n=gap)
            task.submit()


@pytest.mark.parametrize("gap", [pd.NA, np.ma.masked, None, np.nan])
@pytest.mark.parametrize("part", ["score", "Hessian", "log-likelihood"])
def test_nor_is_a_missing_derivative(part, gap):
    sign(regression.terms(1))
    own = {"score": 1.0, "Hessian": 2.0, "log-likelihood": 0.0} | {part: gap}
    with pytest.raises(ValueError, match=f"{part} is missing"):
        regression.newton(
            lambda _: ([own["score"]], [[own["Hessian"]]]),
            samples=9,
            log_likelihood=lambda _: own["log-likelihood"],
        )


def test_a_series_trains_alone_on_its_first_run():
    wardround.save_model({"w": np.ones(2)}, "first-1.safetensors")
    sign({"runs": 2, "model": "first-{run}.safetensors"})
    assert next(wardround.connect(samples=1)).weights["w"].tolist() == [1, 1]
