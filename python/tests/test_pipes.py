"""Trainers that reach the real agent through pipes, as under `srun` or in a container."""

import base64
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import wardround
from agent import ROOT
from alliance import command
from cluster import TIMEOUT_S, wait_for
from known_issue import known_issue, promise
from launched import LOOP, PIPED, dev
from old_kernel import without

UNDER_AN_AGENT = os.environ | {"WARDROUND_TRAINER": "1"}
TALKATIVE = """
import multiprocessing, subprocess, numpy as np, wardround

def submit(task):
    task.submit({"w": task.weights["w"] + np.sin(np.arange(50_000)) / 4})

if __name__ == "__main__":
    print("loading", end="", flush=True)
    subprocess.Popen(["sh", "-c", 'while printf %s "$0"; do sleep 0.002; done', '{"kind": "ready"}'])
    for task in wardround.connect(samples=1):
        task.evaluate(loss=1.5, records=10)
        print("training on", task.version, end="", flush=True)
        worker = multiprocessing.get_context("spawn").Process(target=submit, args=[task])
        (worker.start(), worker.join()) if task.version else submit(task)
    print("the end")
"""


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    # The saved step of so large a float32 tensor would be rounded to 15 bits.
    wardround.save_model({"w": np.zeros(50_000, np.float64)}, "first.safetensors")
    Path("train.py").write_text(TALKATIVE)


def assert_two_true_steps():
    model = wardround.load_model("trial/s.safetensors")
    np.testing.assert_allclose(model["w"], np.sin(np.arange(50_000)) / 2, atol=1e-5)


def test_prints_go_to_the_log_and_the_update_to_the_agent():
    status, output = dev(*PIPED, sys.executable, "train.py")
    assert status == 0, output
    assert_two_true_steps()
    log = Path("trial/site-0.log").read_text()
    assert all(text in log for text in ("loading", "training on", "the end", '{"kind": "ready"}'))
    assert "wardround-link" not in log and "restarting" not in log


def test_a_line_that_the_launcher_loses_costs_a_round_and_spoils_no_version():
    script = 'exec < <(cat); "$@" | if mkdir once 2> /dev/null; then sed -u "/link 696-/d"; else cat; fi'
    status, output = dev("bash", "-c", script, "-", sys.executable, "train.py")
    assert status == 0, output
    assert_two_true_steps()
    assert sum("is damaged" in log.read_text() for log in Path("trial").glob("site-*.log")) == 1


def test_a_job_that_the_agent_cannot_kill_ends_when_its_input_does():
    script = "import time, wardround\nwardround.connect(samples=1)\ntime.sleep(3600)"
    words = [sys.executable, "-c", script]
    job = subprocess.run(words, input=b"", capture_output=True, env=UNDER_AN_AGENT, timeout=TIMEOUT_S)
    assert job.returncode == 1 and b"the site agent has gone" in job.stderr


@pytest.mark.parametrize("under", [[], without("namespaces")], ids=["as it is", "Landlock alone"])
@pytest.mark.parametrize("end", ["the agent is killed", "the agent replaces it"])
def test_srun_can_give_its_allocation_back(alliance, under, end):
    """This stand-in goes on after the signal, so it must also be killed."""
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study()
    alliance.run("approve charter.json --kit a")
    Path("srun").write_text("""#!/bin/sh
        mkdir work/once || exec sleep 3600
        exec 3> work/alive 2> /dev/null; flock 3
        trap 'touch work/given-back' TERM
        echo queued
        while :; do sleep 0.1; cat work/output; done
    """)
    Path("work").mkdir()
    Path("srun").chmod(0o755)
    agent = alliance.start("a", under + command(f"site --kit a --state a.state -- {Path.cwd()}/srun"))
    wait_for(lambda: "queued" in alliance.log("a"), "srun to start")
    if end == "the agent is killed":
        agent.kill()
    else:
        Path("work/output").write_text("<wardround-link damaged>\n")
    wait_for(Path("work/given-back").exists, "srun to be told")
    wait_for(lambda: subprocess.run(["flock", "-n", "work/alive", "true"]).returncode == 0, "srun to end")


def test_nothing_is_sent_into_a_file():
    with open("job.out", "w") as file:
        streams = {"input": b"", "stdout": file, "stderr": subprocess.PIPE}
        job = subprocess.run([sys.executable, "-c", LOOP], env=UNDER_AN_AGENT, **streams)
    assert b"both input and output" in job.stderr and not Path("job.out").read_text()


def test_the_example_in_r_learns():
    os.mkdir("r"), os.chdir("r")
    subprocess.run(command("init"), check=True)
    words = [*command("dev -- Rscript"), ROOT / "examples/r/train.R", "{site}"]
    subprocess.run(words, check=True, timeout=TIMEOUT_S)
    first, second, *others = wardround.load_model("trial/example.safetensors")["weight"]
    assert min(first, -second) > 1 > max(map(abs, others))
    assert json.loads(Path("trial/example.history.jsonl").read_text().splitlines()[-1])["auroc"] > 0.85


