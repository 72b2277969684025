"""A saved step is within 1e-3 of a float64 reference, or is refused with a reason that names the setting."""

import itertools

import numpy as np
import pytest

from cluster import wait_for
from scripted import SMALL_STEPS, cosine, error

SIGN = "study sign study.toml --root root --out charter.json"


def causes(scripted) -> list[str]:
    """Why each round was followed by another on the same model."""
    lines = sorted(scripted.audit("measured") + scripted.audit("recalibrated"), key=lambda line: line["seq"])
    return [line.get("cause", "measured") for line in lines]


def wait_for_repeat(scripted, cause: str) -> str:
    """Lets the study try for one more version, and returns what `status` says once that is refused."""
    scripted.allow(1)
    wait_for(lambda: any(line["cause"] == cause for line in scripted.audit("recalibrated")), "the refusal")
    return scripted.attempt("status --kit operator", check=True).stdout


def test_a_very_wide_limit_is_refused_at_signing_or_gets_more_words(scripted):
    scripted.open()
    assert not scripted.sign(max_abs_update=1e15)
    assert "max_abs_update is so wide" in scripted.attempt(SIGN).stderr
    assert scripted.sign(max_abs_update={"default": 1.0, "w": 1e12})
    scripted.launch()
    assert "too small for its unit" in wait_for_repeat(scripted, "misfit")
    wait_for(lambda: scripted.status()["version"] == 1, "version 1")
    assert error(scripted.step(1), scripted.mean_update(1)) < 1e-3


def test_a_step_that_a_wide_limit_rounds_away_altogether_gets_more_words(scripted):
    scripted.open(f'{SMALL_STEPS}\nnew["v"] += 1e-7')
    first = {"w": np.zeros(1000, np.float32), "v": np.zeros(4, np.float32)}
    assert scripted.sign(first, max_abs_update={"default": 1.0, "v": 1e12})
    scripted.launch()
    scripted.allow(1)
    wait_for(lambda: scripted.status()["version"] or scripted.audit("recalibrated"), "a verdict")
    assert causes(scripted)[:1] == ["misfit"]
    wait_for(lambda: scripted.status()["version"] == 1, "version 1")
    assert error(scripted.model(1)["v"], np.full(4, 1e-7)) < 1e-3


def test_tiny_steps_under_an_ordinary_limit_are_accurate_and_cost_one_repeat(scripted):
    """A bias before a batch normalization moves so little, and only one site moves the other tensor."""
    scripted.open(f"""
        {SMALL_STEPS}
        new["bias"] += 4e-14 * draw(64, task.version, site)
        new["idle"] += 1e-28 * draw(64, task.version) * (site == 0)
    """)
    first = {name: np.zeros(size, np.float32) for name, size in [("w", 1000), ("bias", 64), ("idle", 64)]}
    scripted.play(3, first)
    for version, name in itertools.product((1, 2, 3), first):
        before, after = (scripted.model(it)[name].astype(float) for it in (version - 1, version))
        truth = np.mean([scripted.noted("new", version - 1, site)[name] - before for site in range(3)], 0)
        assert error(after - before, truth) < 1e-3
    assert causes(scripted) == ["misfit"]
    assert not scripted.audit("refused") and not scripted.audit("convicted")


def test_a_tiny_step_is_accurate_in_the_zeros_of_a_tensor_that_has_large_weights_too(scripted):
    """Saving the model rounds away a small error in the ones of an identity matrix, but not in its zeros."""
    scripted.open('new["w"] += 1e-8 * draw((30, 30), task.version, site)')
    scripted.play(1, {"w": np.eye(30, dtype=np.float32)}, max_abs_update=1e6)
    zeros = np.eye(30) == 0
    assert error(scripted.step(1)[zeros], scripted.mean_update(1)[zeros]) < 1e-3


