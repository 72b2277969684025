"""The package's side of the socket. Assertions inside the scripts run in the trainer."""

import select
import subprocess
import sys

import numpy as np
import pytest

import wardround
from agent import ROOT, Agent


def test_weights_changed_in_place_go_back_as_a_difference_in_name_order(model):
    script = """
        for task in wardround.connect(samples=np.int64(4)):
            assert task.study == "sepsis"
            assert (task.version, task.round, task.settings) == (3, 5, {"rate": 0.5})
            assert task.time_left is None and not task.should_stop
            task.weights["w"] += [[1, 2], [3, 4]]
            task.submit({"w": np.asfortranarray(task.weights["w"]), "b": [-1]})
    """
    with Agent.running(script) as agent:
        for _ in range(2):
            agent.give(model, {"rate": 0.5})
            assert agent.update().tolist() == [-1, 1, 2, 3, 4]
        agent.finish()


def test_small_steps_of_wide_and_unsigned_types_are_not_lost(model):
    weights = {
        "a": np.array(2**60),
        "b": np.array([1e9]),
        "c": np.array([5], np.uint8),
        "d": np.array([True]),
    }
    wardround.save_model({**weights, "e": np.zeros(0, np.float32)}, model)
    script = """
        for task in wardround.connect(samples=1):
            w = task.weights
            task.submit({"a": w["a"] + 1, "b": w["b"] + 0.25, "c": w["c"] - 2, "d": ~w["d"]}, partial=True)
    """
    with Agent.running(script) as agent:
        agent.give(model)
        assert agent.update().tolist() == [1, 0.25, -2, -1]
        agent.finish()


@pytest.mark.parametrize(
    ("weights", "complaint"),
    [
        ("{'w': np.ones(4), 'b': [0]}", "`w` has shape (4,), not (2, 2)"),
        ("{'w': np.ones((2, 2))}", "lack `b`"),
        ("{**task.weights, 'module.w': 1}", "has no `module.w`"),
        ("{**task.weights, 'b': None}", "`b` holds object"),
        ("{**task.weights, 'w': [[1], [1, 2]]}", "`w` is not a dense tensor"),
        ("list(task.weights.values())", "a list, not a mapping"),
    ],
)
def test_weights_that_do_not_fit_are_named_and_the_script_goes_on(model, weights, complaint):
    with Agent.running(f"for task in wardround.connect(samples=1): task.submit({weights})") as agent:
        agent.give(model)
        message = agent.receive()
        assert message["kind"] == "wrong_shape"
        assert complaint in message["message"]
        agent.finish()


def test_an_exception_in_the_loop_reaches_the_agent(model, capfd):
    with Agent.running("for task in wardround.connect(samples=1): task.weights['lost']") as agent:
        agent.give(model)
        message = agent.receive()
        assert (message["kind"], message["message"]) == ("exception", "KeyError: 'lost'")
        assert agent.process.wait(300) == 1
    assert "Traceback" in capfd.readouterr().err


def test_a_cancelled_task_says_so_and_sends_no_update(model):
    script = """
        for task in wardround.connect(samples=1):
            while task.settings["wait"] and not task.should_stop:
                pass
            assert task.cancelled == task.settings["wait"]
            task.submit(task.weights)
    """
    with Agent.running(script) as agent:
        agent.give(model, {"wait": True})
        agent.send("cancel")
        agent.give(model, {"wait": False})
        assert not agent.update().any()
        agent.send("cancel")
        agent.give(model, {"wait": False})
        assert not agent.update().any()
        agent.finish()


def test_work_stopped_by_the_clock_is_still_submitted(model):
    script = """
        for task in wardround.connect(samples=1):
            while not task.should_stop:
                assert 0 <= task.time_left <= 0.05
            task.submit(task.weights)
    """
    with Agent.running(script) as agent:
        agent.give(model, time_left=0.05)
        assert len(agent.update()) == 5
        agent.finish()


def test_an_evaluation_sends_scores_by_label_and_misuse_is_refused(model):
    script = """
        import pytest
        for task in wardround.connect(samples=1):
            pytest.raises(ValueError, task.evaluate, [0, 2], [0.5, 0.5]).match("With more classes")
            pytest.raises(ValueError, task.evaluate, [0, 1], [0.5])
            pytest.raises(ValueError, task.evaluate, loss=1.0)
            if task.settings["has_scores"]:
                task.evaluate([0, 1, 0], [0.25, 0.75, 0.5], 0.125)
            else:
                task.evaluate(loss=float("nan"), records=9)
            task.submit(task.weights)
            pytest.raises(RuntimeError, task.submit, task.weights)
    """
    with Agent.running(script) as agent:
        agent.give(model, {"has_scores": True})
        first = agent.receive()
        agent.update()
        agent.give(model, {"has_scores": False})
        second = agent.receive()
        assert (first["records"], first["loss"], first["positives"]) == (3, 0.125, 1)
        assert first["floats"].tolist() == [0.75, 0.25, 0.5]
        assert (second["records"], second["loss"]) == (9, None)
        agent.update()
        agent.finish()


def test_a_script_run_by_hand_is_told_how_to_run_and_never_loads_torch():
    script = "import sys, wardround.flower; assert 'torch' not in sys.modules; wardround.connect(samples=1)"
    run = subprocess.run([sys.executable, "-c", script], cwd=ROOT / "python", capture_output=True, text=True)
    assert "run `wardround site" in run.stderr


@pytest.mark.parametrize("samples", [0, -1, 2.5, "9"])
def test_samples_must_be_a_count(samples):
    with pytest.raises(ValueError, match="whole number above 0"):
        wardround.connect(samples=samples)


@pytest.mark.parametrize("unread", [False, True])
def test_a_script_whose_agent_has_gone_says_so_without_a_traceback(capfd, unread):
    with Agent.running("for task in wardround.connect(samples=1): pass") as agent:
        if unread:
            # Closing a socket with unread bytes resets it.
            select.select([agent.descriptor], [], [])
        else:
            agent.receive()
        agent.stream.close()
        assert agent.process.wait(300) == 1
    assert capfd.readouterr().err == "the site agent has gone; see its log, and start it again\n"