def test_the_example_in_r_takes_labels_of_0_and_1_as_it_does_logical_ones_and_refuses_others():
    functions = (ROOT / "examples/r/train.R").read_text().split("evaluate <- ")[1].split("submit <- ")[0]

    def sent(labels):
        call = f"evaluate(list(round = 1), {labels}, c(0.1, 0.7, 0.4, 0.9))"
        Path("try.R").write_text(f"send <- function(...) print(list(...))\nevaluate <- {functions}{call}")
        return subprocess.run(["Rscript", "try.R"], capture_output=True, text=True)

    assert "0.7 0.9 0.1 0.4" in sent("c(0, 1, 0, 1)").stdout == sent("c(F, T, F, T)").stdout
    for labels in "c(1, 2, 1, 2)", "c(0, 1, NA, 1)", "c(0, 1)":
        assert "one label for each score" in sent(labels).stderr


@pytest.mark.parametrize("locale", ["C", "C.UTF-8"])
def test_the_example_in_r_orders_and_freezes_tensors_alike_in_any_locale(locale):
    functions = (ROOT / "examples/r/train.R").read_text().split("# The rest is")[0]
    Path("train.R").write_text(f"""{functions}
task <- NULL
while (!is.null(task <- next_task(1, task))) submit(task, lapply(task$weights, function(w) 1.25 * w))
""")
    first = {"âge": 1, "biais": 2, "poids": 3, "gelé": 4}
    study = {"name": "s", "rounds": 1, "invite": 3, "quorum": 3, "expected_training_s": 600}
    study |= {"model": {name: np.float32([it]) for name, it in first.items()}, "frozen": ["gelé"]}
    study |= {"max_samples": 1, "max_abs_update": 1}
    saved = wardround.simulate(["env", f"LC_ALL={locale}", "Rscript", "train.R"], study, quiet=True).model
    assert [saved[name][0] for name in first] == pytest.approx([1.25, 2.5, 3.75, 4])


def test_an_infinite_loss_costs_the_example_in_r_only_that_figure():
    os.mkdir("r"), os.chdir("r")
    subprocess.run(command("init"), check=True)
    script = (ROOT / "examples/r/train.R").read_text()
    assert "loss = loss," in script
    Path("train.R").write_text(script.replace("loss = loss,", "loss = Inf,"))
    subprocess.run(command("dev -- Rscript train.R {site}"), check=True, timeout=TIMEOUT_S)
    last = json.loads(Path("trial/example.history.jsonl").read_text().splitlines()[-1])
    assert last.get("loss") is None and last["auroc"] > 0.85


@pytest.mark.parametrize("sender", ["threading.Thread", "multiprocessing.get_context('spawn').Process"])
def test_a_launcher_that_keeps_the_scripts_output_keeps_no_update(sender):
    Path("train.py").write_text(f"""
import multiprocessing, threading, wardround
for task in wardround.connect(samples=1) if __name__ == "__main__" else ():
    task.evaluate([0, 1] * 20, [0.25] * 40)
    worker = {sender}(target=task.submit, args=[dict(w=task.weights["w"] + 0.25)])
    worker.start(), worker.join()
""")
    logging = ["bash", "-c", 'set -o pipefail; exec < <(cat); "$@" | tee -a launcher.log', "-"]
    status, output = dev(*logging, sys.executable, "train.py", rounds=1, clip_norm="none")
    assert status == 0, output
    np.testing.assert_allclose(wardround.load_model("trial/s.safetensors")["w"], 0.25, atol=1e-3)
    pieces = re.findall(rb" ((?:[\w+/=]{4})+)>", Path("launcher.log").read_bytes())
    sent = b"".join(map(base64.b64decode, pieces))
    assert len(sent) > 4 * 50_000
    assert not any(kind(0.25).tobytes() * 8 in sent for kind in (np.float32, np.float64))


@known_issue("launchers-carry-updates")
def test_nor_does_it_keep_that_of_the_example_in_r():
    os.mkdir("r"), os.chdir("r")
    subprocess.run(command("init"), check=True)
    logging = ["bash", "-c", '"$@" | tee -a launcher.log', "-", "Rscript", ROOT / "examples/r/train.R"]
    subprocess.run([*command("dev --"), *logging, "{site}"], check=True, timeout=TIMEOUT_S)
    pieces = re.findall(rb" ((?:[\w+/=]{4})+)>", Path("launcher.log").read_bytes())
    promise(not any(b'"update"' in base64.b64decode(it) for it in pieces), "the log has its updates")
