"""With teams of one, an update of zeros is as secret as any other."""

from cluster import wait_for
from scripted import SMALL_STEPS


def test_the_audit_log_does_not_show_which_sites_kept_still(scripted):
    scripted.open(f"if site < 2: {SMALL_STEPS}", samples=[100] * 5)
    assert scripted.sign(expected_training_s=60, teams=False)
    scripted.launch()
    scripted.allow(1)

    def closed_sums() -> int:
        return [line["reason"] for line in scripted.audit("aborted")].count("too_few_moved")

    wait_for(lambda: closed_sums() >= 2, "two rounds in which too few sites moved")
    assert scripted.audit("withdrew") == []
