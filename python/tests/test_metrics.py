"""Named metrics, statistics and scoring on real nodes, and the export of their figures."""

import csv
import json
import os
import subprocess
import sys
from math import isqrt
from pathlib import Path

import numpy as np
import pytest

import normalize
import physionet
import study
import wardround
from agent import Agent
from alliance import SITES, SMALLEST_STUDY, Alliance
from cluster import TIMEOUT_S, Cluster
from synthetic import Hospital

STATISTICS = {
    "name": "census",
    "train": False,
    "rounds": 1,
    "invite": 3,
    "quorum": 3,
    "expected_training_s": 600,
}
EVERY_CELL = {"disclosure": {"least_cell": 1}}
ZEROS = {"w": np.zeros(4, np.float32)}


def script(body: str) -> list[str]:
    return [
        sys.executable,
        "-c",
        f"import sys, numpy as np, wardround\nsite = int(sys.argv[1])\n{body}",
        "{site}",
    ]


def test_named_metrics_reach_status_the_audit_log_and_every_export(tmp_path, frameworks_python):
    trainer = script("""
for task in wardround.connect(samples=10 * (site + 1)):
    task.report({"val/dice": 0.25 * (site + task.version)}, gain=-1.5 * site)
    task.report(confusion=[[site, 1, 2], [3, 4, 5]])
    if site > 0:
        task.report(patchy=1.0)
    task.submit({"w": task.weights["w"] + 0.125})
""")
    wardround.save_model(ZEROS, tmp_path / "first.safetensors")
    metrics = {"val/dice": "mean", "gain": "sum", "patchy": "mean"}
    file = study.write(tmp_path, SMALLEST_STUDY | EVERY_CELL | {"exact_metrics": True, "metrics": metrics})
    file.write_text(file.read_text() + 'confusion = { kind = "histogram", shape = [2, 3] }\n')
    with Cluster(tmp_path, file, sites=3) as cluster:
        for site in range(3):
            cluster.start_site(site, [*trainer[:-1], site])
        cluster.wait_for_sites()
        status, history = cluster.ask("status"), cluster.ask("metrics", "--json")
        assert cluster.status()["metrics"]["named"]["gain"] == {"sum": {"value": -4.5}}
        (tmp_path / "audit.jsonl").write_text(cluster.ask("audit", "export"))
        cluster.ask("audit", "verify", str(tmp_path / "audit.jsonl"))
        assert "did not report `patchy`" in cluster.log("site-0")
    for text in ("val/dice 0.5833", "gain -4.5", "confusion [3, 3, 6] [9, 12, 15]", "patchy withheld"):
        assert text in status
    rows = list(map(json.loads, history.splitlines()))
    assert [row["val/dice"] for row in rows] == pytest.approx([1 / 3, 7 / 12], rel=1e-15)
    assert (rows[1]["confusion"], rows[1]["patchy"]) == ([[3, 3, 6], [9, 12, 15]], None)

    store = (tmp_path / "mlruns").as_uri()
    export = ["-m", "wardround.export", "-", "--csv", "out.csv", "--tensorboard", "board", "--mlflow", store]
    options = {"cwd": tmp_path, "text": True, "env": os.environ | MLFLOW}
    subprocess.run([frameworks_python, *export], input=history, check=True, **options)
    with open(tmp_path / "out.csv") as table:
        assert [(row["version"], row["confusion/1/2"]) for row in csv.DictReader(table)] == [
            ("1", "15"),
            ("2", "15"),
        ]
    read = json.loads(subprocess.check_output([frameworks_python, "-c", READ_BACK, store], **options))
    np.testing.assert_allclose(read, [[[0, 1 / 3], [1, 7 / 12]]] * 2, rtol=1e-6)


# A folder is the only store that the small MLflow package has by itself.
MLFLOW = {"MLFLOW_ALLOW_FILE_STORE": "true", "MLFLOW_DISABLE_TELEMETRY": "true"}
READ_BACK = """
import json, sys, mlflow
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray
events = EventAccumulator("board").Reload().Tensors("val/dice")
board = [(it.step, float(make_ndarray(it.tensor_proto))) for it in events]
client = mlflow.MlflowClient(sys.argv[1])
[run] = client.search_runs([client.get_experiment_by_name("test").experiment_id])
logged = client.get_metric_history(run.info.run_id, "val/dice")
print(json.dumps([board, sorted((it.step, it.value) for it in logged)]))
"""

