"""The programs' bounds on memory. `journal/bugs/NAME.md` has the cause of each that is not kept."""

import re
from pathlib import Path

import numpy as np
import pytest

from known_issue import known_issue, promise
from scripted import Scripted
from test_privacy import HOSPITAL

MB = 10**6
# The most that can be signed.
TENSORS = 50_000

TRAINER = """
import os, numpy as np, wardround
for task in wardround.connect(samples=1):
    random = np.random.default_rng([task.version, int(os.environ["SITE"][1:])])
    task.submit({name: it + 1e-3 * random.random(it.shape, np.float32) for name, it in task.weights.items()})
"""


def peak(alliance: Scripted, name: str) -> int:
    """The most bytes that this process has had in memory. An agent's trainer is another process."""
    status = Path(f"/proc/{alliance.processes[name].pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) * 1024


def agents_peak(alliance: Scripted) -> int:
    return max(peak(alliance, site) for site in alliance.sites)


@pytest.fixture(scope="module")
def many_tensors(tmp_path_factory):
    """A version of a small model in very many tensors has been saved."""
    with Scripted(tmp_path_factory.mktemp("many_tensors")) as scripted:
        scripted.open()
        scripted.write("train.py", TRAINER)
        names = (f"model.layers.{number}.mlp.down_proj.weight" for number in range(TENSORS))
        scripted.play(1, {name: np.zeros(4, np.float32) for name in names})
        yield scripted


def test_with_many_tensors_an_agent_keeps_to_200_mb_and_6_bytes_for_each_parameter(many_tensors):
    bound = 200 * MB + 6 * 4 * TENSORS
    most = agents_peak(many_tensors)
    assert most <= bound, f"an agent took {most // MB} MB"


def test_with_many_tensors_a_node_keeps_to_its_memory_for_a_study_and_its_downloads(many_tensors):
    """Those are 150 and 48 MiB. Another 50 are for the program itself and these small uploads."""
    most = max(peak(many_tensors, f"node-{node}") for node in many_tensors.ports) >> 20
    assert most <= 150 + 48 + 50, f"a node took {most} MiB"


@known_issue("noise-needs-memory")
def test_with_noise_an_agent_needs_6_more_bytes_for_each_further_parameter(tmp_path_factory):
    """A model that is large enough to use up the bound's 200 MB too would take minutes."""

    def peak_with(parameters: int) -> int:
        with Scripted(tmp_path_factory.mktemp("noise")) as scripted:
            scripted.open()
            scripted.write("train.py", TRAINER)
            first = {"w": np.zeros(parameters, np.float32)}
            scripted.play(1, first, privacy=HOSPITAL, expected_training_s=20, least_training_s=2)
            return agents_peak(scripted)

    each = (peak_with(4_500_000) - peak_with(500_000)) / 4_000_000
    promise(each <= 6, f"it needs {each:.0f}")
