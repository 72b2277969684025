"""Plays the upgrade of docs/upgrading.md on a running alliance of release 0.5.0, and checks every step.

    WARDROUND=NEW_PROGRAM python play_upgrade.py OLD_PROGRAM OLD_PYTHON_FOLDER NEW_FOLDER

It needs `python` and `examples/sepsis` on the PYTHONPATH. upgraded_site.py has the studies. The nodes stop
while most of them are in mid-round. In the end, the backup from before the upgrade is restored.
"""

import hashlib
import json
import os
import shutil
import sys
from pathlib import Path

import numpy as np

import releases
import upgraded_site
import wardround
from agent import ROOT
from alliance import NODES, Alliance, command
from cluster import TIMEOUT_S, wait_for
from upgraded_site import ALGORITHMS, AVERAGED, FOUR, HELD_STEP, ROUNDS, SIX, records, samples, slope, update
from wardround.algorithms import regression, trees

# These studies' trainers cannot be held in mid-round, so they are paused at these versions.
PAUSES = {"regression": 2, "forest": 9, "small-noise": 2, "large-noise": 2}
RUNS = ("sweep-1", "sweep-2", "sweep-3")
FOLDERS = [*AVERAGED, *ALGORITHMS]
STUDIES = [*(name for name in FOLDERS if name != "sweep"), *RUNS]
STARTED_LATER = ("unstarted", "sweep-3")
REVISIONS = {"small-spare": 'accepted_risks = ["changing_sites"]\n', "large-spare": ""}


class Upgraded(Alliance):
    def serve(self, data: str = "data") -> None:
        for node in NODES:
            line = f"node --kit node-{node} --data {data}-{node} --archive first --second-archive second"
            self.start(f"node-{node}", command(line))
        self.operate("cluster wait")

    def start_agents(self) -> None:
        for name in FOLDERS:
            for site in hospitals(name):
                trainer = f"{sys.executable} train.py {name} {site}"
                line = f"site --kit {site} --study {name} --state states/{name}-{site} -- {trainer}"
                self.start(f"site-{name}-{site}", command(line))

    def stop(self, prefix: str) -> None:
        chosen = [process for name, process in self.processes.items() if name.startswith(prefix)]
        for process in chosen:
            process.terminate()
        for process in chosen:
            process.wait()

    def begin(self, study: str) -> None:
        name, run = ("sweep", f"--run {study[-1]}") if study in RUNS else (study, "")
        self.operate(f"study start {name}/study.toml --charter {name}.json {run}")

    def status(self, study: str) -> dict:
        return self.operate(f"status --study {study}")

    def fetch(self, study: str, version: int) -> Path:
        self.operate(f"model get --study {study} --version {version} --out got.safetensors")
        return self.folder / "got.safetensors"

    def hashes(self) -> dict[tuple[str, int], str]:
        return {
            (study, it["version"]): hashlib.sha256(self.fetch(study, it["version"]).read_bytes()).hexdigest()
            for study in STUDIES
            if study not in STARTED_LATER
            for it in self.operate(f"model list --study {study}")
        }


def hospitals(name: str) -> list[str]:
    return SIX if name in REVISIONS else FOUR


def run_the_old_release(alliance: Upgraded) -> None:
    for name in "first", "second", "states", "controls":
        (alliance.folder / name).mkdir()
    shutil.copy(upgraded_site.__file__, alliance.folder / "train.py")
    assert alliance.start("write", [sys.executable, "train.py"]).wait() == 0, alliance.log("write")
    alliance.serve()
    for site in *SIX, "revoked":
        alliance.admit(site)
        alliance.operate(f"roster add {site}.admission")
        (alliance.folder / site / "policy.toml").write_text(f'[trainer]\nhide = ["{alliance.folder}/states"]')
    alliance.operate("roster revoke revoked")
    for name in FOLDERS:
        alliance.run(f"study sign {name}/study.toml --root root --out {name}.json")
        for site in hospitals(name):
            alliance.run(f"approve {name}.json --kit {site}")
    started = [study for study in STUDIES if study not in STARTED_LATER]
    for study in started:
        alliance.begin(study)
    for study, version in PAUSES.items():
        alliance.operate(f"study pause --at-version {version} --study {study}")
    alliance.start_agents()
    for study in started:
        version = (PAUSES | {"sweep-1": ROUNDS}).get(study, HELD_STEP)
        wait_for(
            lambda s=study, v=version: alliance.status(s)["version"] >= v, f"version {version} of {study}"
        )
    alliance.operate("cluster archive --before 2 --study large")


def finish_the_studies(alliance: Upgraded) -> None:
    for study in STUDIES:
        if study not in STARTED_LATER:
            text = alliance.attempt(f"status --study {study} --kit operator", check=True).stdout
            assert ("--revises" in text) == (study in REVISIONS), text
    for study, more in REVISIONS.items():
        path = alliance.folder / study / "study.toml"
        path.write_text(more + path.read_text())
        alliance.run(f"study sign {study}/study.toml --revises {study}.json --root root --out revision.json")
        alliance.operate("study revise revision.json")
        for site in SIX:
            alliance.run(f"approve revision.json --kit {site}")
    for study in PAUSES:
        alliance.operate(f"study resume --study {study}")
    for study in STARTED_LATER:
        alliance.begin(study)
    for name, process in alliance.processes.items():
        assert not name.startswith("site") or process.wait(TIMEOUT_S) == 0, alliance.log(name)


