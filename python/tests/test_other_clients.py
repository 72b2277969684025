"""Clients written for Flower's `ClientApp` and for NVIDIA FLARE, run unchanged with the real packages."""

import textwrap
from pathlib import Path

import numpy as np
import pytest
import torch

import wardround
from agent import Agent
from alliance import SMALLEST_STUDY
from clients.ward_app import task

CLIENTS = Path(__file__).with_name("clients")
SETTINGS = {"lr": 0.05, "batch-size": 32}

FLOWER = [
    "-m",
    "wardround.flower",
    "--samples",
    "96",
    "--node-config",
    "partition-id={site} num-partitions=3",
]
FLARE = ["-m", "wardround.flare", "--samples", "96", "--site-name", "site-{site}"]
FLARE_SCRIPT = [str(CLIENTS / "flare_client.py"), "--batch_size", "32"]
COMMANDS = {
    "message api": [*FLOWER, str(CLIENTS)],
    "app with client_fn": [*FLOWER, "ward_app.client_fn_app:app"],
    "client_fn": [*FLOWER, "ward_app.client_fn_app:client_fn"],
    "flare": [*FLARE, *FLARE_SCRIPT],
}


@pytest.fixture
def first(tmp_path) -> Path:
    torch.manual_seed(0)
    wardround.save_model(task.Net().state_dict(), tmp_path / "net.safetensors")
    return tmp_path / "net.safetensors"


def trained(weights: wardround.Weights, site: int) -> tuple[float, wardround.Weights]:
    """The loss before one round at one site, and the weights after it, with no framework involved."""
    net, loader = task.Net(), task.load_data(site, SETTINGS["batch-size"])
    net.load_state_dict(wardround.to_state_dict(weights))
    loss, _ = task.score(net, loader)
    task.train(net, loader, task.make_optimizer(net, SETTINGS["lr"]))
    return loss, {name: tensor.numpy() for name, tensor in net.state_dict().items()}


def two_rounds(python: str, command: list[str], model: Path) -> list[tuple[dict, np.ndarray]]:
    """Site 1's evaluations and updates, when it is given the same model twice."""
    with Agent([python, *(word.replace("{site}", "1") for word in command)]) as agent:
        rounds = []
        for version in range(2):
            agent.give(model, SETTINGS, version=version)
            rounds.append((agent.receive(), agent.update()))
        agent.finish()
    return rounds


@pytest.mark.parametrize("kind", COMMANDS)
def test_each_round_gives_the_update_of_plain_training_whatever_came_before(
    kind, frameworks_python, first, monkeypatch
):
    monkeypatch.chdir(CLIENTS)
    old = wardround.load_model(first)
    loss, new = trained(old, site=1)
    expected = np.concatenate([np.ravel(new[name] - old[name]) for name in sorted(old)])
    for evaluation, update in two_rounds(frameworks_python, COMMANDS[kind], first):
        assert (evaluation["loss"], evaluation["records"]) == (pytest.approx(loss), task.RECORDS)
        np.testing.assert_allclose(update, expected, atol=1e-6)


@pytest.mark.parametrize("kind", COMMANDS)
def test_only_the_metrics_that_the_study_names_are_passed_on(kind, frameworks_python, first, monkeypatch):
    monkeypatch.chdir(CLIENTS)
    net = task.Net()
    net.load_state_dict(wardround.to_state_dict(wardround.load_model(first)))
    _, accuracy = task.score(net, task.load_data(1, SETTINGS["batch-size"]))
    name = "eval_acc" if kind == "message api" else "accuracy"
    with Agent([frameworks_python, *(word.replace("{site}", "1") for word in COMMANDS[kind])]) as agent:
        agent.give(first, SETTINGS, metrics={name: "mean"})
        _, metric, _ = agent.receive(), agent.receive(), agent.update()
        agent.finish()
    expected = {"value": pytest.approx(accuracy), "records": task.RECORDS}
    assert (metric["name"], metric["measurement"]) == (name, expected)


def test_a_flare_script_that_is_launched_once_keeps_its_momentum(frameworks_python, first):
    (_, one), (_, two) = two_rounds(frameworks_python, [*FLARE, "--launch-once", *FLARE_SCRIPT], first)
    assert np.abs(one - two).max() > 0.01


@pytest.mark.parametrize("kind", ["message api", "flare"])
def test_a_study_on_real_nodes_gives_the_model_of_plain_federated_averaging(kind, frameworks_python, first):
    study = SMALLEST_STUDY | {"model": first, "rounds": 3, "max_abs_update": 10.0, "clip_norm": "none"}
    study |= {"exact_metrics": True}
    result = wardround.simulate([frameworks_python, *COMMANDS[kind]], study | {"settings": SETTINGS})
    weights = wardround.load_model(first)
    for row in result.history:
        losses, sites = zip(*(trained(weights, site) for site in range(3)), strict=True)
        assert row["loss"] == pytest.approx(np.mean(losses), abs=2e-3)
        weights = {name: np.asarray(np.mean([site[name] for site in sites], axis=0)) for name in weights}
    assert len(result.history) == 3 and result.history[-1]["loss"] < result.history[0]["loss"]
    for name, expected in weights.items():
        np.testing.assert_allclose(result.model[name], expected, atol=2e-3, err_msg=name)


