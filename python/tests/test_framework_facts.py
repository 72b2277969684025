"""A client gets the facts that its framework would give it, and trains as it would there, or is refused."""

import json
import textwrap
from pathlib import Path

import numpy as np
import pytest

import wardround
from agent import Agent
from alliance import SMALLEST_STUDY
from test_other_clients import FLOWER_APP, flare_site

NOTE = "import json, sys\nnote = lambda it: print(json.dumps(it), file=open(sys.argv[-1], 'a'), flush=True)\n"


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))


def notes() -> list:
    return [json.loads(line) for line in Path("notes").read_text().splitlines()]


def site(script: str, python: str, *options: str) -> Agent:
    Path("client.py").write_text(NOTE + textwrap.dedent(script))
    return Agent([python, "-m", "wardround.flare", "--samples", "9", *options, "client.py", "notes"])


def play(agent: Agent, model: Path, versions=(0, 1, 2)) -> None:
    for version in versions:
        agent.give(model, version=version, rounds=3)
        while (message := agent.receive())["kind"] == "evaluation":
            pass
        assert message["kind"] == "update", message


def loop(before: str, inside: str) -> str:
    return f"""
import itertools, random, types, numpy as np, nvflare.client as flare
{before}
flare.init()
while flare.is_running():
    model = flare.receive()
    {inside}
    flare.send(flare.FLModel(params=model.params))
"""


def trial(command: list[str], **keys) -> list:
    study = SMALLEST_STUDY | {"model": {"w": np.zeros(50, "f")}, "rounds": 2, "max_abs_update": 9} | keys
    wardround.simulate([*command, str(Path("notes").resolve())], study, dir="trial", quiet=True)
    return sorted(notes())


def test_in_a_trial_each_flare_site_has_the_name_and_the_folder_that_the_simulator_gives(frameworks_python):
    script = """
        import numpy as np, nvflare.client as flare
        flare.init()
        name = flare.system_info()["site_name"]
        while flare.is_running():
            model = flare.receive()
            with open("checkpoint", "a+") as file:
                print(name, file=file)
                file.seek(0)
                facts = [model.meta["site_name"], model.meta["job_id"], model.total_rounds]
                note([name, model.current_round, file.read().split(), *facts, open("records").read()])
            flare.send(flare.FLModel(params={"w": model.params["w"] + np.random.rand(50)}))
    """
    Path("client.py").write_text(NOTE + textwrap.dedent(script))
    Path("records").write_text("found")
    seen = trial([frameworks_python, "-m", "wardround.flare", "--samples", "9", "client.py"], name="s")
    names = ["site-1", "site-2", "site-3"]
    assert seen == [[it, step, [it] * (step + 1), it, "s", 2, "found"] for it in names for step in (0, 1)]


def test_in_a_trial_each_flower_site_has_its_own_node_and_partition(frameworks_python):
    script = """
        app = ClientApp()
        @app.train()
        def train(message, context):
            own, ids = context.node_config, [context.node_id, context.run_id]
            assert [message.metadata.dst_node_id, message.metadata.run_id] == ids
            note([own["partition-id"], own["num-partitions"], context.run_config, *ids])
            [old] = message.content["arrays"].to_numpy_ndarrays()
            return Message(RecordDict({"w": ArrayRecord([old + np.random.rand(50)])}), reply_to=message)
        wardround.flower.run(app, samples=9, run_config={"num-server-rounds": 100})
    """
    seen = trial(
        [frameworks_python, "-c", f"import numpy as np\n{NOTE}{FLOWER_APP}{textwrap.dedent(script)}"]
    )
    assert [it[:3] for it in seen] == [[it, 3, {"num-server-rounds": 2}] for it in (0, 0, 1, 1, 2, 2)]
    assert len({it[3] for it in seen}) == 3 and len({it[4] for it in seen} - {0}) == 1


def test_a_site_whose_launcher_has_dropped_its_name_gets_no_other_sites(frameworks_python, capfd):
    Path("client.py").write_text("import nvflare.client as flare; flare.init(); flare.get_site_name()")
    command = ["env", "-u", "WARDROUND_SITE", frameworks_python, "-m", "wardround.flare", "--samples=9"]
    with Agent([*command, "client.py"]) as agent:
        assert agent.process.wait(300) == 1
    assert "give --site-name" in capfd.readouterr().err


