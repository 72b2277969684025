"""Named sums, from the study file to the next task and the last version's file."""

import sys
import textwrap
from pathlib import Path

import numpy as np
import pytest

import wardround
from alliance import SMALLEST_STUDY
from cluster import wait_for
from launched import PIPED, TORCHRUN, dev
from mishaps import within
from scripted import SMALL_STEPS, error

COUNT = {"count": {"limit": 100}}
COUNTING = f"task.add(count=2**site)\n{SMALL_STEPS}"


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    wardround.save_model({"w": np.zeros(1000, np.float32)}, "first.safetensors")


def script(lines: str, connect: str = "samples=10 + site") -> list[str]:
    start = "import sys, numpy as np, wardround\nsite = int(sys.argv[1])\n"
    start += f"for task in wardround.connect({connect}):\n"
    Path("train.py").write_text(start + textwrap.indent(textwrap.dedent(lines), "    "))
    return ["train.py", "{site}"]


def simulate(lines: str, connect: str = "samples=10 + site", **keys) -> wardround.Result:
    return wardround.simulate([sys.executable, *script(lines, connect)], SMALLEST_STUDY | keys, dir="trial")


def test_sums_pass_by_weights_clipping_and_the_optimizer_beside_frozen_and_local_tensors():
    lines = """
        assert list(task.weights) == ["z", "base", "own", "a"]
        if task.version:
            assert task.pooled.sites == 3 and task.pooled["running_var"].dtype == np.float64
            assert (task.pooled["running_var"] == 3 * (10**15 - np.arange(20_000) - task.version + 1)).all()
        else:
            assert task.pooled is None
        task.add(running_var=10**15 - np.arange(20_000), real=np.full((2, 2), np.pi / 1000 * site))
        task.add(running_var=np.full(20_000, -site * task.version))
        task.submit({name: task.weights[name] + 0.3 for name in ("a", "own", "z")})
    """
    result = simulate(
        lines,
        model={name: np.zeros(3, np.float32) for name in ("z", "base", "own", "a")},
        sums={"running_var": {"shape": [20_000], "limit": 1e15}, "real": {"shape": [2, 2], "limit": 1e12}},
        rounds=3,
        frozen=["base"],
        local=["own"],
        clip_norm=0.01,
        buffers=[],
        optimizer={"name": "FedAvgM", "momentum": 0.5},
    )
    assert (result.pooled["running_var"] == 3 * (10**15 - np.arange(20_000)) - 6).all()
    np.testing.assert_allclose(result.pooled["real"], 3 * np.pi / 1000, rtol=1e-12)
    for name in "az":
        np.testing.assert_allclose(result.model[name], (1 + 1.5 + 1.75) * 0.01 / 6**0.5, rtol=1e-3)


STATE = """
def state(step):
    random = np.random.default_rng(step)
    return {
        "float32": (random.normal(size=1000) * 10.0 ** random.integers(-30, 1, 1000)).astype(np.float32),
        "float64": random.normal(size=1000) * 10.0 ** random.integers(-200, 1, 1000),
        "signs": random.choice([-1.0, 0.0, 1.0], 1000),
        "whole": random.integers(0, 256, 15).astype(np.float32),
        "indices": random.integers(0, 200, 1000),
    }
"""


def test_sites_that_submit_the_same_values_get_them_back_exactly_even_with_capped_weights():
    exec(STATE, scope := {"np": np})
    lines = f"""{STATE}
assert all((task.weights[name] == it).all() for name, it in state(task.step).items())
task.add(count=1)
task.submit(state(task.step + 1) | {{"trained": task.weights["trained"] + site * np.sin(np.arange(9))}})
"""
    result = simulate(
        lines,
        "samples=[7, 9, 10_000][site]",
        model=scope["state"](0) | {"trained": np.zeros(9)},
        sums=COUNT,
        rounds=3,
        max_samples=7,
        max_abs_update={"default": 1000, "indices": 1000},
    )
    for name, expected in scope["state"](3).items():
        assert result.model[name].tobytes() == expected.tobytes(), name
    np.testing.assert_allclose(result.model["trained"], 3 * np.sin(np.arange(9)), rtol=1e-9)


