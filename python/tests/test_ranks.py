"""Several ranks run the same loop, and the agent sees one trainer."""

import contextlib
import json
import socket
import sys
import textwrap
import time
from pathlib import Path

import numpy as np
import pytest
import torch

import ranks_site
import wardround
from agent import Agent
from cluster import TIMEOUT_S
from launched import PIPED, TORCHRUN, dev
from wardround._link import Link
from wardround._meeting import call_first_rank
from wardround._metrics import from_agent, measure

# It starts three ranks that share its input, and leaves the others running if one dies. They find each
# other through a stand-in for PyTorch's store, since importing PyTorch would take most of each test's time.
THREE_RANKS = """
import os, pathlib, sys, time, types, multiprocessing, numpy as np, wardround
barrier = multiprocessing.Barrier(3).wait
rank = 1 if os.fork() == 0 else 2 if os.fork() == 0 else 0
notice = pathlib.Path("notice")
store = types.SimpleNamespace(
    set=lambda _, text: notice.symlink_to(text),
    check=lambda _: notice.is_symlink(),
    get=lambda _: bytes(notice.readlink()),
)
sys.modules["torch.distributed"] = types.SimpleNamespace(
    is_available=lambda: True, is_initialized=lambda: True, get_rank=lambda: rank, get_world_size=lambda: 3,
    distributed_c10d=types.SimpleNamespace(_get_default_store=lambda: store),
)
def moved(task, step=0.25):
    return {name: array + step for name, array in task.weights.items()}
"""


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    monkeypatch.setenv("MASTER_ADDR", "127.0.0.1")
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")


def ranks(script):
    return Agent([sys.executable, "-c", THREE_RANKS + textwrap.dedent(script)])


@pytest.mark.parametrize(
    ("launcher", "framework"),
    [(TORCHRUN[1:], "ddp"), ([], "lightning"), (TORCHRUN[1:], "transformers")],
    ids=["torchrun and DDP", "Lightning starts its ranks", "torchrun and Hugging Face"],
)
def test_two_ranks_take_the_step_of_one_process_with_all_the_records(
    model, frameworks_python, launcher, framework
):
    """The frameworks would take more steps, but the round's time is up."""
    torch.manual_seed(0)
    with Agent([frameworks_python, *launcher, ranks_site.__file__, framework]) as agent:
        for number in 1, 2:
            net = ranks_site.Net()
            wardround.save_model(net.state_dict(), model)
            ranks_site.step(net, ranks_site.RECORDS)
            agent.give(model, time_left=0, round=number)
            assert agent.receive()["records"] == 4
            expected = -ranks_site.RATE * torch.cat([net.bias.grad, net.weight.grad[0]])
            np.testing.assert_allclose(agent.update(), expected, atol=1e-6)
        agent.finish()


def test_unequal_shards_give_the_samples_and_figures_of_the_pooled_records(model):
    script = """
        values = np.split(np.random.default_rng(0).random(30), [7, 7])[rank]
        for task in wardround.connect(samples=len(values) or 1, sharded=True):
            task.evaluate(values > 0.4, values, loss=values.mean() if len(values) else None)
            task.report(total=values, mean=values, age=values, cells=np.bincount(values > 0.4, minlength=2))
            task.submit(moved(task))
            barrier()
    """
    values = np.random.default_rng(0).random(30)
    metrics = {"total": "sum", "mean": "mean", "age": {"feature": {"range": [0, 1], "bins": 3}}}
    with ranks(script) as agent:
        assert agent.receive()["samples"] == 31
        file, task = model.read_bytes(), {"study": "s", "version": 0, "round": 1, "settings": ""}
        cells = {"cells": {"histogram": {"shape": [2]}}}
        agent.send("task", file, **task, time_left=None, metrics=metrics | cells, bytes=len(file))
        evaluation = agent.receive()
        assert (evaluation["records"], evaluation["loss"]) == (30, pytest.approx(values.mean()))
        assert evaluation["floats"].tolist() == [*values[values > 0.4], *values[values <= 0.4]]
        for name, metric in from_agent(metrics).items():
            expected = measure(name, metric, values, 30)
            expected = {key: it if key == "modes" else pytest.approx(it) for key, it in expected.items()}
            assert agent.receive()["measurement"] == expected
        assert agent.receive()["measurement"] == {"counts": np.bincount(values > 0.4).tolist()}
        assert agent.update().tolist() == [0.25] * 5
        agent.finish()


