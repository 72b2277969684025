"""Makes an alliance's kits and studies with the ordinary commands."""

import os
import subprocess
from pathlib import Path

from plan import Plan
from workload import MAX_SAMPLES, OWN_EPSILON

import wardround

STAFF = [("operator", "operator"), ("auditor", "auditor"), ("reader", "named"), ("reader", "outsider")]


def create(folder: Path, plan: Plan, program: str) -> None:
    def run(*arguments: object) -> None:
        subprocess.run([program, *map(str, arguments)], check=True, capture_output=True)

    folder.mkdir(parents=True)
    plan.save(folder)
    os.chdir(folder)
    root, founders = ["--root", "root"], plan.timetable[0].nodes
    run("alliance", "create", *root, *[f"--node={plan.url(node)}" for node in founders])
    for node in plan.machine_of:
        address = [] if node in founders else ["--url", plan.url(node)]
        run("alliance", "issue", "node", node, *root, "--out", f"node-{node}", *address)
    for role, name in STAFF:
        run("alliance", "issue", role, name, *root, "--out", name)
    for site in (f"s{number}" for number in range(plan.sites)):
        run("enrol", "request", "--kit", site, "--name", site, "--out", f"{site}.request")
        run("alliance", "admit", f"{site}.request", *root, "--out", f"{site}.admission")
        run("enrol", "accept", f"{site}.admission", "--kit", site)
    for study in plan.studies:
        name, sites = study.name, [f"s{number}" for number in range(study.sites)]
        wardround.save_model(study.first_model(), f"{name}.safetensors")
        risks = 'accepted_risks = ["changing_sites"]\n' * (plan.changing_sites and name != "private")
        Path(f"{name}.toml").write_text(
            f'name = "{name}"\nmodel = "{name}.safetensors"\nrounds = 5000\nsites = {sites}\n'
            f"invite = {study.sites}\nquorum = {study.quorum}\nexpected_training_s = {study.box_s}\n"
            f"max_abs_update = 1.0\nmax_samples = {MAX_SAMPLES}\n{risks}{study.settings}\n"
        )
        run("study", "sign", f"{name}.toml", *root, "--out", f"{name}.json")
        for site in sites:
            run("approve", f"{name}.json", "--kit", site)
    for number, epsilon in OWN_EPSILON.items():
        run("budget", "--kit", f"s{number}", "--epsilon", epsilon, "--unit", "hospital")