def test_few_values_on_which_the_sites_differ_are_neither_averaged_nor_saved():
    lines = 'task.add(count=1); task.submit({"w": np.random.default_rng(site).choice([-1.0, 1.0], 1000)})'
    with pytest.raises(wardround.SimulationError, match="sites submitted different values"):
        simulate(lines, sums=COUNT)


def test_one_site_with_few_values_cannot_hold_up_a_study_whose_sites_may_change():
    lines = """
        step = np.random.default_rng([site, task.step]).normal(size=1000)
        task.add(count=1)
        task.submit({"w": task.weights["w"] + (step if site else np.sign(step)) / 1024})
    """
    result = simulate(lines, sums=COUNT, invite=6, accepted_risks=["changing_sites"])
    assert result.pooled == {"count": 5}


@pytest.mark.parametrize("trains", [True, False])
def test_the_weights_need_not_move(trains):
    study = SMALLEST_STUDY | {"sums": COUNT, "rounds": 3, "train": trains}
    study = {key: it for key, it in study.items() if trains or key not in ("model", "max_abs_update")}
    lines = 'task.add(count=task.pooled["count"] if task.pooled else 1); task.submit()'
    result = wardround.simulate([sys.executable, *script(lines)], study)
    assert result.pooled == {"count": 27} and [row["round"] for row in result.history] == [1, 2, 3]


@pytest.mark.parametrize(
    ("launcher", "sharded", "total"),
    [([*PIPED, sys.executable], False, 12), (TORCHRUN, False, 12), (TORCHRUN, True, 42)],
    ids=["pipes", "ranks", "shards"],
)
def test_sums_go_through_pipes_and_are_added_over_shards(launcher, sharded, total):
    lines = 'task.add(count=site); task.add(count=task.pooled["count"] if task.pooled else 0); task.submit()'
    status, output = dev(*launcher, *script(lines, f"samples=1, sharded={sharded}"), sums=COUNT)
    assert status == 0, output
    assert wardround.load_sums("trial/s.safetensors") == {"count": total}


@pytest.mark.parametrize(
    ("line", "words"),
    [
        ("task.add(count=101)", "`count` has a value of size 1.01e2, and its limit is 1e2"),
        ("task.add(count=np.nan)", "`count` has a value of size NaN"),
        ("task.add(count=[1, 2])", "`count` has the shape (2,)"),
        ("task.add(cuont=1)", "has no `cuont`"),
        ("pass", "without the sum `count`"),
    ],
)
def test_a_site_sends_nothing_if_a_sum_is_wrong_and_says_why(line, words):
    status, output = dev(sys.executable, *script(f"{line}; task.submit()"), sums=COUNT)
    assert status != 0 and words in output, output


def test_a_script_that_runs_alone_gets_its_own_sums_back():
    Path("study.toml").write_text('name = "s"\nrounds = 3\ntrain = false\nsums.count.limit = 9')
    seen = []
    for task in wardround.connect(samples=1):
        seen.append(task.pooled)
        task.add(count=task.step + 5)
        task.submit()
    assert seen == [None, {"count": 5}, {"count": 6}]


def test_approval_says_what_sums_reveal_and_a_policy_can_refuse_them(alliance):
    alliance.admit("a")
    sign = "study sign study.toml --root root --out charter.json"
    for keys, words in [
        ({"privacy": {"unit": "hospital", "epsilon": 8, "delta": 1e-5, "clip": 1}}, "cannot have [sums]"),
        ({"sums": {"count": {"shape": [2**40, 2**40], "limit": 1}}}, "values in all"),
        ({"sums": {"count": {"limit": 0}}}, "the limit of `count`"),
        ({"sums": {"count": {"shape": [1]}}}, "missing field `limit`"),
    ]:
        alliance.write_study(**{"sums": COUNT} | keys)
        assert words in alliance.attempt(sign).stderr
    alliance.write_study(sums=COUNT)
    alliance.run(sign)
    for policy in "allow_sums = false", "least_cell = 5":
        Path("a/policy.toml").write_text(policy)
        assert "it has named sums" in alliance.attempt("approve charter.json --kit a").stderr
    Path("a/policy.toml").write_text("least_cell = 5\nallow_sums = true")
    shown = alliance.attempt("approve charter.json --kit a", check=True)
    assert "The least cell does not cover them" in shown.stdout + shown.stderr