@pytest.mark.parametrize(
    ("sharded", "doubtful", "total", "advice"),
    [(False, "rank", 5, "sharded=True"), (True, "[1, np.nan, 1][rank]", 15, "only 2 of 3 ranks")],
)
def test_a_figure_that_covers_only_part_of_the_site_is_left_out(
    model, capfd, sharded, doubtful, total, advice
):
    script = f"""
        for task in wardround.connect(samples=9, sharded={sharded}):
            task.report(doubtful={doubtful}, sound=5)
            barrier()
            if rank == 0:
                task.submit(moved(task))
            barrier()
    """
    with ranks(script) as agent:
        agent.give(model, metrics={"doubtful": "sum", "sound": "sum"})
        assert agent.receive()["measurement"] == {"value": total}
        assert agent.update().tolist() == [0.25] * 5
        agent.finish()
    assert advice in capfd.readouterr().err


def test_shards_pool_ones_into_exactly_one_and_rounded_shares_into_an_exact_share(model):
    script = """
        for task in wardround.connect(samples=1, sharded=True):
            task.report(ones=np.ones(task.settings["sizes"][rank]))
            task.report(share=np.float32((100_001 + rank) / 300_007), records=300_007)
            task.submit(moved(task))
            barrier()
    """
    with ranks(script) as agent:
        for sizes in [1, 4, 1], [2, 3, 1], [6, 3, 1], [7, 2, 1]:
            agent.give(model, {"sizes": sizes}, metrics={"ones": "mean", "share": "mean"})
            assert agent.receive()["measurement"]["value"] == 1
            assert agent.receive()["measurement"]["value"] == 300_006 / 900_021
            agent.update()
        agent.finish()


def test_what_a_child_of_rank_0_sends_is_pooled_and_compared_with_the_other_ranks(model):
    script = """
        for task in wardround.connect(samples=1, sharded=True):
            task.report(alarms=5)
            task.add(total=1)
            if rank == 0:
                with multiprocessing.Pool(1) as pool:
                    pool.apply(task.evaluate, [[1, 0], [0.75, 0.25]])
                    pool.apply(task.submit, [moved(task, task.settings["step"])])
            else:
                task.evaluate([1], [0.5])
                task.submit(moved(task))
    """
    with ranks(script) as agent:
        for step in 0.25, 0.5:
            sums = {"total": {"shape": [], "limit": 9}}
            agent.give(model, {"step": step}, metrics={"alarms": "sum"}, sums=sums)
            assert agent.receive()["measurement"] == {"value": 15}
            assert agent.receive()["floats"].tolist() == [0.75, 0.5, 0.5, 0.25]
            assert json.loads(agent.stream.readline())["kind"] == "sum"
            assert np.frombuffer(agent.stream.read(8)).tolist() == [3]
            if step == 0.25:
                assert agent.update().tolist() == [0.25] * 5
            else:
                assert "did not train together" in agent.receive()["message"]
        agent.finish()


@pytest.mark.parametrize("sharded", [False, True])
def test_a_scoring_round_has_its_sums_whichever_ranks_add_to_them(model, sharded):
    script = f"""
        for task in wardround.connect(samples=1, sharded={sharded}):
            barrier()
            task.add(dict(total=7) if rank == 0 else None)
            task.submit()
    """
    with ranks(script) as agent:
        agent.give(model, sums={"total": {"shape": [], "limit": 9}}, scoring=True)
        assert json.loads(agent.stream.readline())["kind"] == "sum"


def test_scaffold_refuses_shards_before_it_spoils_a_version(model):
    script = """
        from wardround.algorithms import scaffold
        for task in wardround.connect(samples=1, sharded=True):
            scaffold.correction(task, np.ones(5), samples=3, site=0, folder=str(rank))
            task.submit(moved(task))
    """
    with ranks(script) as agent:
        agent.give(model, sums={name: {"shape": [9], "limit": 1e9} for name in ("control", "control_change")})
        assert "sharded=False" in agent.receive()["message"]


def test_scaffold_keeps_the_control_that_was_counted_if_ranks_share_its_folder(model):
    script = """
        from wardround.algorithms import scaffold
        for task in wardround.connect(samples=1, sharded=False):
            for turn in range(3):
                if turn == rank:
                    scaffold.correction(task, [1 + rank], samples=1, site=0, folder="controls")
                barrier()
            task.submit(moved(task))
    """
    with ranks(script) as agent:
        agent.give(model, sums={name: {"shape": [3], "limit": 1e9} for name in ("control", "control_change")})
        sent = {json.loads(agent.stream.readline())["name"]: agent.stream.read(24) for _ in range(2)}
    [stored] = Path("controls").glob("control-*")
    assert stored.read_bytes()[32:] == sent["control_change"][:16]


