"""Open bugs that spoil a saved step. `journal/bugs/NAME.md` has the cause of each."""

import numpy as np

from known_issue import known_issue, promise
from scripted import SMALL_STEPS


@known_issue("ordinary-poison")
def test_an_update_with_its_signs_flipped_is_not_counted(scripted):
    scripted.open('new["w"] += (-1e-3 if site == 0 else 1e-3) * (draw(1000, 0) + 0.1 * draw(1000, 1, site))')
    if scripted.saves(2, clip_norm="median"):
        share = np.linalg.norm(scripted.step(1)) / np.linalg.norm(scripted.update(1, 1))
        promise(share > 0.6 or scripted.audit("convicted"), f"it cut the step to {share:.0%}, unnoticed")


@known_issue("ordinary-poison")
def test_one_sites_false_loss_is_not_pooled(scripted):
    lie = "task.evaluate(loss=0.7 if site else -1.3, records=100)"
    scripted.open(f"{SMALL_STEPS}\n{lie}")
    scripted.play(1)
    loss = scripted.status()["metrics"]["loss"]
    promise(loss > 0.4, f"the true loss is 0.7, and {loss} is shown")
