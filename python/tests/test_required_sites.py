"""A study that needs every site keeps its round open for one that is missing."""

import signal

from cluster import wait_for
from mishaps import within
from scripted import SMALL_STEPS, error

HELD_BACK = f"""
import os, time
open(f"trainings-{{site}}", "a").write(".")
while site == 2 and not os.path.exists("go"): time.sleep(0.05)
{SMALL_STEPS}
"""


def lose_a_site(scripted, how: signal.Signals) -> None:
    scripted.open(HELD_BACK)
    assert scripted.sign(expected_training_s=10, rounds=1)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.start_agents(*scripted.sites)
    wait_for(lambda: scripted.status()["accepted"] == 2, "the other two updates")
    scripted.processes["s2"].send_signal(how)
    expected = {"needed": 1, "sites": ["s2"], "max_wait_s": 86400}
    wait_for(lambda: scripted.status()["site_wait"] == expected, "the wait")


def trainings(scripted) -> list[int]:
    wait_for(lambda: scripted.status()["version"] == 1, "the version")
    assert error(scripted.step(1), scripted.mean_update(1)) < 1e-3
    return [len((scripted.folder / f"trainings-{site}").read_text()) for site in range(3)]


def test_the_same_round_goes_on_when_a_site_returns_with_its_update(scripted):
    try:
        lose_a_site(scripted, signal.SIGSTOP)
        assert not within(20, lambda: scripted.audit("aborted"))
        assert "waiting for s2 to come back" in scripted.attempt("status --kit operator", check=True).stdout
        assert scripted.run("status --kit s0")["site_wait"]["sites"] == []
    finally:
        (scripted.folder / "go").touch()
        scripted.processes["s2"].send_signal(signal.SIGCONT)
    assert trainings(scripted) == [1, 1, 1] and not scripted.audit("aborted")


def test_only_a_site_that_returns_without_its_update_trains_again(scripted):
    lose_a_site(scripted, signal.SIGKILL)
    scripted.end("s2")
    (scripted.folder / "go").touch()
    scripted.start_agents("s2")
    assert within(60, lambda: scripted.status()["round"] == 2)
    assert trainings(scripted) == [1, 1, 2]
    assert [line["cause"] for line in scripted.audit("withdrew")] == ["update_lost"]