def test_a_child_of_rank_0_may_submit_sums_before_the_other_ranks_have_come(model):
    script = """
        if rank:
            barrier(60)
        for task in wardround.connect(samples=1, sharded=False):
            if rank == 0:
                task.add(total=7)
                with multiprocessing.Pool(1) as pool:
                    pool.apply(task.submit, [moved(task)])
                barrier()
    """
    with ranks(script) as agent:
        agent.give(model, sums={"total": {"shape": [], "limit": 9}})
        assert json.loads(agent.stream.readline())["kind"] == "sum"
        assert np.frombuffer(agent.stream.read(8)).tolist() == [7]
        agent.update()


def test_ranks_that_declare_different_samples_are_told_about_shards(model):
    with ranks("for task in wardround.connect(samples=10 + rank, sharded=False): barrier()") as agent:
        [refusal] = [it for it in map(json.loads, agent.stream) if it["kind"] != "ready"]
        assert "sharded=True" in refusal["message"]


def test_ranks_that_did_not_train_together_send_no_update(model):
    script = "for task in wardround.connect(samples=1, sharded=True): task.submit(moved(task, 1 + rank // 2))"
    with ranks(script) as agent:
        agent.give(model)
        assert "did not train together" in agent.receive()["message"]
        agent.finish()


NETWORK = "del sys.modules['torch.distributed']; import torch; net = torch.nn.Linear(1, 1)"
NETWORK += "; net.register_buffer('max_val', torch.ones(1))"


@pytest.mark.parametrize(
    ("mistake", "named"),
    [
        ("new['head'] += rank", "head"),
        ("new['body'][7, 1] += rank", "body"),
        ("new['head'][0] = [1, 1, np.nan][rank]", "head"),
        ("new['norm.running_mean'] += rank", None),
        (f"{NETWORK}; new['observer.max_val'] += rank", None),
        (f"{NETWORK}; new['observer.max_val'] += rank; new['weight'] += rank", "weight"),
        ("new['body'] = np.nextafter(new['body'], new['body'] + rank)", None),
    ],
    ids=[
        "a small tensor",
        "one value",
        "not a number",
        "batch statistics",
        "a buffer",
        "a buffer and a weight",
        "rounding",
    ],
)
def test_ranks_must_agree_on_each_trained_tensor(model, mistake, named):
    shapes = {"body": (60, 40), "head": 3, "norm.running_mean": 5000, "observer.max_val": 1, "weight": 1}
    wardround.save_model({name: np.ones(shape, np.float32) for name, shape in shapes.items()}, model)
    script = f"""
        for task in wardround.connect(samples=1, sharded=True):
            new = moved(task, 1e-5)
            {mistake}
            task.submit(new)
    """
    with ranks(script) as agent:
        agent.give(model)
        answer = agent.receive()
        assert (
            f"different weights for `{named}`" in answer["message"] if named else answer["kind"] == "update"
        )
        agent.finish()


def test_ranks_that_do_not_say_whether_they_have_shards_are_refused_before_the_first_round(capfd):
    with ranks("for task in wardround.connect(samples=len(np.arange(12)[rank::3])): barrier()") as agent:
        assert agent.stream.read() == b""
    assert "Pass sharded=True if" in capfd.readouterr().err


def test_all_ranks_stop_at_the_same_batch_when_time_is_up_or_the_round_is_cancelled(model):
    """One that went on would wait at the barrier for ever."""
    script = """
        for task in wardround.connect(samples=1, sharded=False):
            barrier()
            task.report(started=1)
            while not (task.should_stop if task.round % 4 else task.cancelled):
                barrier()
                time.sleep(0.004 * ((rank + task.round) % 3))
            task.submit(moved(task))
    """
    with ranks(script) as agent:
        for number in range(1, 30, 2):
            agent.give(model, time_left=0.03, round=number, metrics={"started": "sum"})
            assert [agent.receive()["kind"] for _ in range(2)] == ["metric", "update"]
            agent.give(model, round=number + 1, metrics={"started": "sum"})
            time.sleep(0.03)
            agent.send("cancel")
        agent.finish()


