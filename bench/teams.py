"""What teams cost when a tenth of the sites drop out: rounds that wait, updates left out, and the model.

    python bench/teams.py --sites 3 5 12 30 300

Each study runs on real nodes and agents, once with teams and once with teams of one. The sites have unequal
numbers of made-up records, and train a logistic regression. In each round a site drops out with a chance of
a tenth, by declining its task. Both studies have the same draws for each site and round.
With --reject, the nodes' check also rejects every tenth model once, and the time box cuts every training
short. Nobody has the root's key after the signing, so a study that needs it fails here.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import wardround

sys.path.append(str(Path(__file__).parents[1] / "examples/sepsis"))
import study
from cluster import Cluster, wait_for

FEATURES = 16
DROPOUT = 0.1
TRUTH = np.random.default_rng(0).normal(scale=0.5, size=FEATURES)
COLUMNS = ["Sites", "Quorum", "Teams", "Rounds", "Waited", "Rejected", "Updates", "Left out", "Loss"]
REJECT_ONCE = """cd "$(dirname "$0")"
echo >> checks
[ $(( $(wc -l < checks) % 10 )) != 0 ]
"""

Records = tuple[np.ndarray, np.ndarray]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, nargs="+", default=[3, 5, 12, 30, 300])
    parser.add_argument("--versions", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--reject", action="store_true")
    parser.add_argument("--site", type=int, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.site is not None:
        return train(arguments)
    print("|", " | ".join(COLUMNS), "|\n" + "|--:" * len(COLUMNS) + "|")
    for sites in arguments.sites:
        for has_teams in (True,) if arguments.reject else (True, False):
            with tempfile.TemporaryDirectory() as folder:
                row = play(Path(folder), sites, has_teams, arguments)
            print("|", " | ".join(map(str, row)), "|", flush=True)


def records_of(site: int, seed: int, count: int | None = None) -> Records:
    """The sizes differ up to eightfold, and each site has its own population and its own effects."""
    random = np.random.default_rng([seed, site])
    size, centre, effects = 100 * 8 ** random.random(), *random.normal(scale=0.3, size=(2, FEATURES))
    random = np.random.default_rng([seed, site, count or 0])
    features = random.normal(centre, size=(count or int(size), FEATURES))
    return features, features @ (TRUTH + effects) + random.logistic(size=len(features)) > 0


def train(arguments: argparse.Namespace) -> None:
    features, labels = records_of(arguments.site, arguments.seed)
    for task in wardround.connect(samples=len(labels)):
        if np.random.default_rng([arguments.seed, arguments.site, task.round, 1]).random() < DROPOUT:
            continue
        weights = task.weights["w"].astype(float)
        for _ in range(10**9 if arguments.reject else 5):
            weights -= 0.2 * features.T @ (1 / (1 + np.exp(-features @ weights)) - labels) / len(labels)
            if arguments.reject:
                time.sleep(0.05)
                if task.should_stop:
                    break
        task.submit({"w": weights.astype(np.float32)})


def play(folder: Path, sites: int, has_teams: bool, arguments: argparse.Namespace) -> list:
    wardround.save_model({"w": np.zeros(FEATURES, np.float32)}, folder / "first.safetensors")
    quorum = max(sites // 2, 3)
    terms = {"name": "teams", "model": "first.safetensors", "rounds": arguments.versions}
    terms |= {"invite": sites, "quorum": quorum, "max_samples": 1000, "max_abs_update": 10.0}
    # A round then waits for every site that has not dropped out, however busy the machine is.
    terms |= {"expected_training_s": 2} if arguments.reject else {"expected_training_s": 120, "inclusion": 10}
    terms |= {"accepted_risks": [] if has_teams else ["changing_sites"]}
    (folder / "check.sh").write_text(REJECT_ONCE)
    options = ["--validate", f"sh {folder}/check.sh"] if arguments.reject else []
    trainer = [sys.executable, __file__, "--seed", arguments.seed, *["--reject"] * arguments.reject]
    with Cluster(folder, study.write(folder, terms), sites, options) as cluster:
        cluster.steer("pause")
        for site in range(sites):
            cluster.start_site(site, [*trainer, "--site", site])
        wait_for(lambda: cluster.status()["sites_online"] == sites, "every site")
        cluster.steer("resume")
        *_, last = cluster.versions()
        lines = [json.loads(line) for line in cluster.ask("audit", "export").splitlines()]
        weights = cluster.model(last)["w"]
    teams = sum(len(line["teams"]) for line in lines if line["kind"] == "teams_formed")
    return [sites, quorum, teams or "of one", *count(lines), f"{loss(weights, sites, arguments.seed):.4f}"]


def count(lines: list[dict]) -> list:
    """A round has *waited* if it ended for want of sites. The updates are those of the saved rounds."""

    def of_kind(kind: str) -> list[dict]:
        return [line for line in lines if line["kind"] == kind]

    saved, reasons = of_kind("saved"), [line["reason"] for line in of_kind("aborted")]
    dropped = [line["round"] for line in of_kind("withdrew") if line["cause"] == "trainer_failed"]
    invited = {line["round"]: len(line["sites"]) for line in of_kind("invited")}
    updates = sum(invited[line["round"]] - dropped.count(line["round"]) for line in saved)
    left_out = updates - sum(len(line["sites"]) for line in saved)
    waited = sum(reason.startswith("too_few_") for reason in reasons)
    rejected = reasons.count("rejected_by_validation")
    shares = f"{waited} ({waited / len(invited):.0%})", f"{left_out} ({left_out / updates:.0%})"
    return [len(invited), shares[0], rejected, updates, shares[1]]


def loss(weights: np.ndarray, sites: int, seed: int) -> float:
    """The log loss on new records of every site, weighted as the sites are."""
    losses, sizes = [], []
    for site in range(sites):
        features, labels = records_of(site, seed, 2000)
        losses.append(np.logaddexp(0, np.where(labels, -1, 1) * (features @ weights)).mean())
        sizes.append(len(records_of(site, seed)[1]))
    return float(np.average(losses, weights=sizes))


if __name__ == "__main__":
    main()
