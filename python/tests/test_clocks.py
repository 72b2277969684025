"""Replicas whose clocks are wrong, with real processes."""

import time

import pytest

from cluster import wait_for
from middleboxes import shifted_clock
from mishaps import Mishaps


@pytest.mark.parametrize("shift", ["+1h", "-10m"])
def test_a_replica_that_restarts_with_a_wrong_clock_beside_a_dead_one_misdates_no_line(
    mishaps: Mishaps, shift: str
) -> None:
    began = time.time()
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-3", "node-1")
    mishaps.node_environment = shifted_clock(shift)
    mishaps.start_node(1)
    wait_for(lambda: (mishaps.ask_afresh(1, "status") or {}).get("in_touch"), "a leader")
    for node in 1, 2:
        mishaps.operate(f"roster revoke former-{node} --role reader --replica {node}")
    dates = [line["at"] / 1000 for line in mishaps.audit("staff_revoked")]
    assert len(dates) == 2 and all(began - 5 < date < time.time() + 5 for date in dates), (began, dates)
