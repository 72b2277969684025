"""A training that the time box cuts short must not show the site's update."""

import numpy as np

from known_issue import known_issue, promise
from test_teams import VALUES, VERSIONS, best_guess

# Every version has the same ten batches, which is the worst case. A busy site hangs in the fifth.
TRAINER = f"""
import time
for batch in range(10):
    if site == 3 and batch == 4 and task.version == 2:
        while not task.should_stop:
            time.sleep(0.02)
        break
    new["w"] += 1e-4 * (draw({VALUES}, site) + 0.5 * draw({VALUES}, site, batch, 1))
"""


@known_issue("one-site-trains-otherwise")
def test_no_hospital_gets_the_update_of_a_site_that_the_box_stops(scripted):
    scripted.open(TRAINER, samples=[700, 650, 600, 550, 500])
    scripted.play(VERSIONS, {"w": np.zeros(VALUES, np.float32)}, expected_training_s=3)
    assert np.linalg.norm(scripted.update(3, 3)) < 0.5 * np.linalg.norm(scripted.update(2, 3))
    guess = best_guess(scripted)
    promise(guess < 0.9, f"a hospital gets its update at a cosine of {guess:.4f}")