def test_a_fixed_seed_gives_other_batches_in_each_round_and_the_same_in_a_repeat(frameworks_python, model):
    before = """
import torch
random.seed(0), np.random.seed(0), torch.manual_seed(0)
own, twin, records = np.random.default_rng(0), np.random.default_rng(0), range(10**4)
split = np.random.rand()
loaders = [torch.utils.data.DataLoader(records, 4, True, generator=it) for it in (None, torch.Generator())]
"""
    draws = "random.random(), np.random.rand(), own.random(), *(str(next(iter(it))) for it in loaders)"
    with site(loop(before, f"note([split, twin.random(), {draws}])"), frameworks_python) as agent:
        play(agent, model, versions=(0, 1, 2, 1))
    split, twin, *others = zip(*notes(), strict=True)
    assert len(set(split)) == 1 and twin == others[2]
    assert [(len(set(it)), it[1] == it[3]) for it in others] == [(3, True)] * 5


BATCHES = (
    "class Batches:\n    def __init__(self): self.at = 0\n    def take(self): self.at = (self.at + 4) % 48"
)
SCHEDULE = "import torch\nsgd = torch.optim.SGD([torch.zeros(1)], 0.1)"
CARRIED = {
    "StepLR": (f"{SCHEDULE}\nsteps = torch.optim.lr_scheduler.StepLR(sgd, 1)", "steps.step()"),
    "`batches`": ("batches = itertools.cycle(range(48))", "next(batches)"),
    "`rate`": ("rate = 0.1", "rate *= 0.5"),
    "`late`": ("late = 0.1", "if model.current_round == 50: late = 0.01\n    print(late)"),
    "`options.rate`": ("options = types.SimpleNamespace(rate=0.1)", "options.rate = options.rate / 2"),
    "`group['lr']`": ("groups = [{'lr': 0.1}]", "for group in groups: group['lr'] /= 2"),
    "`step`": ("step = 0\ndef train():\n    global step\n    step += 1", "train()"),
    "`batches.at`": (f"{BATCHES}\nbatches = Batches()", "batches.take()"),
    "`order`": ("order = list(range(48))", "order.pop()"),
    "`split`": ("split = None", "split = split or random.random()"),
}


@pytest.mark.parametrize("name", CARRIED)
def test_a_loop_that_would_begin_anew_is_refused_before_the_first_round(frameworks_python, capfd, name):
    with site(loop(*CARRIED[name]), frameworks_python) as agent:
        assert agent.stream.read() == b""
        assert agent.process.wait(300) == 1
    log = capfd.readouterr().err
    assert f"{name} would begin anew" in log and "--launch-once" in log


@pytest.mark.parametrize(
    ("option", "rates"), [("--launch-once", [4, 2, 1]), ("--launch-each-round", [4, 4, 4])]
)
def test_it_runs_as_it_is_declared_to(frameworks_python, model, option, rates):
    with site(loop("rate = 8", "rate /= 2; note(rate)"), frameworks_python, option) as agent:
        play(agent, model)
    assert notes() == rates


def test_a_round_that_keeps_failing_or_has_other_settings_is_trained_again(frameworks_python, model):
    options = "--launch-once", "--restartable"
    with site(loop("rate = 8", "rate /= 2; note(rate)"), frameworks_python, *options) as agent:
        play(agent, model, versions=[0] * 5)
        agent.give(model, {"epochs": 2}, version=0, rounds=3)
        agent.update()
    assert notes() == [4, 2, 1]


def test_neither_a_repeated_round_nor_a_task_that_only_scores_moves_a_schedule(frameworks_python, model):
    with site(
        loop("rate = 8", "rate /= 2; note(rate); model.params['b'] += rate"),
        frameworks_python,
        "--launch-once",
    ) as agent:
        play(agent, model, versions=(0, 1))
        agent.give(model, version=1, rounds=3)
        assert agent.update()[0] == 2
        agent.give(model, version=0, scoring=True)
        assert not agent.update().any()
        play(agent, model, versions=[2])
    assert notes() == [4, 2, 1]


def test_a_loop_that_sets_its_variables_before_it_reads_them_is_not_refused(frameworks_python, model):
    before = "rate, total, index, log = 0.1, 0, 0, open('log', 'w')"
    inside = """rate = 1 - model.current_round / model.total_rounds; total = 0
    for index in range(2): total += rate * sum(index for index in [1])
    model.params["b"] += 1; note(round(total, 2))"""
    with site(loop(before, inside), frameworks_python) as agent:
        play(agent, model)
    assert notes() == [2, 1.33, 0.67]