COLUMNS = """
random = np.random.default_rng(site)
normal = random.normal(site, size=(3, 100 * 4**site))
age = np.where(normal[2] > 0, 30 * normal[2], np.nan)
columns = {"trace": 1e-15 * normal[0], "stamp": 1.7e9 + normal[1], "age": age}
"""


def test_a_study_that_trains_nothing_gives_each_features_pooled_statistics():
    metrics = {
        "trace": "feature",
        "stamp": "feature",
        "age": {"kind": "feature", "range": [10, 90], "bins": 4},
    }
    trainer = script(
        f"{COLUMNS}\nfor task in wardround.connect(samples=5):\n task.report(columns); task.submit()"
    )
    [row] = wardround.simulate(trainer, STATISTICS | {"metrics": metrics}).history
    sites = [{"np": np, "site": site} for site in range(3)]
    for variables in sites:
        exec(COLUMNS, variables)
    for name in metrics:
        pooled = np.concatenate([variables["columns"][name] for variables in sites])
        pooled = pooled[~np.isnan(pooled)]
        assert row[name]["count"] == len(pooled)
        assert row[name]["mean"] == pytest.approx(pooled.mean(), rel=1e-13, abs=0)
        assert row[name]["variance"] == pytest.approx(pooled.var(), rel=1e-6, abs=0)
    assert row["age"]["histogram"] == np.bincount(np.digitize(pooled, [30, 50, 70])).tolist()


def test_a_saved_model_is_scored_exactly_and_not_changed():
    trainer = script("""
for task in wardround.connect(samples=5):
    task.evaluate([0, 1], [0.1 + 0.3 * site, 0.3 + 0.3 * site], loss=task.weights["w"][site])
    task.report(accuracy=[True] * site + [False])
    task.submit()
""")
    model = {"w": np.arange(4, dtype=np.float32)}
    result = wardround.simulate(
        trainer, STATISTICS | EVERY_CELL | {"model": model, "metrics": {"accuracy": "mean"}}
    )
    [row] = result.history
    assert (row["auroc"], row["loss"], row["records"], row["accuracy"]) == (0.666667, 1.0, 6, 0.5)
    np.testing.assert_array_equal(result.model["w"], model["w"])


def test_scoring_a_model_uploads_only_the_metrics(alliance):
    alliance.start_nodes()
    alliance.enrol()
    (alliance.folder / "train.py").write_text(
        "import wardround\n"
        "for task in wardround.connect(samples=5):\n"
        "    task.report(total=task.weights['w'].sum() + 0.5)\n"
        "    task.submit(task.weights)\n"
    )
    first = alliance.folder / "first.safetensors"
    wardround.save_model({"w": np.ones(500_000, np.float32)}, first)
    terms = {"model": first.name, "rounds": 3, "metrics": {"total": "sum"}}
    study.write(alliance.folder, STATISTICS | terms | {"exact_metrics": True})
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.operate("study start study.toml --charter charter.json")
    alliance.start_sites()
    assert [alliance.processes[site].wait(TIMEOUT_S) for site in SITES] == [0, 0, 0]

    rows = alliance.attempt("--json metrics --kit operator").stdout.splitlines()
    assert [json.loads(row)["total"] for row in rows] == [3 * 500_000.5] * 3
    assert alliance.operate("status")["encoding"]["upload"]["bytes"] < 24_000
    assert not alliance.audit("convicted") and not alliance.audit("aborted")
    alliance.operate("model get --out last.safetensors")
    assert (alliance.folder / "last.safetensors").read_bytes() == first.read_bytes()
    alliance.attempt(f"doctor --kit a --study-file study.toml -- {sys.executable} train.py", check=True)


# Sites b and c report a half, which is not blurred and can be subtracted. That stands in for solving many
# rounds for site a's blurred figure.
COUNTING_TRAINER = """
import os, wardround
for task in wardround.connect(samples=10_000):
    for name in task.metrics:
        count = int(name.removeprefix("alarms_")) if task.version else 10_000
        task.report({name: count if os.environ.get("VICTIM") else 0.5})
    task.submit({name: array + 0.125 for name, array in task.weights.items()})
"""


