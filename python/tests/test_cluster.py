"""Python trainers under real agents and coordinators."""

import contextlib
import itertools
import re
import shlex
import shutil
import subprocess
import sys
import textwrap
import tomllib
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch

import study
import torch_site
import two_tasks
import wardround
from alliance import SMALLEST_STUDY, with_counting
from cluster import Cluster, wait_for
from locks import is_locked

STEADY = """
    for task in wardround.connect(samples=10 * (site + 1)):
        task.submit({name: array + (site + 1) / 16 for name, array in task.weights.items()})
"""


@contextlib.contextmanager
def running(folder: Path, trainers: list[list], options=(), **changes):
    keys = with_counting(SMALLEST_STUDY | changes)
    with Cluster(folder, study.write(folder, keys), len(trainers), options) as cluster:
        # The last site is the odd one in many tests, and the first round must not start without it.
        *others, last = enumerate(trainers)
        cluster.start_site(*last)
        wait_for(lambda: cluster.status()["sites_online"], "the first site")
        for site, trainer in others:
            cluster.start_site(site, trainer)
        yield cluster


def script(body: str, site: int) -> list[str]:
    head = f"import os, time, wardround, numpy as np\nfrom pathlib import Path\nsite = {site}\n"
    return [sys.executable, "-c", head + textwrap.dedent(body)]


def scripts(body: str, count: int = 3) -> list[list[str]]:
    return [script(body, site) for site in range(count)]


def finish(cluster: Cluster) -> wardround.Weights:
    *_, last = cluster.versions()
    cluster.wait_for_sites()
    return cluster.model(last)


def test_the_plain_loop_gives_the_weighted_mean_and_ends_with_the_study(model):
    plain = """
        records = range(10 * (site + 1))
        def train(weights):
            return {name: array + (site + 1) / 16 for name, array in weights.items()}

        for task in wardround.connect(samples=len(records)):
            weights = train(task.weights)
            task.submit(weights)
        print("the loop ended")
    """
    with running(model.parent, scripts(plain)) as cluster:
        np.testing.assert_allclose(finish(cluster)["w"], 1 + 2 * (1 + 4 + 9) / 6 / 16, rtol=1e-5)
        assert all("the loop ended" in cluster.log(f"site-{site}") for site in range(3))


def test_a_pytorch_state_dict_is_averaged_and_keeps_its_types(model):
    torch.manual_seed(0)
    first = torch_site.Awkward().state_dict()
    wardround.save_model(first, model)
    trainers = [[sys.executable, torch_site.__file__, site] for site in range(3)]
    with running(model.parent, trainers, rounds=1) as cluster:
        finish(cluster)
        saved = safetensors.torch.load_file(cluster.fetch(1))
    states = [torch_site.trained(first, site) for site in range(3)]
    for name, tensor in first.items():
        mean = torch.stack([state[name].detach().double() for state in states]).mean(0)
        torch.testing.assert_close(saved[name], mean.to(tensor.dtype))
    assert torch.equal(saved["frozen.weight"], first["frozen.weight"])


def test_a_hospital_that_alone_trains_a_head_is_not_clipped_and_costs_no_round(model):
    torch.manual_seed(0)
    wardround.save_model(two_tasks.network().state_dict(), model)
    trainers = [[sys.executable, two_tasks.__file__, site] for site in range(4)]
    # A drawn site sits each round out. In twenty rounds, the head's owner is all but sure to be one of them.
    keys = {"rounds": 20, "invite": 3, "quorum": 3, "expected_training_s": 60, "teams": False}
    with running(model.parent, trainers, **keys) as cluster:
        cluster.steer("pause")
        wait_for(lambda: cluster.status()["sites_online"] == 4, "every site")
        cluster.steer("resume")
        finish(cluster)
        saved = cluster.audit("saved")
        assert [(line["round"], line["clipped_sites"]) for line in saved] == [(it, 0) for it in range(1, 21)]
        assert {"site-0" in line["sites"] for line in saved[1:]} == {True, False}
        versions = [safetensors.torch.load_file(cluster.fetch(version)) for version in range(21)]
    for line, (old, new) in zip(saved, itertools.pairwise(versions), strict=True):
        states = [two_tasks.trained(old, int(site.removeprefix("site-"))) for site in line["sites"]]
        for name, tensor in new.items():
            mean = torch.stack([state[name].double() for state in states]).mean(0)
            assert (tensor - mean).norm() <= 1e-3 * (mean - old[name]).norm(), (line["version"], name)


