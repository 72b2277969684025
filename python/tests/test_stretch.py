"""`status` says how much longer a study has taken than its training."""

from cluster import wait_for
from scripted import SMALL_STEPS


def test_the_stretch_agrees_with_the_audit_log_and_outlasts_the_leader(scripted):
    scripted.open(f"import time; time.sleep(1 + site)\n{SMALL_STEPS}")
    scripted.play(2, expected_training_s=5)
    status = scripted.status()
    spent, lasted_ms = (
        status["time_spent"],
        scripted.audit("saved")[-1]["at"] - scripted.audit("invited")[0]["at"],
    )
    assert sum(spent.values()) == lasted_ms and 5800 <= spent["training_ms"] < lasted_ms
    assert status["stretch"] == lasted_ms / spent["training_ms"]
    assert f"stretch  {status['stretch']:.2f} times" in scripted.attempt("status --kit operator").stdout
    scripted.end(f"node-{status['leader']}")
    wait_for(lambda: scripted.status()["time_spent"] == spent, "another node's figures")
