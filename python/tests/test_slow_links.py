"""A transfer is given up when it stops moving, and not because it takes long."""

import subprocess
import time

import pytest

from alliance import SITES
from mishaps import Mishaps


@pytest.mark.parametrize("slow", [[1], [2, 3]], ids=["from_the_operator", "between_nodes"])
def test_a_first_model_gets_through_a_slow_link_that_keeps_moving(mishaps, slow):
    # The model then takes 20 s, and no limit on a stall is over 16 s.
    run = start_study_at_node_1(mishaps, dict.fromkeys(slow, 200_000))
    assert run.returncode == 0, run.stderr


def test_a_peer_with_a_slow_link_is_not_waited_for_if_another_has_a_fast_one(mishaps):
    # Node 2 is tried first, and needs 200 s.
    began = time.monotonic()
    run = start_study_at_node_1(mishaps, {2: 100_000}, parameters=5_000_000)
    assert run.returncode == 0, run.stderr
    assert time.monotonic() - began < 200


def test_heartbeats_do_not_keep_a_command_waiting_for_transfers_that_hardly_move(mishaps):
    run = start_study_at_node_1(mishaps, {2: 8_000, 3: 8_000})
    assert run.returncode != 0 and "unavailable" in run.stderr, run.stderr


def start_study_at_node_1(
    mishaps: Mishaps, bytes_per_s: dict[int, int], parameters: int = 1_000_000
) -> subprocess.CompletedProcess:
    """The command makes one attempt, since it looks at its timeout only between attempts."""
    mishaps.put_nodes_behind_relays()
    mishaps.start_nodes()
    mishaps.enrol_sites(SITES)
    mishaps.write_study(parameters=parameters)
    mishaps.run("study sign study.toml --root root --out charter.json")
    mishaps.operate("cluster wait")
    for node, rate in bytes_per_s.items():
        mishaps.relays[node].bytes_per_s = rate
    return mishaps.attempt(
        "study start study.toml --charter charter.json --kit operator --replica 1 --timeout 5s"
    )
