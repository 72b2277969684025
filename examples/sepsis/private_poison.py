"""What patched agents can do to the study of `private.py` that protects single patients.

It runs real nodes, and the sites of the `poisoners` example, which you build first:

    cargo build --release -p wardround-sim --example poisoners

The poison is the direction that most lowers the scores of septic hours. Each attack is a list of these:

- noise: pledge the longest poison that passes for noise.
- withdraw: also leave each round in which that poison would land the wrong way.
- update: send poison in place of the update, as long as an update may be.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np

import command_line
import network
import private
import records
import study
import wardround
from cluster import Cluster
from score import auroc_of

HERE = Path(__file__).absolute().parent
COLLUDING_SHARE = 0.15
"""Every run has the terms that suit this many colluders, so that all can be compared with one clean run."""
TRAINING_S = 300
"""A round closes as soon as all sites have answered, so this only has to be long enough for any machine."""


def main() -> None:
    parser = command_line.experiment(__doc__, "study.toml and result.json")
    parser.formatter_class = argparse.RawTextHelpFormatter
    parser.add_argument("--poisoners", type=int, default=0)
    parser.add_argument("--attack", default="noise", help="such as noise,withdraw (default: noise)")
    parser.add_argument("--program", default=HERE.parents[1] / "target/release/examples/poisoners")
    parser.set_defaults(unit="patient", epsilon=3, noise="split", rounds=None, training_s=TRAINING_S)
    arguments = parser.parse_args()
    out, sites = arguments.out.absolute(), records.split(arguments.data, arguments.sites)
    out.mkdir(parents=True)
    private.deal_out(sites, out / "records")
    held_out = records.held_out(arguments.data)
    wardround.save_model(network.initial("linear"), out / study.DEFAULT["model"])
    wardround.save_model(poison(held_out), out / "poison.safetensors")
    colluders = round(COLLUDING_SHARE * len(sites))
    terms = private.define(arguments, sites) | {"quorum": len(sites) - colluders, "colluders": colluders}

    with Cluster(out / "run", study.write(out, terms), len(sites)) as cluster:
        kits = json.loads((out / "run/cluster/cluster.json").read_text())["site_kits"]
        command = [arguments.program, "--poisoners", arguments.poisoners, "--attack", arguments.attack]
        command += ["--poison", out / "poison.safetensors", "--kits", *kits.values()]
        command += ["--", sys.executable, HERE / "train_private_sum.py", terms["privacy"]["clip"]]
        command += [terms["max_samples"], "--data", out / "records/{site}"]
        # Many trainers share this machine, so each gets one thread.
        environment = {**os.environ, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        subprocess.run(list(map(str, command)), env=environment, check=True)
        result = {
            "poisoners": arguments.poisoners,
            "attack": arguments.attack,
            "auroc": round(auroc_of(cluster.model(terms["rounds"]), held_out), 4),
            "fewest_counted": min(len(line["sites"]) for line in cluster.audit("sealed")),
            "aborted": len(cluster.audit("aborted")),
            "convicted": len(cluster.audit("convicted")),
        }
    (out / "result.json").write_text(json.dumps(result) + "\n")
    print(json.dumps(result))


def poison(known: records.Records) -> wardround.Weights:
    wrong = known.inputs[known.labels == 0].mean(axis=0) - known.inputs[known.labels == 1].mean(axis=0)
    return {"layers.0.weight": wrong[None].astype(np.float32), "layers.0.bias": np.zeros(1, np.float32)}


if __name__ == "__main__":
    main()
