"""Table 1 and trees on seeded records of any width and unit, against NumPy and XGBoost."""

import numpy as np
import pandas as pd
import pytest
import xgboost

import wardround
from pooled import run
from wardround.algorithms import _forest, table_one, trees

SIZES = 1500, 400, 8


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def draw(seed: int, columns: int) -> np.ndarray:
    """The pooled records: about 0, far from 0, skewed, tied, rare, and with -1 for what was not measured."""
    random, shape = np.random.default_rng(seed), (sum(SIZES), columns)
    z = random.normal(size=shape)
    pulses = np.where(z < -2.5, -1, np.round(85 + 18 * z))
    kinds = [z, 1e5 + z, np.exp(3 * z), 10 * 2 ** random.integers(0, 4, shape), z > 2, pulses]
    units = 10.0 ** random.permutation(np.linspace(-9, 13, columns).round())
    return np.choose(np.arange(columns) % len(kinds), kinds) * units


def by_site(pooled: np.ndarray) -> list[np.ndarray]:
    return np.split(pooled, np.cumsum(SIZES[:-1]))


@pytest.mark.parametrize(("seed", "width"), [(0, 1), (1, 300)])
def test_table_one_is_that_of_the_pooled_records_however_wide_the_ranges(seed, width):
    x = draw(seed, width)
    x[np.random.default_rng(seed).random(x.shape) < 0.2] = np.nan
    columns = {f"x{index}": {"unit": "1", "range": [-1e20, 1e20]} for index in range(width)}
    first, second, third = (pd.DataFrame(it, columns=list(columns)) for it in by_site(x))
    masked = {name: np.ma.masked_equal(it.fillna(-7).to_numpy(), -7) for name, it in first.items()}
    data = [masked, second.astype("Float64"), third.astype(object).fillna(pd.NA)]
    last = run("table_one.contribute(data)", data, table_one.terms(columns))
    table = table_one.result(columns, last.model, last.pooled)
    for row, values in zip(table.values(), x.T, strict=True):
        known = values[~np.isnan(values)]
        assert (row["count"], row["missing"]) == (len(known), len(values) - len(known))
        found = [row[name] for name in ("mean", *table_one.QUANTILES)]
        expected = [known.mean(), *np.quantile(known, [0.25, 0.5, 0.75])]
        np.testing.assert_allclose(found, expected, rtol=1e-12)
        assert row["deviation"] == pytest.approx(known.std(ddof=1), rel=1e-9, abs=0)


DOSE = {"dose": {"unit": "mg", "range": [0, 200]}}


def test_table_one_takes_the_usual_median_and_keeps_its_progress_in_the_model():
    """After `study restore`, a version's number says nothing of its model."""
    lines = """
connect = wardround.connect
def after_going_back(**options):
    for task in connect(**options):
        task.step += 2 * (task.step > 2)
        yield task
wardround.connect = after_going_back
table_one.contribute(data)
"""
    last = run(lines, [{"dose": [10, 20, 40, 80] * 10}] * 3, table_one.terms(DOSE))
    row = table_one.result(DOSE, last.model, last.pooled)["dose"]
    assert [row[name] for name in table_one.QUANTILES] == [17.5, 30, 50]


@pytest.mark.parametrize(
    ("rounds", "lines", "words"),
    [
        (4, "", "needs up to 12 more rounds"),
        (
            5,
            "connect = wardround.connect\n"
            "wardround.connect = lambda **it: (data['dose'].fill(9 * t.step) or t for t in connect(**it))\n",
            "changed during the study",
        ),
    ],
    ids=["too few rounds", "changing records"],
)
def test_table_one_gives_no_quartiles_that_it_has_not_found(rounds, lines, words):
    data = [{"dose": np.arange(9.0)}] * 3
    last = run(f"{lines}table_one.contribute(data)", data, table_one.terms(DOSE) | {"rounds": rounds})
    with pytest.raises(ValueError, match=words):
        table_one.result(DOSE, last.model, last.pooled)


def grown(x: np.ndarray, labels: np.ndarray, keys: dict) -> tuple[wardround.Weights, xgboost.Booster]:
    forest = run("trees.boost(*data)", list(zip(by_site(x), by_site(labels), strict=True)), keys).model
    trees.save_for_xgboost(forest, "forest.json")
    return forest, xgboost.Booster(model_file="forest.json")


def assert_like_xgboost(ours: xgboost.Booster, x: np.ndarray, labels: np.ndarray, depth: int) -> None:
    """XGBoost may cut wherever the forest does, so it must find the same best cuts."""
    cuts = ours.trees_to_dataframe().groupby("Feature")["Split"]
    edges = [
        np.unique(cuts.get_group(it)) if it in cuts.groups else []
        for it in map("f{}".format, range(x.shape[1]))
    ]
    binned = np.transpose(
        [
            np.searchsorted(np.float32(it), np.float32(own), "right")
            for it, own in zip(edges, x.T, strict=True)
        ]
    )
    settings = {"objective": "binary:logistic", "max_depth": depth, "eta": 0.1, "nthread": 1}
    theirs = xgboost.train(settings, xgboost.DMatrix(binned, labels), ours.num_boosted_rounds())
    found, expected = ours.predict(xgboost.DMatrix(x)), theirs.predict(xgboost.DMatrix(binned))
    np.testing.assert_allclose(found, expected, rtol=1e-5)
    for kind in "total_gain", "total_cover":
        assert ours.get_score(importance_type=kind) == pytest.approx(
            theirs.get_score(importance_type=kind), rel=1e-3
        )


