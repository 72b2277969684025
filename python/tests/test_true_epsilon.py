"""Epsilon stays true when patients are slow, and when a hospital's kit is restored from an old copy."""

import shutil
import signal

import numpy as np
import pytest

from agent import Agent
from alliance import SITES, Alliance
from cluster import TIMEOUT_S, wait_for
from known_issue import known_issue, promise
from test_privacy import HOSPITAL, PATIENT, SHORT_ROUNDS, gradient_step

TERMS = {"unit": "patient", "clip": 1.0, "max_samples": 10}


def test_a_trainer_cannot_leave_out_the_limit_on_each_patients_time(model):
    script = """
        for task in wardround.connect(samples=1):
            task.submit_gradients([1], lambda _: {"b": [1.0]})
    """
    with Agent.running(script) as agent:
        agent.give(model, privacy=TERMS)
        assert "seconds_each" in agent.receive()["message"]


@pytest.mark.parametrize(("least_training_s", "answer"), [(100, "patients_do_not_fit"), (130, "update")])
def test_all_patients_must_fit_in_the_least_time_however_long_this_round_is(model, least_training_s, answer):
    script = """
        for task in wardround.connect(samples=100):
            task.submit_gradients([1] * 100, lambda _: {"b": [1.0]}, seconds_each=1)
    """
    with Agent.running(script) as agent:
        agent.give(model, time_left=600, privacy=TERMS | {"least_training_s": least_training_s})
        assert agent.receive()["kind"] == answer


def test_clipping_counts_towards_a_patients_time(model):
    script = """
        import time
        class SlowToRead(dict):
            def __getitem__(self, name):
                time.sleep(30)
                return super().__getitem__(name)
        for task in wardround.connect(samples=2):
            task.submit_gradients([dict(b=[0.5]), SlowToRead(b=[0.25])], lambda it: it, seconds_each=3)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-0.05, 0, 0, 0, 0], rtol=1e-6)


def test_a_gradient_that_catches_everything_is_stopped_all_the_same(model):
    script = """
        import time
        def gradient(patient):
            if patient == "slow":
                try:
                    time.sleep(20)
                except:
                    pass
                time.sleep(20)
            return {"b": [0.5]}
        for task in wardround.connect(samples=2):
            task.submit_gradients(["slow", "other"], gradient, seconds_each=2)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-0.05, 0, 0, 0, 0], rtol=1e-6)


