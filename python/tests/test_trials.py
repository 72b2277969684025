"""A data scientist's own trainer on one machine: `init`, `dev`, `simulate`, a notebook and a debugger."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import study
import wardround
from alliance import SMALLEST_STUDY, command
from cluster import TIMEOUT_S, wait_for

DEV = f"dev --study study.toml --sites 3 -- {sys.executable} train.py {{site}}"

# Site n moves every weight by (n + 1) / 8 and has n + 1 samples, so the mean step of three is 7 / 24.
TRAINER = """
import os, sys, time, wardround
site = int(sys.argv[1])
{before}
for task in wardround.connect(samples=site + 1):
    {during}
    task.submit({{name: array + (site + 1) / 8 for name, array in task.weights.items()}})
"""
MEAN_STEP = 7 / 24


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def prepare(before="pass", during="pass", **changes) -> None:
    wardround.save_model({"w": np.zeros(4, np.float32)}, "first.safetensors")
    study.write(Path(), SMALLEST_STUDY | {"clip_norm": "none"} | changes)
    Path("train.py").write_text(TRAINER.format(before=before, during=during))


def run(words: list[str], status=0, **options) -> subprocess.CompletedProcess:
    result = subprocess.run(words, capture_output=True, text=True, timeout=TIMEOUT_S, **options)
    assert result.returncode == status, result.stdout + result.stderr
    return result


def processes_in(folder: Path) -> list[str]:
    """Nodes, agents and trainers all work in the folder in which `dev` was started."""
    others = [path for path in Path("/proc").glob("[0-9]*") if path.name != str(os.getpid())]
    return [path.name for path in others if working_folder(path) == folder]


def working_folder(process: Path) -> Path | None:
    try:
        return (process / "cwd").readlink()
    except OSError:
        return None


def test_the_study_that_init_writes_learns_and_overwrites_nothing():
    run(command("init"))
    printed = run(command(f"dev -- {sys.executable} train.py {{site}}")).stdout
    rows = list(map(json.loads, Path("trial/example.history.jsonl").read_text().splitlines()))
    assert [row["version"] for row in rows] == list(range(1, 21))
    assert rows[0]["auroc"] == 0.5 and rows[-1]["auroc"] > 0.8 and rows[-1]["loss"] < 0.7 * rows[0]["loss"]
    assert f"AUROC {rows[-1]['auroc']:.4f}" in printed and f"accuracy {rows[-1]['accuracy']:.4f}" in printed
    assert "study.toml exists" in run(command("init"), status=1).stderr


def test_dev_runs_two_studies_at_once_each_with_its_own_sites():
    # No trainer goes on until both studies are training.
    meet = "open(sys.argv[2], 'w')\n    while not {'a', 'b'} <= {*os.listdir()}: time.sleep(0.05)"
    for name, sites in (("a", (0, 1, 2)), ("b", (1, 2, 3))):
        prepare(during=meet, name=name, sites=[f"site-{site}" for site in sites])
        Path("study.toml").rename(f"{name}.toml")
    run(command(DEV.replace("study.toml --sites 3", "a.toml --study b.toml --sites 4") + " {study}"))
    for name, step in (("a", MEAN_STEP), ("b", 29 / 72)):
        weights = wardround.load_model(f"trial/{name}.safetensors")["w"]
        np.testing.assert_allclose(weights, 2 * step, rtol=1e-3)


def test_dev_can_be_run_again_and_leaves_nothing_running(tmp_path):
    Path("trial").mkdir()
    Path("trial/notes.txt").write_text("mine")
    for rounds in (2, 1):
        prepare(rounds=rounds)
        run(command(DEV))
        last = wardround.load_model("trial/test.safetensors")["w"]
        np.testing.assert_allclose(last, rounds * MEAN_STEP, 1e-3)
        wait_for(lambda: not processes_in(tmp_path), "all that dev started to end")
    assert Path("trial/notes.txt").read_text() == "mine"


def test_dev_deletes_no_file_that_it_did_not_record_whatever_its_name():
    prepare()
    run(command(DEV))
    beside, inside = ["studies/next.toml", "site-7/records.csv"], ["site-0/records.csv", "state-1/notes"]
    for name in beside + inside:
        Path("trial", name).parent.mkdir(exist_ok=True)
        Path("trial", name).write_text("mine")
    run(command(DEV))
    kept = [Path("trial", name) for name in beside] + [Path("trial/set-aside-1", name) for name in inside]
    assert [path.read_text() for path in kept] == ["mine"] * 4
    assert not Path("trial/set-aside-1/root").exists()
    assert "site-7 was not made by" in run(command(DEV.replace("--sites 3", "--sites 8")), status=1).stderr
    assert Path("trial/root").exists()


def test_dev_deletes_no_file_that_was_put_beside_its_own_while_it_ran():
    prepare("while not os.path.exists('go'): open('waiting', 'w'); time.sleep(0.05)")
    mine = ["site-0/records.csv", "site-1/data/memory", "state-2/notes", "operator/waiver.json"]
    mine += ["site-0/approved-by-the-board.pdf", "state-2/local-best.safetensors"]
    mine += ["replica-1/cluster-notes", "replica-1/models/best.safetensors", "replica-1/audit/copy.jsonl"]
    mine += ["state-2/local-face.safetensors", "site-0/budget-notes.jsonl", "operator/root.key"]
    with subprocess.Popen(command(DEV)) as dev:
        try:
            wait_for(lambda: Path("waiting").exists() and Path("trial/state-2").exists(), "the trainers")
            for name in mine:
                Path("trial", name).parent.mkdir(exist_ok=True)
                Path("trial", name).write_text("mine")
        finally:
            Path("go").touch()
    assert dev.returncode == 0
    run(command(DEV))
    aside = Path("trial/set-aside-1")
    kept = {str(path.relative_to(aside)): path.read_bytes() for path in aside.rglob("*") if path.is_file()}
    assert kept == dict.fromkeys(mine, b"mine")


@pytest.mark.parametrize("ending", [signal.SIGHUP, signal.SIGKILL], ids=["hang_up", "kill"])
def test_dev_leaves_no_process_behind_however_it_ends(tmp_path, ending):
    prepare(during="open('training', 'w').close(); time.sleep(600)")
    # Under `nohup`, it would inherit the order to ignore a hang-up.
    dev = subprocess.Popen(["env", "--default-signal=HUP", *command(DEV)], stdout=subprocess.DEVNULL)
    try:
        wait_for(Path("training").exists, "a trainer to work")
        dev.send_signal(ending)
        wait_for(lambda: not processes_in(tmp_path), "the nodes, agents and trainers to end")
    finally:
        for process in processes_in(tmp_path):
            os.kill(int(process), signal.SIGKILL)
        dev.wait()


def test_dev_deletes_no_model_that_the_user_has_put_where_its_results_go():
    prepare()
    run(command(DEV))
    mine = ["test.safetensors", "test.earlier.safetensors"]
    for name in mine:
        Path("trial", name).write_text("mine")
    for _ in range(3):
        run(command(DEV))
    assert [Path("trial/set-aside-1", name).read_text() for name in mine] == ["mine"] * 2
    assert not Path("trial/set-aside-2").exists()


def test_dev_overwrites_no_model_of_the_users_and_a_failed_run_keeps_the_last_runs_results():
    prepare(name="first")
    assert "first.safetensors was not made by" in run(command("dev --dir ."), status=1).stderr
    prepare()
    run(command(DEV))
    results = [Path(f"trial/test.{kind}").read_bytes() for kind in ("safetensors", "history.jsonl")]
    prepare(during="task.settings['typo']")
    run(command(DEV), status=1)
    earlier = [Path(f"trial/test.earlier.{kind}").read_bytes() for kind in ("safetensors", "history.jsonl")]
    assert earlier == results and not Path("trial/test.safetensors").exists()


def test_dev_keeps_the_rest_of_the_last_runs_results_after_its_model_was_moved_away():
    prepare()
    run(command(DEV))
    history = Path("trial/test.history.jsonl").read_bytes()
    Path("trial/test.safetensors").rename("final.safetensors")
    prepare(during="task.settings['typo']")
    for _ in range(2):
        run(command(DEV), status=1)
        assert Path("trial/test.earlier.history.jsonl").read_bytes() == history


def test_dev_deletes_no_earlier_result_that_the_user_has_changed_while_it_ran():
    prepare()
    run(command(DEV))
    prepare(during="open('trial/test.earlier.history.jsonl', 'w').write('mine')")
    run(command(DEV))
    prepare()
    run(command(DEV))
    assert Path("trial/set-aside-1/test.earlier.history.jsonl").read_text() == "mine"


def test_dev_refuses_at_once_to_start_from_a_folder_that_it_would_replace():
    prepare(model="hub")
    Path("hub").mkdir()
    Path("hub/config.json").write_text("{}")
    Path("first.safetensors").rename("hub/model.safetensors")
    for _ in range(3):
        run(command(DEV))
    assert not Path("trial/set-aside-1").exists()
    prepare(model="trial/test.pretrained")
    assert "copy its folder elsewhere" in run(command(DEV), status=1).stderr
    assert Path("trial/test.pretrained/config.json").exists()


def test_dev_fails_if_no_trainer_ever_gave_more_than_the_noise():
    noise = {"unit": "hospital", "epsilon": 3, "delta": 1e-6, "clip": 0.01}
    prepare(during="task.weights['typo']")
    study.write(Path(), SMALLEST_STUDY | {"rounds": 3, "expected_training_s": 2, "privacy": noise})
    assert "the model is only noise" in run(command(DEV), status=1).stderr


def test_dev_starts_no_round_while_a_trainer_is_loading_even_if_the_others_are_a_quorum():
    prepare("if site == 3: time.sleep(5); open('loaded', 'w')", "assert os.path.exists('loaded')", invite=4)
    assert "failed" not in run(command(DEV.replace("--sites 3", "--sites 4"))).stdout


def test_dev_removes_no_alliance_and_no_folder_that_it_did_not_make():
    prepare()
    run(command("alliance create --root real/root --node https://a:1"))
    Path("data/site-0").mkdir(parents=True)
    for folder in ("real/root", "data/site-0") * 2:
        line = f"dev --dir {Path(folder).parent}"
        assert f"{folder} was not made by" in run(command(line), status=1).stderr
        assert Path(folder).is_dir()


def test_a_running_dev_keeps_its_folder_and_an_interrupted_one_stops_its_sites(tmp_path):
    prepare(during="open('training', 'w'); time.sleep(600)")
    with subprocess.Popen(command(DEV)) as dev:
        try:
            wait_for(Path("training").exists, "a round")
            assert "another `wardround dev` is running" in run(command(DEV), status=1).stderr
        finally:
            dev.send_signal(signal.SIGINT)
    assert dev.returncode == 1
    wait_for(lambda: not processes_in(tmp_path), "all that dev started to end")


@pytest.mark.parametrize(
    ("fault", "shown"),
    [
        ({"before": "import no_such_module"}, 'train.py", line 4'),
        ({"during": "task.settings['typo']"}, 'train.py", line 6'),
        ({"during": "task.weights['w'] += 5"}, "`w` moved by"),
    ],
    ids=["at the start", "in a round", "steps too far"],
)
def test_dev_shows_once_why_every_trainer_fails_and_gives_up(fault, shown):
    prepare(**fault)
    printed = run(command(DEV), status=1).stderr
    assert printed.count(shown) == 1, printed
    assert not Path("trial/test.safetensors").exists()


def test_dev_shows_one_sites_traceback_and_finishes_with_the_others():
    prepare(during="assert site != 3, 'bad record'", invite=4, accepted_risks=["changing_sites"])
    printed = run(command(DEV.replace("--sites 3", "--sites 4")))
    assert "site-3: " in printed.stderr and 'train.py", line 6' in printed.stderr
    assert "1 of 4 sites failed" in printed.stdout
    np.testing.assert_allclose(wardround.load_model("trial/test.safetensors")["w"], 2 * MEAN_STEP, 1e-3)


def test_dev_gives_up_on_a_team_of_which_one_trainer_keeps_failing():
    prepare(during="assert site != 3, 'bad record'", invite=4)
    printed = run(command(DEV.replace("--sites 3", "--sites 4")), status=1)
    assert "site-3: " in printed.stderr and 'train.py", line 6' in printed.stderr


def test_a_failed_simulation_raises_with_the_traceback():
    prepare(before="1 / 0")
    with pytest.raises(wardround.SimulationError, match="ZeroDivisionError"):
        wardround.simulate([sys.executable, "train.py", "{site}"], dir="trial", quiet=True)


# Runs each argument as a cell of a real kernel, and prints what the notebook would show.
NOTEBOOK = """
import sys
from jupyter_client.manager import start_new_kernel

