"""Open bugs by which honest sums show one site's update. `journal/bug-NAME.md` has the cause of each."""

import numpy as np

from known_issue import known_issue, promise
from scripted import cosine


@known_issue("sums-subtract")
def test_one_ordinary_dropout_does_not_give_another_hospital_that_sites_update(scripted):
    """Nobody cheats, and no operator acts. Each site takes small steps towards its own optimum."""
    lines = """
        if site == 4 and os.path.exists("away"):
            continue
        new["w"] += 0.01 * (draw(1000, site) - new["w"])
    """
    scripted.open(lines, samples=[100] * 5)
    scripted.play(1, quorum=4)
    while len(scripted.audit("saved")[-1]["sites"]) < 5:
        scripted.advance(1)
    scripted.write("away")
    scripted.advance(1)
    last = scripted.status()["version"]
    estimate = 5 * scripted.step(last - 1, "--kit s0") - 4 * scripted.step(last, "--kit s0")
    keep_hidden(estimate, scripted.update(last - 1, 4))


def keep_hidden(estimate: np.ndarray, update: np.ndarray) -> None:
    found = cosine(estimate, update)
    promise(found < 0.9, f"the estimate has a cosine of {found:.6f} with the site's update")


@known_issue("large-update-shows")
def test_a_version_is_not_the_update_of_the_one_site_whose_step_dwarfs_the_others(scripted):
    scripted.open('new["w"] += (1e-3 if site == 0 else 1e-7) * draw(1000, site)', samples=[100] * 4)
    if scripted.saves(1):
        keep_hidden(scripted.step(1, "--kit s1"), scripted.update(1, 0))
