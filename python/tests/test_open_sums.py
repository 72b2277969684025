"""Open bugs by which honest sums show one site's update. `journal/bugs/NAME.md` has the cause of each."""

import numpy as np

from known_issue import known_issue, promise
from scripted import cosine


def keep_hidden(estimate: np.ndarray, update: np.ndarray) -> None:
    found = cosine(estimate, update)
    promise(found < 0.9, f"the estimate has a cosine of {found:.6f} with the site's update")


@known_issue("large-update-shows")
def test_a_version_is_not_the_update_of_the_one_site_whose_step_dwarfs_the_others(scripted):
    scripted.open('new["w"] += (1e-3 if site == 0 else 1e-7) * draw(1000, site)', samples=[100] * 4)
    if scripted.saves(1):
        keep_hidden(scripted.step(1, "--kit s1"), scripted.update(1, 0))
