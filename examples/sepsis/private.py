"""Runs the sepsis study with differential privacy, on real nodes and agents, and scores its last version.

The model is logistic regression. With this much noise a larger network does no better.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import command_line
import network
import records
import study
import train_numpy
import train_private
import wardround
from recipe import Recipe
from records import Records
from score import auroc_of

# Chosen in a replay, on a tenth of the training patients; see journal/privacy.md. The learning rate is for
# the `sites` and `epsilon` given here.
TUNED = {
    "patient": {"sites": 100, "epsilon": 3, "rounds": 50, "clip": 2.5, "rate": 1.2, "momentum": 0.9},
    "hospital": {"sites": 400, "epsilon": 8, "rounds": 30, "clip": 0.3, "rate": 2.0, "momentum": 0.5},
}
TRAINERS = {"patient": "train_private.py", "hospital": "train_numpy.py"}
SETTINGS = study.DEFAULT["settings"] | {"weight_decay": 0.0, "proximal": 0.0, "evaluate_on": 1}
DELTA = 1e-6
ALMOST_NO_NOISE = 10_000
"""The largest epsilon that a charter may have."""
TIME_TO_SPARE = 3
"""All sites share this machine, and get this many times the time that their training needs on it."""


def main() -> None:
    parser = command_line.experiment(__doc__, "final.safetensors and result.json")
    parser.add_argument("--epsilon", type=float, default=3)
    parser.add_argument("--unit", choices=list(TUNED), default="patient")
    parser.add_argument("--rounds", type=int, help="default: 50 for patients, and 30 for hospitals")
    parser.add_argument(
        "--noise",
        choices=["split", "local", "none"],
        default="split",
        help="for comparison, every site can add the whole noise, or next to none",
    )
    parser.add_argument("--training-s", type=float, help="each round's time to train (default: measured)")
    arguments = parser.parse_args()
    out = arguments.out.absolute()
    if (out / "run").exists():
        parser.error(f"{out} holds an earlier run; name a new folder")
    sites = records.split(arguments.data, arguments.sites)
    if not all(sites):
        parser.error("the folder has too few stays for so many sites")
    out.mkdir(parents=True, exist_ok=True)
    deal_out(sites, out / "records")
    wardround.save_model(network.initial("linear"), out / study.DEFAULT["model"])
    began = time.monotonic()
    shutil.copy(run(out, define(arguments, sites), TRAINERS[arguments.unit]), out / "final.safetensors")
    result = {key: getattr(arguments, key) for key in ("unit", "sites", "epsilon", "noise")}
    result["seconds"] = round(time.monotonic() - began)
    if any(records.tenth(path) == 0 for path in records.files(arguments.data)):
        final = wardround.load_model(out / "final.safetensors")
        result["auroc"] = round(auroc_of(final, records.held_out(arguments.data)), 4)
    (out / "result.json").write_text(json.dumps(result) + "\n")
    print(json.dumps(result))


def define(arguments: argparse.Namespace, sites: list[list[Path]]) -> dict:
    tuned = TUNED[arguments.unit]
    rounds = arguments.rounds or tuned["rounds"]
    quorum, colluders = math.ceil(0.9 * len(sites)), min(max(len(sites) // 20, 1), 30)
    epsilon = ALMOST_NO_NOISE if arguments.noise == "none" else arguments.epsilon
    # A budget that must last for k times the uploads has k times the variance in each.
    shares = quorum - colluders if arguments.noise == "local" else 1
    uploads = shares * (rounds + math.ceil(rounds / 20))
    # Less noise in the mean allows longer steps. More hospitals lessen it, but more sites for the same
    # patients do not.
    hospitals = len(sites) / tuned["sites"] if arguments.unit == "hospital" else 1
    clarity = hospitals * (epsilon / tuned["epsilon"]) ** 0.9 / math.sqrt(shares)
    rate = tuned["rate"] * min(clarity, 2) * tuned["rounds"] / max(rounds, tuned["rounds"])
    # In a real study the alliance agrees on a round figure, since a true count of patients is private.
    typical = max(int(round(sum(map(len, sites)) / len(sites), -1)), 10)
    # Patients' gradients mostly cancel, so a low cap costs honest sites nothing, and limits a hostile one.
    cap = typical // 10
    if arguments.unit == "patient":
        rate *= cap / typical
    training_s = arguments.training_s or time_needed(arguments.unit, sites)
    return {
        "name": study.DEFAULT["name"],
        "model": study.DEFAULT["model"],
        "rounds": rounds,
        "invite": len(sites),
        "quorum": quorum,
        "colluders": colluders,
        "expected_training_s": round(1.25 * training_s, 1),
        "least_training_s": training_s,
        "max_abs_update": 1.0,
        "max_samples": cap,
        "privacy": {
            "unit": arguments.unit,
            "epsilon": epsilon,
            "delta": DELTA,
            "clip": tuned["clip"],
            "uploads": uploads,
        },
        "buffers": [],
        "optimizer": {"name": "FedAvgM", "learning_rate": rate, "momentum": tuned["momentum"]},
        "settings": SETTINGS,
    }


def time_needed(unit: str, sites: list[list[Path]]) -> float:
    """Sites upload at a fixed time, so every round lasts this long, and a slower site loses its work."""
    weights, recipe = network.initial("linear"), Recipe(**SETTINGS)
    stays = [Records.of_files([path]) for path in max(sites, key=len)[:100]]
    began = time.perf_counter()
    for stay in stays:
        if unit == "patient":
            train_private.gradient(weights, stay)
        else:
            train_numpy.train(weights, recipe.batches(stay, 0, 0), recipe)
    each = (time.perf_counter() - began) / len(stays)
    # Clipping a patient's gradient takes about twice as long as computing it, and its process takes 3 ms.
    work = [(3 * each + 3e-3) * len(site) if unit == "patient" else each for site in sites]
    # The agents exchange keys and shares meanwhile.
    agents = 3e-4 * len(sites) * min(len(sites), 128)
    needed = max(max(work), (sum(work) + agents / TIME_TO_SPARE) / len(os.sched_getaffinity(0)))
    if unit == "patient":
        # An agent stops unless all its patients would fit, even if each took its whole time limit.
        at_the_limit = 1.5 * train_private.SECONDS_EACH * max(map(len, sites))
        needed = max(needed, at_the_limit / TIME_TO_SPARE)
    return round(max(TIME_TO_SPARE * needed, 2), 1)


def deal_out(sites: list[list[Path]], folder: Path) -> None:
    """Gives each site a folder of links to its own stays, so that no trainer has to list them all."""
    for site, paths in enumerate(sites):
        (folder / str(site)).mkdir(parents=True)
        for path in paths:
            (folder / str(site) / path.name).symlink_to(path.absolute())


def run(out: Path, terms: dict, trainer: str) -> Path:
    """Runs a study that invites all sites, on the records that were dealt out. Returns its last version."""
    program = shutil.which(os.environ.get("WARDROUND", "wardround"))
    if program is None:
        raise SystemExit("there is no `wardround` command; run `pip install .` in the repository's root")
    command = [program, "dev", "--dir", out / "run", "--sites", terms["invite"]]
    command += ["--study", study.write(out, terms), "--", sys.executable]
    command += [Path(__file__).absolute().with_name(trainer), "--data", out / "records/{site}"]
    # Many trainers share this machine, so each gets one thread.
    environment = {**os.environ, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    if subprocess.run(list(map(str, command)), env=environment).returncode != 0:
        raise SystemExit(f"the study did not finish; its logs are in {out / 'run'}")
    return out / "run" / f"{terms['name']}.safetensors"


if __name__ == "__main__":
    main()