def test_the_first_limits_that_a_site_suggests_for_batch_normalization_do_for_all(model, tmp_path):
    """The sites measure in different units, and each step of theirs makes the statistics grow."""
    body = """
        for task in wardround.connect(samples=1):
            step = 2.0 * (1 + 3 * site) * (1 + task.version)
            steps = {"running_var": step, "running_mean": step / 4, "weight": 0.01}
            task.submit({name: array + steps[name.split(".")[1]] for name, array in task.weights.items()})
    """
    names = [f"{layer}.{kind}" for layer in range(8) for kind in ("running_var", "running_mean", "weight")]
    wardround.save_model({name: np.ones(4, np.float32) for name in names}, model)
    with running(model.parent, scripts(body), rounds=1) as cluster:
        suggestion = wait_for(lambda: re.search("`(max_abs_update = .*?)`", cluster.log("site-0")), "advice")
        shown = wait_for(lambda: re.search("aborts .*", cluster.ask("status")), "an abort")[0]
        assert "because too few" in shown and "beyond max_abs_update" in shown
    (again := tmp_path / "again").mkdir()
    shutil.copy(model, again)
    with running(again, scripts(body), rounds=2, **tomllib.loads(suggestion[1])) as cluster:
        finish(cluster)
        assert cluster.audit("withdrew") == []


def test_a_flower_client_runs_unchanged(model, frameworks_python):
    here = Path(__file__).parent
    save = f"import flower_site, wardround.flower as f; f.save_model(flower_site.Client(), {str(model)!r})"
    subprocess.run([frameworks_python, "-c", save], cwd=here, check=True)
    trainers = [[frameworks_python, here / "flower_site.py"]] * 3
    with running(model.parent, trainers, settings={"step": 0.01}, exact_metrics=True) as cluster:
        final = [array[0] for array in finish(cluster).values()]
        np.testing.assert_allclose(final, np.arange(12) * 1.03, rtol=1e-5)
        assert cluster.audit("saved")[0]["metrics"]["loss_millionths"] == 500_000


@pytest.mark.parametrize(
    ("fault", "cause", "complaint"),
    [
        ("task.submit({'w': np.ones(3), 'b': [0]})", "wrong_shape", "`w` has shape (3,), not (2, 2)"),
        ("task.submit({**task.weights, 'b': [np.nan]})", "out_of_range", "`b` holds NaN"),
        ("task.submit({**task.weights, 'b': task.weights['b'] + 3})", "out_of_range", "`b` moved by 3"),
        ("raise KeyError('patient 4711')", "trainer_failed", "the trainer raised KeyError"),
        ("os.kill(os.getpid(), 9)", "trainer_failed", "SIGKILL"),
    ],
)
def test_a_failing_trainer_withdraws_with_a_clear_error_and_costs_nothing_else(
    model, fault, cause, complaint
):
    gate = model.with_name("gate")
    with running(model.parent, [*gated(gate), faulty(fault)], rounds=1, invite=4) as cluster:
        [withdrawal] = wait_for(lambda: cluster.audit("withdrew"), "the withdrawal")
        gate.touch()
        np.testing.assert_allclose(finish(cluster)["w"], 1.25, rtol=1e-5)
        assert (withdrawal["site"], withdrawal["cause"]) == ("site-3", cause)
        assert "patient" not in str(withdrawal)
        assert complaint in cluster.log("site-3")
        assert not cluster.audit("aborted")


def test_a_tensor_with_a_limit_of_its_own_moves_further_than_the_others_and_is_not_cut(model):
    body = """
        for task in wardround.connect(samples=10):
            task.submit({"w": task.weights["w"] + 0.25, "b": task.weights["b"] + 13 + site})
    """
    first = wardround.load_model(model)
    limits = {"default": 1.0, "b*": 100.0}
    with running(model.parent, scripts(body), rounds=1, max_abs_update=limits) as cluster:
        last = finish(cluster)
        np.testing.assert_allclose(last["w"] - first["w"], 0.25, rtol=1e-3)
        np.testing.assert_allclose(last["b"] - first["b"], 14, rtol=1e-3)
        assert not cluster.audit("withdrew")


@pytest.mark.parametrize("clip_norm", ["outliers", "none"])
def test_an_outlier_within_the_limit_is_clipped_and_reported_unless_the_charter_says_none(model, clip_norm):
    body = """
        for task in wardround.connect(samples=10):
            step = 0.9 if site == 4 else 2**-16
            task.submit({name: array + step for name, array in task.weights.items()})
    """
    with running(model.parent, scripts(body, 5), invite=5, quorum=5, clip_norm=clip_norm) as cluster:
        step = finish(cluster)["w"] - cluster.model(1)["w"]
        clipped = cluster.audit("saved")[-1]["clipped_sites"]
        if clip_norm == "none":
            assert clipped == 0 and step == pytest.approx((0.9 + 4 * 2**-16) / 5, rel=1e-3)
        else:
            assert clipped == 1 and step.max() < 0.005


