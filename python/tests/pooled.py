"""Runs a ready-made algorithm on real nodes and agents, with each site's records in a file."""

import pickle
import sys
import tempfile
from pathlib import Path

import wardround

START = """
import pickle, sys, numpy as np, wardround
from wardround.algorithms import regression, scaffold, table_one, trees
site = int(sys.argv[2])
data = pickle.load(open(f"{sys.argv[1]}/{site}", "rb"))
"""


def run(lines: str, data: list, keys: dict) -> wardround.Result:
    """`lines` are the trainer, in which `data` is that site's item."""
    study = {"name": "s", "rounds": 12, "invite": len(data), "quorum": len(data), "expected_training_s": 600}
    with tempfile.TemporaryDirectory() as folder:
        for site, own in enumerate(data):
            Path(folder, str(site)).write_bytes(pickle.dumps(own))
        trainer = [sys.executable, "-c", START + lines, folder, "{site}"]
        return wardround.simulate(trainer, study | keys, dir=Path(folder, "trial"), quiet=True)
