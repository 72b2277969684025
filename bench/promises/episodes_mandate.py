"""An episode in which a lead's study runs beside the root's, while nodes fail."""

import json
import re
from dataclasses import replace
from pathlib import Path

from episodes import episode, while_the_leader_dies
from episodes_teams import teams
from stage import Stage
from trials import Trial

import wardround

#: It has room for one study of the episodes, and not for two.
MANDATE = """lead = "lena"
purpose = "Check the promises"
expires = "90 days"
data = "record"
total_rounds = 6000
least_quorum = 3
readers = ["reader"]
clip_norm = "none"
allow_exact_metrics = true
[sites]
"""


def appoint(stage: Stage, trial: Trial, mandate: str = MANDATE) -> None:
    weights = [f"s{site} = {trial.weight(site)}\n" for site in range(trial.sites)]
    Path("mandate.toml").write_text(mandate + "".join(weights))
    stage.offline("alliance", "issue", "lead", "lena", "--out", "lena")
    stage.offline("alliance", "mandate", "mandate.toml", "--out", "lena/mandate.json")
    for site in range(trial.sites):
        stage.run("approve", "lena/mandate.json", "--kit", f"s{site}")


def draft(stage: Stage, trial: Trial) -> str:
    """Her file leaves out what the mandate gives."""
    wardround.save_model(trial.first_model(), f"{trial.name}.safetensors")
    stage.write_study(trial)
    file = Path(f"{trial.name}.toml")
    file.write_text(re.sub(r"(?m)^(data|max_samples|clip_norm) = .*\n", "", file.read_text()))
    return file.name


def expect_refusal(stage: Stage, words: str, *command: str) -> None:
    reply = stage.call(*command, "--kit", "lena")
    said = reply.stderr.decode()
    stage.expect("mandates.hold", [reply.returncode != 0, words in said], [True, True], f"{command}: {said}")


@episode
def mandate(stage: Stage) -> None:
    """Her rounds stay spent, and her revocation holds, through lost disks and losses of power."""
    stage.begin(3, [teams(6, 3)], before_start=stage.use_disk_images)
    led = Trial("lena-mean", 6, 3, 20, has_teams=True, has_code=True)
    appoint(stage, led)
    led.save(stage.record)
    digest = json.loads(stage.run("study", "start", draft(stage, led), "--json", "--kit", "lena"))["digest"]
    stage.kill_sites(*range(6))
    for site in range(6):
        stage.run("approve", "--study", led.name, "--digest", digest, "--kit", f"s{site}")
    stage.trials = stage.trials | {led.name: led}
    stage.start_sites(*range(6))
    stage.expect_progress("under the mandate")
    second = draft(stage, replace(led, name="lena-more"))
    for loses_disk in (False, True):
        stage.settle()
        stage.cut_power(*stage.nodes)
        stage.start(*stage.nodes)
        while_the_leader_dies(stage, lambda: None, loses_disk)
        stage.expect_progress("after a loss of power")
        expect_refusal(stage, "rounds", "study", "start", second)
    expect_refusal(stage, "", "study", "pause", "--study", "adam")
    expect_refusal(stage, "", "model", "get", "--study", "adam", "--out", "not-hers")
    stage.ended = {led.name}
    order, logs = ("roster", "revoke", "lena", "--role", "lead"), {"kind": "staff_revoked", "name": "lena"}
    while_the_leader_dies(stage, lambda: stage.operate(*order, logs=logs), loses_disk=True)
    stage.settle()
    stage.cut_power(*stage.nodes)
    stage.start(*stage.nodes)
    stage.expect_progress("after her revocation")
    expect_refusal(stage, "revoked", "status", "--study", led.name)
    kinds = [line["kind"] for line in stage.lines("invited", "saved", "mandate_ended", study=led.name)]
    stage.expect("mandates.hold", kinds[-1], "mandate_ended", "her study's end")
