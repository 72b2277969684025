"""Runs a small alliance, cuts it off in the middle of its rounds, and stores all its folders in one file.

`make samples` calls this, and test_stored_alliances.py starts the alliance again. Its keys protect nothing.
"""

import json
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np

import plain_trainer
import releases
import wardround
from alliance import NODES, SITES, STUDY, Alliance, command
from cluster import TIMEOUT_S, wait_for

PRIVACY = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 1.0, "uploads": 10}
STUDIES = {
    # The third round is sealed, so its batches are on the nodes' disks.
    "sealed": releases.STUDY | {"rounds": 4},
    # Two sites have sent their third upload, which only their own disks now hold, as they do a local tensor.
    "open": releases.STUDY | {"rounds": 4, "frozen": ["frozen"], "local": ["local"]},
    # Finished, with a part of each hospital's budget spent.
    "private": {"rounds": 1, "max_rounds": 2, "expected_training_s": 2, "least_training_s": 2}
    | {"max_abs_update": 100.0, "privacy": PRIVACY},
}
# A lead's study under a mandate, with signed code, two teams and a revision. In its third round, one team has
# been accepted, and two uploads of the other are parked.
LED, LED_SITES = "lena-teams", "defghi"
MANDATE = {"lead": "lena", "purpose": "A sample", "expires": "90 days", "data": "icu", "total_rounds": 10}
MANDATE |= {"least_quorum": 3, "clip_norm": "none"}
# The code's own folder is read-only.
SIGNED_SCRIPT = """import os, plain_trainer
os.chdir(os.environ["WORK"])
plain_trainer.main(os.environ["WARDROUND_SITE"])
"""


def run(alliance: Alliance) -> None:
    folder = alliance.folder
    (folder / "archive").mkdir()
    (folder / "second-archive").mkdir()
    for node in NODES:
        alliance.start_node(node, WARDROUND_ARCHIVE="archive", WARDROUND_SECOND_ARCHIVE="second-archive")
    alliance.enrol()
    rotate_the_cluster_key(alliance)
    alliance.admit("not-on-the-roster")
    alliance.run("enrol request --kit applicant --name applicant --out applicant.request")
    releases.use_plain_trainer(alliance)
    holds = [folder / f"hold-{it}-2" for it in ("sealed-c", "open-c", f"{LED}-i")]
    for hold in holds:
        hold.touch()
    lead_a_study(alliance)
    for study, changes in STUDIES.items():
        alliance.write_study(name=study, sites=list(SITES), accepted_risks=["same_model"], **changes)
        sizes = {"w": plain_trainer.PARAMETERS} | {name: 1 for name in ("frozen", "local") if name in changes}
        model = {name: np.zeros(size, np.float32) for name, size in sizes.items()}
        wardround.save_model(model, folder / "first.safetensors")
        alliance.run(f"study sign study.toml --root root --out {study}.charter.json")
        alliance.operate(f"study start study.toml --charter {study}.charter.json")
        for site in SITES:
            alliance.run(f"approve {study}.charter.json --kit {site}")

    def wait_until(study: str, **wanted) -> None:
        wait_for(lambda: wanted.items() <= alliance.operate(f"status --study {study}").items(), f"{wanted}")

    for site in SITES:
        for study in STUDIES:
            releases.start_site(alliance, study, site)
    wait_until("private", finished=True)
    for study in "sealed", "open":
        wait_until(study, version=2, accepted=2)
    wait_until(LED, version=2, accepted=3)
    alliance.operate("cluster archive --study sealed --before 2")
    alliance.operate("cluster backup backup")
    # With two of its three holders stopped, the round gets no further than its seal.
    for site in "ab":
        alliance.processes[f"sealed-{site}"].send_signal(signal.SIGSTOP)
    holds[0].unlink()
    wait_until("sealed", stage="confirm")
    (folder / "export.jsonl").write_text(releases.export(alliance))
    for process in alliance.processes.values():
        process.kill()
    for hold in holds[1:]:
        hold.unlink()
    facts = {"stored_at": int(time.time()), "ports": list(alliance.ports.values())}
    (folder / "stored.json").write_text(json.dumps(facts))


def lead_a_study(alliance: Alliance) -> None:
    desk = alliance.folder / "desk"
    (desk / "code").mkdir(parents=True)
    shutil.copy(plain_trainer.__file__, desk / "code")
    (desk / "code/train.py").write_text(SIGNED_SCRIPT)
    weights = {site: plain_trainer.samples(site) for site in LED_SITES}
    lines = [f"{key} = {json.dumps(value)}" for key, value in MANDATE.items()]
    lines += ["[sites]", *(f"{site} = {weight}" for site, weight in weights.items())]
    (desk / "mandate.toml").write_text("\n".join(lines))
    alliance.run("alliance issue lead lena --root root --out lena")
    alliance.run("alliance mandate desk/mandate.toml --root root --out lena/mandate.json")
    (alliance.folder / "records.csv").touch()
    for site in LED_SITES:
        alliance.admit(site)
        alliance.operate(f"roster add {site}.admission")
        alliance.run(f"approve lena/mandate.json --kit {site}")
    start_the_leads_sites(alliance)

    # Python cannot sleep under libfaketime.
    trainer = {"folder": "code", "command": ["env", "-u", "LD_PRELOAD", "python3", "train.py"]}
    terms = {key: value for key, value in STUDY.items() if key != "max_samples"}
    terms |= {"name": LED, "invite": len(LED_SITES), "optimizer": releases.STUDY["optimizer"]}
    terms |= {"model": {"w": np.zeros(plain_trainer.PARAMETERS, np.float32)}, "trainer": trainer}
    terms |= {"purpose": "A sample"}
    led = wardround.Client(alliance.folder / "lena", quiet=True).start(wardround.write_study(terms, desk))
    led.wait(timeout_s=TIMEOUT_S)
    led.revise(wardround.write_study(terms | {"rounds": 4, "quorum": len(LED_SITES)}, desk))


def start_the_leads_sites(alliance: Alliance) -> None:
    for site in LED_SITES:
        policy = f'trusted_leads = ["lena"]\n[data]\nicu = "{alliance.folder}/records.csv"\n'
        (alliance.folder / site / "policy.toml").write_text(policy)
        line = f"site --kit {site} --state {site}.state --all"
        alliance.start(site, command(line), WORK=str(alliance.folder))


def rotate_the_cluster_key(alliance: Alliance) -> None:
    (alliance.folder / "export.jsonl").write_text(releases.export(alliance))
    alliance.run(
        "alliance rotate-key --root root --nodes 1,2,3 --checkpoint export.jsonl --out rotation.json"
    )
    alliance.operate("cluster rotate-key rotation.json")


def without_logs_or_owners(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return (
        None if member.name.endswith(".log") else member.replace(uid=0, gid=0, uname="", gname="", deep=False)
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        with Alliance(Path(folder)) as alliance:
            run(alliance)
        with tarfile.open(sys.argv[1], "w:xz") as stored:
            stored.add(folder, ".", filter=without_logs_or_owners)