def test_ranks_that_are_started_inside_a_round_stop_at_the_same_batch(model, tmp_path):
    """So Lightning's `ddp_fork` and `ddp_spawn` do. Here the time ends between two ranks' questions."""
    script = f"""
        import multiprocessing, time, torch.distributed as group

        def work(rank):
            group.init_process_group("gloo", "file://{tmp_path}/store", rank=rank, world_size=2)
            answers = [] if rank else [task.should_stop]
            group.barrier()
            time.monotonic = lambda: 1e12
            answers += [task.should_stop for _ in range(1 + rank)]
            group.barrier()
            assert answers == [False, True]

        for task in wardround.connect(samples=1):
            children = [multiprocessing.get_context("fork").Process(target=work, args=[it]) for it in (0, 1)]
            [it.start() for it in children], [it.join() for it in children]
            assert [it.exitcode for it in children] == [0, 0]
            task.submit(task.weights)
    """
    with Agent.running(script) as agent:
        agent.give(model, time_left=1000)
        assert agent.receive()["kind"] == "update"


def test_lasting_ranks_that_get_a_copy_of_the_task_for_each_epoch_are_told_to_stop(model, tmp_path):
    script = f"""
        import multiprocessing, time, torch.distributed as group

        def join(rank):
            group.init_process_group("gloo", "file://{tmp_path}/store", rank=rank, world_size=2)

        def epoch(task):
            answer = task.should_stop
            time.monotonic = lambda: 1e12
            return answer

        pools = [multiprocessing.get_context("fork").Pool(1, join, [rank]) for rank in (0, 1)]
        for task in wardround.connect(samples=1):
            assert [pool.apply(epoch, [task]) for pool in pools * 2] == [False, False, True, True]
            task.submit(task.weights)
    """
    with Agent.running(script) as agent:
        agent.give(model, time_left=1000)
        assert agent.receive()["kind"] == "update"


def test_a_worker_that_such_a_rank_forks_does_not_ask_in_its_name(model, tmp_path):
    script = f"""
        import multiprocessing, os, time, torch.distributed as group

        def join(rank):
            group.init_process_group("gloo", "file://{tmp_path}/store", rank=rank, world_size=2)

        def batch(task):
            if group.get_rank() == 0:
                if os.fork() == 0:
                    os._exit(task.should_stop)
                os.wait()
            answer = task.should_stop
            time.monotonic = lambda: 1e12
            return answer

        pools = [multiprocessing.get_context("fork").Pool(1, join, [rank]) for rank in (0, 1)]
        for task in wardround.connect(samples=1):
            assert [pool.apply(batch, [task]) for pool in pools * 2] == [False, False, True, True]
            task.submit(task.weights)
    """
    with Agent.running(script) as agent:
        agent.give(model, time_left=1000)
        assert agent.receive()["kind"] == "update"


def test_of_the_ranks_that_are_started_inside_a_round_only_the_first_may_add(model, tmp_path):
    script = f"""
        import multiprocessing, torch.distributed as group

        def work(rank):
            group.init_process_group("gloo", "file://{tmp_path}/store", rank=rank, world_size=2)
            group.barrier()
            task.add(total=7)

        for task in wardround.connect(samples=1):
            children = [multiprocessing.get_context("fork").Process(target=work, args=[it]) for it in (0, 1)]
            [it.start() for it in children], [it.join() for it in children]
            assert [it.exitcode for it in children] == [0, 1]
            task.submit(task.weights)
    """
    with Agent.running(script) as agent:
        agent.give(model, sums={"total": {"shape": [], "limit": 99}})
        assert json.loads(agent.stream.readline())["kind"] == "sum"
        assert np.frombuffer(agent.stream.read(8)).tolist() == [7]


def test_a_rank_with_more_batches_is_answered_while_the_others_wait_for_it(model):
    script = """
        for task in wardround.connect(samples=1, sharded=True):
            assert not any(task.should_stop for _ in range(10 * rank))
            barrier()
            task.submit(moved(task))
    """
    with ranks(script) as agent:
        agent.give(model)
        agent.update()
        agent.finish()


@pytest.mark.parametrize(
    ("death", "told"), [("os.kill(os.getpid(), 9)", "rank 2 has ended"), ("{}[7]", "KeyError: 7 (in rank 2)")]
)
def test_a_rank_that_dies_withdraws_the_site_although_rank_0_has_submitted_and_hangs(model, death, told):
    script = f"""
        for task in wardround.connect(samples=1, sharded=False):
            barrier()
            if rank < 2:
                task.submit(moved(task))
            barrier()
            {death} if rank == 2 else barrier()
    """
    with ranks(script) as agent:
        agent.give(model)
        assert told in agent.receive()["message"]
        assert agent.stream.readline() == b""


