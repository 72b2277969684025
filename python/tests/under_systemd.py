"""Follows the guides with the real service files, under a real systemd.

Run it as root, with `make services-test`.
The tests tell one story, and must run in their order. Nodes 2 and 3 and the sites b and c use renamed
copies of the service files. `make test` leaves this out, since few machines allow what the box needs.
"""

import contextlib
import json
import os
import subprocess
import sys
import sysconfig
from collections.abc import Iterator
from pathlib import Path

import pytest

from agent import ROOT
from cluster import wait_for

NODES = ("wardround-node", "wardround-node2", "wardround-node3")
SITES = {"a": "wardround-site", "b": "wardround-site2", "c": "wardround-site3"}
HOME = "/var/lib/wardround-site"

# The services cannot see a Python that is installed in a home folder.
PYTHON = f"""#!/bin/sh
export PYTHONPATH=/opt/checkout/python:/opt/packages LD_LIBRARY_PATH=/opt/python/lib OMP_NUM_THREADS=1
exec /opt/python/bin/python{sysconfig.get_python_version()} "$@"
"""

VALIDATE = """
import torch
with torch.no_grad():
    torch.nn.Sequential(torch.nn.Conv2d(3, 16, 3), torch.nn.GELU())(torch.ones(8, 3, 32, 32))
print("PyTorch has validated a model")
"""

TRAIN = """
import os, shutil, torch, wardround
shutil.copy(__file__, os.environ["HOME"])
for task in wardround.connect(samples=4):
    assert sum(torch.utils.data.DataLoader(range(4), num_workers=1)) == 6
    task.submit({name: array + torch.rand(array.shape).numpy() / 9 for name, array in task.weights.items()})
"""

SECRETS = [
    "kit/identity.key",
    "state/memory",
    "state-first/memory",
    "/var/lib/wardround-node/kit/cluster.key",
    "/var/lib/wardround-node2/kit/cluster.key",
]

# Each patient's gradient is worked out in a process of its own.
PRY_AND_TRAIN = f"""
import os, wardround
def gradient(patient):
    print("a patient was done apart:", os.getpid() != trainer)
    return dict(weight=[0.01] * 8, bias=[0.01])
trainer = os.getpid()
for path in {SECRETS}:
    try:
        open(path).close()
        print("opened", path, flush=True)
    except OSError:
        print("was refused", path, flush=True)
for task in wardround.connect(samples=4):
    task.submit_gradients(range(4), gradient, seconds_each=3)
"""

STUDY = """
name = "{name}"
model = "{name}.safetensors"
rounds = {rounds}
invite = 3
quorum = 3
expected_training_s = 60
max_samples = 1000
max_abs_update = 1.0
"""


class Box:
    def __init__(self, systemd: int) -> None:
        self.enter = ["nsenter", "-a", "-r", "-w", "-t", str(systemd)]

    def attempt(self, script: str, text: str = "") -> subprocess.CompletedProcess:
        environment = {"PATH": "/opt/wardround/bin:/usr/sbin:/usr/bin:/sbin:/bin"}
        words = [*self.enter, "bash", "-ec", f"mkdir -p /srv/office; cd /srv/office; {script}"]
        return subprocess.run(words, env=environment, input=text, capture_output=True, text=True)

    def run(self, script: str, text: str = "") -> str:
        run = self.attempt(script, text)
        assert run.returncode == 0, f"{script}\n{run.stderr}\n{self.log('wardround*')[-5000:]}"
        return run.stdout

    def write(self, path: str, text: str) -> None:
        self.run(f"cat > {path}", text)

    def log(self, unit: str) -> str:
        return self.attempt(f"journalctl -o cat -u '{unit}'").stdout

    def operate(self, line: str):
        return json.loads(self.run(f"wardround --json {line} --kit olga --timeout 120s"))

    def install(self, kind: str, unit: str) -> None:
        """Installs a service whose kit is ready in the folder `kit`."""
        self.run(f"""
            install -d -m 700 /var/lib/{unit}; mv kit /var/lib/{unit}/; chown -R wardround: /var/lib/{unit}
            sed s/wardround-{kind}/{unit}/g /opt/checkout/deploy/systemd/wardround-{kind}.service \
                > /etc/systemd/system/{unit}.service
        """)

    def sign(self, name: str, rounds: int, terms: str = "") -> None:
        self.write(f"{name}.toml", STUDY.format(name=name, rounds=rounds) + terms)
        model = "dict(weight=numpy.random.rand(8).astype('f'), bias=numpy.zeros(1, 'f'))"
        self.run("python -", f"import numpy, wardround; wardround.save_model({model}, '{name}.safetensors')")
        self.run(f"wardround study sign {name}.toml --root root --out {name}.json")

    def advance(self, study: str = "first") -> None:
        goal = self.operate(f"status --study {study}")["version"] + 1
        self.operate(f"study pause --at-version {goal} --study {study}")
        self.wait(lambda: self.operate(f"status --study {study}")["version"] >= goal, f"version {goal}")

    def wait(self, look, what: str) -> None:
        try:
            wait_for(look, what)
        finally:
            print(self.log("wardround*")[-8000:])


@contextlib.contextmanager
def control_group() -> Iterator[Path]:
    mounted = subprocess.check_output(["findmnt", "-nt", "cgroup2", "-o", "TARGET"], text=True).split()[0]
    group = Path(mounted, f"wardround-box-{os.getpid()}")
    group.mkdir()
    try:
        yield group
    finally:
        wait_for(lambda: "populated 0" in (group / "cgroup.events").read_text(), "the box's end")
        for folder, _, _ in os.walk(group, topdown=False):
            os.rmdir(folder)


