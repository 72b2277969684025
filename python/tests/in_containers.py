"""The image and the Compose file, under a real engine.

`make container-test` builds the image and runs this test. It needs `docker compose`, with Docker or Podman
behind it, and port 443 of this machine.
"""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np

import study
import wardround
from agent import ROOT
from alliance import SITES, SMALLEST_STUDY, STEP
from cluster import TIMEOUT_S, wait_for

TRAINER = f"""
import os, time, wardround
assert os.listdir(os.environ["WARDROUND_DATA"])
assert os.system("cat /var/lib/wardround/kit/policy.toml"), "the trainer is not confined"
for task in wardround.connect(samples=10):
    time.sleep(1)
    task.submit({{"w": task.weights["w"] + {STEP}}})
"""
ROUNDS = 6


def shell(folder: Path, lines: str) -> str:
    environment = os.environ | {"OWNER": str(os.getuid())}
    words = ["bash", "-ec", lines]
    run = subprocess.run(
        words, cwd=folder, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert run.returncode == 0, f"{lines}\n{run.stdout}{run.stderr}"
    return run.stdout


def commands_under(heading: str) -> str:
    """The first block below a heading of `deploy/README.md`. The image has been built already."""
    block = re.search(
        rf"## {heading}\n.*?```console\n(.*?)```", (ROOT / "deploy/README.md").read_text(), re.S
    )
    return re.sub(r"(?m)^\$ | && docker compose build cli", "", block[1])


def test_hospitals_in_containers_finish_a_study_of_the_compose_file_while_its_leader_dies(tmp_path, request):
    folder = shutil.copytree(ROOT / "deploy", tmp_path / "deploy")
    run = folder / "run"

    def cli(line: str) -> dict:
        return json.loads(shell(folder, f"docker compose run --rm -T cli --json {line}"))

    request.addfinalizer(lambda: shell(folder, "docker compose down --timeout 1"))
    shell(folder, commands_under("Compose"))

    (run / "code").mkdir()
    (run / "code/train.py").write_text(TRAINER)
    wardround.save_model({"w": np.zeros(100_000, np.float32)}, run / "first.safetensors")
    trainer = {"folder": "code", "command": ["python", "train.py"]}
    study.write(run, SMALLEST_STUDY | {"rounds": ROUNDS, "data": "icu", "trainer": trainer})
    for site in SITES:
        cli(f"enrol request --kit {site}/kit --name {site} --out {site}.request")
        cli(f"alliance admit {site}.request --root root --via https://balancer:8443 --out {site}.admission")
        cli(f"enrol accept {site}.admission --kit {site}/kit")
        cli(f"roster add {site}.admission --kit olga")
        (run / site / "kit/policy.toml").write_text('data.icu = "/data/icu"')
    digest = cli("study start study.toml --root root --charter charter.json --kit olga")["digest"]
    for site in SITES:
        cli(f"approve --study test --digest {digest} --kit {site}/kit")
        line = commands_under("A hospital in a container").replace("/srv/wardround", str(run / site))
        line = line.replace("--name wardround-site", f"--name hospital-{site} --network wardround_default")
        request.addfinalizer(lambda site=site: shell(folder, f"docker rm --force hospital-{site}"))
        shell(folder, line.replace("/srv/icu:", f"{run / 'code'}:").replace("my-trainers", "wardround"))

    wait_for(lambda: cli("status --kit olga")["version"] >= 1, "the first version")
    status = cli("status --kit olga")
    shell(folder, f"docker compose kill node-{status['leader']}")
    assert status["version"] < ROUNDS
    wait_for(lambda: cli("status --kit olga")["finished"], "the study's end")
    assert cli("model get --kit olga --out last.safetensors")["version"] == ROUNDS
    np.testing.assert_allclose(wardround.load_model(run / "last.safetensors")["w"], ROUNDS * STEP, rtol=1e-3)
    backed_up = f"has {ROUNDS + 1} versions"
    wait_for(lambda: backed_up in shell(folder, "docker compose logs backup 2>&1"), "the backup")
