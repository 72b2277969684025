"""The ready-made algorithms beside what operators do: going back, and starting a second study."""

import json

import numpy as np
import pytest

import wardround
from alliance import SITES, SMALLEST_STUDY
from cluster import TIMEOUT_S
from known_issue import known_issue, promise
from pooled import run
from wardround.algorithms import regression, scaffold, table_one, trees

OPTIMA = np.random.default_rng(0).normal(size=(3, 32))
CURVATURES = np.random.default_rng(1).uniform(0.5, 2, (3, 32))
SCAFFOLD = f"""
import os, numpy as np, wardround
from wardround.algorithms import scaffold
site = "abc".index(os.environ["SITE"])
optimum, curvature = np.array({OPTIMA.tolist()})[site], np.array({CURVATURES.tolist()})[site]
for task in wardround.connect(samples=100):
    w = task.weights["w"].astype(float)
    slope = curvature * (w - optimum)
    correction = scaffold.correction(task, slope, samples=100, site=site, folder=str(site))
    for _ in range(5):
        w = w - 0.1 * (curvature * (w - optimum) + correction)
    task.submit({{"w": w}})
"""


@pytest.mark.parametrize(
    "names",
    [("control", "control_change", "control_round", "contributors"), ("control", "control_change")],
    ids=["the terms of 0.5.0", "those of 0.4.0"],
)
def test_scaffold_reaches_the_optimum_after_going_back_and_after_a_control_is_damaged(mishaps, names):
    mishaps.write("train.py", SCAFFOLD)
    known = scaffold.terms(32, 3)["sums"] | {"control_round": {"limit": 10**6}}
    sums = {name: known[name] for name in names}
    mishaps.begin(parameters=32, sums=sums, max_abs_update=10.0, clip_norm="none")
    mishaps.advance(5)
    sign = "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} back.json --from-version 2 --at-version 5")
    mishaps.operate("study restore back.json")
    mishaps.advance(3)
    assert all("all sites begin afresh" in mishaps.log(site) for site in SITES)
    for file in (mishaps.folder / "1").iterdir():
        file.write_bytes(file.read_bytes()[:-1] + b"\x45")
    mishaps.advance(16)
    mishaps.operate("model get --out last.safetensors")
    found = wardround.load_model(mishaps.folder / "last.safetensors")["w"]
    np.testing.assert_allclose(found, np.average(OPTIMA, axis=0, weights=CURVATURES), atol=2e-3)


def test_scaffold_goes_on_if_its_step_of_zeros_is_refused(mishaps):
    mishaps.write("train.py", SCAFFOLD)
    terms = scaffold.terms(32, 3) | {"accepted_risks": ["changing_sites"]}
    mishaps.begin(parameters=32, max_abs_update=10.0, clip_norm="none", **terms)
    mishaps.advance(5)
    sign = "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} back.json --from-version 2 --at-version 5")
    mishaps.operate("study restore back.json")
    mishaps.advance(3)


def test_scaffold_reaches_the_optimum_beside_a_site_that_only_scores():
    lines = """
for task in wardround.connect(samples=1) if site == 3 else ():
    task.add({name: np.zeros(it["shape"]) for name, it in task.sums.items()})
    task.submit()
if site < 3:
    import os
    os.environ["SITE"] = "abc"[site]
    os.chdir(sys.argv[1])
    exec(data.replace("str(site)", "f'controls-{site}'"))
"""
    keys = {"model": {"w": np.zeros(32)}, "max_abs_update": 10, "max_samples": 100, "rounds": 20}
    keys |= {"clip_norm": "none", "disclosure": {"shown_sites": ["site-3"]}}
    found = run(lines, [SCAFFOLD] * 4, keys | scaffold.terms(32, 4)).model["w"]
    np.testing.assert_allclose(found, np.average(OPTIMA, axis=0, weights=CURVATURES), atol=2e-3)


LEAST_SQUARES = """
(x, y), folder = data, f"{sys.argv[1]}/controls-{site}"
gradient = lambda w: x.T @ (x @ w - y) / len(y)
for task in wardround.connect(samples=len(y)):
    w = task.weights["w"]
    correction = scaffold.correction(task, gradient(w), samples=len(y), site=%s, folder=folder)
    for _ in range(10):
        w -= 0.1 * (gradient(w) + correction)
    task.submit({"w": w})
"""


