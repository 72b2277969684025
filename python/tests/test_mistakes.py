"""A trainer's mistake gets the right result or a clear error, and is never accepted in silence."""

import json

import numpy as np
import pytest

from agent import Agent

ONE_AND_THREE = {"value": 2, "records": 2, "modes": [[1, 1], [3, 1]]}
METRICS = {"mean": "mean", "sum": "sum", "lists": "mean", "none": "mean", "feature": {"feature": {}}}


@pytest.mark.parametrize(
    ("call", "complaint"),
    [
        ("task.submit(None)", "they are None"),
        ("task.submit(None, partial=True)", "they are None"),
        ("task.submit([], partial=True)", "not a mapping"),
        ("task.submit()", "`w` has changed"),
        ("task.submit(task.weights | {'b': np.ma.masked_equal([0.5], 0.5)})", "masked array"),
    ],
)
def test_weights_that_were_not_really_passed_are_no_update(model, call, complaint):
    with Agent.running(f"for task in wardround.connect(samples=1): task.weights['w'] += 1; {call}") as agent:
        agent.give(model)
        message = agent.receive()
        assert message["kind"] == "wrong_shape" and complaint in message["message"]
        agent.finish()


def test_the_values_that_a_masked_array_hides_are_missing(model):
    script = """
        values = np.ma.masked_equal([1, 3, -999], -999)
        for task in wardround.connect(samples=1):
            task.report(none=values[2:].mean())
            task.report(mean=values, sum=values, lists=[values], feature=values)
            labels = np.ma.masked_equal([1, 0, 0, -1], -1)
            task.evaluate(labels, np.ma.masked_equal([0.75, 0.25, 1, 0.5], 1), loss=np.ma.masked)
            task.submit({name: np.ma.masked_invalid(array) for name, array in task.weights.items()})
    """
    with Agent.running(script) as agent:
        agent.give(model, metrics=METRICS)
        assert agent.receive()["measurement"] == ONE_AND_THREE
        assert agent.receive()["measurement"] == {"value": 4}
        assert agent.receive()["measurement"] == ONE_AND_THREE
        assert agent.receive()["measurement"] == ONE_AND_THREE | {"variance": 1}
        evaluation = agent.receive()
        assert (evaluation["records"], evaluation["loss"]) == (2, None)
        assert evaluation["floats"].tolist() == [0.75, 0.25]
        assert not agent.update().any()
        agent.finish()


@pytest.mark.parametrize("call", ["task.report(sum=0.25)", "task.evaluate(loss=0.5, records=3)"])
def test_a_second_figure_does_not_replace_the_first(model, call):
    script = f"""
        import pytest
        for task in wardround.connect(samples=1):
            {call}
            with pytest.raises(ValueError, match="before in this round"):
                {call}
            task.submit()
    """
    with Agent.running(script) as agent:
        for _ in range(2):
            agent.give(model, metrics=METRICS)
            agent.receive()
            agent.update()
        agent.finish()


def test_the_missing_values_of_pandas_are_missing_and_times_are_refused(model):
    script = """
        import pandas as pd, pytest
        values, flags = pd.Series([1, 3, None], dtype="Int64"), pd.Series([1, 0, None, 0], dtype="boolean")
        stays = np.array([1, 3, "NaT"], "timedelta64[D]")
        for task in wardround.connect(samples=1):
            for times in stays, pd.Series(stays), list(stays), [1.5, stays[0]], [pd.Timestamp(0), pd.NaT]:
                with pytest.raises(ValueError, match="dates and durations"):
                    task.report(feature=times)
            task.report(mean=flags, sum=values, lists=[1, pd.NA, 3, pd.NaT], feature=values.to_frame())
            task.evaluate(flags, pd.Series([0.75, 0.25, 1, None], dtype="Float64"))
            task.submit()
    """
    with Agent.running(script) as agent:
        agent.give(model, metrics=METRICS)
        assert agent.receive()["measurement"] == {"value": 1 / 3, "records": 3, "modes": [[0, 2], [1, 1]]}
        assert agent.receive()["measurement"] == {"value": 4}
        assert agent.receive()["measurement"] == ONE_AND_THREE
        assert agent.receive()["measurement"] == ONE_AND_THREE | {"variance": 1}
        assert agent.receive()["floats"].tolist() == [0.75, 0.25]
        agent.update()
        agent.finish()


@pytest.mark.parametrize("pool", ["pool.ThreadPool", "get_context('fork').Pool", "get_context('spawn').Pool"])
def test_what_threads_and_child_processes_add_is_in_the_sites_sums(model, pool):
    script = f"""
        import multiprocessing.pool, pytest
        for task in wardround.connect(samples=1):
            with multiprocessing.{pool}(4) as workers:
                task.add(total=np.ones(50_000))
                workers.map(task.add, [{{"total": np.ones(50_000)}}] * 200, chunksize=10)
                workers.apply(task.submit)
            with pytest.raises(RuntimeError, match="submit"):
                task.add(total=np.ones(50_000))
    """
    with Agent.running(script) as agent:
        for _ in range(2):
            agent.give(model, sums={"total": {"shape": [50_000], "limit": 1e6}})
            assert json.loads(agent.stream.readline())["kind"] == "sum"
            assert set(np.frombuffer(agent.stream.read(8 * 50_000))) == {201}
            agent.update()
        agent.finish()
