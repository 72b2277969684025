"""Open bugs that spoil a saved step. `journal/bug-NAME.md` has the cause of each."""

import numpy as np

from cluster import wait_for
from known_issue import known_issue, promise
from scripted import SMALL_STEPS


@known_issue("ordinary-poison")
def test_an_update_with_its_signs_flipped_is_not_counted(scripted):
    scripted.open('new["w"] += (-1e-3 if site == 0 else 1e-3) * (draw(1000, 0) + 0.1 * draw(1000, 1, site))')
    if scripted.saves(2, clip_norm="median", spot_check_rate=1.0):
        wait_for(lambda: scripted.audit("inquest_closed"), "a spot check")
        share = np.linalg.norm(scripted.step(1)) / np.linalg.norm(scripted.update(1, 1))
        promise(share > 0.6 or scripted.audit("convicted"), f"it cut the step to {share:.0%}, unnoticed")


@known_issue("ordinary-poison")
def test_one_sites_false_loss_is_not_pooled(scripted):
    lie = "task.evaluate(loss=0.7 if site else 0.0, records=100 if site else 10**6)"
    scripted.open(f"{SMALL_STEPS}\n{lie}")
    scripted.play(1)
    loss = scripted.status()["metrics"]["loss"]
    promise(loss > 0.4, f"the true loss is 0.7, and {loss} is shown")


@known_issue("ties-unnoticed")
def test_a_weight_and_its_transpose_do_not_drift_apart(scripted):
    scripted.open('new["w"] += 1e-3 * draw((25, 40), task.version, site)\nnew["turned"] = new["w"].T')
    shared = np.random.default_rng(0).normal(0, 0.02, (25, 40)).astype(np.float32)
    scripted.saves(6, {"turned": shared.T.copy(), "w": shared}, optimizer={"learning_rate": 3.16})
    models = (scripted.model(version) for version in (1, scripted.status()["version"]))
    first, last = (np.linalg.norm(model["turned"].T - model["w"]) for model in models)
    promise(last <= 10 * first, f"their difference has grown from {first:.1e} to {last:.1e}")
