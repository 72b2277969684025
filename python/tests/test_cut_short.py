"""A training that the time box cuts short must not show the site's update."""

import numpy as np
import pytest

from agent import Agent
from known_issue import known_issue, promise
from test_teams import VALUES, VERSIONS, best_guess

# Every version has the same ten batches, which is the worst case. A busy site hangs in the fifth.
TRAINER = """
import time
for batch in range(10):
    if site == 3 and batch == 4 and {busy}:
        while not ({stop}):
            time.sleep(0.02)
        break
    new["w"] += 1e-4 * (draw({values}, site) + 0.5 * draw({values}, site, batch, 1))
"""


def guess_after(scripted, busy: str, stop: str = "task.should_stop") -> float:
    scripted.open(TRAINER.format(busy=busy, stop=stop, values=VALUES), samples=[700, 650, 600, 550, 500])
    scripted.play(VERSIONS, {"w": np.zeros(VALUES, np.float32)}, expected_training_s=3)
    assert np.linalg.norm(scripted.update(3, 3)) < 0.5 * np.linalg.norm(scripted.update(2, 3))
    return best_guess(scripted)


def test_a_site_that_the_box_stops_once_is_counted_at_its_usual_length_and_is_not_shown(scripted):
    assert guess_after(scripted, "task.version == 2") < 0.9
    updates = [scripted.update(3, site) for site in range(5)]
    updates[3] *= np.linalg.norm(scripted.update(2, 3)) / np.linalg.norm(updates[3])
    mean = np.average(updates, 0, scripted.samples)
    assert np.linalg.norm(scripted.step(3) - mean) < 1e-3 * np.linalg.norm(mean)


@known_issue("one-site-trains-otherwise")
@pytest.mark.parametrize(
    ("busy", "stop"),
    [("task.version >= 2", "task.should_stop"), ("task.version == 2", "task.time_left == 0")],
    ids=["twice running", "by its own rule"],
)
def test_nor_is_one_that_stops_early_in_another_way(scripted, busy, stop):
    guess = guess_after(scripted, busy, stop)
    promise(guess < 0.9, f"a hospital gets its update at a cosine of {guess:.4f}")


# The box is 1000 s, and a batch takes 90 s on a clock that the script moves.
CLOCKED = """
import multiprocessing, time
now = 0.0
time.monotonic = lambda: now

def train(task):
    global now
    for batch in range({batches}):
        if task.should_stop:
            break
        now += 90

for task in wardround.connect(samples=1):
    {train}
    task.submit(task.weights)
"""
IN_A_WORKER = (
    '(it := multiprocessing.get_context("fork").Process(target=train, args=[task])).start(), it.join()'
)


@pytest.mark.parametrize("train", ["train(task)", IN_A_WORKER], ids=["itself", "in a worker"])
@pytest.mark.parametrize("batches", [10, 20])
def test_the_package_says_that_it_was_cut_short_only_if_the_script_was_told_to_stop(model, train, batches):
    with Agent.running(CLOCKED.format(train=train, batches=batches)) as agent:
        agent.give(model, time_left=1000)
        update = agent.receive()
        agent.finish()
    assert (update["kind"], update.get("cut_short", False)) == ("update", batches == 20)
