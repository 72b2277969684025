"""A FLARE site that only scores the model has figures, or is told what it lacks."""

import json

import pytest

from alliance import command
from cluster import TIMEOUT_S
from test_other_clients import flare_site

FLARE_CLIENT = """
import numpy as np, nvflare.client as flare
flare.init()
while flare.is_running():
    model, site = flare.receive(), int(flare.get_site_name())
    step = np.random.default_rng([site, model.current_round]).normal(0, 0.01, 1000)
    params = {"w": model.params["w"] + (site > 0) * step}
    flare.send(flare.FLModel(params=params, metrics={"val_loss": 0.3123 + site / 7}))
"""


def test_a_flare_site_that_only_scores_has_a_figure(mishaps, frameworks_python):
    samples = {"scorer": 1, "a": 300, "b": 600, "c": 900}
    mishaps.write("client.py", FLARE_CLIENT)
    mishaps.start_nodes()
    mishaps.enrol_sites(samples)
    mishaps.start_study(invite=4, quorum=4, max_samples=5000, disclosure={"shown_sites": ["scorer"]})
    for number, (site, count) in enumerate(samples.items()):
        mishaps.run(f"approve charter.json --kit {site}")
        options = f"--launch-once --samples {count} --site-name {number}" + " --records 200" * (count == 1)
        trainer = f"{frameworks_python} -m wardround.flare {options} client.py"
        mishaps.start(site, command(f"site --kit {site} --state {site}.state -- {trainer}"))
    mishaps.wait_for_version(2)
    listed = mishaps.attempt(f"metrics --json --kit operator --timeout {TIMEOUT_S}s", check=True)
    history = list(map(json.loads, listed.stdout.splitlines()))
    assert any(version.get("loss") for version in history), history
    losses = [version.get("by_site", {}).get("scorer", {}).get("loss") for version in history]
    assert pytest.approx(0.3123, abs=1e-3) in losses


def test_a_flare_site_with_one_sample_is_told_why_and_still_takes_part(
    frameworks_python, model, tmp_path, capfd
):
    body = "flare.init(); flare.send(flare.FLModel(params=flare.receive().params, metrics={'val_loss': 0.5}))"
    with flare_site(body, frameworks_python, tmp_path) as agent:
        agent.give(model)
        assert [agent.receive()["kind"] for _ in range(2)] == ["evaluation", "update"]
    assert "--records" in capfd.readouterr().err


def losses_sent(rounds: list[dict], python: str, model, folder, *options: str) -> list[float]:
    """Each of `rounds` has the script's metrics."""
    body = (
        "flare.init(); m = flare.receive(); flare.send(flare.FLModel(params=m.params, metrics=m.meta['m']))"
    )
    losses = []
    with flare_site(body, python, folder, *options) as agent:
        for metrics in rounds:
            agent.give(model, {"m": metrics})
            while (message := agent.receive())["kind"] != "update":
                losses += [message["loss"]] if message["kind"] == "evaluation" else []
    return losses


def test_a_training_loss_does_not_stand_in_between_two_validations(frameworks_python, model, tmp_path):
    rounds = [{"loss": 0.2, "val_loss": 0.9}, {"loss": 0.1}, {"loss": 0.1, "val_loss": 0.8}]
    assert losses_sent(rounds, frameworks_python, model, tmp_path) == [0.9, 0.8]


def test_nor_does_it_before_the_first_validation(frameworks_python, model, tmp_path):
    sent = losses_sent([{"loss": 0.2}, {"loss": 0.1, "val_loss": 0.8}], frameworks_python, model, tmp_path)
    assert sent == [0.8]


def test_a_loss_of_another_name_is_sent_once_it_is_declared_and_named_until_then(
    frameworks_python, model, tmp_path, capfd
):
    rounds = [{"loss": 0.2, "VAL_LOSS": 0.9}]
    assert losses_sent(rounds, frameworks_python, model, tmp_path) == []
    log = capfd.readouterr().err
    assert "VAL_LOSS" in log and "name it with --loss" in log
    assert losses_sent(rounds, frameworks_python, model, tmp_path, "--loss", "VAL_LOSS") == [0.9]