def least_squares(number: str) -> tuple[np.ndarray, np.ndarray]:
    data = []
    for site, count in enumerate([900, 700, 500, 300]):
        random = np.random.default_rng(site)
        x = random.normal(site / 4, 1, (count, 5))
        data.append((x, x @ (np.arange(5) + 1 + site / 3) + random.normal(size=count)))
    keys = {"model": {"w": np.zeros(5, np.float32)}, "max_abs_update": 100, "max_samples": 1000, "rounds": 30}
    found = run(LEAST_SQUARES % number, data, keys | scaffold.terms(5, 4)).model["w"]
    return found, np.linalg.lstsq(*map(np.concatenate, zip(*data, strict=True)))[0]


def test_scaffold_finishes_after_it_has_converged():
    np.testing.assert_allclose(*least_squares("site"), atol=1e-5)


def test_two_scaffold_sites_with_one_number_are_told():
    with pytest.raises(wardround.SimulationError, match="the same `site`"):
        least_squares("site // 2")


def test_an_optimizer_among_the_common_keys_does_not_reach_a_forest():
    x = np.random.default_rng(0).integers(0, 10, (300, 2))
    terms, data = trees.terms(2, trees=2, depth=1), [(x, x[:, 0] > 6)] * 3
    plain, other = (
        run("trees.boost(*data)", data, common | terms).model["leaves"]
        for common in ({}, {"optimizer": {"name": "FedAvgM", "momentum": 0.5}})
    )
    np.testing.assert_array_equal(other, plain)


def test_a_second_study_of_one_shape_starts_if_it_has_other_columns_or_accepts_the_risk(alliance):
    alliance.start_nodes()
    alliance.operate("cluster wait")
    alliance.enrol()

    def start(name: str, keys: dict):
        (folder := alliance.folder / name).mkdir()
        wardround.write_study(SMALLEST_STUDY | {"name": name} | keys, folder)
        alliance.run(f"study sign {name}/study.toml --root root --out {name}.json")
        return alliance.attempt(
            f"study start {name}/study.toml --charter {name}.json --kit operator --timeout 300s"
        )

    def table(names: list[str]) -> dict:
        return table_one.terms({name: {"unit": "1", "range": [0, 1]} for name in names})

    for kind, terms in ("table", table), ("fit", regression.terms):
        assert start(f"{kind}-a", terms(["age", "sex"])).returncode == 0
        assert start(f"{kind}-b", terms(["age", "bmi"])).returncode == 0
        assert "same_model" in start(f"{kind}-c", terms(["age", "sex"])).stderr
        assert start(f"{kind}-d", terms(["age", "sex"]) | {"accepted_risks": ["same_model"]}).returncode == 0


@known_issue("sums-show-patients")
def test_a_named_sum_does_not_show_a_count_below_the_least_cell():
    lines = "for task in wardround.connect(samples=1): task.add(deaths=data); task.submit()"
    keys = {"train": False, "rounds": 1, "sums": {"deaths": {"limit": 100}}, "disclosure": {"least_cell": 5}}
    deaths = run(lines, [0, 1, 0], keys).pooled["deaths"]
    promise(deaths != 1, "every reader sees that one patient died")


BOOST = """
import os, numpy as np
from wardround.algorithms import trees
random = np.random.default_rng(ord(os.environ["SITE"]))
x = random.normal(size=(1000, 5))
trees.boost(x, (random.random(1000) < 1 / (1 + np.exp(-2 * x[:, 0]))) * 1)
"""


def test_a_finished_forest_has_all_its_trees_after_going_back(mishaps):
    terms = trees.terms(5, trees=2, depth=3)
    wardround.write_study(SMALLEST_STUDY | terms, mishaps.folder)
    mishaps.write("train.py", BOOST)
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.run("study sign study.toml --root root --out charter.json")
    mishaps.operate("study start study.toml --charter charter.json")
    reached = mishaps.allow(terms["rounds"] - 3)
    mishaps.start_agents(*SITES)
    mishaps.wait_for_version(reached)
    sign = "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} back.json --from-version {reached - 4} --at-version {reached}")
    mishaps.operate("study restore back.json")
    mishaps.operate("study resume")
    for site in SITES:
        assert mishaps.processes[site].wait(TIMEOUT_S) == 0, mishaps.log(site)
    mishaps.operate("model get --out last.safetensors")
    exported = mishaps.folder / "forest.json"
    trees.save_for_xgboost(wardround.load_model(mishaps.folder / "last.safetensors"), exported)
    count = len(json.loads(exported.read_text())["learner"]["gradient_booster"]["model"]["trees"])
    assert count == 2
