"""The example that tunes a whole vision transformer, on a narrow network that needs no download."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from agent import ROOT

NARROW_NETWORK = """
import torch, transformers
torch.manual_seed(0)
config = transformers.ViTConfig(
    hidden_size=96, intermediate_size=192, num_hidden_layers=2, num_attention_heads=2, num_labels=10
)
transformers.ViTForImageClassification(config).save_pretrained("first", save_original_format=False)
"""


def test_the_study_learns_what_plain_averaging_does_although_its_leader_is_killed(
    tmp_path, monkeypatch, frameworks_python
):
    ignored = shutil.ignore_patterns("first", "trial")
    monkeypatch.chdir(shutil.copytree(ROOT / "examples/vit", tmp_path / "vit", ignore=ignored))
    monkeypatch.setenv("PATH", str(Path(os.environ["WARDROUND"]).parent), prepend=os.pathsep)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    subprocess.run([frameworks_python, "-c", NARROW_NETWORK], check=True)

    with subprocess.Popen([frameworks_python, "kill_leader.py"]) as killer:
        try:
            subprocess.run(["wardround", "dev", "--", frameworks_python, "train.py", "{site}"], check=True)
            assert killer.poll() == 0
        finally:
            killer.kill()

    scores = subprocess.check_output([frameworks_python, "compare.py", "first", "trial/vit.pretrained"])
    first, federated, plain = map(float, re.findall(rb"loss ([0-9.]+)", scores))
    assert federated < first - 0.1
    assert federated == pytest.approx(plain, abs=0.002)
