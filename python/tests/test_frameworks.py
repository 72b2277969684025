"""PyTorch and Flower, the real packages, against a stand-in agent."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import torch

import network
import study
import torch_site
import wardround
import wardround.flower
from agent import ROOT, Agent

FLOWER_SITE = str(Path(__file__).with_name("flower_site.py"))
BACKWARDS = list("lkjihgfedcba")


def test_a_state_dict_goes_round_exactly(model):
    torch.manual_seed(0)
    first = torch_site.Awkward().state_dict()
    wardround.save_model(first, model)
    expected = torch_site.trained(first, site=1)
    steps = {
        name: (expected[name].double() - first[name].double()).detach().float() for name in sorted(first)
    }
    assert steps["norm.num_batches_tracked"] == 3 and not steps["frozen.weight"].any()
    assert all(steps[name].any() for name in ("narrow.weight", "brain.weight", "temperature"))
    with Agent([sys.executable, torch_site.__file__, "1"]) as agent:
        agent.give(model)
        assert agent.update().tolist() == torch.cat([step.flatten() for step in steps.values()]).tolist()
        agent.finish()


@pytest.mark.parametrize(
    ("save", "names", "told"),
    [
        (wardround.save_model, BACKWARDS, False),
        (safetensors.numpy.save_file, BACKWARDS, True),
        (safetensors.numpy.save_file, [f"arr_{index}" for index in range(12)], False),
    ],
    ids=["recorded in the file", "passed as names", "numbered"],
)
def test_a_flower_client_gets_its_parameters_in_order(model, frameworks_python, save, names, told):
    save({name: np.full(2, index, np.float32) for index, name in enumerate(names)}, model)
    with Agent([frameworks_python, FLOWER_SITE, *(names if told else [])]) as agent:
        agent.give(model, {"step": 0.25})
        evaluation = agent.receive()
        assert (evaluation["loss"], evaluation["records"]) == (0.5, 4)
        assert agent.update()[::2].tolist() == [names.index(name) for name in sorted(names)]
        agent.finish()


def test_an_unknown_order_is_refused_and_not_guessed(model, frameworks_python):
    safetensors.numpy.save_file({name: np.zeros(2, np.float32) for name in BACKWARDS}, model)
    with Agent([frameworks_python, FLOWER_SITE]) as agent:
        agent.give(model)
        assert "does not record the order" in agent.receive()["message"]


def test_a_flower_client_without_get_parameters_gives_no_first_model(frameworks_python, tmp_path):
    script = "import flwr.client, wardround.flower as f; f.save_model(flwr.client.NumPyClient(), 'first')"
    run = subprocess.run([frameworks_python, "-c", script], cwd=tmp_path, capture_output=True, text=True)
    assert run.returncode == 1
    assert "get_parameters() returned nothing" in run.stderr
    assert not (tmp_path / "first").exists()


def test_a_flower_client_with_only_fit_runs_and_a_long_list_is_refused(model, frameworks_python):
    script = """
        import flwr.client, wardround.flower
        class Client(flwr.client.NumPyClient):
            def fit(self, parameters, config):
                return parameters + parameters[: config["extra"]], 1, {}
        wardround.flower.run(Client, samples=1)
    """
    with Agent.running(script, frameworks_python) as agent:
        for extra, kind in ((0, "update"), (1, "wrong_shape")):
            agent.give(model, {"extra": extra})
            # It sends no evaluation. One on no records would leave the other sites' figures uncovered.
            assert agent.receive()["kind"] == kind
        agent.finish()


# A client as Flower's users write them, with its optimizer made once.
ADAM = """
import torch, wardround.flower

class Client:
    def __init__(self):
        self.net = torch.nn.Linear(4, 1, bias=False)
        self.optimizer = torch.optim.Adam(self.net.parameters(), lr=0.01)
        self.records = torch.randn(64, 4, generator=torch.Generator().manual_seed(1))

    def fit(self, parameters, config):
        self.net.load_state_dict({"weight": torch.from_numpy(parameters[0])})
        for _ in range(5):
            self.optimizer.zero_grad()
            (self.net(self.records) - 1).square().mean().backward()
            self.optimizer.step()
        return [self.net.weight.detach().numpy()], 64, {}

wardround.flower.run(Client, samples=64, evaluate=False)
"""


def updates_with_and_without_a_crafted_round(folder: Path, start, genuine, factor, settings=None):
    wardround.save_model(genuine, folder / "genuine.safetensors")
    wardround.save_model(
        {name: it * np.float32(factor) for name, it in genuine.items()}, folder / "crafted.safetensors"
    )
    updates = []
    for models in (["genuine"], ["crafted", "genuine"]):
        with start() as agent:
            for model in models:
                agent.give(folder / f"{model}.safetensors", settings)
                while (message := agent.receive())["kind"] == "evaluation":
                    pass
            updates.append(message["floats"])
    return updates


def test_a_crafted_round_does_not_silence_a_flower_client(tmp_path):
    """Adam's second moment overflows. If that is done to all sites but one, the sum is that site's."""
    genuine = {"0": np.full((1, 4), 0.5, np.float32)}
    clean, after = updates_with_and_without_a_crafted_round(
        tmp_path, lambda: Agent.running(ADAM), genuine, 1e25
    )
    assert np.array_equal(clean, after), f"{clean} became {after}"


def test_a_flower_client_that_would_live_across_rounds_is_refused():
    with pytest.raises(TypeError, match="builds a new client for each round"):
        wardround.flower.run(object(), samples=1)


@pytest.mark.parametrize("script", ["train_numpy.py", "train_torch.py"])
def test_a_crafted_round_does_not_steer_the_sepsis_trainers(tmp_path, script):
    clean, after = updates_with_and_without_a_crafted_round(
        tmp_path,
        lambda: Agent([sys.executable, str(ROOT / "examples/sepsis" / script)]),
        network.initial("small"),
        1e3,
        study.DEFAULT["settings"],
    )
    assert clean.any() and np.array_equal(clean, after)
