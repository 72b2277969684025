"""Open bugs that a study's trainers meet. `journal/bug-NAME.md` has the cause of each."""

import numpy as np

from cluster import wait_for
from known_issue import known_issue, promise
from scripted import SMALL_STEPS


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


@known_issue("small-faults-of-the-clients")
def test_the_settings_arrive_in_the_order_of_the_study_file(scripted):
    scripted.open(f"{SMALL_STEPS}\nprint('order:', *task.settings, flush=True)")
    scripted.play(1, settings={"well": 1, "ill": 9})
    wait_for(lambda: "order:" in scripted.log("s0"), "the trainer's line")
    promise("order: well ill" in scripted.log("s0"), "the keys are sorted")


# Only version 1 has a loss below the target.
DIP = f"{SMALL_STEPS}\ntask.evaluate(loss=0.1123 if task.version == 1 else 0.9123, records=1000)"


@known_issue("small-faults-of-the-clients")
def test_a_last_version_that_reaches_the_target_in_its_scoring_round_is_named(scripted):
    scripted.open(DIP)
    assert scripted.sign(rounds=1, target={"loss": 0.5}, best={"metric": "loss"})
    scripted.launch()
    scripted.operate("study resume")
    wait_for(lambda: scripted.status()["finished"], "the study to end")
    status = scripted.status()
    assert status["best"]["version"] == 1
    promise(status["target_reached_by"] == 1, "no version is said to have reached the target")


@known_issue("small-faults-of-the-clients")
def test_a_version_that_the_study_went_back_over_is_not_named_for_its_target(scripted):
    scripted.open(DIP)
    scripted.play(2, target={"loss": 0.5}, clip_norm="none")
    assert scripted.status()["target_reached_by"] == 1
    sign = "charter.json --root root --out"
    scripted.run(f"study sign-restore {sign} back.json --from-version 0 --at-version 2")
    scripted.run(f"study sign-waiver {sign} same.json --at-version 3 --same-sites")
    scripted.operate("study restore back.json --waiver same.json")
    promise(scripted.status()["target_reached_by"] is None, "status still names the undone version")
