"""Real models on a real cluster: LoRA with a frozen base, tensors that stay at a site, and a ResNet."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import torch

import resnet_site
import study
import wardround
from agent import ROOT
from alliance import SITES, SMALLEST_STUDY, command
from cluster import TIMEOUT_S, wait_for
from middleboxes import Firewall

LORA = ROOT / "examples/lora"

# Site n moves `w` and its own `own` by (n + 1) / 8. It notes what it was given, and stalls on version 2 while
# there is a file `hold`.
LOCAL_TRAINER = """
import os, sys, time, wardround
site = int(sys.argv[1])
for task in wardround.connect(samples=1):
    assert task.frozen == {"base"} and (task.weights["base"] == 7).all()
    with open(f"seen-{site}", "a") as seen:
        print(task.version, task.weights["own"][0], file=seen)
    while task.version == 2 and os.path.exists("hold"):
        time.sleep(0.05)
    task.submit({name: task.weights[name] + (site + 1) / 8 for name in ("w", "own")})
"""


@pytest.fixture(autouse=True)
def desk(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run(*words, status=0) -> str:
    result = subprocess.run(words, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == status, result.stdout + result.stderr
    return result.stdout + result.stderr


def write_three_kinds(**changes) -> None:
    """The three bytes of `base` leave the tensors after it unaligned."""
    first = {"w": np.zeros(4, np.float32), "own": np.ones(2, np.float32), "base": np.full(3, 7, np.uint8)}
    wardround.save_model(first, "first.safetensors")
    study.write(Path(), SMALLEST_STUDY | {"frozen": ["base"], "local": ["own"]} | changes)
    Path("train.py").write_text(LOCAL_TRAINER)


def start_study(alliance) -> str:
    """Returns what a hospital is asked to approve."""
    alliance.start_nodes()
    alliance.enrol()
    alliance.run("study sign study.toml --root root --out charter.json")
    alliance.operate("study start study.toml --charter charter.json")
    for site in SITES:
        terms = alliance.attempt(f"approve charter.json --kit {site}", check=True).stdout
    return terms


def start_site(alliance, number: int, script="train.py", **environment: str) -> subprocess.Popen:
    site = SITES[number]
    line = f"site --kit {site} --state {site}.state -- {sys.executable} {script} {number}"
    return alliance.start(site, command(line), **environment)


def test_the_lora_example_learns_and_sends_about_its_adapter_each_round(alliance):
    """Run it with `-s` to see the bytes, which are counted on the wire."""
    run(sys.executable, LORA / "network.py")
    Path("study.toml").write_text((LORA / "study.toml").read_text())
    assert "Only tensors with these names are averaged, where * is any text: *lora_*" in start_study(alliance)
    with Firewall() as firewall:
        sites = [start_site(alliance, n, LORA / "train.py", WARDROUND_PROXY=firewall.url) for n in range(3)]
        assert [site.wait(TIMEOUT_S) for site in sites] == [0, 0, 0], alliance.log("a")
        wait_for(lambda: firewall.open_connections == 0, "the connections to close")

    rounds = alliance.operate("model get --out last.safetensors")["version"]
    first, last = wardround.load_model("first.safetensors"), wardround.load_model("last.safetensors")
    assert list(first) == list(last)
    assert all(np.array_equal(first[name], last[name]) != ("lora_" in name) for name in first)
    aurocs = [line["metrics"]["auroc_millionths"] / 1e6 for line in alliance.audit("saved")]
    assert aurocs[0] < 0.6 and aurocs[-1] > 0.85, aurocs

    whole = Path("first.safetensors").stat().st_size
    adapter = sum(array.nbytes for name, array in first.items() if "lora_" in name)
    up = firewall.bytes_sent / 3 / rounds
    down = (firewall.bytes_received / 3 - whole) / (rounds - 1)
    print(f"model {whole}, adapter {adapter}, up {up:.0f}, down after round 1 {down:.0f}, AUROC {aurocs}")
    words, proof = alliance.operate("status")["encoding"]["upload"]["bytes"], 170_000
    assert adapter < words < up < 2.3 * adapter + proof and adapter < down < 1.2 * adapter


def test_local_tensors_stay_at_their_site_and_survive_its_reboot(alliance):
    write_three_kinds(rounds=4)
    assert "trains its own copy of the tensors with these names" in start_study(alliance)
    doctor = f"doctor --kit a --study-file study.toml -- {sys.executable} train.py 3"
    assert "moves a weight by up to 0.500" in alliance.attempt(doctor).stdout
    Path("hold").touch()
    sites = [start_site(alliance, number) for number in range(3)]
    wait_for(lambda: Path("seen-1").exists() and "\n2 " in Path("seen-1").read_text(), "the third round")
    sites[1].kill()
    sites[1].wait()
    sites[1] = start_site(alliance, 1)
    Path("hold").unlink()
    assert [site.wait(TIMEOUT_S) for site in sites] == [0, 0, 0], alliance.log("b")

    for number, site in enumerate(SITES):
        step = (number + 1) / 8
        seen = set(Path(f"seen-{number}").read_text().splitlines())
        assert seen == {f"{version} {1 + version * step}" for version in range(4)}
        assert wardround.load_model(f"{site}.state/local-4.safetensors")["own"][0] == 1 + 4 * step
    alliance.operate("model get --out last.safetensors")
    last = safetensors.numpy.load_file("last.safetensors")
    np.testing.assert_allclose(last["w"], 1, rtol=1e-3)
    assert last["own"].tolist() == [1, 1] and last["base"].tolist() == [7, 7, 7]


def test_with_privacy_only_the_averaged_tensors_get_noise():
    privacy = {"unit": "hospital", "epsilon": 100, "delta": 1e-6, "clip": 1.0}
    write_three_kinds(expected_training_s=4, least_training_s=3, max_abs_update=100, privacy=privacy)
    run(*command(f"dev --study study.toml -- {sys.executable} train.py {{site}}"))
    assert json.loads(Path("trial/charter.json").read_text())["body"]["privacy"]["values"] == 4
    last = wardround.load_model("trial/test.safetensors")
    assert len(set(last["w"])) == 4 and last["own"].tolist() == [1, 1] and last["base"].tolist() == [7, 7, 7]
    assert wardround.load_model("trial/state-2/local-2.safetensors")["own"][0] == 1.75


def test_a_frozen_tensor_may_not_change_and_its_gradient_does_not_use_up_the_clip():
    privacy = {"unit": "patient", "epsilon": 1, "delta": 1e-6, "clip": 1.0}
    write_three_kinds(frozen=[], local=[], trainable=["w*"], max_samples=1, rounds=1, privacy=privacy)
    loop = "import wardround, numpy as np\nfor task in wardround.connect(samples=1): "
    changes = "task.submit({name: array + 1 for name, array in task.weights.items()})"
    assert "the study freezes `base`, `own`" in run(sys.executable, "-c", loop + changes, status=1)
    parts = "{'w': np.full(4, 0.25), 'own': np.full(2, 1e3)}"
    gradient = f"task.submit_gradients([0], lambda _: {parts}, seconds_each=60)"
    assert "the largest step is 0.25, in `w`" in run(sys.executable, "-c", loop + gradient)


def test_a_resnet_trains_as_under_plain_averaging_from_the_study_that_init_writes():
    run(*command("init"))
    torch.manual_seed(0)
    wardround.save_model(resnet_site.resnet().state_dict(), "first.safetensors")
    Path("study.toml").write_text(Path("study.toml").read_text().replace("rounds = 20", "rounds = 8"))
    run(*command(f"dev -- {sys.executable} {resnet_site.__file__} {{site}}"))

    history = list(map(json.loads, Path("trial/example.history.jsonl").read_text().splitlines()))
    assert [(row["round"], row["sites"], row["clipped_sites"]) for row in history] == [
        (round, 6, 0) for round in range(1, 9)
    ]
    samples = [len(resnet_site.records(site)[1]) for site in range(6)]
    for version in range(7):
        old, new = (wardround.load_model(f"given-{it}-0.safetensors") for it in (version, version + 1))
        trained = [wardround.load_model(f"trained-{version}-{site}.safetensors") for site in range(6)]
        for name in old:
            mean = np.average([weights[name] for weights in trained], axis=0, weights=samples)
            # The promise of 1e-3 excepts one step of the tensor's own number format.
            rounding = 1 if old[name].dtype == np.int64 else np.linalg.norm(np.spacing(new[name]))
            allowed = 1e-3 * np.linalg.norm(mean - old[name]) + rounding
            assert np.linalg.norm(new[name] - mean) <= allowed, (version, name)

    model = resnet_site.resnet().eval()
    model.load_state_dict(wardround.to_state_dict(wardround.load_model("trial/example.safetensors")))
    images, labels = resnet_site.records(2)
    assert (model(images).argmax(1) == labels).float().mean() > 0.9