def test_running_statistics_that_have_settled_do_not_stop_a_study(scripted):
    """Each site measures its own inputs, as a first layer does. The limits are those that `init` writes."""
    scripted.open(f'{SMALL_STEPS}\nnew["running_var"] = 1 + 0.1 * draw(4, site)', (100,) * 5)
    first = {"w": np.zeros((1000, 1000), np.float32), "running_var": np.ones(4, np.float32)}
    limits = {"default": 1.0, "*running_var": 1e5}
    assert scripted.sign(first, max_abs_update=limits, clip_norm="none")
    scripted.launch()
    scripted.allow(2)
    wait_for(lambda: scripted.status()["version"] == 2 or causes(scripted)[1:], "a verdict")
    assert causes(scripted) == ["measured"] and not scripted.audit("aborted")
    truth = np.mean([scripted.noted("new", 1, site)["running_var"] for site in range(5)], 0, float)
    assert error(scripted.model(2)["running_var"], truth) < 1e-6


def test_whole_numbers_in_a_float32_tensor_are_refused(scripted):
    """One round fraction beside them is no sign of a trainer that works in half precision."""
    scripted.open("""
        new["w"] += np.random.default_rng(site).integers(1, 109, 200) - 60
        new["rate"] /= 2
    """)
    first = {"w": np.full(200, 150, np.float32), "rate": np.ones(1, np.float32)}
    assert not scripted.saves(1, first, max_abs_update=1000.0)
    assert any("give it an integer type" in scripted.log(site) for site in scripted.sites)


def test_a_float64_step_is_accurate_when_the_updates_nearly_cancel(scripted):
    """That is so near convergence, where each site still pulls towards its own optimum."""
    scripted.open('new["w"] += 0.1 * [1, 0.7, -1.7][site] * draw(1000, 0) + 1e-7 * draw(1000, 1)')
    scripted.play(2, {"w": np.zeros(1000)})
    assert max(error(scripted.step(version), scripted.mean_update(version)) for version in (1, 2)) < 1e-3


@pytest.mark.parametrize("size", [1e-44, 1e-50, 1e-140])
def test_a_step_of_a_float64_tensor_is_accurate_even_if_float32_cannot_hold_it(scripted, size):
    scripted.open(f'{SMALL_STEPS}\nnew["v"] += {size} * draw(100, site)')
    scripted.play(1, {"w": np.zeros(1000, np.float32), "v": np.zeros(100)})
    truth = np.mean([scripted.noted("new", 0, site)["v"] for site in range(3)], 0)
    assert error(scripted.model(1)["v"], truth) < 1e-3


@pytest.mark.parametrize(("precision", "most_bits"), [(0.001, 16), (0.1, 10)])
def test_a_large_model_keeps_to_its_precision_with_the_uploads_that_plan_foretells(
    scripted, precision, most_bits
):
    scripted.open('new["w"] += 1e-3 * draw(1_000_000, task.version, site)')
    scripted.play(3, {"w": np.zeros(1_000_000, np.float32)}, precision=precision)
    errors = [error(scripted.step(version), scripted.mean_update(version)) for version in (1, 2, 3)]
    assert precision / 10 < min(errors) and max(errors) < precision and causes(scripted) == ["measured"]
    assert (
        f"at most {precision} times its size"
        in scripted.attempt("approve charter.json --kit s0 --show").stdout
    )

    sent = scripted.status()["encoding"]["upload"]["bytes"]
    assert 8 * sent / 1_000_000 < most_bits + 0.5
    plan = scripted.run(f"plan --invite 3 --quorum 3 --parameters 1000000 --precision {precision}")
    rounds = scripted.run("report --kit s0")["studies"]["test"]["rounds"]
    bodies = [rounds[str(line["round"])]["bytes_sent"] / 1e6 for line in scripted.audit("saved")]
    assert bodies[0] < plan["site_first_up_mb"] and bodies[2] == pytest.approx(plan["site_up_mb"], rel=0.05)
    assert not any("uploading again" in scripted.log(site) for site in scripted.sites)
    assert scripted.status()["encoding"]["repeated_rounds"] == 0


def test_idle_rows_and_tensors_of_a_large_model_stay_and_its_tiny_steps_are_accurate(scripted):
    scripted.open("""
        new["rows"][site::50] += 1e-3 * draw((20, 200), task.version, site)
        new["tiny"] += 1e-25 * draw(60_000, task.version, site)
        new["tinier"] += 1e-60 * draw(60_000, task.version, site)
    """)
    shapes = {"rows": (1000, 200), "idle": 300_000, "tiny": 60_000}
    first = {name: np.zeros(shape, np.float32) for name, shape in shapes.items()}
    first["tinier"] = np.zeros(60_000)
    scripted.play(1, first)
    saved = scripted.model(1)
    for name in first:
        truth = np.mean([scripted.noted("new", 0, site)[name] for site in range(3)], 0, float)
        assert not saved[name][truth == 0].any() and (name == "idle" or error(saved[name], truth) < 1e-3)