FLOWER_APP = """
import wardround.flower
from flwr.app import Array, ArrayRecord, Error, Message, RecordDict
from flwr.client import Client, NumPyClient
from flwr.client.mod import secaggplus_mod
from flwr.clientapp import ClientApp
from flwr.clientapp.mod import fixedclipping_mod
from flwr.serverapp import ServerApp

def training(function, **options):
    app = ClientApp(**options)
    app.train()(lambda message, context: Message(function(message.content, context), reply_to=message))
    return app
"""


def flower_site(client: str, python: str) -> Agent:
    return Agent.running(f"{FLOWER_APP}\nwardround.flower.run({client}, samples=1)", python)


def test_a_flower_app_may_use_lists_and_its_state_may_be_forgotten(frameworks_python, model):
    script = """
        def step(content, context):
            assert not context.state and content["config"]["server-round"] == 4
            context.state["kept"] = content["arrays"]
            w, b = content["arrays"].to_numpy_ndarrays()
            return RecordDict({"weights": ArrayRecord([w + content["config"]["steps.w"], b + 2])})
        wardround.flower.run(training(step), samples=1, state="forget")
    """
    with Agent.running(FLOWER_APP + textwrap.dedent(script), frameworks_python) as agent:
        for _ in range(2):
            agent.give(model, {"steps": {"w": 1}})
            assert agent.update().tolist() == [2, 1, 1, 1, 1]
        agent.finish()


def test_a_flower_apps_mods_and_lifespan_run(frameworks_python, model, capfd):
    script = """
        from flwr.clientapp.mod import LocalDpMod
        def step(*_):
            new = {"w": Array(np.full((2, 2), 9.0)), "b": Array(np.zeros(1))}
            return RecordDict({"arrays": ArrayRecord(new)})
        app = training(step, mods=[LocalDpMod(clipping_norm=1, sensitivity=0, epsilon=1, delta=0.1)])
        @app.lifespan()
        def lifespan(_):
            print("entered")
            yield
        wardround.flower.run(app, samples=1)
    """
    with Agent.running(FLOWER_APP + textwrap.dedent(script), frameworks_python) as agent:
        agent.give(model)
        assert agent.update().tolist() == pytest.approx([0, 0.5, 0.5, 0.5, 0.5])
        agent.finish()
    assert "entered" in capfd.readouterr().out


@pytest.mark.parametrize(
    ("client", "advice"),
    [
        ("ServerApp()", "choose the strategy with [optimizer]"),
        ("ClientApp()", "no plain @app.train()"),
        ("training(None, mods=[secaggplus_mod])", "masks every update itself"),
        (
            "(app := ClientApp(), app.train(mods=[print, fixedclipping_mod])(print))[0]",
            "no server adds noise",
        ),
    ],
)
def test_a_flower_app_that_cannot_work_is_refused_at_the_start(client, advice, frameworks_python, capfd):
    with flower_site(client, frameworks_python) as agent:
        assert agent.process.wait(300) == 1
    assert advice in capfd.readouterr().err


@pytest.mark.parametrize(
    ("client", "advice"),
    [
        ("training(lambda content, _: content['config']['lr'])", "add it to [settings]"),
        ("training(lambda *_: RecordDict())", "exactly one ArrayRecord"),
        ("training(lambda *_: Error(1, 'no records'))", "with an error: no records"),
        ("lambda context: NumPyClient().to_client()", "does not implement `fit`"),
        ("Client", "pass a client_fn"),
    ],
)
def test_a_flower_reply_that_cannot_be_used_is_explained(client, advice, frameworks_python, model):
    with flower_site(client, frameworks_python) as agent:
        agent.give(model)
        assert advice in agent.receive()["message"]


def test_a_flower_metric_that_is_a_list_is_not_averaged_into_one_number(frameworks_python, model, capfd):
    script = """
        from flwr.app import MetricRecord
        figures = MetricRecord({"num-examples": 90, "recall": [0.9, 0.7], "single": [0.5]})
        app = training(lambda content, _: RecordDict({"w": content["arrays"], "m": figures}))
        wardround.flower.run(app, samples=90)
    """
    with Agent.running(FLOWER_APP + textwrap.dedent(script), frameworks_python) as agent:
        agent.give(model, metrics={"train_recall": "mean", "train_single": "mean"})
        metric = agent.receive()
        expected = {"value": 0.5, "records": 90}
        assert (metric["name"], metric["measurement"]) == ("train_single", expected)
        agent.update()
        agent.finish()
    assert "`train_recall`, which is a list" in capfd.readouterr().err