def gated(gate: Path) -> list[list[str]]:
    """Three sound sites, which hold each round open until the gate exists."""
    return scripts(f"""
        for task in wardround.connect(samples=10):
            while not Path({str(gate)!r}).exists():
                time.sleep(0.02)
            task.submit({{name: array + 0.25 for name, array in task.weights.items()}})
    """)


def faulty(fault: str) -> list[str]:
    return script(f"for task in wardround.connect(samples=10): {fault}", 3)


def test_a_hung_trainer_is_replaced_and_its_site_counts_again(model):
    hung = model.with_name("hung")
    once = f"""
        for task in wardround.connect(samples=10):
            if not Path({str(hung)!r}).exists():
                import fcntl
                fcntl.flock(lock := open({str(hung)!r}, "w"), fcntl.LOCK_EX)
                time.sleep(3600)
            task.submit(task.weights)
    """
    changes = {"rounds": 10**6, "invite": 4, "expected_training_s": 1}
    with running(model.parent, [*scripts(STEADY), script(once, 3)], **changes) as cluster:
        wait_for(lambda: any("site-3" in line["sites"] for line in cluster.audit("saved")), "site-3 to count")
        assert not is_locked(hung)
        assert cluster.sites[3].poll() is None


def test_a_slow_site_that_keeps_to_the_time_box_is_counted_although_the_quorum_is_long_in(model):
    slow = """
        for task in wardround.connect(samples=10):
            time.sleep(2)
            task.submit(task.weights)
    """
    with running(model.parent, [*scripts(STEADY), script(slow, 3)], invite=4) as cluster:
        finish(cluster)
        assert [line["sites"].count("site-3") for line in cluster.audit("saved")] == [1, 1]
        assert "left out" not in cluster.ask("status")


def test_a_site_that_keeps_being_too_late_is_named_and_told_what_to_change(model):
    late = """
        for task in wardround.connect(samples=20):
            while not task.cancelled:
                time.sleep(0.02)
    """
    changes = {"rounds": 10**6, "invite": 4, "expected_training_s": 1}
    with running(model.parent, [*scripts(STEADY), script(late, 3)], **changes) as cluster:
        expected = {"records_counted": 0.75, "left_out": ["site-3"]}.items()
        wait_for(lambda: expected <= (cluster.status()["coverage"] or {}).items(), "the site to be named")
        assert "in a row: site-3. Have trainers stop" in cluster.ask("status")
        wait_for(lambda: "It was still training" in cluster.log("site-3"), "the site's warning")


def test_status_shows_how_much_training_is_lost_to_a_site_that_is_not_counted(model):
    """Three sites train for half a time box, and one for a whole box in vain: 1.5 of 2.5 are kept."""
    body = """
        for task in wardround.connect(samples=10):
            time.sleep({})
            task.submit(task.weights)
    """
    changes = {"rounds": 10**6, "invite": 4, "expected_training_s": 2}
    with running(model.parent, [*scripts(body.format(1)), script(body.format(60), 3)], **changes) as cluster:

        def kept() -> float:
            return (cluster.status()["coverage"] or {}).get("training_kept") or 0

        wait_for(lambda: 0.58 < kept() < 0.76, "the training kept")
        assert "in their last rounds was kept" in cluster.ask("status")


def test_a_trainer_stuck_in_native_code_dies_with_its_agent(model):
    stuck = model.with_name("stuck")
    body = f"""
        for task in wardround.connect(samples=10):
            import fcntl, signal
            signal.alarm(3600)
            fcntl.flock(lock := open({str(stuck)!r}, "w"), fcntl.LOCK_EX)
            sum(range(10**18))
    """
    with running(model.parent, [*scripts(STEADY), script(body, 3)], invite=4, quorum=4) as cluster:
        wait_for(lambda: stuck.exists() and is_locked(stuck), "the trainer")
        cluster.kill_site(3)
        wait_for(lambda: not is_locked(stuck), "the trainer to die")


@pytest.mark.parametrize("optimizer", ["FedAvgM", "FedAdam", "FedYogi"])
def test_a_leader_failure_changes_no_bit_of_an_optimizers_result(model, optimizer):
    def run(name: str, kill: bool) -> bytes:
        folder = model.with_name(name)
        body = f"""
            for task in wardround.connect(samples=10 * (site + 1)):
                while task.version == 2 and not Path({str(folder / "gate")!r}).exists():
                    time.sleep(0.02)
                noise = np.random.default_rng([site, task.version]).normal
                task.submit({{n: 0.99 * w + noise(0, 0.01, w.shape) for n, w in task.weights.items()}})
        """
        folder.mkdir()
        changes = {"model": str(model), "rounds": 4, "optimizer": {"name": optimizer}}
        with running(folder, scripts(body), **changes) as cluster:
            wait_for(lambda: cluster.status()["version"] == 2, "version 2")
            if kill:
                cluster.kill_leader()
            (folder / "gate").touch()
            finish(cluster)
            return cluster.fetch(4).read_bytes()

    wardround.save_model({"w": np.linspace(-1, 1, 50_000, dtype=np.float32)}, model)
    assert run("calm", kill=False) == run("failover", kill=True) != model.read_bytes()