def show(message):
    content = message["content"]
    print(content.get("text", ""), content.get("ename", ""), content.get("evalue", ""), sep="", end="")
    if "stall: version 1" in content.get("text", ""):
        kernel.interrupt_kernel()

kernel, client = start_new_kernel(startup_timeout=300)
try:
    for cell in sys.argv[1:]:
        client.execute_interactive(cell, output_hook=show, stop_on_error=False, timeout=300)
finally:
    kernel.shutdown_kernel(now=True)
"""

DEFINITIONS = f"""
import time, numpy as np, wardround
steps = [1 / 8, 2 / 8, 3 / 8]
study = {SMALLEST_STUDY!r} | {{"model": {{"w": np.zeros(4, "float32")}}, "clip_norm": "none"}}

def trainer(site):
    for task in wardround.connect(samples=site + 1):
        time.sleep(task.version * task.settings["s"])
        task.evaluate(loss=task.weights["w"][0], records=10)
        task.submit({{"w": task.weights["w"] + steps[site]}})
"""


def test_a_notebook_can_interrupt_a_study_and_gets_the_model_and_history_of_the_next(frameworks_python):
    cells = [
        DEFINITIONS,
        "wardround.simulate(trainer, study | {'name': 'stall', 'settings': {'s': 600}}, dir='run')",
        "result = wardround.simulate(trainer, study | {'exact_metrics': True, 'settings': {'s': 0}}, "
        "sites=3, dir='run')",
        "import json; print(json.dumps([result.model['w'].tolist(), result.history]))",
    ]
    shown = run([frameworks_python, "-c", NOTEBOOK, *cells]).stdout
    assert "KeyboardInterrupt" in shown and "test: version 2" in shown, shown
    model, history = json.loads(shown.splitlines()[-1])
    np.testing.assert_allclose(model, 2 * MEAN_STEP, 1e-3)
    assert [(row["version"], row["sites"], row["records"]) for row in history] == [(1, 3, 30), (2, 3, 30)]
    assert [row["loss"] for row in history] == pytest.approx([0, MEAN_STEP], abs=1e-3)


def test_a_trainer_runs_alone_and_stops_at_a_breakpoint_in_each_round():
    prepare(during="breakpoint()", rounds=100)
    typed = "p 'seen', task.version, float(task.weights['w'][0]), task.should_stop\ncontinue\n" * 3
    printed = run([sys.executable, "train.py", "1"], input=typed)
    assert all(f"('seen', {version}, {version / 4}, False)" in printed.stdout for version in range(3))
    assert printed.stderr.count("the largest step is 0.25, in `w`") == 3


def test_a_trainer_that_runs_alone_shows_its_metric_and_its_weights_step_and_not_a_counters():
    during = "task.weights['num_batches_tracked'] += 10; task.report(dice=0.5)"
    prepare(during=during, metrics={"dice": "mean"})
    wardround.save_model({"w": np.zeros(4, "f4"), "num_batches_tracked": np.array(0)}, "first.safetensors")
    printed = run([sys.executable, "train.py", "1"]).stderr
    assert "the largest step is 0.25, in `w`" in printed and "`dice` is 0.5\n" in printed, printed


def test_a_flower_app_that_runs_alone_is_told_to_fill_in_its_site():
    words = [sys.executable, "-m", "wardround.flower", "--samples=1", "--node-config=partition-id={site}"]
    assert "only `wardround dev` fills in {site}" in run(words, status=2).stderr


@pytest.mark.parametrize(
    ("mistake", "shown"),
    [("task.weights['w'] = np.zeros(5)", "has shape"), ("task.weights['w'] *= np.nan", "NaN")],
)
def test_a_trainer_that_runs_alone_gets_an_exception_for_bad_weights(mistake, shown):
    prepare(before="import numpy as np", during=mistake)
    assert shown in run([sys.executable, "train.py", "0"], status=1).stderr
