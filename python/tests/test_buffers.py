"""Tensors that are not trained: no server optimizer steps them, and they may hold infinite constants."""

import json
import re
import subprocess
import sys

import numpy as np
import pytest
import torch
from torch import nn

import buffers_site
import wardround
from alliance import SMALLEST_STUDY
from scripted import SMALL_STEPS, error

pytestmark = pytest.mark.filterwarnings("ignore:.*torch.ao.quantization is deprecated")

SITE = buffers_site.__file__
STUDY = SMALLEST_STUDY | {"rounds": 2, "blur": ["*"], "max_abs_update": 10}


def last_version(folder, command, **keys):
    return wardround.simulate(command, STUDY | keys, dir=folder / "trial", quiet=True).model


def refusal(folder, **keys) -> str:
    with pytest.raises(wardround.SimulationError) as caught:
        last_version(folder, ["false"], **keys)
    return str(caught.value)


def suggested(key: str, message: str) -> list[str]:
    return json.loads(re.findall(rf"`{key} = (\[.*?])`", message)[-1])


def notes(path) -> dict[str, list[str]]:
    file = path.read_bytes()
    metadata = json.loads(file[8 : 8 + int.from_bytes(file[:8], "little")])["__metadata__"]
    return {key: json.loads(metadata.get(f"wardround.{key}", "[]")) for key in ("parameters", "buffers")}


def test_save_model_notes_what_the_network_holds_whatever_the_names_are(tmp_path):
    net = nn.Module()
    net.running_total, net.codebook = nn.Parameter(torch.ones(3)), nn.Parameter(torch.ones(3), False)
    net.register_buffer("weight", torch.ones(3, 3))
    for given in net, net.state_dict():
        wardround.save_model(given, tmp_path / "model")
        assert notes(tmp_path / "model") == {"parameters": ["running_total"], "buffers": ["weight"]}
    wardround.save_model({name: it.clone() for name, it in net.state_dict().items()}, tmp_path / "model")
    assert notes(tmp_path / "model") == {"parameters": [], "buffers": []}


def test_the_vectors_of_spectral_normalization_keep_their_length_under_fedadam(tmp_path):
    command = [sys.executable, SITE, "spectral", "by_the_guide"]
    keys = {"model": buffers_site.spectral(), "optimizer": {"name": "FedAdam"}, "rounds": 6}
    last = last_version(tmp_path, command, **keys)
    lengths = [np.linalg.norm(last[name]) for name in ("0.weight_u", "0.weight_v")]
    assert lengths == pytest.approx([1, 1], abs=0.02)


def test_a_copy_of_that_network_is_refused_with_the_line_that_names_its_buffers(tmp_path):
    copy = {name: it.numpy() for name, it in buffers_site.spectral().state_dict().items()}
    message = refusal(tmp_path, model=copy, optimizer={"name": "FedAvgM"})
    assert suggested("buffers", message) == ["0.weight_u", "0.weight_v"]


def test_a_declared_buffer_gets_the_plain_mean_and_the_rest_the_optimizers_step(scripted):
    scripted.open(f'{SMALL_STEPS}\nnew["head.weight"] = 0.1 * draw((30, 30), task.version, site)')
    first = {"w": np.zeros(1000, np.float32), "head.weight": np.zeros((30, 30), np.float32)}
    for optimizer in {"name": "FedYogi"}, {"learning_rate": 0.5}, {"warmup_rounds": 2}:
        assert not scripted.sign(first, optimizer=optimizer)
    scripted.play(2, first, optimizer={"name": "FedAvgM", "momentum": 0.5}, buffers=["head.*"])
    mean = np.mean([scripted.noted("new", 1, site)["head.weight"] for site in range(3)], 0)
    assert error(scripted.model(2)["head.weight"], mean) < 1e-3
    assert error(scripted.step(2), scripted.mean_update(2) + 0.5 * scripted.mean_update(1)) < 1e-3


@pytest.mark.parametrize(
    ("network", "loop"),
    [
        ("Unusual", "by_the_guide"),
        ("masked", "as_flower"),
        ("Unusual", "as_flare"),
        ("Unusual", "as_flare_with_differences"),
    ],
)
def test_an_infinite_constant_works_once_it_is_frozen_as_signing_says(tmp_path, request, network, loop):
    net, command = getattr(buffers_site, network)(), [sys.executable, SITE, network, loop]
    if "flare" in loop:
        python = request.getfixturevalue("frameworks_python")
        command[:1] = [python, "-m", "wardround.flare", "--samples", "10", "--launch-once"]
    first = net.weight.detach().clone()
    frozen = suggested("frozen", refusal(tmp_path / "unsaid", model=net))
    net.load_state_dict(wardround.to_state_dict(last_version(tmp_path, command, model=net, frozen=frozen)))
    assert torch.equal(net.mask, buffers_site.Unusual().mask) and not torch.equal(net.weight, first)


@pytest.mark.parametrize("loop", ["by_the_guide", "as_flower"])
def test_observers_that_start_at_infinity_work_at_each_site_as_signing_says(tmp_path, loop):
    net = buffers_site.observed()
    local = suggested("local", refusal(tmp_path / "unsaid", model=net))
    last = last_version(tmp_path, [sys.executable, SITE, "observed", loop], model=net, local=local)
    assert not np.array_equal(last["1.weight"], net[1].weight.detach())
    own = wardround.load_model(next(tmp_path.glob("trial/**/local-2.safetensors")))
    assert own and all(np.isfinite(it).all() for it in own.values())


def test_observers_that_have_seen_one_batch_are_averaged(tmp_path):
    net = buffers_site.observed()
    net(torch.randn(32, 6) / 100)
    keys = {"optimizer": {"name": "FedAdam"}, "max_abs_update": {"default": 10, "*.zero_point": 255}}
    last = last_version(tmp_path, [sys.executable, SITE, "observed", "by_the_guide"], model=net, **keys)
    # Ten batches each move the range a hundredth of the way to their own, which is about 2.7.
    assert last["0.activation_post_process.activation_post_process.max_val"] == pytest.approx(0.28, abs=0.1)


def test_a_site_that_changes_an_infinite_constant_is_told(tmp_path):
    wardround.write_study(STUDY | {"model": buffers_site.masked(), "frozen": ["mask"]}, tmp_path)
    script = """if True:
        import wardround
        for task in wardround.connect(samples=1):
            task.submit(task.weights | {"mask": -task.weights["mask"]})
    """
    run = subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True)
    assert "freezes `mask`, which changed" in run.stderr