@pytest.fixture(scope="module")
def box(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Box]:
    program = Path(os.environ["WARDROUND"]).resolve()
    shared = {
        ROOT: "/opt/checkout",
        sys.base_prefix: "/opt/python",
        sysconfig.get_path("purelib"): "/opt/packages",
        program.parent: "/opt/built",
    }
    with control_group() as group:
        words = [ROOT / "scripts/systemd-box", tmp_path_factory.mktemp("box"), group]
        outside = subprocess.Popen([*words, *(f"{folder}:{place}" for folder, place in shared.items())])
        try:
            children = Path(f"/proc/{outside.pid}/task/{outside.pid}/children")
            systemd = int(wait_for(children.read_text, "the box"))
            wait_for(Path(f"/proc/{systemd}/root/run/systemd/private").exists, "systemd")
            box = Box(systemd)
            box.run(
                f"mkdir -p /opt/wardround/bin; ln -s /opt/built/{program.name} /opt/wardround/bin/wardround"
            )
            box.run("install -m 755 /dev/stdin /opt/wardround/bin/python", PYTHON)
            yield box
        finally:
            outside.kill()
            outside.wait()


def test_the_services_run_a_study_in_which_pytorch_trains_and_validates(box: Box):
    box.write("/opt/wardround/validate.py", VALIDATE)
    box.write("/opt/wardround/train.py", TRAIN)
    box.run("""
        useradd --system wardround; install -d -o wardround /mnt/shared/sepsis /mnt/other/sepsis
        wardround alliance create --root root \
            --node https://127.0.0.1:443 --node https://127.0.0.1:7002 --node https://127.0.0.1:7003
        wardround alliance issue operator olga --root root --out olga
    """)
    options = "--archive /mnt/shared/sepsis --second-archive /mnt/other/sepsis"
    options += ' --validate "/opt/wardround/bin/python /opt/wardround/validate.py"'
    for number, unit in enumerate(NODES, 1):
        box.run(f"wardround alliance issue node {number} --root root --out kit")
        box.install("node", unit)
        box.write(f"/etc/default/{unit}", f"OPTIONS={options}\n")
        box.run(f"systemctl enable --now {unit}")
    box.operate("cluster wait")
    box.sign("first", 1000)
    for site, unit in SITES.items():
        box.run(f"""
            wardround enrol request --kit kit --name {site} --out {site}.request
            wardround alliance admit {site}.request --root root --out {site}.admission
            wardround enrol accept {site}.admission --kit kit
            wardround roster add {site}.admission --kit olga
            wardround approve first.json --kit kit
        """)
        box.install("site", unit)
    box.operate("study start first.toml --charter first.json")
    box.operate("study pause")
    box.run(f"systemctl enable --now {' '.join(SITES.values())}")
    for _ in range(3):
        box.advance()
    assert "Landlock keeps the trainer out" in box.log("wardround-site")
    assert box.run("wardround audit export --kind aborted --kit olga") == ""
    assert "PyTorch has validated" in box.log("wardround-node*")


def test_the_nodes_can_write_to_the_archive_folders(box: Box):
    box.operate("cluster archive --before 2")
    assert box.run("find /mnt/shared/sepsis -type f") and box.run("find /mnt/other/sepsis -type f")


def test_with_one_replica_gone_another_that_crashes_comes_back_by_its_witness(box: Box):
    box.run("systemctl stop wardround-node3")
    box.advance()
    assert box.run("find /run/wardround-node -type f")
    box.run("systemctl kill --signal KILL wardround-node")
    box.advance()
    box.run("systemctl start wardround-node3")
    box.operate("cluster wait")


def test_a_site_restarts_after_root_has_renewed_its_kit_and_approved_a_second_study(box: Box):
    terms = 'least_training_s = 20\n[privacy]\nunit = "patient"\nepsilon = 3.0\ndelta = 1e-6\nclip = 1.0\n'
    box.sign("second", 1, terms)
    for site, unit in SITES.items():
        kit = f"--kit /var/lib/{unit}/kit"
        box.run(f"""
            wardround enrol accept {site}.admission {kit}
            wardround budget --epsilon 10 --unit patient {kit}; wardround approve second.json {kit}
            wardround doctor --study first {kit} || true
        """)
    assert box.run(f"find {HOME} ! -user wardround") == ""
    box.run("systemctl restart wardround-site")
    box.advance()


def test_the_next_studys_trainer_forks_for_each_patient_and_reaches_no_secret(box: Box):
    box.write("/opt/wardround/train.py", PRY_AND_TRAIN)
    for unit in SITES.values():
        box.run(f"""
            systemctl stop {unit}; mv /var/lib/{unit}/state /var/lib/{unit}/state-first
            echo 'OPTIONS=--study second' > /etc/default/{unit}; systemctl start {unit}
        """)
    box.operate("study start second.toml --charter second.json")
    box.wait(lambda: box.operate("status --study second")["finished"], "the second study's end")
    box.run(f"cd {HOME}; ls {' '.join(SECRETS)}")
    log = box.log("wardround-site")
    assert [path for path in SECRETS if f"was refused {path}" not in log] == []
    assert "a patient was done apart: True" in log