def test_an_interruption_leaves_pytorchs_gradients_on_for_the_other_patients(model):
    """One that comes as `with torch.no_grad()` begins or ends leaves them off, as the slow patient does."""
    script = """
        import random, time, torch
        random.sample = lambda indices, _: list(indices)
        net = torch.nn.ParameterDict(dict(b=torch.zeros(1)))
        def loss(patient):
            if patient == "slow":
                torch.no_grad().__enter__()
                time.sleep(20)
            return net["b"].sum() / 2
        gradient = wardround.gradient_of(net, loss)
        for task in wardround.connect(samples=2):
            task.submit_gradients(["slow", "other"], gradient, seconds_each=2)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-0.05, 0, 0, 0, 0], rtol=1e-6)


@pytest.mark.parametrize("by_torch", [False, True])
def test_the_package_imports_nothing_within_a_patients_time(model, by_torch):
    """Each patient's process would import it anew, so all of them could run out of time."""
    script = f"""
        import sys
        gradient = lambda _: dict(b=[0.5])
        if {by_torch}:
            import torch
            net = torch.nn.ParameterDict(dict(b=torch.zeros(1)))
            gradient = wardround.gradient_of(net, lambda _: net["b"].sum() / 2)
        for task in wardround.connect(samples=1):
            sys.addaudithook(lambda event, _: event == "import" and 1 / 0)
            task.submit_gradients([1], gradient, seconds_each=60)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-0.05, 0, 0, 0, 0], rtol=1e-6)


def run_patients(alliance: Alliance, body: str) -> None:
    alliance.start_nodes()
    alliance.enrol()
    (alliance.folder / "train.py").write_text(
        f"import numpy as np, wardround\nfor task in wardround.connect(samples=100):\n    {body}\n"
    )
    alliance.start_study(4, privacy=PATIENT, **SHORT_ROUNDS)
    alliance.start_sites()


def test_an_agent_whose_patients_do_not_fit_stops_before_it_uploads(alliance):
    run_patients(alliance, "task.submit_gradients([0] * 100, lambda _: {}, seconds_each=0.05)")
    for site in SITES:
        assert alliance.processes[site].wait(TIMEOUT_S) == 1
        assert "need a least_training_s of 6.3" in alliance.log(site)
    assert not alliance.audit("accepted")


def test_an_update_from_a_trainer_that_limits_no_patients_time_is_not_sent(alliance):
    """The package of release 0.2.0 sent this."""
    run_patients(alliance, "task._link.send('update', np.ones(4, np.float32), values=4, per_patient=True)")
    wait_for(lambda: "did not limit both" in alliance.log("a"), "the agent to send zeros")


def test_a_patient_in_one_long_native_call_leaves_no_other_patient_out(model):
    """Python runs no signal handler during `sum`, as during any call into NumPy or PyTorch."""
    script = """
        import itertools, random, time
        # The patients are taken in a random order. This one puts the slow patient first.
        random.sample = lambda indices, _: list(indices)
        def gradient(patient):
            if patient == "slow":
                sum(itertools.takewhile(deadline.__gt__, iter(time.monotonic, None)))
            return {"b": [0.1]}
        for task in wardround.connect(samples=51):
            deadline = time.monotonic() + task.time_left + 0.1
            task.submit_gradients(["slow"] + ["other"] * 50, gradient, seconds_each=0.5)
    """
    with Agent.running(script) as agent:
        agent.give(model, time_left=40, privacy=TERMS | {"least_training_s": 40})
        clips = -agent.update()[0] * TERMS["max_samples"]
    assert clips >= 50 * 0.1 - 1


@pytest.mark.parametrize(
    "mishap",
    [
        "torch.autograd.graph.saved_tensors_hooks(fail, fail).__enter__(); time.sleep(20)",
        "ctypes.string_at(0)",
        "sys.exit()",
    ],
    ids=["stopped in a checkpoint", "crash in native code", "exit"],
)
def test_what_befalls_one_patient_spoils_no_later_gradient(model, mishap):
    script = f"""
        import ctypes, random, sys, time, torch
        random.sample = lambda indices, _: list(indices)
        net = torch.nn.ParameterDict(dict(b=torch.full([1], 0.25)))
        fail = lambda _: 1 / 0
        def loss(patient):
            if patient == "unlucky":
                {mishap}
            return net["b"].square().sum()
        gradient = wardround.gradient_of(net, loss)
        for task in wardround.connect(samples=2):
            task.submit_gradients(["unlucky", "other"], gradient, seconds_each=3)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-0.05, 0, 0, 0, 0], rtol=1e-6)


