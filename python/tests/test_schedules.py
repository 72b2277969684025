"""Nesterov momentum and the schedule of the server's rate, against PyTorch's own."""

import inspect

import numpy as np
import pytest
import torch
from torch.optim import lr_scheduler

import wardround
from alliance import SITES
from cluster import wait_for
from inline import as_command

PARAMETERS = 5000


def update(site: int, step: int, size: int):
    """It has a part that lasts, which momentum gathers, and a part that is new in each round."""
    lasting, new = (np.random.default_rng(seed).normal(size=size) for seed in ([site], [site, step + 1]))
    return 0.01 * (lasting + new)


TRAINER = f"""{inspect.getsource(update)}
import numpy as np
import os, time, wardround
site = ord(os.environ["SITE"])
for task in wardround.connect(samples=site):
    open(f"began-{{task.step}}", "w").close()
    while os.path.exists("hold") and not task.cancelled:
        time.sleep(0.05)
    task.submit({{"w": task.weights["w"] + update(site, task.step, {PARAMETERS})}})
"""


def mean_update(sites: list[int], step: int) -> torch.Tensor:
    return torch.from_numpy(np.average([update(site, step, PARAMETERS) for site in sites], 0, weights=sites))


def test_nesterov_with_a_schedule_steps_as_pytorch_does_through_a_leaders_death_and_both_restores(mishaps):
    mishaps.write("train.py", TRAINER)
    rates = {"learning_rate": 0.7, "schedule": "cosine", "warmup_rounds": 2, "final_factor": 0.1}
    mishaps.begin(parameters=PARAMETERS, rounds=10, optimizer={"name": "FedAvgM", "nesterov": True} | rates)
    mishaps.advance(2)

    mishaps.write("hold")
    goal = mishaps.allow(2)
    wait_for((mishaps.folder / "began-2").exists, "the round")
    leader = wait_for(lambda: mishaps.status()["leader"], "a leader")
    mishaps.end(f"node-{leader}")
    (mishaps.folder / "hold").unlink()
    mishaps.wait_for_version(goal)
    mishaps.start_node(leader)

    mishaps.operate("cluster backup backup")
    mishaps.restore()
    mishaps.waive()
    mishaps.advance_after_restore(2)

    sixth, sign = mishaps.status()["version"], "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} back.json --from-version {sixth - 1} --at-version {sixth}")
    mishaps.operate("study restore back.json")
    mishaps.advance(3)

    saved = {}
    for version in mishaps.versions():
        mishaps.operate(f"model get --version {version} --out got.safetensors")
        saved[version % 10**6] = wardround.load_model(mishaps.folder / "got.safetensors")["w"].astype(float)
    weights = torch.zeros(PARAMETERS, dtype=torch.float64)
    sgd = torch.optim.SGD([weights], lr=0.7, momentum=0.9, nesterov=True)
    parts = [lr_scheduler.LinearLR(sgd, 1 / 3, total_iters=2), lr_scheduler.CosineAnnealingLR(sgd, 8, 0.07)]
    schedule = lr_scheduler.SequentialLR(sgd, parts, milestones=[2])
    for step in range(10):
        weights.zero_()
        weights.grad = -mean_update([ord(site) for site in SITES], step)
        sgd.step()
        schedule.step()
        if step == 6:
            # Going back takes the place of this step, and drops the momentum.
            np.testing.assert_array_equal(saved[7], saved[5])
            sgd.state.clear()
        else:
            error = np.linalg.norm(saved[step + 1] - saved[step] - weights.numpy())
            assert error <= 1e-3 * weights.norm(), f"step {step}"


@pytest.mark.parametrize(
    ("keys", "reference"),
    [
        ({"schedule": "linear"}, lambda sgd: lr_scheduler.LinearLR(sgd, 1.0, 0.0, total_iters=5)),
        (
            {"schedule": "linear", "decay_rounds": 2, "final_factor": 0.5},
            lambda sgd: lr_scheduler.LinearLR(sgd, 1.0, 0.5, total_iters=2),
        ),
        (
            {"schedule": "exponential", "final_factor": 0.5**5},
            lambda sgd: lr_scheduler.ExponentialLR(sgd, 0.5),
        ),
        ({"warmup_rounds": 3}, lambda sgd: lr_scheduler.LinearLR(sgd, 1 / 4, total_iters=3)),
    ],
)
def test_each_schedule_gives_the_model_that_pytorchs_does(keys, reference):
    def train(site: int) -> None:
        for task in wardround.connect(samples=site + 1):
            task.submit({"w": task.weights["w"] + update(site + 1, task.step, task.weights["w"].size)})

    study = {"name": "rates", "rounds": 5, "invite": 3, "quorum": 3, "expected_training_s": 600}
    study |= {"model": {"w": np.zeros(PARAMETERS, np.float32)}, "max_abs_update": 1.0, "max_samples": 10}
    got = wardround.simulate(as_command(train, update), study | {"optimizer": keys}, quiet=True).model["w"]

    weights = torch.zeros(PARAMETERS, dtype=torch.float64)
    sgd = torch.optim.SGD([weights], lr=1.0)
    schedule = reference(sgd)
    for step in range(5):
        weights.grad = -mean_update([1, 2, 3], step)
        sgd.step()
        schedule.step()
    assert np.linalg.norm(got - weights.numpy()) <= 1e-3 * weights.norm()