def test_a_precision_out_of_range_is_refused(scripted):
    scripted.open()
    for precision in (0.31, 0.0, -1.0):
        assert not scripted.sign(precision=precision)
        assert "precision must be from" in scripted.attempt(SIGN).stderr


def test_fedadam_with_a_tiny_tau_is_refused_or_accurate_on_a_large_model(scripted):
    """The rows differ in size, as an embedding's do."""
    scripted.open("""
        sizes = 1e-2 / np.arange(1, 1101)[:, None] ** 1.5
        new["w"] += sizes * draw((1100, 1000), task.version, site)
    """)
    optimizer = {"name": "FedAdam", "tau": 1e-6, "learning_rate": 1e-4}
    assert not scripted.sign(optimizer=optimizer | {"tau": 1e-9})
    assert "optimizer.tau is so small" in scripted.attempt(SIGN).stderr
    scripted.play(2, {"w": np.zeros((1100, 1000), np.float32)}, optimizer=optimizer)
    first, second = 0, 1e-6**2
    for version in (1, 2):
        mean = scripted.mean_update(version)
        first, second = 0.9 * first + 0.1 * mean, 0.99 * second + 0.01 * mean**2
        assert error(scripted.step(version), 1e-4 * first / (np.sqrt(second) + 1e-6)) < 1e-3
    assert causes(scripted) in (["measured"], ["measured", "misfit"])


def test_fixed_bounds_that_would_clip_every_site_hold_the_study_until_a_revision_frees_them(scripted):
    """Round 2 clips one site, and its model is rejected. In the retry all updates have grown.

    The revision comes while a round is under way, as it nearly always does when training takes minutes.
    """
    scripted.write("check.sh", "if rm veto; then touch rejected; exit 1; fi")
    scripted.node_options = "--validate 'sh check.sh'"
    scripted.open("""
        is_large = os.path.exists("rejected") or (task.version, site) == (1, 0)
        new["w"] += (0.1 if is_large else 1e-4) * draw(1000, task.version, site)
        while os.path.exists("hold"):
            open(f"held-{site}", "w").close()
            __import__("time").sleep(0.1)
    """)
    scripted.play(1)
    scripted.write("veto")
    wait_for_repeat(scripted, "bounds_fixed")
    wait_for(lambda: "--revises" in scripted.attempt("status --kit operator").stdout, "the advice")
    assert scripted.status()["version"] == 1

    scripted.write("hold")
    wait_for(
        lambda: (scripted.folder / "held-0").exists() and scripted.status()["stage"] == "upload", "a round"
    )
    scripted.sign_revision("--renew-teams")
    scripted.operate("study revise charter.json")
    scripted.approve(*scripted.sites)
    (scripted.folder / "hold").unlink()
    wait_for(lambda: scripted.status()["version"] == 2, "version 2")
    assert error(scripted.step(2), scripted.mean_update(2)) < 1e-3


def test_one_site_of_twelve_cannot_reverse_the_step(scripted):
    """It turns hostile after the first version, which has left a wide bound."""
    honest = "1e-3 * (draw(1000, task.version) + 0.5 * draw(1000, task.version, site + 1))"
    scripted.open(f'new["w"] += {honest} * (-30 if site == 0 < task.version else 1)', samples=[100] * 12)
    scripted.play(3)
    for version in 2, 3:
        rest = np.mean([scripted.update(version, site) for site in range(1, 12)], 0)
        assert cosine(scripted.step(version), rest) > 0.7
    assert [line["clipped_sites"] for line in scripted.audit("saved")] == [0, 1, 1]
    assert scripted.status()["encoding"]["last_repeat"]["cause"] == "outlier"
    text = " ".join(scripted.attempt("status --kit operator").stdout.split())
    assert "2 versions had an outlier" in text and "over about 4 times the rest" in text
