"""What the attempt after an opened sum sends, if every training gives another update."""

import numpy as np

import wardround
from cluster import wait_for
from scripted import error
from test_privacy import HOSPITAL, SHORT_ROUNDS

# Each call stores its update under a number of its own.
AT_RANDOM = """
new["w"] += 1e-3 * np.random.default_rng().normal(size=1000)
call = sum(name.startswith(f"call-{site}-") for name in os.listdir("notes"))
np.save(f"notes/call-{site}-{call}", new["w"])
"""
# It keeps the first sum, and holds it until the test has aborted its round.
VALIDATE = """
[ -e opened ] || { cp "$1" copy && mv copy opened; }
until [ -e aborted ]; do sleep 0.05; done
"""


def lose_a_sum(scripted, sites: int, meanwhile=lambda: None, **changes) -> np.ndarray:
    """Has version 1 saved, and returns the step that was opened before it."""
    scripted.write("validate.sh", VALIDATE)
    scripted.node_options = "--validate 'sh validate.sh'"
    scripted.open(AT_RANDOM, samples=[100 - 7 * site for site in range(sites)])
    assert scripted.sign(**changes)
    scripted.launch()
    scripted.allow(1)
    wait_for((scripted.folder / "opened").exists, "the first sum")
    meanwhile()
    scripted.operate(f"study abort-round {scripted.audit('opened')[-1]['round']}")
    scripted.write("aborted")
    scripted.wait_for_version(1)
    scripted.verify()
    return wardround.load_model(scripted.folder / "opened")["w"]


def restart(scripted, site: str = "s0") -> None:
    scripted.end(site)
    scripted.start_agents(site)


def calls(scripted) -> list[int]:
    return [len(list(scripted.folder.glob(f"notes/call-{site[1:]}-*"))) for site in scripted.sites]


def mean(scripted, call: int, sites) -> np.ndarray:
    updates = [np.load(scripted.folder / f"notes/call-{site}-{call}.npy") for site in sites]
    return np.average(updates, 0, [scripted.samples[site] for site in sites])


def test_the_same_sum_is_opened_again_even_under_another_leader(scripted):
    def restart_the_leader() -> None:
        leader = scripted.status()["leader"]
        scripted.end(f"node-{leader}")
        scripted.start_node(leader)

    lost = lose_a_sum(scripted, 3, restart_the_leader)
    assert calls(scripted) == [1, 1, 1]
    assert max(error(step, mean(scripted, 0, range(3))) for step in (lost, scripted.step(1))) < 1e-3


def test_all_train_again_if_a_needed_site_restarts_after_the_opening(scripted):
    lost = lose_a_sum(scripted, 3, lambda: restart(scripted))
    assert calls(scripted) == [2, 2, 2]
    assert error(lost, mean(scripted, 0, range(3))) < 1e-3
    assert error(scripted.step(1), mean(scripted, 1, range(3))) < 1e-3


def test_a_site_that_restarts_after_the_opening_takes_its_team_out_and_nobody_trains_again(scripted):
    lost = lose_a_sum(scripted, 6, lambda: restart(scripted), quorum=3, teams=True)
    assert calls(scripted) == [1] * 6
    assert error(lost, mean(scripted, 0, range(6))) < 1e-3
    assert error(scripted.step(1), mean(scripted, 0, range(3, 6))) < 1e-3


def test_with_differential_privacy_the_same_updates_get_new_noise_and_are_charged_again(scripted):
    lost = lose_a_sum(scripted, 3, privacy=HOSPITAL, rounds=5, **SHORT_ROUNDS)
    assert calls(scripted) == [1, 1, 1]
    assert abs(np.corrcoef(lost, scripted.step(1))[0, 1]) < 0.2
    for site in scripted.sites:
        (paid,) = scripted.folder.glob(f"{site}.state/uploads-paid-*")
        assert int(paid.read_text()) == sum(line["site"] == site for line in scripted.audit("accepted")) >= 2
