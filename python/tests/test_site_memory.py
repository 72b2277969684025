"""A large model takes a hospital little more memory than its update, beyond the trainer's own weights."""

import os
import re
import sys
from pathlib import Path

import numpy as np
import pytest

import wardround
from agent import Agent
from wardround._received import Group

MIB = 1 << 20
VALUES = 40 * MIB
"""Their 160 MiB are far more than a process needs besides."""

MEASURE = """
import os
import re
def mib(key):
    return int(re.search(key + r":\\s*(\\d+)", open("/proc/self/status").read())[1]) / 1024
def begin_measuring():
    open("/proc/self/clear_refs", "w").write("5")
    return mib("VmRSS")
"""


@pytest.fixture
def large(tmp_path: Path) -> Path:
    weights = {"base": np.arange(5 * MIB, dtype=np.float32), "w": np.ones(VALUES, np.float32)}
    wardround.save_model(weights | {"odd": np.arange(3, dtype=np.uint8)}, tmp_path / "large")
    return tmp_path / "large"


@pytest.mark.parametrize("has_disk", [True, False])
def test_weights_that_change_in_place_give_their_update_and_outlast_their_task(large, has_disk):
    script = f"""{MEASURE}
if not {has_disk}:
    import shutil
    shutil.disk_usage = lambda _: shutil._ntuple_diskusage(0, 0, 0)
before, kept = begin_measuring(), []
for task in wardround.connect(samples=1):
    task.weights["w"] += 0.5 + len(kept)
    task.submit(task.weights)
    assert kept or not {has_disk} or mib("VmHWM") - before < 180 + 40, mib("VmHWM") - before
    kept.append(task.weights)
assert [(it["w"].min(), it["w"].max()) for it in kept] == [(1.5, 1.5), (2.5, 2.5)]
"""
    with Agent.running(script) as agent:
        for step in 0.5, 1.5:
            agent.give(large, frozen=["base", "odd"])
            assert np.array_equal(agent.update(), np.full(VALUES, step, np.float32))
        agent.finish()


def test_frozen_tensors_come_once_and_a_change_to_them_does_not_reach_the_next_task(large):
    script = """
    for task in wardround.connect(samples=1):
        assert np.array_equal(task.weights["base"], np.arange(5 << 20)) and task.weights["odd"][2] == 2
        task.weights["base"][:] = task.weights["odd"][:] = 0
        task.submit({"w": 3 * task.weights["w"]})
    """
    file = large.read_bytes()
    header = file[: 8 + int.from_bytes(file[:8], "little")]
    with Agent.running(script) as agent:
        agent.give(large, frozen=["base", "odd"])
        assert set(agent.update()[::999]) == {2}
        assert agent.receive()["has_frozen"]
        rest = header + np.full(VALUES, 2, np.float32).tobytes()
        task = {"study": "sepsis", "version": 4, "round": 6, "settings": "{}", "time_left": None}
        agent.send("task", rest, **task, frozen=["base", "odd"], without_frozen=True, bytes=len(rest))
        assert set(agent.update()[::999]) == {4}
        agent.finish()


def test_a_pool_can_be_handed_a_task_with_a_large_model(large):
    script = """
    import multiprocessing
    def train(task):
        task.submit({"w": task.weights["w"] + task.weights["base"][1]})
    with multiprocessing.get_context("fork").Pool(1) as pool:
        for task in wardround.connect(samples=1):
            pool.apply(train, [task])
    """
    with Agent.running(script) as agent:
        agent.give(large, frozen=["base", "odd"])
        assert set(agent.update()[::999]) == {1}
        agent.finish()


@pytest.mark.parametrize(("dtype", "most_mib"), [("bfloat16", 80 + 40), ("float32", 240 + 40)])
def test_a_bfloat16_file_is_widened_only_for_a_network_that_is_wider(tmp_path, dtype, most_mib):
    import torch

    wardround.save_model({"weight": torch.full((40, MIB), 1.5, dtype=torch.bfloat16)}, tmp_path / "model")
    script = f"""{MEASURE}
import torch, wardround
torch.set_num_threads(1)
network = torch.nn.Linear(1 << 20, 40, bias=False, dtype=torch.{dtype}).requires_grad_(False)
before = begin_measuring()
for task in wardround.connect(samples=1):
    network.load_state_dict(task.state_dict(network))
    network.weight += 0.25
    task.submit(network.state_dict())
    assert mib("VmHWM") - before < {most_mib} and mib("VmRSS") - before < 40, mib("VmHWM") - before
    assert task.weights["weight"].dtype == "float32" and (task.weights["weight"] == 1.5).all()
"""
    with Agent([sys.executable, "-c", script]) as agent:
        agent.give(tmp_path / "model")
        assert np.array_equal(agent.update(), np.full(VALUES, 0.25, np.float32))
        agent.finish()


def test_an_agent_holds_its_update_and_neither_the_model_nor_the_upload(scripted):
    trained, frozen = VALUES // 2, VALUES
    scripted.open()
    scripted.write(
        "train.py",
        """
import os, numpy as np, wardround
for task in wardround.connect(samples=1):
    assert task.weights["base"][-1] == 7
    step = np.random.default_rng([task.version, int(os.environ["SITE"][1:])]).normal(1e-3, 1e-3, 1 << 16)
    task.weights["w"].reshape(-1, 1 << 16)[:] += step.astype(np.float32)
    task.submit({"w": task.weights["w"]})
""",
    )
    first = {"base": np.full(frozen, 7, np.float32), "w": np.zeros(trained, np.float32)}
    assert scripted.sign(first, frozen=["base"])
    scripted.launch()

    def peak_mib() -> float:
        status = Path(f"/proc/{scripted.processes['s0'].pid}/status").read_text()
        return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) / 1024

    before = peak_mib()
    scripted.advance(2)
    assert scripted.step(2).mean() == pytest.approx(1e-3, rel=0.02)
    assert peak_mib() - before < 4 * trained / MIB + 150


def test_frozen_tensors_may_be_larger_than_the_machines_memory(tmp_path):
    size = 1 << 40
    with (tmp_path / "hole").open("w+b") as file:
        file.truncate(size)
        group = Group({"base": size}, lambda _: file)
        mapped = group.map_privately()
        mapped[-1] = 7
        assert (mapped[-2], mapped[-1], os.pread(file.fileno(), 1, size - 1)) == (0, 7, b"\0")
    (tmp_path / "hole").unlink()
