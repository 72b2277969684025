"""A restart, a repeated round and going back leave a client's result as it was, or the client is refused."""

import json
import textwrap

import pytest

from agent import Agent
from alliance import command
from cluster import wait_for
from test_framework_facts import NOTE, desk, flower_site, loop, notes, play, site  # noqa: F401
from test_other_clients import FLOWER_APP

HALVING = loop("rate = 8", "rate /= 2; note(rate); model.params['b'] += rate")
KEEP = "samples=90, state='keep'"


def refusal(agent, model, *settings, **task) -> str:
    agent.give(model, *settings, **task)
    message = agent.receive()
    assert message["kind"] == "exception", message
    return message["message"]


def step(agent, model, **task) -> float:
    agent.give(model, **task)
    return agent.update()[0]


def test_a_restarted_flare_script_is_refused_only_if_the_site_has_been_counted(frameworks_python, model):
    with site(HALVING, frameworks_python, "--launch-once") as agent:
        message = refusal(agent, model, version=2, last_counted=2)
    assert "restarted since version 2" in message and "--restartable" in message
    with site(HALVING, frameworks_python, "--launch-once") as agent:
        assert step(agent, model, version=2, last_counted=None) == 4


def test_a_restartable_script_goes_on_with_its_schedule_after_a_restart(frameworks_python, model):
    for versions in (0, 1), (2,):
        script = loop("", "note(4 / 2**model.current_round)")
        with site(script, frameworks_python, "--launch-once", "--restartable") as agent:
            play(agent, model, versions)
    assert notes() == [4, 2, 1]


def test_a_flare_script_trains_once_from_a_model_and_cannot_go_back_further(frameworks_python, model):
    with site(HALVING, frameworks_python, "--launch-once") as agent:
        play(agent, model, versions=[0] * 6 + [1])
        assert step(agent, model, version=3, returns=[[3, 1]]) == 2
        assert step(agent, model, version=4, returns=[[3, 1]]) == 1
        message = refusal(agent, model, version=6, returns=[[3, 1], [6, 1]])
    assert "has gone back" in message and "--restartable" in message
    assert notes() == [4, 2, 1]


def test_a_flare_script_does_not_train_again_under_other_settings(frameworks_python, model):
    with site(HALVING, frameworks_python, "--launch-once") as agent:
        play(agent, model, versions=[0])
        assert "under other settings" in refusal(agent, model, {"epochs": 2}, version=0)


def test_flowers_state_outlasts_a_restart_and_goes_back_with_the_study(frameworks_python, model):
    with flower_site(frameworks_python, KEEP) as agent:
        assert [step(agent, model, version=it) for it in (0, 1, 2)] == [1, 2, 3]
    with flower_site(frameworks_python, KEEP) as agent:
        assert [step(agent, model, version=it) for it in (2, 3)] == [3, 4]
        assert step(agent, model, version=5, last_counted=4, returns=[[5, 1]]) == 2
        assert step(agent, model, version=8, last_counted=6, returns=[[5, 1]]) == 3
        # The study is run again under its name, and the site misses the first round.
        assert step(agent, model, version=1, last_counted=None) == 1
        assert step(agent, model, version=4, last_counted=2) == 2


@pytest.mark.parametrize("harm", ["lost", "damaged"])
def test_flowers_lost_state_is_refused_until_it_is_given_up(frameworks_python, model, tmp_path, harm):
    file = tmp_path / "wardround-flower/sepsis@mercy/state-2"
    with flower_site(frameworks_python, KEEP) as agent:
        assert [step(agent, model, version=it) for it in (0, 1)] == [1, 2]
        file.unlink() if harm == "lost" else file.write_bytes(file.read_bytes()[:-1])
        assert f"touch {file.with_name('given-up-2')}" in refusal(agent, model, version=2)
    file.with_name("given-up-2").touch()
    with flower_site(frameworks_python, KEEP) as agent:
        assert [step(agent, model, version=it) for it in (2, 3)] == [1, 2]


def test_sites_without_names_share_no_state(frameworks_python, capfd):
    script = FLOWER_APP + f"wardround.flower.run(training(None), {KEEP})"
    with Agent(["env", "-u", "WARDROUND_SITE", frameworks_python, "-c", script]) as agent:
        assert agent.process.wait(300) == 1
    assert "its own --state-folder" in capfd.readouterr().err


def test_a_full_disk_empties_old_states_but_not_the_one_in_use(frameworks_python, model):
    no_room = (
        "__import__('unittest.mock').mock.patch('shutil.disk_usage', **{'return_value.free': 0}).start()"
    )
    with flower_site(frameworks_python, f"samples={no_room} and 90, state='keep'") as agent:
        assert [step(agent, model, version=it) for it in (0, 1, 2, 2, 3)] == [1, 2, 3, 3, 4]
        assert "state-1" in refusal(agent, model, version=5, last_counted=4, returns=[[5, 1]])


FLOWER = """
    import numpy as np
    from flwr.app import ConfigRecord
    def step(content, context):
        own = context.state.setdefault("schedule", ConfigRecord({"steps": 0}))
        own["steps"] += 1
        note([content["config"]["server-round"], own["steps"]])
        [old] = content["arrays"].to_numpy_ndarrays()
        return RecordDict({"w": ArrayRecord([old + 1e-3 * np.random.randn(*old.shape)])})
    wardround.flower.run(training(step), samples=100, state="keep", state_folder="out/kept")
"""


def test_real_agents_tell_restarted_clients_where_the_study_stands(scripted, frameworks_python):
    def start(name, trainer):
        words = f"site --kit {name} --state {name}.state -- {frameworks_python} {trainer} out/{name}"
        scripted.start(name, command(words))

    scripted.open()
    (scripted.folder / "out").mkdir()
    scripted.write("flower.py", NOTE + FLOWER_APP + textwrap.dedent(FLOWER))
    scripted.write("client.py", loop("", "model.params['w'] += 1e-3 * np.random.randn(1000)"))
    flare = "-m wardround.flare --samples 100 --launch-once"
    assert scripted.sign()
    scripted.approve(*scripted.sites)
    scripted.operate("study start study.toml --charter charter.json")
    goal = scripted.allow(2)
    start("s0", "flower.py")
    start("s1", f"{flare} client.py")
    scripted.start_agents("s2")
    scripted.wait_for_version(goal)
    scripted.end("s0", "s1")
    start("s0", "flower.py")
    start("s1", f"{flare} client.py")
    goal = scripted.allow(1)
    wait_for(lambda: "restarted since version 2" in scripted.log("s1"), "the refusal")
    scripted.end("s1")
    start("s1", f"{flare} --restartable client.py")
    scripted.wait_for_version(goal)
    scripted.run(
        "study sign-restore charter.json --root root --out back.json --from-version 1 --at-version 3"
    )
    scripted.operate("study restore back.json")
    scripted.advance(1)
    seen = map(json.loads, (scripted.folder / "out/s0").read_text().splitlines())
    assert sorted(set(map(tuple, seen))) == [(1, 1), (2, 2), (3, 3), (5, 2)]