def test_a_known_count_does_not_undo_the_blur_of_that_metrics_smaller_counts(alliance):
    def reach(count: int) -> int:
        return min(count, isqrt(count) + 2)

    counts = {f"alarms_{count}": count for count in range(5, 100, 2)}
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(**EVERY_CELL, metrics=dict.fromkeys(counts, "sum"))
    (alliance.folder / "train.py").write_text(COUNTING_TRAINER)
    alliance.start_sites(sites=SITES[:1], VICTIM="1")
    alliance.start_sites(sites=SITES[1:])
    alliance.finish()
    rows = map(json.loads, alliance.attempt("--json metrics --kit operator").stdout.splitlines())
    first, second = ({name: row[name] - 1 for name in counts} for row in rows)

    def unblur(name: str) -> int:
        # The first model raises an alarm for every record, and the number of records is public.
        draw = (first[name] - 10_000 + reach(10_000) + 0.5) / (2 * reach(10_000) + 1)
        return min(
            range(200), key=lambda it: abs(it - reach(it) + int(draw * (2 * reach(it) + 1)) - second[name])
        )

    as_sent = sum(second[name] == count for name, count in counts.items())
    unblurred = sum(unblur(name) == count for name, count in counts.items())
    print(f"of {len(counts)} counts, {as_sent} were right as sent, and {unblurred} after the attack")
    assert max(as_sent, unblurred) < len(counts) / 2


def test_real_agents_blur_their_counts_alike_in_every_round_and_cover_what_only_one_reports():
    trainer = script("""
for task in wardround.connect(samples=5):
    task.report(cases=[10_000] * 8)
    if site == 0:
        task.evaluate(loss=0.5, records=100)
    task.submit(task.weights)
""")
    metrics = {"cases": {"kind": "histogram", "shape": [8]}}
    first, second = wardround.simulate(trainer, SMALLEST_STUDY | {"model": ZEROS, "metrics": metrics}).history
    assert first["cases"] == second["cases"] != [30_000] * 8
    assert np.abs(np.array(first["cases"]) - 30_000).max() <= 3 * 102
    assert first["loss"] is None


def test_the_sepsis_example_gets_its_normalization_from_a_study(tmp_path):
    figures = normalize.normalization(sites=3, data=None)
    hospitals = [Hospital(site) for site in range(3)]
    hours = np.concatenate([stay for it in hospitals for stay in it.stays(it.size)])[
        :, : len(physionet.MEASURES)
    ]
    np.save(tmp_path / "hours.npy", hours)
    (tmp_path / "figures.json").write_text(json.dumps(figures))
    check = """
import numpy as np, physionet, sys
standard = physionet.standardize(np.load(sys.argv[1]))
assert np.abs(np.nanmean(standard, 0)).max() < 1e-9 and np.abs(np.nanstd(standard, 0) - 1).max() < 1e-9
"""
    environment = os.environ | {"SEPSIS_NORMALIZATION": str(tmp_path / "figures.json")}
    command = [sys.executable, "-c", check, tmp_path / "hours.npy"]
    subprocess.run(command, cwd=Path(physionet.__file__).parent, env=environment, check=True)


def test_a_hospital_reads_which_figures_it_will_send(tmp_path):
    with Alliance(tmp_path) as alliance:
        alliance.admit("a")
        study.write(tmp_path, STATISTICS | {"metrics": {"age": "feature"}})
        alliance.run("study sign study.toml --root root --out charter.json")
        terms = alliance.attempt("approve charter.json --kit a --show", check=True).stdout
    for text in ("`age`: a count, mean and variance", "Counts are exact", "The study trains nothing"):
        assert text in terms


def test_a_report_is_checked_against_the_studys_metrics(tmp_path):
    wardround.save_model(ZEROS, tmp_path / "first.safetensors")
    body = """
        import pytest
        for task in wardround.connect(samples=7):
            for wrong, advice in [({"x": 1}, "no `x`"), ({"h": [1]}, "shape"), ({"h": [1, 0.5]}, "whole")]:
                with pytest.raises(ValueError, match=advice):
                    task.report(wrong)
            task.report(k=float("inf"))
            task.report(m=0.5)
            task.report(n=[1, float("nan"), 2])
            task.submit()
    """
    with Agent.running(body) as agent:
        metrics = {"k": "mean", "m": "mean", "n": "mean", "h": {"histogram": {"shape": [2]}}}
        agent.give(tmp_path / "first.safetensors", metrics=metrics)
        assert agent.receive()["measurement"] == {"value": 0.5, "records": 7}
        assert agent.receive()["measurement"] == {"value": 1.5, "records": 2, "modes": [[1, 1], [2, 1]]}
        assert not agent.update().any()
        agent.finish()
