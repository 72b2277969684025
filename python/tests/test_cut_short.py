"""Which trainers are noted as cut short. The scripts move their own clock, so nothing depends on timing."""

from pathlib import Path

import pytest

from agent import Agent
from known_issue import known_issue, promise

# The box is 1000 s, and a batch takes 90 s.
TRAINING = """
import copy, datetime, json, time
now = 0.0
time.monotonic = lambda: now

def train(left, task=None):
    global now
    plan = {plan}
    for batch in range({batches}):
        if {stop}:
            break
        now += 90
"""
SCRIPT = """
for task in wardround.connect(samples=1):
    train(lambda: task.time_left, task)
    task.submit(task.weights)
"""
FLOWER = """
import wardround.flower

class Client:
    def fit(self, parameters, config):
        json.dumps(config), repr(dict(config))
        train(lambda: config["time_left"])
        return parameters, 1, {}

wardround.flower.run(lambda: Client(), samples=1, names=["b", "w"], evaluate=False)
"""


def is_noted(model: Path, trainer: str, plan: str, stop: str, batches: int) -> bool:
    with Agent.running(TRAINING.format(plan=plan, stop=stop, batches=batches) + trainer) as agent:
        agent.give(model, time_left=1000)
        update = agent.receive()
        assert update["kind"] == "update"
        agent.finish()
    return update.get("cut_short", False)


@pytest.mark.parametrize("trainer", [SCRIPT, FLOWER], ids=["script", "flower"])
@pytest.mark.parametrize(
    ("plan", "stop", "batches", "expected"),
    [
        ("now + left()", "now > plan", 20, True),
        ("left()", "now + 90 > plan", 20, True),
        ("int(0.8 * left() / 90)", "batch == plan", 20, True),
        ("copy.deepcopy(left())", "now > plan", 20, True),
        ("now + left()", "now > plan", 5, False),
        ("left()", "now + 90 > plan", 10, False),
        ("None", "False", 20, False),
    ],
)
def test_a_trainer_is_noted_if_the_time_that_it_was_told_can_have_ended_its_training(
    model, trainer, plan, stop, batches, expected
):
    assert is_noted(model, trainer, plan, stop, batches) == expected


@pytest.mark.parametrize("stop", ["task.time_left < 150", "task.time_left == 0", "task.should_stop"])
def test_a_script_that_keeps_asking_is_noted_only_if_the_answer_stops_it(model, stop):
    assert is_noted(model, SCRIPT, "None", stop, 20)
    assert not is_noted(model, SCRIPT, "None", stop, 10)


@pytest.mark.parametrize("text", ["str(task.time_left)", "f'{task.time_left:.0f} s left'"])
def test_a_script_that_only_prints_the_time_as_it_goes_is_not_noted(model, text):
    assert not is_noted(model, SCRIPT, "None", f"not {text}", 10)


def test_a_script_that_plans_in_compiled_code_is_noted_although_it_keeps_printing_that_reading(model):
    plan = "(first := left(), datetime.timedelta(seconds=first))"
    assert is_noted(model, SCRIPT, plan, "str(first) and now > plan[1].total_seconds()", 20)


BY_TIMEDELTA = ("datetime.timedelta(seconds=left())", "now > plan.total_seconds()", 20)


def test_a_script_that_hands_the_time_to_compiled_code_is_noted(model):
    assert is_noted(model, SCRIPT, *BY_TIMEDELTA)


def test_so_it_is_if_it_has_first_found_that_time_to_be_enough(model):
    assert is_noted(model, SCRIPT, "datetime.timedelta(seconds=max(left(), 1))", *BY_TIMEDELTA[1:])


@known_issue("one-site-trains-otherwise")
def test_a_flower_client_that_hands_the_time_to_compiled_code_is_noted(model):
    promise(is_noted(model, FLOWER, *BY_TIMEDELTA), "it was cut short, and is not noted")


@known_issue("one-site-trains-otherwise")
def test_a_script_that_the_clock_stops_in_the_first_half_of_its_time_is_noted(model):
    promise(is_noted(model, SCRIPT, "left() / 3", "now > plan", 20), "it was cut short, and is not noted")


@known_issue("one-site-trains-otherwise")
def test_a_script_that_works_out_a_deadline_and_finishes_just_before_it_is_not_noted(model):
    promise(not is_noted(model, SCRIPT, "now + left()", "now > plan", 10), "it finished, and is noted")


IN_A_WORKER = """
import multiprocessing

for task in wardround.connect(samples=1):
    child = multiprocessing.get_context("fork").Process(target=train, args=[lambda: task.time_left, task])
    child.start(), child.join()
    now = 1080.0
    task.submit(task.weights)
"""


@pytest.mark.parametrize("stop", ["task.should_stop", "left() < 90", "False"])
def test_a_worker_that_the_clock_stops_is_noted_when_the_loop_submits(model, stop):
    assert is_noted(model, IN_A_WORKER, "None", stop, 20) == (stop != "False")