def flare_site(body: str, python: str, folder: Path, *options: str) -> Agent:
    (folder / "client.py").write_text(f"import nvflare.client as flare\n{textwrap.dedent(body)}")
    return Agent([python, "-m", "wardround.flare", "--samples", "1", *options, str(folder / "client.py")])


def test_a_flare_script_may_use_numpy_send_differences_and_loop_for_ever(frameworks_python, model, tmp_path):
    body = """
        flare.init()
        while True:
            received = flare.receive()
            assert flare.is_train() and flare.get_job_id() == "sepsis" and received.current_round == 3
            received.params["w"].fill(received.meta["step"])
            flare.send(flare.FLModel(params={"w": received.params["w"]}, params_type="DIFF"))
    """
    with flare_site(body, frameworks_python, tmp_path) as agent:
        for step in (0.25, 0.5):
            agent.give(model, {"step": step})
            assert agent.update().tolist() == [0, step, step, step, step]
        agent.finish()


@pytest.mark.parametrize(
    ("body", "advice"),
    [
        ("flare.init(rank=1)", "only one process"),
        ("flare.init(); flare.receive()", "without calling flare.send()"),
        ("flare.init(); flare.receive(); flare.send(flare.FLModel(metrics={}))", "needs params"),
        ("flare.init(); m = flare.receive(); m.optimizer_params = {}; flare.send(m)", "optimizer_params"),
    ],
)
def test_what_flare_offers_and_wardround_does_not_is_explained(
    body, advice, frameworks_python, model, tmp_path
):
    with flare_site(body, frameworks_python, tmp_path) as agent:
        agent.give(model)
        assert advice in agent.receive()["message"]


def test_each_round_of_a_flare_script_has_a_new_process_and_none_starts_after_the_last(
    frameworks_python, model, tmp_path
):
    body = f"""
        import multiprocessing, os, numpy as np
        multiprocessing.set_start_method("spawn")
        assert not hasattr(np, "kept")
        np.kept = flare.init()
        assert flare.system_info()["site_name"] == "mercy"
        print("loaded", file=open("{tmp_path}/notes", "a"), flush=True)
        evaluate = flare.evaluate(lambda model=None: 0.5)
        train = flare.train(lambda model=None: flare.FLModel(params={{"b": model.params["b"] + 1}}))
        while flare.is_running():
            assert flare.system_info()["job_id"] == "sepsis"
            evaluate()
            train()
        print("trained", file=open("{tmp_path}/notes", "a"), flush=True)
    """
    with flare_site(body, frameworks_python, tmp_path) as agent:
        agent.stream.peek()
        assert (tmp_path / "notes").read_text().split() == ["loaded"]
        for number in range(3):
            agent.give(model)
            assert agent.update().tolist() == [1, 0, 0, 0, 0]
            assert (tmp_path / "notes").read_text().count("loaded") > number
        assert agent.receive()["kind"] == "ready"
        assert (tmp_path / "notes").read_text().split() == ["loaded", "trained"] * 3
        agent.send("finish")
        assert agent.process.wait(300) == 0
    assert (tmp_path / "notes").read_text().split() == ["loaded", "trained"] * 3


@pytest.mark.parametrize("setting", [[1.0, 2.5], [1, 2.5], [[1], [2]]])
def test_a_list_among_the_settings_does_not_stop_a_flower_client(frameworks_python, model, setting):
    script = """
        import flwr.client, flwr.common, wardround.flower
        class Client(flwr.client.NumPyClient):
            def fit(self, parameters, config):
                return [it + config["step"] for it in parameters], 1, {}
        def client_fn(context: flwr.common.Context):
            assert len(context.run_config["weights"]) == 2
            return Client().to_client()
        wardround.flower.run(client_fn, samples=1)
    """
    with Agent.running(script, frameworks_python) as agent:
        agent.give(model, {"weights": setting, "step": 1})
        assert agent.update().tolist() == [1] * 5


@pytest.mark.parametrize("client", ["lambda: Client()", "client_fn"])
@pytest.mark.parametrize("evaluates", [True, False])
def test_a_metric_of_training_does_not_stand_in_for_an_evaluation(
    frameworks_python, model, client, evaluates
):
    script = f"""
        import flwr.client, flwr.common, wardround.flower
        class Client(flwr.client.NumPyClient):
            def {"evaluate" if evaluates else "unused"}(self, parameters, config):
                return 0.0, 0, dict()
            def fit(self, parameters, config):
                return parameters, 100, dict(accuracy=0.95)
        def client_fn(context: flwr.common.Context):
            return Client().to_client()
        wardround.flower.run({client}, samples=100)
    """
    with Agent.running(script, frameworks_python) as agent:
        agent.give(model, metrics={"accuracy": "mean"})
        agent.update()
        agent.give(model, metrics={"accuracy": "mean", "train_accuracy": "mean"})
        assert agent.receive()["name"] == "train_accuracy"
        agent.update()
