"""What the tests of upgrades and of stored alliances share: any release's processes, and the final check."""

import json
import shutil
import sys
from pathlib import Path

import numpy as np

import plain_trainer
import wardround
from alliance import NODES, Alliance, command
from cluster import TIMEOUT_S, wait_for

MOMENTUM = 0.5
# Nothing is clipped, so each version can be worked out. The optimizer has a state, which must survive too.
STUDY = {"clip_norm": "none", "optimizer": {"name": "FedAvgM", "momentum": MOMENTUM}}


def use_plain_trainer(alliance: Alliance) -> None:
    shutil.copy(plain_trainer.__file__, alliance.folder / "train.py")


def start_site(alliance: Alliance, study: str, site: str, program: list[str] | None = None) -> None:
    options = ["--kit", site, "--study", study, "--state", f"{study}-{site}.state"]
    # Python cannot sleep under libfaketime, and the trainer needs no date.
    trainer = ["env", "-u", "LD_PRELOAD", sys.executable, "train.py", site]
    words = [*(program or command("")), "site", *options, "--", *trainer]
    alliance.start(f"{study}-{site}", words)


def pause(alliance: Alliance, study: str) -> None:
    alliance.operate(f"study pause --study {study}")
    wait_for(lambda: alliance.operate(f"status --study {study}")["stage"] == "ended", "the last round to end")


def export(alliance: Alliance, options: str = "") -> str:
    return alliance.attempt(
        f"audit export --kit operator --timeout {TIMEOUT_S}s {options}", check=True
    ).stdout


def check_audit_logs(alliance: Alliance, *evidence: Path) -> None:
    """Every node has the same log, which verifies and bears out every receipt and all other `evidence`."""
    log = export(alliance)
    (alliance.folder / "final.jsonl").write_text(log)
    receipts = list(alliance.folder.glob("*.state/receipts.jsonl"))
    assert receipts
    against = " ".join(f"--against {path}" for path in [*receipts, *evidence])
    alliance.run(f"audit verify final.jsonl --kit operator {against}")
    for node in NODES:
        assert export(alliance, f"--replica {node}").startswith(log), f"node {node} has another audit log"


def check_versions(log: str, study: str, *stores: Path) -> int:
    """Works out each version from the sites that the audit `log` counts, and returns how many there are.

    Each must be in one of the `stores`. The first model is all zeros.
    """
    lines = [line for line in map(json.loads, log.splitlines()) if line.get("study") == study]
    saved = [line for line in lines if line["kind"] == "saved"]
    parent = velocity = np.zeros(plain_trainer.PARAMETERS)
    for base, line in enumerate(saved):
        assert line["version"] == base + 1
        updates = [plain_trainer.update(site, base) for site in line["sites"]]
        mean = np.average(updates, axis=0, weights=list(map(plain_trainer.samples, line["sites"])))
        path = next(path for store in stores for path in store.glob(f"{line['hash']}*"))
        model = wardround.load_model(path)["w"].astype(np.float64)
        error = model - parent - MOMENTUM * velocity - mean
        assert np.linalg.norm(error) < 1e-3 * np.linalg.norm(mean), f"version {base + 1} of {study} is wrong"
        parent, velocity = model, model - parent
    return len(saved)