HUGGING_FACE = """
import torch, transformers, nvflare.client.hf as flare
class Net(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.w, self.b = torch.nn.Parameter(torch.ones(2, 2)), torch.nn.Parameter(torch.ones(1))
    def forward(self, row):
        note([trainer.optimizer.param_groups[0]["lr"], row.tolist()])
        return {"loss": self.w.sum() + self.b.sum()}
options = transformers.TrainingArguments(
    "run", per_device_train_batch_size=4, learning_rate=0.012, report_to=[], use_cpu=True
)
trainer = transformers.Trainer(Net(), options, train_dataset=[{"row": it} for it in range(48)])
flare.patch(trainer, local_steps=4)
while flare.is_running():
    trainer.train()
"""
LIGHTNING = """
import torch, pytorch_lightning as pl, nvflare.client.lightning as flare
class Net(pl.LightningModule):
    def __init__(self):
        super().__init__()
        self.w, self.b = torch.nn.Parameter(torch.ones(2, 2)), torch.nn.Parameter(torch.ones(1))
    def training_step(self, batch, _):
        note(self.optimizers().param_groups[0]["lr"])
        return self.w.sum()
    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.1)
        return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)]
net = Net()
trainer = pl.Trainer(max_epochs=1, accelerator="cpu", logger=False, enable_checkpointing=False)
flare.patch(trainer)
while flare.is_running():
    flare.receive()
    trainer.fit(net, torch.utils.data.DataLoader([0]))
"""


@pytest.mark.parametrize("script", [HUGGING_FACE, LIGHTNING], ids=["Hugging Face", "Lightning"])
def test_a_wrapper_whose_schedule_would_restart_sends_no_update(frameworks_python, model, capfd, script):
    with site(script, frameworks_python) as agent:
        if script is LIGHTNING:
            agent.give(model)
            assert agent.receive()["kind"] == "exception"
        assert agent.stream.read() == b""
    assert "Add --launch-once" in capfd.readouterr().err


def test_the_hugging_face_trainer_has_one_schedule_and_sees_all_records(frameworks_python, model):
    with site(HUGGING_FACE, frameworks_python, "--launch-once") as agent:
        play(agent, model)
    rates, batches = zip(*notes(), strict=True)
    assert rates == pytest.approx(np.arange(12, 0, -1) / 1000)
    assert sorted(np.ravel(batches)) == list(range(48))


def test_so_lightning_has(frameworks_python, model):
    with site(LIGHTNING, frameworks_python, "--launch-once") as agent:
        play(agent, model)
    assert notes() == [0.1, 0.05, 0.025]


@pytest.mark.parametrize("kind", ["FULL", "DIFF"])
def test_a_script_for_keras_gets_and_gives_each_layers_list(frameworks_python, model, tmp_path, kind):
    first = {f"lstm_nvf_{index}": np.full(1, index, "f") for index in reversed(range(12))}
    wardround.save_model(first, model)
    body = f"""
        flare.init()
        [(layer, arrays)] = flare.receive().params.items()
        assert [int(it[0]) for it in arrays] == list(range(12))
        new = [it * {1 if kind == "DIFF" else 2} for it in arrays]
        flare.send(flare.FLModel(params={{layer: new, "dropout": []}}, params_type="{kind}"))
    """
    with flare_site(body, frameworks_python, tmp_path) as agent:
        agent.give(model)
        assert agent.update().tolist() == [first[name][0] for name in sorted(first)]


def flower_site(python: str, options: str) -> Agent:
    script = f"""
        from flwr.app import ConfigRecord, MetricRecord
        def step(content, context):
            own = context.state.setdefault("schedule", ConfigRecord({{"steps": 0}}))
            own["steps"] += 1
            new = ArrayRecord([it + own["steps"] for it in content["arrays"].to_numpy_ndarrays()])
            return RecordDict({{"w": new, "m": MetricRecord({{"num-examples": 90}})}})
        wardround.flower.run(training(step), {options})
    """
    return Agent.running(FLOWER_APP + textwrap.dedent(script), python)


@pytest.mark.parametrize(
    ("options", "advice"),
    [("samples=90", "`--state keep`"), ("samples=80, state='forget'", "Give --samples 90")],
)
def test_a_flower_app_that_would_lose_its_state_or_its_weight_sends_no_update(
    frameworks_python, model, options, advice
):
    with flower_site(frameworks_python, options) as agent:
        agent.give(model)
        assert advice in agent.receive()["message"]


def test_kept_state_moves_on_once_for_each_version(frameworks_python, model):
    with flower_site(frameworks_python, "samples=80, state='keep', any_count=True") as agent:
        for version, scoring, steps in (
            (0, False, 1),
            (0, False, 1),
            (0, True, 0),
            (1, False, 2),
            (2, False, 3),
        ):
            agent.give(model, version=version, scoring=scoring)
            assert agent.update()[0] == steps


def test_a_version_is_evaluated_under_the_number_of_the_round_that_made_it(frameworks_python, model):
    script = """
        import wardround.flower
        class Client:
            def evaluate(self, parameters, config):
                return config["server_round"], 9, {}
            def fit(self, parameters, config):
                return [it + config["server_round"] for it in parameters], 9, {}
        wardround.flower.run(Client, samples=9)
    """
    with Agent.running(script, frameworks_python) as agent:
        agent.give(model, version=3)
        assert (agent.receive()["loss"], agent.update()[0]) == (3, 4)
