"""An answer counts only for its own task, whichever thread or process of the trainer sends it."""

import contextlib
import json
import sys
import textwrap

import numpy as np
import pytest

import wardround
from agent import Agent

HEAD = """
import multiprocessing, threading, time
import numpy as np, wardround

def moved(task, step):
    return {name: array + step for name, array in task.weights.items()}

def answer_late(task, go):
    assert go.wait(300)
    task.evaluate(loss=3.0, records=1)
    task.submit(moved(task, 3))

def answer_slowly(task, begun, go):
    class SlowCopy:
        def __array__(self, *_, **__):
            begun.set()
            assert go.wait(300)
            return np.full(1, 3.0)
    task.submit(task.weights | {"b": SlowCopy()})

def answer(task, step):
    task.submit(moved(task, step))

def evaluate(task, score):
    task.evaluate(np.ones(1 << 20), np.full(1 << 20, score))

def start(how, target, *args):
    kind = threading.Thread if how == "thread" else multiprocessing.get_context(how).Process
    worker = kind(target=target, args=args)
    worker.start()
    return worker

if __name__ == "__main__":
    go, begun = multiprocessing.get_context("spawn").Event(), multiprocessing.get_context("spawn").Event()
"""
WORKERS = ["thread", "fork", "spawn"]


def trainer(model, body: str, how: str = "fork") -> Agent:
    script = model.with_name("trainer.py")
    script.write_text(HEAD + textwrap.indent(f"how = {how!r}\n" + textwrap.dedent(body), "    "))
    return Agent([sys.executable, str(script)])


def assert_only_the_second_task_is_answered(agent: Agent, model) -> None:
    agent.give(model)
    agent.give(model)
    assert agent.update().tolist() == [1] * 5
    agent.finish()


@pytest.mark.parametrize("how", WORKERS)
def test_a_workers_answer_to_the_last_task_is_not_taken_for_the_next(model, how):
    body = """
        tasks = wardround.connect(samples=1)
        worker = start(how, answer_late, next(tasks), go)
        task = next(tasks)
        go.set(), worker.join()
        answer(task, 1)
        assert list(tasks) == []
    """
    with trainer(model, body, how) as agent:
        assert_only_the_second_task_is_answered(agent, model)


@pytest.mark.parametrize("how", WORKERS)
def test_nor_is_an_update_whose_submit_began_in_time(model, how):
    body = """
        tasks = wardround.connect(samples=1)
        worker = start(how, answer_slowly, next(tasks), begun, go)
        assert begun.wait(300)
        task = next(tasks)
        go.set(), worker.join()
        answer(task, 1)
        assert list(tasks) == []
    """
    with trainer(model, body, how) as agent:
        assert_only_the_second_task_is_answered(agent, model)


def test_a_task_is_cancelled_once_another_call_of_connect_has_given_the_next(model):
    body = """
        old, new = next(wardround.connect(samples=1)), next(wardround.connect(samples=1))
        assert old.cancelled and not new.cancelled
        answer(old, 3), answer(new, 1)
        assert list(wardround.connect(samples=1)) == []
    """
    with trainer(model, body) as agent:
        assert_only_the_second_task_is_answered(agent, model)


@pytest.mark.parametrize("how", ["fork", "spawn"])
def test_a_pool_of_processes_can_answer_in_time_and_only_once(model, how):
    body = """
        import pytest
        with multiprocessing.get_context(how).Pool(1) as pool:
            for task in wardround.connect(samples=1):
                pool.apply(answer, (task, 1))
                pytest.raises(RuntimeError, answer, task, 3).match("submit once")
    """
    with trainer(model, body, how) as agent:
        for _ in range(2):
            agent.give(model)
            assert agent.update().tolist() == [1] * 5
        agent.finish()


@pytest.mark.parametrize("how", ["thread", "fork"])
def test_two_writers_do_not_mix_their_bytes(model, how):
    """Each message is far larger than the socket's buffer, so its writer has to wait many times."""
    body = """
        import copy
        for task in wardround.connect(samples=1):
            for worker in [start(how, evaluate, copy.copy(task), n / 8) for n in range(4)]:
                worker.join()
    """
    with trainer(model, body, how) as agent:
        agent.give(model)
        scores = [np.unique(agent.receive()["floats"]).tolist() for _ in range(4)]
        assert sorted(scores) == [[n / 8] for n in range(4)]
        agent.finish()


def test_nothing_follows_an_update_whose_writer_was_killed_half_way(model, capfd):
    wardround.save_model({"w": np.zeros(1 << 22, np.float32)}, model)
    body = """
        for task in wardround.connect(samples=1):
            worker = start(how, answer, task, 1)
            while not task.cancelled:
                time.sleep(0.01)
            worker.kill(), worker.join()
    """
    with trainer(model, body) as agent:
        agent.give(model)
        assert json.loads(agent.stream.readline())["kind"] == "update"
        agent.send("cancel")
        assert agent.process.wait(60) == 1
        # The unread cancellation makes the end of the stream a reset.
        with contextlib.suppress(ConnectionResetError):
            while rest := agent.stream.read1():
                assert b"{" not in rest
    assert "stopped half way" in capfd.readouterr().err


def test_a_second_request_is_refused_while_the_first_waits(model):
    """Otherwise each task would be read as the reply to the request after its own."""
    body = """
        import pytest
        def interrupted(_):
            raise TimeoutError
        wardround._link.Link.receive = interrupted
        pytest.raises(TimeoutError, next, wardround.connect(samples=1))
        pytest.raises(RuntimeError, next, wardround.connect(samples=1)).match("in one place")
    """
    with trainer(model, body) as agent:
        assert agent.receive()["kind"] == "ready"
        assert agent.stream.readline() == b""
        assert agent.process.wait(300) == 0