@pytest.mark.parametrize(("seed", "width", "bins"), [(2, 6, 4), (3, 300, 64)])
def test_trees_find_a_threshold_in_a_column_of_any_unit(seed, width, bins):
    x = draw(seed, width)
    largest, smallest = np.argsort(x.std(axis=0))[[-1, 0]]
    telling = [largest, 1, 5, smallest]
    labels = np.random.default_rng(seed).random(len(x)) < 0.1 + 0.2 * (x > np.median(x, axis=0))[
        :, telling
    ].sum(1)
    forest, ours = grown(x, labels, trees.terms(width, trees=2, depth=3, bins=bins))
    assert_like_xgboost(ours, x, labels, depth=3)
    assert {"f1", "f5", f"f{largest}"} <= ours.get_score().keys()
    for values, ranks in zip(np.float32(x.T), forest["edge_ranks"].view(np.int32), strict=True):
        edges = np.sign(ranks) * np.abs(ranks).view(np.float32)
        assert len(np.unique(edges)) < bins
        # No bin has over three times its share of the records, apart from those of one value.
        for _, own in pd.Series(values).groupby(np.searchsorted(edges, values, "right")):
            assert len(own) - own.value_counts().max() < 3 * len(x) / bins


def test_a_forest_that_is_too_large_to_be_copied_has_the_leaves_of_xgboost():
    x = np.random.default_rng(4).normal(size=(sum(SIZES), 4))
    labels = np.random.default_rng(5).random(len(x)) < 1 / (1 + np.exp(1 - x[:, 0] - x[:, 1] * x[:, 2]))
    terms = trees.terms(4, trees=7000, depth=4)
    _, ours = grown(x, labels, terms | {"rounds": int(terms["model"]["cursor"][2]) + 6})
    assert ours.num_boosted_rounds() == 1
    assert_like_xgboost(ours, x, labels, depth=4)


def test_edges_that_are_too_many_to_be_copied_come_back_exactly():
    random = np.random.default_rng(7)
    x = np.tile(np.c_[random.normal(size=sum(SIZES)), random.integers(2015, 2024, sum(SIZES))], 550)
    keys = trees.terms(x.shape[1], trees=1, depth=1, bins=256, nodes_per_round=2)
    edges = _forest.edges(grown(x, x[:, 0] + x[:, 1] > 2019, keys)[0])
    assert np.unique(edges[1::2]).tolist() == [year + 0.5 for year in range(2015, 2023)]
    assert (np.diff(edges) >= 0).all() and (edges[::2] == edges[0]).all()


def forest_of_0_4_0(count: int = 1, bins: int = 64) -> dict:
    """Its terms for two columns and a depth of 2, except that the search for the bins begins elsewhere."""
    keys = trees.terms(2, trees=count, depth=2)
    model = {name: keys["model"][name] for name in ("cursor", "base_score", "column", "bin")}
    model["edges"] = np.tile(np.linspace(-3, 3, bins - 1, dtype=np.float32), (2, 1))
    model["leaves"] = np.zeros((count, 4, 2), np.float32)
    del keys["max_abs_update"]["edge_ranks"]
    keys["max_abs_update"]["edges"] = 1e12
    return keys | {"model": model}


def test_a_forest_of_release_0_4_0_goes_on_unless_its_terms_spoil_it():
    x = np.random.default_rng(6).normal(size=(sum(SIZES), 2))
    labels = x.sum(axis=1) > 0.5
    _, ours = grown(x, labels, forest_of_0_4_0())
    assert ((ours.predict(xgboost.DMatrix(x)) > labels.mean()) == labels).mean() > 0.75
    assert np.isnan(list(ours.get_score(importance_type="gain").values())).all()
    wardround.write_study({"name": "s"} | forest_of_0_4_0(), ".")
    with pytest.raises(ValueError, match=r"column 1 .* Sign a new study"):
        trees.boost(x * [1, 1e12], labels)
    for spoiled in forest_of_0_4_0(count=40_000), forest_of_0_4_0(bins=4):
        with pytest.raises(ValueError, match="Sign a new study"):
            trees.save_for_xgboost(spoiled["model"], "forest.json")


def test_a_second_study_completes_a_forest_as_the_first_would_have():
    x = np.random.default_rng(7).normal(size=(sum(SIZES), 2))
    labels, terms = x.sum(axis=1) > 2, trees.terms(2, trees=4, depth=2)
    short, _ = grown(x, labels, terms | {"rounds": terms["rounds"] - 3})
    continued, _ = grown(x, labels, terms | {"model": short, "rounds": 5})
    np.testing.assert_equal(continued, grown(x, labels, terms)[0])


def test_a_forest_over_flags_finishes_in_a_study_whose_sites_may_change():
    random = np.random.default_rng(8)
    x = np.column_stack([random.random((sum(SIZES), 30)) < 0.3, random.lognormal(size=(sum(SIZES), 2))])
    terms = trees.terms(32, trees=2, depth=3) | {"accepted_risks": ["changing_sites"]}
    forest, _ = grown(x, random.random(len(x)) < 0.1 + 0.3 * x[:, 0], terms)
    assert forest["cursor"][0] == 2


def test_table_one_has_a_small_column_that_never_varies():
    last = run("table_one.contribute(data)", [{"dose": np.full(300, 5e-6)}] * 3, table_one.terms(DOSE))
    row = table_one.result(DOSE, last.model, last.pooled)["dose"]
    assert [row["mean"], row["median"], row["deviation"]] == pytest.approx([5e-6, 5e-6, 0], rel=0, abs=1e-20)


def test_table_one_counts_a_site_whose_own_figures_are_shown():
    terms = table_one.terms(DOSE) | {"disclosure": {"shown_sites": ["site-0"]}}
    last = run("table_one.contribute(data)", [{"dose": np.arange(100)}] * 4, terms)
    assert table_one.result(DOSE, last.model, last.pooled)["dose"]["count"] == 400
