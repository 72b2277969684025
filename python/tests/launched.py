"""Launchers for a trainer, and a small study to run under them."""

import subprocess
import sys
from pathlib import Path

import study
from alliance import SMALLEST_STUDY, command
from cluster import TIMEOUT_S

LOOP = """
import wardround
for task in wardround.connect(samples=1, sharded=False):
    task.submit({name: array + 0.25 for name, array in task.weights.items()})
"""
TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2", "--local-addr=127.0.0.1"]
TORCHRUN += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0"]
# Like `srun`, this gives its command a pipe on each side.
PIPED = ["bash", "-c", 'set -o pipefail; exec < <(cat); "$@" | cat', "-"]


def dev(*trainer, **keys):
    """Runs two rounds in the current folder, and returns the exit status and the output."""
    study.write(Path(), SMALLEST_STUDY | {"name": "s", "rounds": 2} | keys)
    words = [*command("dev --sites 3 --"), *trainer]
    result = subprocess.run(words, capture_output=True, text=True, timeout=TIMEOUT_S)
    return result.returncode, result.stdout + result.stderr
