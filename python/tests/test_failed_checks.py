"""What a failed check of ring rows tells about the updates in a sum."""

import numpy as np

from known_issue import known_issue, promise
from scripted import error

# Ring rows begin at 1.5 million values.
VALUES = 1_600_000
# Two sites add large parts that cancel in the sum.
TRAINER = f"""
new["w"] += 1e-5 * draw({VALUES}, site) + [1e-2, -1e-2, 0][site] * draw({VALUES}, 99)
"""


@known_issue("failed-check-shows-sizes")
def test_the_log_does_not_show_that_some_update_is_far_larger_than_the_sum(scripted):
    scripted.open(TRAINER)
    scripted.play(1, {"w": np.zeros(VALUES, np.float32)}, clip_norm="none")
    assert error(scripted.step(1), scripted.mean_update(1)) < 1e-3
    causes = [line["cause"] for line in scripted.audit("recalibrated")]
    promise("failed_check" not in causes, f"the rounds were repeated as {causes}")