def check_steps(alliance: Upgraded, study: str) -> None:
    """Works out each step from its parent and the sites that the audit log counts."""
    keys = AVERAGED["sweep" if study in RUNS else study][1]
    saved = [line for line in alliance.audit("saved") if line["study"] == study]
    assert [line["version"] for line in saved] == list(range(1, ROUNDS + 1)), study
    if "privacy" in keys:
        spent = [line["epsilon_spent"] for line in saved]
        assert spent == sorted(set(spent)), spent
        return print(study, "has spent", spent)
    parent = wardround.load_model(alliance.fetch(study, 0))["w"].astype(np.float64)
    optimizer, first, second, errors = keys.get("optimizer", {}).get("name"), 0.0, 1e-6, []
    for line in saved:
        updates = [update(site, parent) for site in line["sites"]]
        step = np.average(updates, axis=0, weights=list(map(samples, line["sites"])))
        if optimizer == "FedAvgM":
            step = first = 0.9 * first + step
        if optimizer == "FedAdam":
            first, second = 0.9 * first + 0.1 * step, 0.99 * second + 0.01 * step**2
            step = 0.05 * first / (np.sqrt(second) + 1e-3)
        model = wardround.load_model(alliance.fetch(study, line["version"]))["w"].astype(np.float64)
        errors.append(np.linalg.norm(model - parent - step) / np.linalg.norm(step))
        parent = model
    print(study, "has the relative errors", " ".join(f"{error:.1e}" for error in errors))
    assert max(errors) < 1e-3
    for site in hospitals(study) if "local" in keys else ():
        own = wardround.load_model(alliance.folder / f"states/{study}-{site}/local-{ROUNDS}.safetensors")
        assert own["own"][0] == (SIX.index(site) + 1) * sum(site in line["sites"] for line in saved)


def check_algorithms(alliance: Upgraded) -> None:
    def last(study: str) -> Path:
        return alliance.fetch(study, alliance.status(study)["version"])

    sites, weights = list(map(records, FOUR)), list(map(samples, FOUR))
    fit = regression.result(wardround.load_model(path := last("regression")), wardround.load_sums(path))
    assert np.abs(slope(fit.coefficients, *map(np.concatenate, zip(*sites, strict=True)))).max() < 1e-9

    trees.save_for_xgboost(wardround.load_model(last("forest")), path := alliance.folder / "trees.json")
    assert len(json.loads(path.read_text())["learner"]["gradient_booster"]["model"]["trees"]) == 3

    w, shifts = np.zeros(upgraded_site.SMALL), np.zeros(len(sites))
    for _ in range(ROUNDS):
        slopes, ends = np.array([slope(w, *site) for site in sites]), np.array([w] * len(sites))
        for _ in range(5):
            ends -= [0.5 * (slope(ends[n], *site) + shifts[n]) for n, site in enumerate(sites)]
        w, shifts = np.average(ends, 0, weights), np.average(slopes, 0, weights) - slopes
    np.testing.assert_allclose(wardround.load_model(last("scaffold"))["w"], w, atol=1e-5)


def play(alliance: Upgraded, new_program: str) -> None:
    run_the_old_release(alliance)
    hashes, budget = alliance.hashes(), alliance.run("budget --kit a")
    (alliance.folder / "old.jsonl").write_text(releases.export(alliance))
    alliance.operate("cluster backup before-upgrade")
    alliance.stop("node")
    old_lines = (alliance.folder / "before-upgrade/audit.jsonl").read_text().splitlines()[:-1]

    os.environ.update(WARDROUND=new_program, PYTHONPATH=str(ROOT / "python"))
    alliance.serve()
    alliance.operate("cluster backup after-upgrade")
    assert alliance.hashes().items() >= hashes.items()
    assert releases.export(alliance).splitlines()[: len(old_lines)] == old_lines
    assert alliance.run("budget --kit a") == budget
    assert "was revoked" in alliance.attempt("status --kit revoked").stderr
    print(f"{len(hashes)} versions and {len(old_lines)} audit lines are as they were")

    alliance.stop("site")
    (alliance.folder / "go").touch()
    alliance.start_agents()
    finish_the_studies(alliance)
    for study in STUDIES:
        if study not in ALGORITHMS:
            check_steps(alliance, study)
    check_algorithms(alliance)
    (alliance.folder / "new.jsonl").write_text(releases.export(alliance))
    evidence = ["old.jsonl", *alliance.folder.glob("states/*/**/receipts.jsonl")]
    alliance.run("audit verify new.jsonl --kit operator" + "".join(f" --against {it}" for it in evidence))
    print("aborted:", *(f"{it['study']} ({it['reason']})" for it in alliance.audit("aborted")))

    alliance.stop("node")
    alliance.run("cluster restore before-upgrade --kit node-1 --data restored-1")
    for seen in alliance.folder.glob("operator/seen-version-*"):
        seen.unlink()
    alliance.serve("restored")
    assert alliance.hashes().items() >= hashes.items()
    print("the old backup restores every version")


if __name__ == "__main__":
    old_program, old_python, folder = (Path(it).absolute() for it in sys.argv[1:])
    new_program = os.environ["WARDROUND"]
    os.environ.update(WARDROUND=str(old_program), PYTHONPATH=str(old_python))
    folder.mkdir()
    with Upgraded(folder) as alliance:
        play(alliance, new_program)