@pytest.mark.parametrize("lag_s", [0, 0.3])
def test_a_rank_that_dies_after_its_part_costs_no_round(model, lag_s):
    script = f"""
        for task in wardround.connect(samples=1, sharded=False):
            barrier()
            if rank == 2:
                time.sleep({lag_s})
            task.submit(moved(task))
            if rank == 1:
                os._exit(1)
    """
    with ranks(script) as agent:
        agent.give(model)
        agent.update()
        assert "rank 1 has ended" in agent.receive()["message"]


def test_rank_0_serves_neither_a_stranger_nor_a_second_process_of_one_rank(model):
    with ranks("for task in wardround.connect(samples=1, sharded=True): task.submit(moved(task))") as agent:
        agent.give(model)
        agent.update()
        host, port, secret = (notice := str(Path("notice").readlink())).split()
        with pytest.raises(wardround.AgentError, match="secret"):
            call_first_rank(f"{host} {port} {'0' * len(secret)}", "a stranger")
        with socket.create_connection((host, port), TIMEOUT_S) as mirror:
            while echo := mirror.recv(100):
                mirror.sendall(echo)
        with contextlib.closing(call_first_rank(notice, "rank 1")) as second:
            Link(second).send("ready", rank=1, samples=1, sharded=True)
            assert "another process is rank 1" in Link(second).receive()["message"]
        agent.give(model)
        agent.update()
        agent.finish()


def test_the_network_between_ranks_shows_neither_scores_nor_the_model(model):
    script = """
        import socket
        def tapped(connection, data, send=socket.socket.sendall):
            if connection.family != socket.AF_UNIX:
                with open("tapped", "ab") as file:
                    file.write(data)
            send(connection, data)
        socket.socket.sendall = tapped
        for task in wardround.connect(samples=4, sharded=True):
            task.evaluate([1] * 4, [0.375] * 4)
            task.submit(moved(task))
    """
    with ranks(script) as agent:
        agent.give(model)
        assert agent.receive()["floats"].tolist() == [0.375] * 12
        agent.update()
        agent.finish()
    tapped = Path("tapped").read_bytes()
    assert np.float64(0.375).tobytes() not in tapped and b"data_offsets" not in tapped


def test_a_lone_script_that_has_imported_lightning_may_still_submit_in_a_worker(model):
    script = """
        import multiprocessing, sys
        sys.modules["lightning.fabric"] = sys
        for task in wardround.connect(samples=1):
            task.evaluate(loss=2.0, records=7)
            with multiprocessing.Pool(1) as pool:
                pool.apply(task.submit, [task.weights])
    """
    with Agent.running(script) as agent:
        for _ in range(2):
            agent.give(model)
            assert [agent.receive()["kind"] for _ in range(2)] == ["evaluation", "update"]
        agent.finish()


def test_a_lone_script_that_has_imported_lightning_may_submit_sums_in_a_worker(model):
    script = """
        import multiprocessing, sys
        sys.modules["lightning.fabric"] = sys
        for task in wardround.connect(samples=1):
            task.add(total=7)
            with multiprocessing.Pool(1) as pool:
                pool.apply(task.submit, [task.weights])
    """
    with Agent.running(script) as agent:
        agent.give(model, sums={"total": {"shape": [], "limit": 9}})
        assert json.loads(agent.stream.readline())["kind"] == "sum"
        assert np.frombuffer(agent.stream.read(8)).tolist() == [7]
        agent.update()


def test_the_tasks_of_srun_finish_a_study_in_which_one_dies(model):
    Path("train.py").write_text("""
import os, wardround
for task in wardround.connect(samples=10, sharded=True):
    if task.round == 2 and (os.environ["SLURM_JOB_ID"], os.environ["SLURM_PROCID"]) == ("0", "1"):
        os._exit(1)
    task.evaluate(loss=1.5 + int(os.environ["SLURM_PROCID"]), records=10)
    task.submit({name: array + 0.25 for name, array in task.weights.items()})
""")
    srun = """
        export SLURM_JOB_ID={site} SLURM_STEP_ID=$SRANDOM SLURM_STEP_NUM_TASKS=2 SLURM_STEP_NUM_NODES=1
        SLURM_PROCID=1 "$0" train.py < /dev/null & SLURM_PROCID=0 "$0" train.py; wait
    """
    status, output = dev(*PIPED, "bash", "-c", srun, sys.executable, exact_metrics=True)
    assert status == 0, output
    np.testing.assert_allclose(wardround.load_model("trial/s.safetensors")["b"], 0.5, rtol=1e-5)
    last = json.loads(Path("trial/s.history.jsonl").read_text().splitlines()[-1])
    assert (last["records"], last["loss"]) == (60, pytest.approx(2))
    assert "rank 1 has ended" in Path("trial/site-0.log").read_text()
