"""Confined trainers on a real GPU. `make gpu-test` runs these tests, which fail without one."""

import os
import subprocess

import numpy as np
import pytest

import study
import wardround
from alliance import SMALLEST_STUDY
from cluster import wait_for
from old_kernel import without
from test_hostile_trainers import AS_THE_SERVICE
from test_signed_code import Consortium

NETWORK = """
import torch
from torch import nn
def network():
    layers = [nn.Conv2d(3, 32, 3), nn.BatchNorm2d(32), nn.ReLU(), nn.Flatten(), nn.Linear(32 * 30 * 30, 64)]
    return nn.Sequential(*layers, nn.ReLU(), nn.Linear(64, 10))
"""
TRAINER = f"""{NETWORK}
import os, sys, wardround
site, work, workers = os.environ["WARDROUND_SITE"], os.environ["WORK"], int(sys.argv[1])
assert os.system(f"cat {{work}}/../{{site}}/policy.toml"), "the trainer is not confined"
model = trained = network().cuda()
if "RANK" in os.environ:
    torch.distributed.init_process_group("nccl")
    trained = nn.parallel.DistributedDataParallel(model)
torch.manual_seed(ord(site))
records = torch.utils.data.TensorDataset(torch.randn(256, 3, 32, 32), torch.randint(10, [256]))
for task in wardround.connect(samples=len(records), sharded=False):
    model.load_state_dict(task.state_dict(model))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for images, labels in torch.utils.data.DataLoader(records, 32, num_workers=workers, pin_memory=True):
        with torch.autocast("cuda", torch.bfloat16):
            loss = nn.functional.cross_entropy(trained(images.cuda()), labels.cuda())
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    wardround.save_model(model.state_dict(), f"{{work}}/{{site}}-{{task.version}}")
    task.submit(model.state_dict())
"""
# A user namespace with one ordinary user stands in for an account without privileges.
AS_A_USER = ["unshare", "--map-user=1000", "--map-group=1000"]
METHODS = {"root": [], "user": AS_A_USER, "Landlock": without("namespaces"), "service": AS_THE_SERVICE}
TORCHRUN = ["torchrun", "--standalone", "--nproc-per-node", "1", "train.py", "0"]
WAYS = {
    "no network": ("", ["python", "train.py", "0"]),
    "data workers": ("local_services = true", ["python", "train.py", "2"]),
    "NCCL": ("network = true", TORCHRUN),
}


@pytest.fixture
def hospitals(tmp_path):
    with Consortium(tmp_path) as hospitals:
        hospitals.open()
        yield hospitals


def launch(hospitals: Consortium, trainer: str, command: list[str], rounds: int = 2) -> None:
    hospitals.write("code/train.py", trainer)
    exec(NETWORK, code := {})
    wardround.save_model(code["network"](), hospitals.folder / "first.safetensors")
    terms = {"rounds": rounds, "data": "icu", "trainer": {"folder": "code", "command": command}}
    study.write(hospitals.folder, SMALLEST_STUDY | terms | {"max_abs_update": 100.0})
    hospitals.consent(
        "test", hospitals.operate("study start study.toml --root root --charter c.json")["digest"]
    )


def used_mib() -> int:
    query = ["nvidia-smi", "--query-gpu=memory.used", "--format=csv,noheader,nounits"]
    return sum(map(int, subprocess.check_output(query).split()))


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("method", METHODS)
def test_signed_code_trains_on_the_gpu_and_frees_it(hospitals, method, way):
    policy, command = WAYS[way]
    for site in hospitals.sites:
        hospitals.write_policy(site, f"[trainer]\n{policy}")
    idle_mib = used_mib()
    hospitals.serve(under=METHODS[method])
    launch(hospitals, TRAINER, command)

    def has_ended() -> bool:
        status = hospitals.operate("status")
        assert not status["failing_sites"] and not hospitals.audit("aborted"), hospitals.ends_of_logs()
        return status["finished"]

    wait_for(has_ended, "the study's end")
    for version in 1, 2:
        hospitals.operate(f"model get --version {version} --out version-{version}")
    before, after = (wardround.load_model(hospitals.folder / f"version-{version}") for version in (1, 2))
    trained = [wardround.load_model(hospitals.folder / f"work/{site}-1") for site in hospitals.sites]
    for name in "0.weight", "1.running_var", "4.weight":
        mean = np.mean([weights[name] for weights in trained], axis=0, dtype=np.float64)
        assert np.linalg.norm(after[name] - mean) < 1e-3 * np.linalg.norm(mean - before[name]), name
    wait_for(lambda: used_mib() < idle_mib + 100, "the GPU's memory")


@pytest.mark.parametrize("fault", ["out of memory", "no device"])
def test_a_fault_of_the_gpu_is_shown_with_its_cause(hospitals, fault, monkeypatch):
    if fault == "no device":
        monkeypatch.setitem(os.environ, "CUDA_VISIBLE_DEVICES", "")
    hospitals.serve("a")
    launch(hospitals, "import torch; torch.empty(2**40, device='cuda')", ["python", "train.py"])
    hospitals.await_failure("test", "a", "gpu")