@pytest.mark.parametrize(
    "start",
    [
        "os.system('true')",
        "subprocess.run('true')",
        "os.fork() or os._exit(0)",
        "multiprocessing.util.spawnv_passfds(b'/bin/true', ['true'], [])",
    ],
)
def test_a_patient_can_start_no_process_that_would_take_the_later_patients_time(model, start):
    script = f"""
        import multiprocessing.util, os, subprocess
        def gradient(starts):
            if starts:
                {start}
            return dict(b=[0.5])
        for task in wardround.connect(samples=2):
            task.submit_gradients([True, False], gradient, seconds_each=60)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-0.05, 0, 0, 0, 0], rtol=1e-6)


def test_patients_who_are_read_from_one_open_file_each_get_their_own_record(model, tmp_path):
    """One patient moves the file's position. The next one's record begins in the buffer, and ends later."""
    (tmp_path / "records").write_bytes(np.repeat([0.125, 0.25, 0.5], 100).tobytes())
    script = f"""
        import random
        random.sample = lambda indices, _: list(indices)
        records = open({str(tmp_path / "records")!r}, "rb", buffering=64)
        records.read(1)
        def gradient(patient):
            records.seek(800 * patient)
            return dict(b=np.frombuffer(records.read(800))[-1:])
        for task in wardround.connect(samples=2):
            task.submit_gradients([1, 0], gradient, seconds_each=60)
    """
    np.testing.assert_allclose(gradient_step(script, model), [-0.0375, 0, 0, 0, 0], rtol=1e-6)


@pytest.mark.parametrize("draw", ["np.random.randint(4)", "int(torch.randint(4, []))"])
def test_each_patient_draws_random_numbers_of_its_own(model, draw):
    script = f"""
        import numpy.random, torch
        for task in wardround.connect(samples=20):
            gradient = lambda _: dict(w=(np.arange(4) == {draw}).reshape(2, 2) / 10)
            task.submit_gradients([0] * 20, gradient, seconds_each=60)
    """
    assert np.count_nonzero(gradient_step(script, model)) > 1


@pytest.mark.parametrize(
    ("generator", "draw"),
    [
        ("np.random.default_rng(0)", "own.integers(4)"),
        ("np.random.RandomState(0)", "own.randint(4)"),
        ("random.Random(0)", "own.randrange(4)"),
        ("torch.Generator().manual_seed(0)", "int(torch.randint(4, [], generator=own))"),
    ],
)
def test_so_it_does_from_a_generator_of_the_scripts_own(model, generator, draw):
    script = f"""
        import random, torch
        for task in wardround.connect(samples=20):
            own = {generator}
            gradient = lambda _: dict(w=(np.arange(4) == {draw}).reshape(2, 2) / 10)
            task.submit_gradients([0] * 20, gradient, seconds_each=60)
    """
    assert np.count_nonzero(gradient_step(script, model)) > 1


@known_issue("refusal-shows-patient-count")
def test_one_more_patient_does_not_decide_whether_the_site_takes_part(model):
    script = """
        for task in wardround.connect(samples=1):
            task.submit_gradients([1] * task.settings["patients"], lambda _: {"b": [1.0]}, seconds_each=1)
    """
    answers = []
    with Agent.running(script) as agent:
        for patients in (79, 80):
            agent.give(model, {"patients": patients}, privacy=TERMS | {"least_training_s": 100})
            answers.append(agent.receive()["kind"])
    promise(answers[0] == answers[1], f"79 and 80 patients get the answers {answers}")


@pytest.mark.parametrize("copied_when", ["before the approval", "after the approval"])
def test_a_restored_kit_takes_its_spending_from_the_audit_log(alliance, copied_when):
    kit, old_copy = alliance.folder / "a", alliance.folder / "old-copy"
    alliance.start_nodes()
    alliance.enrol()
    alliance.run("budget --kit a --epsilon 8 --unit hospital")
    alliance.start_study(4, privacy=HOSPITAL | {"uploads": 2}, **SHORT_ROUNDS)
    if copied_when == "after the approval":
        alliance.run("approve charter.json --kit a")
    shutil.copytree(kit, old_copy)
    alliance.start_sites()
    assert [alliance.processes[site].wait(TIMEOUT_S) for site in SITES] == [0, 0, 0]

    shutil.rmtree(kit)
    old_copy.rename(kit)
    for site in SITES:
        shutil.rmtree(alliance.folder / f"{site}.state")
    alliance.run("budget --kit b --epsilon 100")
    alliance.run("budget --kit c --epsilon 100")
    alliance.start_study(8, name="second", privacy=HOSPITAL, **SHORT_ROUNDS)
    alliance.start_sites("--study second")
    assert alliance.processes["a"].wait(TIMEOUT_S) == 1
    assert "would exceed this hospital's limit" in alliance.log("a")
    [account] = alliance.run("budget --kit a")
    assert {study["study"]: study["uploads"] for study in account["studies"]} == {"test": 2, "second": 0}


def test_a_restored_kit_does_not_take_its_spending_from_a_node_that_is_behind(alliance):
    kit, old_copy, processes = alliance.folder / "a", alliance.folder / "old-copy", alliance.processes
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(4, rounds=3, privacy=HOSPITAL | {"uploads": 2}, **SHORT_ROUNDS)
    alliance.operate("study pause --at-version 2")
    alliance.run("approve charter.json --kit a")
    shutil.copytree(kit, old_copy)
    alliance.attempt("audit export --kit operator --replica 1", check=True)
    processes["node-1"].send_signal(signal.SIGSTOP)
    alliance.start_sites()
    alliance.wait_for_version(2)
    for name in ("a", "node-2", "node-3"):
        processes[name].kill()
        processes[name].wait()
    for lost in (kit, alliance.folder / "a.state"):
        shutil.rmtree(lost)
    old_copy.rename(kit)

    processes["node-1"].send_signal(signal.SIGCONT)
    alliance.start_sites(sites=["a"])
    # The agent asks the lone node for its log meanwhile.
    alone = alliance.attempt("audit export --unsigned --kit a --timeout 10s")
    alliance.start_node(2)
    alliance.start_node(3)
    alliance.operate("study resume")
    alliance.wait_for_version(3)
    assert alliance.log("a").count("in 1 of 2 uploads") == 1, "the site spent its budget a second time"
    assert alone.returncode != 0
