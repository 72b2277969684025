"""A site that reboots between its upload and a sum that is too large for its words is not suspended."""

import numpy as np
import pytest

from cluster import wait_for
from scripted import SMALL_STEPS, error

ONE_SITE_SPIKES = """
if site == 0 and task.version == 3:
    new["w"][:8] += 0.9
    while not os.path.exists("notes/go") and not task.cancelled:
        __import__("time").sleep(0.1)
"""


@pytest.mark.parametrize(("sites", "quorum"), [(3, 3), (5, 3), (12, 6)])
def test_a_site_that_reboots_before_an_honest_misfit_does_not_sit_out(scripted, sites, quorum):
    scripted.open(SMALL_STEPS + ONE_SITE_SPIKES, samples=[100 - 7 * site for site in range(sites)])
    # With the default factor the spike is an outlier, and is clipped.
    terms = {"quorum": quorum, "expected_training_s": 600, "outlier_factor": 45}
    scripted.play(3, {"w": np.zeros(120_000, np.float32)}, **terms)
    before = len(scripted.audit("accepted"))
    scripted.allow(1)
    wait_for(lambda: len(scripted.audit("accepted")) == before + sites - 1, "the other uploads")
    scripted.end("s1")
    scripted.start_agents("s1")
    scripted.write("notes/go", "")
    wait_for(lambda: scripted.status()["version"] == 4, "the version")
    assert "misfit" in [line["cause"] for line in scripted.audit("recalibrated")]
    assert not scripted.audit("inquest_opened") and not scripted.audit("suspended")
    scripted.advance(1)
    assert error(scripted.step(5), scripted.mean_update(5)) < 1e-3
    scripted.write("audit.jsonl", scripted.attempt("audit export --kit operator", check=True).stdout)
    scripted.run("audit verify audit.jsonl --kit operator")
