"""`wardround status` tells the truth when things break."""

import pytest

from cluster import wait_for
from scripted import SMALL_STEPS
from watched import advance, watched


def test_it_lists_a_dead_node_until_that_returns(tmp_path):
    with watched(tmp_path) as cluster:
        advance(cluster, 1)
        dead = cluster.kill_leader()
        wait_for(lambda: cluster.status()["silent_nodes"] == [dead], "the dead node to be missed")
        wait_for(lambda: f"down     node {dead}: no answer" in cluster.ask("status"), "its line")
        cluster.restart_replica(dead)
        wait_for(lambda: "down " not in cluster.ask("status"), "its line to go")


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [("1 / 0", "a failure of the trainer"), ("task.weights['w'] *= float('nan')", "a NaN")],
)
def test_it_blames_the_trainers_and_asks_for_no_more_sites_when_every_trainer_fails(alliance, mistake, cause):
    trainer = (
        f"import wardround\nfor task in wardround.connect(samples=1):\n {mistake}\n task.submit(task.weights)"
    )
    (alliance.folder / "train.py").write_text(trainer)
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study()
    alliance.start_sites()

    def between_aborted_rounds() -> str | None:
        text = alliance.attempt("status --kit operator", check=True).stdout
        return (
            text if all(it in text for it in ("between rounds", "3 online", "rounds were aborted")) else None
        )

    text = wait_for(between_aborted_rounds, "two aborted rounds")
    assert cause in text and "needs" not in text, text


def test_a_trainer_that_always_fails_is_not_advised_to_train_faster(scripted):
    scripted.open(f"assert site != 3\n{SMALL_STEPS}", samples=[100] * 4)
    scripted.play(2, quorum=3, accepted_risks=["changing_sites"])
    advice = scripted.attempt("roster list --kit operator", check=True).stderr
    assert (
        "1 invited site(s) were never counted. They withdrew" in advice and "time-box" not in advice.lower()
    )
    terms = " ".join(scripted.attempt("approve charter.json --kit s0", check=True).stdout.split())
    assert "A reader gets the latest" in terms
