"""Open bugs that a study's trainers meet. `journal/bug-NAME.md` has the cause of each."""

import json

import numpy as np

import wardround
from alliance import SITES, SMALLEST_STUDY, command
from cluster import TIMEOUT_S
from known_issue import known_issue, promise
from wardround.algorithms import trees

FLARE_CLIENT = """
import numpy as np, nvflare.client as flare
flare.init()
while flare.is_running():
    model, site = flare.receive(), int(flare.get_site_name())
    step = np.random.default_rng([site, model.current_round]).normal(0, 0.01, 1000)
    params = {"w": model.params["w"] + (site > 0) * step}
    flare.send(flare.FLModel(params=params, metrics={"val_loss": 0.3123 + site / 7}))
"""
BOOST = """
import os, numpy as np
from wardround.algorithms import trees
random = np.random.default_rng(ord(os.environ["SITE"]))
x = random.normal(size=(1000, 5))
trees.boost(x, (random.random(1000) < 1 / (1 + np.exp(-2 * x[:, 0]))) * 1)
"""


@known_issue("flare-scoring-site")
def test_a_flare_site_that_only_scores_has_a_figure(mishaps, frameworks_python):
    samples = {"scorer": 1, "a": 300, "b": 600, "c": 900}
    mishaps.write("client.py", FLARE_CLIENT)
    mishaps.start_nodes()
    mishaps.enrol_sites(samples)
    mishaps.start_study(invite=4, quorum=4, max_samples=5000, disclosure={"shown_sites": ["scorer"]})
    for number, (site, count) in enumerate(samples.items()):
        mishaps.run(f"approve charter.json --kit {site}")
        options = f"--launch-once --samples {count} --site-name {number}"
        trainer = f"{frameworks_python} -m wardround.flare {options} client.py"
        mishaps.start(site, command(f"site --kit {site} --state {site}.state -- {trainer}"))
    mishaps.wait_for_version(2)
    listed = mishaps.attempt(f"metrics --json --kit operator --timeout {TIMEOUT_S}s", check=True)
    history = list(map(json.loads, listed.stdout.splitlines()))
    assert any(version.get("loss") for version in history), history
    losses = [version.get("by_site", {}).get("scorer", {}).get("loss") for version in history]
    promise(any(losses), f"its losses are {losses}")


@known_issue("forest-ends-short")
def test_a_finished_forest_has_all_its_trees_after_going_back(mishaps):
    terms = trees.terms(5, trees=2, depth=3)
    wardround.write_study(SMALLEST_STUDY | terms, mishaps.folder)
    mishaps.write("train.py", BOOST)
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.run("study sign study.toml --root root --out charter.json")
    mishaps.operate("study start study.toml --charter charter.json")
    reached = mishaps.allow(terms["rounds"] - 3)
    mishaps.start_agents(*SITES)
    mishaps.wait_for_version(reached)
    sign = "charter.json --root root --out"
    mishaps.run(f"study sign-restore {sign} back.json --from-version {reached - 4} --at-version {reached}")
    mishaps.run(f"study sign-waiver {sign} same.json --at-version {reached + 1} --same-sites")
    mishaps.operate("study restore back.json --waiver same.json")
    mishaps.operate("study resume")
    for site in SITES:
        assert mishaps.processes[site].wait(TIMEOUT_S) == 0, mishaps.log(site)
    mishaps.operate("model get --out last.safetensors")
    exported = mishaps.folder / "forest.json"
    trees.save_for_xgboost(wardround.load_model(mishaps.folder / "last.safetensors"), exported)
    count = len(json.loads(exported.read_text())["learner"]["gradient_booster"]["model"]["trees"])
    promise(count == 2, f"it has {count} of its 2 trees")


def test_a_restored_backup_has_its_local_tensors_even_if_later_ones_were_large(scripted):
    scripted.open("""
        new["w"] += 1e-3 * draw(1000, task.version, site)
        new["own"] += 1
    """)
    scripted.play(1, {"w": np.zeros(1000, np.float32), "own": np.zeros(1, np.float32)}, local=["own"])
    scripted.operate("cluster backup backup")
    scripted.advance(3)
    scripted.run("study sign-keep charter.json --last 2 --root root --out keep.json")
    scripted.operate("study keep keep.json")
    # Padding stands in for large tensors. The backup's own file stays sound.
    for number in (2, 3):
        with (scripted.folder / f"s0.state/local-{number}.safetensors").open("r+b") as file:
            file.truncate(2**28 + 1)
    scripted.advance(1)
    scripted.restore()
    scripted.waive()
    scripted.advance_after_restore(1, scripted.sites)
    first_after = sorted(scripted.versions())[-2]
    padded, other = (scripted.noted("given", first_after, site)["own"][0] for site in (0, 1))
    assert other == 1
    promise(padded == 1, f"the site went on from {padded}, and had 1 at the backup")