def count_in(scripted, version: int) -> tuple[float, int]:
    scripted.model(version)
    pooled = wardround.load_sums("got.safetensors")
    return pooled["count"], pooled.sites


def test_a_study_waits_for_a_site_that_drops_out_until_it_returns_or_a_revision_removes_it(scripted):
    scripted.open(COUNTING, samples=[100] * 5)
    scripted.play(1, sums=COUNT, quorum=3)
    scripted.end("s4")
    scripted.allow(1)
    wait_for(lambda: "Offline: s4" in scripted.attempt("status --kit operator").stdout, "the wait")
    assert not within(5, lambda: scripted.status()["version"] > 1)
    scripted.start_agents("s4")
    scripted.wait_for_version(2)
    assert error(scripted.step(2), scripted.mean_update(2)) < 1e-3

    scripted.end("s4")
    wait_for(lambda: scripted.status()["sites_online"] == 4, "the site to be missed")
    scripted.revise(scripted.sites[:4], sites=scripted.sites[:4], invite=4)
    scripted.advance(2)
    assert [count_in(scripted, version) for version in (1, 2, 3, 4)] == [(31, 5), (31, 5), (15, 4), (15, 4)]
    scripted.write("log.jsonl", scripted.attempt("audit export --kit operator", check=True).stdout)
    scripted.run("audit verify log.jsonl --kit operator")


def test_a_charter_can_accept_that_the_sites_change(scripted):
    scripted.open(COUNTING, samples=[100] * 5)
    scripted.play(1, sums=COUNT, quorum=3, accepted_risks=["changing_sites"])
    scripted.end("s4")
    wait_for(lambda: scripted.status()["sites_online"] == 4, "the site to be missed")
    scripted.advance(1)
    assert [count_in(scripted, version) for version in (1, 2)] == [(31, 5), (15, 4)]


def test_a_restored_cluster_has_each_versions_sums_and_goes_on_from_them(scripted):
    scripted.open('task.add(count=task.pooled["count"] if task.pooled else 1)')
    scripted.play(2, sums=COUNT)
    scripted.operate("cluster backup backup")
    scripted.restore()
    scripted.waive()
    scripted.advance_after_restore(1, scripted.sites)
    versions = 1, 2, scripted.status()["version"]
    assert [count_in(scripted, version) for version in versions] == [(3, 3), (9, 3), (27, 3)]


def test_a_later_study_starts_without_the_sums_in_its_first_models_file():
    simulate("task.add(count=1); task.submit()", sums=COUNT)
    lines = "assert task.pooled is None; task.add(other=2); task.submit()"
    keys = {"model": "trial/test.safetensors", "rounds": 1, "sums": {"other": {"limit": 2}}}
    assert wardround.simulate([sys.executable, *script(lines)], SMALLEST_STUDY | keys).pooled == {"other": 6}


def test_large_sums_are_exact_beside_a_large_model_whose_steps_are_rounded():
    lines = """
        assert not task.version or (task.pooled["large"] == 3 * task.version * np.arange(10**6)).all()
        task.add(large=(task.version + 1) * np.arange(10**6))
        state = np.cos(np.arange(10**5, dtype=np.float32) + task.version) / 4
        task.submit({"z": task.weights["z"] + site * np.sin(np.arange(10**6)) / 9, "state": state})
    """
    model = {"z": np.zeros(10**6, np.float32), "state": np.zeros(10**5, np.float32)}
    result = simulate(
        lines, "samples=1", model=model, sums={"large": {"shape": [10**6], "limit": 1e7}}, rounds=3
    )
    assert (result.pooled["large"] == 9 * np.arange(10**6)).all()
    assert (result.model["state"] == np.cos(np.arange(10**5, dtype=np.float32) + 2) / 4).all()
    assert error(result.model["z"], np.sin(np.arange(10**6)) / 3) < 1e-3
