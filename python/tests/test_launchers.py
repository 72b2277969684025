"""Trainers under launchers: `torchrun`, shell scripts, and programs that drop the agent's variables."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import wardround
from agent import Agent
from launched import LOOP, TORCHRUN, dev


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch, model):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    Path("train.py").write_text(LOOP)


def test_every_message_names_its_task(model):
    script = """
        for task in wardround.connect(samples=1):
            task.evaluate(loss=1.0, records=1)
            task.report(total=1)
            task.submit(task.weights if task.settings else None)
    """
    with Agent.running(script) as agent:
        for number, settings, last in (7, {"fits": True}, "update"), (8, {}, "wrong_shape"):
            agent.give(model, settings, round=number, metrics={"total": "sum"})
            sent = [(it["kind"], it["round"]) for it in (agent.receive() for _ in range(3))]
            assert sent == [("evaluation", number), ("metric", number), (last, number)]
        assert json.loads(agent.stream.readline()) == {"kind": "ready", "samples": 1, "round": 8}


def test_ranks_of_torchrun_train_together_if_only_the_first_loops(model):
    Path("train.py").write_text("""
import torch, torch.distributed as dist, wardround
dist.init_process_group("gloo")
tasks = wardround.connect(samples=1, sharded=False)
while True:
    task = next(tasks, None) if dist.get_rank() == 0 else None
    shared = [task and task.state_dict()]
    dist.broadcast_object_list(shared)
    if shared[0] is None:
        break
    (step,) = torch.utils.data.DataLoader([dist.get_rank() + 1.0], num_workers=1)
    dist.all_reduce(step)
    if task:
        task.submit({name: tensor + step for name, tensor in shared[0].items()})
dist.destroy_process_group()
""")
    with Agent([*TORCHRUN, "train.py"]) as agent:
        for _ in range(2):
            agent.give(model)
            assert agent.update().tolist() == [3] * 5
        agent.finish()


@pytest.mark.parametrize("second", ["next(tasks)", "raise KeyError"])
def test_a_second_process_sends_nothing_and_the_first_goes_on(model, second, capfd):
    Path("first.py").write_text(LOOP)
    Path("second.py").write_text(f"import wardround\ntasks = wardround.connect(samples=1)\n{second}")
    script = 'exec 3<&0; (cat go; "$0" second.py <&3; echo $? > ended) & "$0" first.py'
    subprocess.run(["mkfifo", "go", "ended"], check=True)
    with Agent(["sh", "-c", script, sys.executable]) as agent:
        agent.give(model)
        agent.update()
        Path("go").write_text("")
        assert subprocess.check_output(["cat", "ended"], timeout=60) == b"1\n"
        agent.give(model)
        assert agent.update().tolist() == [0.25] * 5
        agent.finish()
    assert ("another process" if second == "next(tasks)" else "KeyError") in capfd.readouterr().err


def test_a_shell_script_may_run_one_process_after_another(model):
    Path("train.py").write_text(LOOP + "    raise SystemExit(1)")
    with Agent(["sh", "-c", '"$0" train.py || "$0" train.py || "$0" train.py', sys.executable]) as agent:
        for _ in range(2):
            agent.give(model)
            assert agent.update().tolist() == [0.25] * 5
        agent.finish()


def test_a_trainer_whose_launcher_drops_the_variables_still_joins_the_study(model, monkeypatch):
    # The agent is itself a task of `srun`, which does not make its trainer a rank.
    monkeypatch.setenv("SLURM_STEP_NUM_TASKS", "3")
    monkeypatch.setenv("SLURM_PROCID", "1")
    status, output = dev("env", "-u", "WARDROUND_TRAINER", sys.executable, "train.py")
    assert status == 0, output
    np.testing.assert_allclose(wardround.load_model("trial/s.safetensors")["b"], 0.5, rtol=1e-5)


def test_one_that_has_lost_the_socket_too_does_not_train_alone():
    status, output = dev(
        "sh", "-c", 'exec env -u WARDROUND_TRAINER "$0" train.py < /dev/null', sys.executable
    )
    assert status != 0 and "standard input is not the agent's socket" in output
    assert "trains alone on" not in Path("trial/site-0.log").read_text()


def test_the_agent_explains_a_launcher_that_ends_well_without_ever_connecting():
    """That is all that it sees of a job which another daemon runs."""
    status, output = dev("true")
    assert status != 0 and "nothing that it trained has reached the study" in output
