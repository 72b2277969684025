"""The best version, patience, and the round that scores the last version."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import wardround
from alliance import SITES, command
from cluster import TIMEOUT_S, wait_for
from inline import as_command
from scripted import SMALL_STEPS
from wardround import export
from wardround._simulate import write_study

STUDY = {
    "name": "choice",
    "model": {"w": np.zeros(100, np.float32)},
    "rounds": 20,
    "invite": 4,
    "quorum": 4,
    "expected_training_s": 600,
    "max_abs_update": 2.0,
    "max_samples": 100,
}

# It knows nothing of scoring rounds. Every weight of version n is n, and its loss is in the settings.
TRAINER = """
import os, time, wardround
for task in wardround.connect(samples=100):
    open(f"began-{task.step}", "w").close()
    while os.path.exists(f"hold-{task.step}") and not task.cancelled:
        time.sleep(0.05)
    task.evaluate(loss=task.settings["losses"][round(task.weights["w"][0])], records=100)
    task.submit({"w": task.weights["w"] + 1})
"""
LOSSES = [0.91234, 0.61234, 0.31234, 0.41234, 0.51234, 0.71234, 0.21234, 0.81234, 0.91234, 0.91234]


def start_dev(folder: Path, **keys) -> subprocess.Popen:
    write_study(STUDY | {"settings": {"losses": LOSSES}} | keys, folder)
    (folder / "train.py").write_text(TRAINER)
    line = command(f"dev --dir trial --replicas 3 --study study.toml -- {sys.executable} train.py")
    return subprocess.Popen(line, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def finish(dev: subprocess.Popen) -> str:
    try:
        said, _ = dev.communicate(timeout=TIMEOUT_S)
    finally:
        dev.terminate()
    assert dev.returncode == 0, said
    return said


def level(path: Path) -> int:
    return round(float(wardround.load_model(path)["w"].mean()))


@pytest.mark.parametrize("killed_at", [3, 5], ids=["while waiting for a better version", "while scoring"])
def test_patience_ends_a_trial_whose_leader_is_killed_and_dev_gives_the_last_and_the_best(
    tmp_path, killed_at
):
    (tmp_path / f"hold-{killed_at}").touch()
    # This optimizer takes plain steps, but has a state, of which the scoring round must make nothing.
    optimizer = {"name": "FedAvgM", "momentum": 0.0}
    with start_dev(tmp_path, best={"metric": "loss", "patience": 2}, optimizer=optimizer) as dev:
        try:
            wait_for((tmp_path / f"began-{killed_at}").exists, "the round")
            status = json.loads(
                subprocess.check_output(command(f"status --json --kit {tmp_path}/trial/operator"))
            )
            replicas = json.loads((tmp_path / "trial/cluster.json").read_text())["replicas"]
            os.kill(next(it["pid"] for it in replicas if it["id"] == status["leader"]), signal.SIGKILL)
        finally:
            (tmp_path / f"hold-{killed_at}").unlink()
            said = finish(dev)

    assert "the patience has run out, so version 5 is the last" in said
    assert "The best is version 2, with loss 0.3123" in said
    assert (
        level(tmp_path / "trial/choice.safetensors"),
        level(tmp_path / "trial/choice.best.safetensors"),
    ) == (5, 2)
    history = list(map(json.loads, (tmp_path / "trial/choice.history.jsonl").read_text().splitlines()))
    assert [row["version"] for row in history] == [1, 2, 3, 4, 5, None]
    curve = {step: value for name, value, step in export._points(history) if name == "loss"}
    assert curve == pytest.approx(dict(enumerate(LOSSES[:6])))


def test_dev_leaves_no_best_version_of_another_run_beside_its_results(tmp_path):
    best, earlier = (
        tmp_path / "trial/choice.best.safetensors",
        tmp_path / "trial/choice.earlier.best.safetensors",
    )
    best.parent.mkdir()
    best.write_text("the user's own")
    assert "best" not in finish(start_dev(tmp_path, rounds=1)).replace(str(tmp_path), "")
    assert best.read_text() == "the user's own" and not (tmp_path / "began-1").exists()
    best.unlink()

    finish(start_dev(tmp_path, rounds=2, best={"metric": "loss"}))
    assert level(best) == 2
    assert "No version is the best" in finish(
        start_dev(tmp_path, rounds=2, best={"metric": "auroc", "patience": 1})
    )
    assert level(earlier) == 2 and not best.exists()


def test_a_scoring_round_sends_no_update_and_changes_no_local_tensor(tmp_path):
    def train(site: int) -> None:
        for task in wardround.connect(samples=100):
            task.report(level=float(task.weights["w"].mean()) + 0.123456)
            if task.scoring and site == 0:
                task.submit()
            else:
                # Any round that trains would refuse this step.
                step = 100 if task.scoring and site == 1 else 1
                task.add(total=1.0)
                task.submit({name: array + step for name, array in task.weights.items()})

    model = {"w": np.zeros(200_000, np.float32), "own": np.zeros(1, np.float32)}
    keys = {"model": model, "rounds": 2, "local": ["own"], "sums": {"total": {"shape": [], "limit": 10.0}}}
    keys |= {"metrics": {"level": "mean"}, "best": {"metric": "level", "mode": "max"}}
    result = wardround.simulate(as_command(train), STUDY | keys, dir=tmp_path, quiet=True)

    assert [row["level"] for row in result.history] == pytest.approx([0.123456, 1.123456, 2.123456], abs=2e-3)
    assert (result.history[-1]["scored_version"], result.history[-1]["sites"]) == (2, 4)
    np.testing.assert_array_equal(result.best["w"], result.model["w"])
    assert max(path.name for path in (tmp_path / "state-2").glob("local-*")) == "local-2.safetensors"
    acts = map(json.loads, (tmp_path / "state-2/activity.jsonl").read_text().splitlines())
    sent = sum(act["bytes"] for act in acts if act.get("round") == result.history[-1]["round"])
    assert 0 < sent < model["w"].size / 4


def test_the_best_version_outlives_deletion_and_a_backup_and_a_study_can_go_on_after_its_patience(mishaps):
    def best() -> tuple[int, int]:
        version = mishaps.operate("model get --best --out best.safetensors")["version"]
        return version, level(mishaps.folder / "best.safetensors")

    def run_to_the_end() -> dict:
        assert [mishaps.processes[site].wait(TIMEOUT_S) for site in SITES] == [0, 0, 0]
        return mishaps.status()

    mishaps.write("train.py", TRAINER)
    keys = {"settings": {"losses": LOSSES}, "max_abs_update": 2.0, "best": {"metric": "loss", "patience": 2}}
    mishaps.begin(**keys)
    assert "no version is the best" in mishaps.attempt("model get --best --out best --kit operator").stderr
    mishaps.run("study sign-keep charter.json --root root --out keep.json --last 2")
    mishaps.operate("study keep keep.json")
    mishaps.operate("study resume")
    status = run_to_the_end()
    assert (status["version"], status["finished"], status["patience_ran_out"], best()) == (
        5,
        True,
        True,
        (2, 2),
    )
    assert [it["version"] for it in mishaps.operate("model list") if not it["deleted"]] == [2, 4, 5]
    assert "--best" in mishaps.attempt("model get --out last --kit operator", check=True).stderr

    mishaps.write_study(1000, rounds=999, **keys)
    mishaps.operate("study amend study.toml")
    mishaps.start_agents(*SITES)
    assert (run_to_the_end()["version"], best()) == (9, (6, 6))
    assert [it["version"] for it in mishaps.operate("model list") if not it["deleted"]] == [6, 8, 9]
    assert [line["version"] for line in mishaps.audit("scored")] == [5, 9]

    mishaps.operate("cluster backup backup")
    mishaps.restore()
    assert best() == (6, 6)
    mishaps.waive()
    terms = f"--from-version 8 --at-version {mishaps.status()['version']}"
    mishaps.run(f"study sign-restore charter.json {terms} --root root --out back.json")
    mishaps.operate("study restore back.json")
    assert not mishaps.status()["finished"] and best() == (6, 6)
    mishaps.write("audit.jsonl", mishaps.attempt("audit export --kit operator", check=True).stdout)
    mishaps.attempt("audit verify audit.jsonl --kit operator", check=True)


def test_a_round_that_lacks_only_a_shown_site_can_have_the_best_version(scripted):
    scripted.open(
        """
        task.evaluate(loss=[0.91234, 0.31234, 0.71234, 0.81234][task.version], records=100)
        new["w"] += draw(1000, task.version, site) * (np.nan if (site, task.version) == (5, 1) else 1e-3)
        """,
        samples=[100] * 6,
    )
    terms = {"best": {"metric": "loss"}, "disclosure": {"shown_sites": ["s5"]}}
    scripted.play(3, quorum=5, expected_training_s=600, **terms)
    assert [len(line["sites"]) for line in scripted.audit("saved")[:2]] == [6, 5]
    assert scripted.status()["best"]["version"] == 1


def test_a_version_with_too_few_mistakes_to_show_is_the_best_and_the_patience_runs_out(scripted):
    scripted.open("""
        task.report(accuracy=np.arange(300) >= [150, 60, 1][min(task.version, 2)])
        new["w"] += 1e-3 * draw(1000, task.version, site)
    """)
    best = {"metric": "accuracy", "mode": "max", "patience": 2}
    assert scripted.sign(rounds=10, exact_metrics=True, metrics={"accuracy": "mean"}, best=best)
    scripted.launch()
    scripted.operate("study resume")
    wait_for(lambda: scripted.status()["finished"], "the study to end")
    status = scripted.status()
    assert (status["best"]["version"], status["best"]["value"], status["version"]) == (2, None, 5)
    assert "version 2, by its hidden accuracy" in scripted.attempt("status --kit operator").stdout
    scripted.write("audit.jsonl", scripted.attempt("audit export --kit operator", check=True).stdout)
    scripted.run("audit verify audit.jsonl --kit operator")


def test_a_loss_that_counts_too_few_mistakes_to_show_is_ranked_too(scripted):
    scripted.open("""
        task.evaluate(loss=[150, 60, 1][min(task.version, 2)] / 300, records=300)
        new["w"] += 1e-3 * draw(1000, task.version, site)
    """)
    assert scripted.sign(rounds=3, exact_metrics=True, best={"metric": "loss"})
    scripted.launch()
    scripted.operate("study resume")
    wait_for(lambda: scripted.status()["finished"], "the study to end")
    best = scripted.status()["best"]
    assert (best["version"], best["value"]) == (2, None)


# Only version 1 has a loss below the target.
DIP = f"{SMALL_STEPS}\ntask.evaluate(loss=0.1123 if task.version == 1 else 0.9123, records=1000)"


def test_a_last_version_that_reaches_the_target_in_its_scoring_round_is_named(scripted):
    scripted.open(DIP)
    assert scripted.sign(rounds=1, target={"loss": 0.5}, best={"metric": "loss"})
    scripted.launch()
    scripted.operate("study resume")
    wait_for(lambda: scripted.status()["finished"], "the study to end")
    status = scripted.status()
    assert (status["best"]["version"], status["target_reached_by"]) == (1, 1)
    scripted.write("audit.jsonl", scripted.attempt("audit export --kit operator", check=True).stdout)
    scripted.run("audit verify audit.jsonl --kit operator")


def test_a_version_that_the_study_went_back_over_is_not_named_for_its_target(scripted):
    scripted.open(DIP)
    scripted.play(2, target={"loss": 0.5}, clip_norm="none")
    assert scripted.status()["target_reached_by"] == 1
    scripted.run(
        "study sign-restore charter.json --root root --out back.json --from-version 0 --at-version 2"
    )
    scripted.operate("study restore back.json")
    assert scripted.status()["target_reached_by"] is None


def test_a_running_study_names_the_figures_that_it_waits_for_in_vain(scripted):
    scripted.open(f"{SMALL_STEPS}\nif task.version > 1: task.evaluate(loss=0.5123, records=100)")
    scripted.play(2, best={"metric": "loss"}, target={"loss": 0.1})
    missing = [{"best": {"metric": "loss", "rounds": 2}}, {"target": {"metrics": ["loss"]}}]
    assert scripted.status()["missing_figures"] == missing
    assert "missing  [best] needs `loss`" in scripted.attempt("status --kit operator").stdout
    scripted.advance(1)
    assert scripted.status()["missing_figures"] == []


def test_so_does_a_trial(tmp_path, capsys):
    silent = TRAINER.replace("task.evaluate(", "dict(").replace('open(f"began-{task.step}", "w").close()', "")
    study = STUDY | {"rounds": 8, "best": {"metric": "loss"}, "settings": {"losses": [1] * 9}}
    wardround.simulate([sys.executable, "-c", silent], study, dir=tmp_path)
    assert "choice: [best] needs `loss`" in capsys.readouterr().out