def test_a_study_pauses_when_the_pooled_evaluation_reaches_its_target(model):
    # Within each site every positive outranks every negative, so only pooling gives less than 1.
    body = """
        for task in wardround.connect(samples=2):
            low = 0.1 + 0.3 * site if task.version < 2 else 0.1
            task.evaluate([0, 1], [low, low + 0.2], loss=site)
            task.submit({name: array + 0.25 for name, array in task.weights.items()})
    """
    every_count = {"exact_metrics": True, "disclosure": {"least_cell": 1}}
    with running(model.parent, scripts(body), rounds=50, target={"auroc": 0.9}, **every_count) as cluster:
        wait_for(lambda: cluster.audit("target_reached"), "the target")
        assert [line["version"] for line in cluster.audit("target_reached")] == [2]
        cluster.steer("stop", "--now")
        finish(cluster)
        metrics = [line["metrics"] for line in cluster.audit("saved")]
    assert [figures["auroc_millionths"] for figures in metrics] == [666_667, 666_667, 1_000_000]
    assert {(figures["records"], figures["loss_millionths"]) for figures in metrics} == {(6, 1_000_000)}


def test_a_validation_command_holds_a_version_back(model):
    # The first round's weights are too large, and those of the next are sound.
    body = """
        for task in wardround.connect(samples=10):
            step = 0.5 if task.round == 1 else 0.25
            task.submit({name: array + step for name, array in task.weights.items()})
    """
    check = "import sys, wardround; sys.exit(int(wardround.load_model(sys.argv[1])['w'].max() > 1.3))"
    options = ["--validate", shlex.join([sys.executable, "-c", check])]
    with running(model.parent, scripts(body), options, rounds=1) as cluster:
        np.testing.assert_allclose(finish(cluster)["w"], 1.25, rtol=1e-5)
        assert [(line["round"], line["reason"]) for line in cluster.audit("aborted")] == [
            (1, "rejected_by_validation")
        ]


def test_one_site_cannot_hold_back_version_after_version(model):
    # All weigh the same. The last site flips its sign, and is the fastest, so it counts whenever invited.
    body = """
        for task in wardround.connect(samples=10):
            time.sleep(0 if site == 11 else 0.2)
            step = -1 / 16 if site == 11 else 1 / 16
            task.submit({name: array + step for name, array in task.weights.items()})
    """
    check = """
        import sys
        expected = 1 + int(os.environ["WARDROUND_VERSION"]) / 16
        sys.exit(int(abs(wardround.load_model(sys.argv[1])["w"] - expected).max() > 0.002))
    """
    options = ["--validate", shlex.join(script(check, 0))]
    with running(model.parent, scripts(body, 12), options, rounds=20, invite=12, quorum=8) as cluster:
        wait_for(lambda: cluster.status()["finished"] or len(cluster.audit("aborted")) > 8, "the study's end")
        assert 1 <= len(cluster.audit("aborted")) <= 8
        assert {line["reason"] for line in cluster.audit("aborted")} == {"rejected_by_validation"}
        np.testing.assert_allclose(finish(cluster)["w"], 1 + 20 / 16, rtol=1e-3)
        assert "site-11" not in cluster.audit("invited")[-1]["sites"]
        assert len(cluster.audit("invited")[-1]["sites"]) == 11
        [named] = [line for line in cluster.ask("roster", "list").splitlines() if "rejected" in line]
        assert "site-11" in named
        # This also checks every opened sum against the retry rule.
        model.with_name("audit.jsonl").write_text(cluster.ask("audit", "export"))
        cluster.ask("audit", "verify", str(model.with_name("audit.jsonl")))


def test_a_task_carries_the_studys_settings_and_time(model):
    body = """
        for task in wardround.connect(samples=10):
            print("got", task.settings, 0 < task.time_left <= 600, flush=True)
            task.submit(task.weights)
    """
    with running(model.parent, scripts(body), rounds=1, settings={"rates": [0.5, 2]}) as cluster:
        finish(cluster)
        assert "got {'rates': [0.5, 2]} True" in cluster.log("site-0")
