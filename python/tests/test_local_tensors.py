"""A site never trains or scores with other local tensors than its own, unless its hospital says so."""

import re
import shutil
import sys

import numpy as np
import pytest

import study
import wardround
from alliance import SMALLEST_STUDY, command
from cluster import wait_for
from scripted import SMALL_STEPS, Scripted
from test_privacy import HOSPITAL, SHORT_ROUNDS

FIRST = {"w": np.zeros(1000, np.float32), "own": np.zeros(1, np.float32)}
# So a site that was in every round has the version's step in `own`.
COUNTING = f'{SMALL_STEPS}\nnew["own"] += 1'


def play(scripted: Scripted, versions: int, **changes) -> None:
    scripted.open(COUNTING)
    scripted.play(versions, FIRST, local=["own"], **changes)


def own(scripted: Scripted, version: int, name: str = "test") -> float:
    return float(scripted.noted("given", version, 0, name)["own"][0])


def restart_with(scripted: Scripted, copy: str | None) -> None:
    """Gives the first site that copy of its state folder, or none."""
    scripted.end("s0")
    shutil.rmtree(scripted.folder / "s0.state")
    if copy:
        scripted.copy(copy, "s0.state")
    scripted.start_agents("s0")


def assert_withdraws(scripted: Scripted, lost_version: int) -> None:
    before = scripted.status()
    wait_for(
        lambda: (now := scripted.status()).get("lack_local_tensors") or now["version"] > before["version"],
        "a withdrawal or a version",
    )
    assert scripted.status()["version"] == before["version"], "the site was counted"
    assert "local tensors are missing at s0" in scripted.attempt("status --kit operator").stdout
    assert scripted.run("status --kit s1")["lack_local_tensors"] == []
    assert f"lacks its local tensors of version {lost_version} " in scripted.log("s0")
    assert {line["cause"] for line in scripted.audit("withdrew")} >= {"local_tensors_missing"}


def give_up(scripted: Scripted) -> None:
    scripted.run(re.findall(r"`wardround (enrol accept-loss .*?)`", scripted.log("s0"))[-1])


def test_a_site_that_lost_its_folder_sits_out_until_the_file_is_put_back(scripted):
    play(scripted, 3)
    scripted.copy("s0.state", "saved")
    restart_with(scripted, None)
    scripted.allow(1)
    assert_withdraws(scripted, 3)
    shutil.copy(scripted.folder / "saved/local-3.safetensors", scripted.folder / "s0.state")
    scripted.wait_for_version(4)
    assert own(scripted, 3) == 3
    assert scripted.status()["lack_local_tensors"] == []


def test_a_stale_copy_is_used_only_on_the_hospitals_word_which_covers_one_loss(scripted):
    play(scripted, 1)
    scripted.copy("s0.state", "stale")
    assert "nothing was given up" in scripted.attempt("enrol accept-loss --state s0.state").stderr
    scripted.advance(2)
    restart_with(scripted, "stale")
    scripted.allow(1)
    assert_withdraws(scripted, 3)
    give_up(scripted)
    scripted.wait_for_version(4)
    assert own(scripted, 3) == 1
    (scripted.folder / "s0.state/local-4.safetensors").unlink()
    scripted.allow(1)
    assert_withdraws(scripted, 4)


def go_back(scripted: Scripted, to: int) -> None:
    signing = f"--from-version {to} --at-version {scripted.status()['version']} --root root --out back.json"
    scripted.run(f"study sign-restore charter.json {signing}")
    scripted.operate("study restore back.json")


def test_after_going_back_a_site_needs_the_tensors_of_that_version_and_no_later_ones(scripted):
    play(scripted, 3)
    go_back(scripted, 2)
    state = scripted.folder / "s0.state"
    (state / "local-3.safetensors").unlink()
    (state / "local-2.safetensors").rename(scripted.folder / "saved")
    scripted.allow(1)
    assert_withdraws(scripted, 2)
    (scripted.folder / "saved").rename(state / "local-2.safetensors")
    scripted.wait_for_version(5)
    assert own(scripted, 4) == 2


def test_a_restored_cluster_knows_which_tensors_a_site_must_have(scripted):
    play(scripted, 2)
    scripted.operate("cluster backup backup")
    scripted.end("s0")
    shutil.rmtree(scripted.folder / "s0.state")
    scripted.restore()
    scripted.waive()
    scripted.start_agents("s0")
    scripted.allow(1)
    assert_withdraws(scripted, 2)


def test_the_round_that_scores_the_last_version_needs_them_too(scripted):
    scripted.open(f"""
        {SMALL_STEPS}
        if task.scoring and site == 0 and not os.path.exists("moved"):
            open("held", "w").close()
            __import__("time").sleep(600)
    """)
    assert scripted.sign(FIRST, local=["own"], rounds=1, score_last=True)
    scripted.launch()
    scripted.operate("study resume")
    wait_for((scripted.folder / "held").exists, "the scoring round")
    scripted.write("moved")
    restart_with(scripted, None)
    assert_withdraws(scripted, 1)
    assert not scripted.audit("scored")


@pytest.mark.parametrize("failure", ["raise ValueError", "continue"])
def test_with_noise_a_failed_training_does_not_show_as_a_loss_in_the_next_round(scripted, failure):
    scripted.open(f"{COUNTING}\nif (site, task.version) == (0, 0): {failure}")
    scripted.play(2, FIRST, local=["own"], tied={}, **SHORT_ROUNDS | {"rounds": 2, "privacy": HOSPITAL})
    assert not scripted.audit("withdrew")


def follow(scripted: Scripted, name: str, model: str, **changes) -> str:
    """Signs and starts another study of one version, and returns the refusal, if any."""
    terms = SMALLEST_STUDY | {"name": name, "model": model, "rounds": 1, "local": ["own"]} | changes
    study.write(scripted.folder, {key: value for key, value in terms.items() if value is not None})
    for line in f"sign study.toml --root root --out {name}.json", f"start study.toml --charter {name}.json":
        run = scripted.attempt(f"study {line}", WARDROUND_KIT="operator")
        if run.returncode:
            return run.stderr
    for site in scripted.sites:
        scripted.run(f"approve {name}.json --kit {site}")
        line = f"site --kit {site} --state {site}.{name} --study {name} -- {sys.executable} train.py"
        scripted.start(f"{site}.{name}", command(line), SITE=site)
    return ""


def finish(scripted: Scripted, name: str) -> None:
    wait_for(lambda: scripted.operate(f"status --study {name}")["finished"], f"the end of {name}")


def fetch(scripted: Scripted, name: str, version: int, out: str) -> str:
    scripted.operate(f"model get --study {name} --version {version} --out {out}")
    return out


SCORING = {"train": False, "max_abs_update": None, "max_samples": None}


def test_scoring_or_continuing_a_personalised_model_uses_each_sites_own_tensors_of_that_version(scripted):
    scripted.open(f"""
        new["own"] += 1
        if task.study.startswith("score"):
            wardround.save_model(given, f"notes/{{task.study}}-0-{{site}}.given")
            task.evaluate(np.arange(100) % 2, draw(100, site))
            task.submit()
            continue
        {SMALL_STEPS}
    """)
    scripted.play(3, FIRST, local=["own"], rounds=3)
    assert not follow(scripted, "score", fetch(scripted, "test", 2, "second.safetensors"), **SCORING)
    assert not follow(scripted, "go-on", fetch(scripted, "test", 3, "last.safetensors"))
    finish(scripted, "score"), finish(scripted, "go-on")
    assert not follow(scripted, "score-on", fetch(scripted, "go-on", 1, "next.safetensors"), **SCORING)
    finish(scripted, "score-on")
    assert [own(scripted, 0, name) for name in ("score", "go-on", "score-on")] == [2, 3, 4]
    assert (
        "trained in go-on, or before that in test"
        in scripted.attempt("approve score-on.json --kit s0 --show").stdout
    )


def test_a_study_that_cannot_carry_them_over_is_refused_with_the_cure(scripted):
    play(scripted, 1, rounds=1)
    last = fetch(scripted, "test", 1, "last.safetensors")
    assert 'add local = ["own"]' in follow(scripted, "shared", last, local=None)
    assert "only 0 of its sites have trained" in follow(
        scripted, "untrained", fetch(scripted, "test", 0, "zero.safetensors"), **SCORING
    )
    # Such a file has no note of its study, like a version from release 0.5.0.
    weights = wardround.load_model(scripted.folder / last)
    wardround.save_model(dict(weights), scripted.folder / "plain.safetensors")
    for changes in {}, {"local": None}, SCORING:
        assert 'local_from = "test"' in follow(scripted, "unsaid", "plain.safetensors", **changes)
    assert "has not run" in follow(scripted, "elsewhere", last, local_from="other")
    wardround.save_model(dict(weights) | {"w": weights["w"] + 1}, scripted.folder / "changed.safetensors")
    assert "does not have the values" in follow(scripted, "changed", "changed.safetensors", local_from="test")

    assert not follow(scripted, "said", "plain.safetensors", local_from="test")
    assert not follow(scripted, "afresh", last, local_from=False, accepted_risks=["same_model"])
    finish(scripted, "said"), finish(scripted, "afresh")
    assert (own(scripted, 0, "said"), own(scripted, 0, "afresh")) == (1, 0)


def test_a_site_that_lost_the_earlier_studys_folder_sits_the_later_study_out(scripted):
    play(scripted, 2, rounds=2)
    assert scripted.processes["s0"].wait() == 0
    (scripted.folder / "s0.state/local-2.safetensors").rename(scripted.folder / "saved")
    assert not follow(scripted, "go-on", fetch(scripted, "test", 2, "last.safetensors"))
    wait_for(lambda: scripted.operate("status --study go-on")["lack_local_tensors"] == ["s0"], "a withdrawal")
    place = re.search(r"local-2.safetensors at (\S+)\. ", scripted.log("s0.go-on"))[1]
    (scripted.folder / "saved").rename(place)
    finish(scripted, "go-on")
    assert own(scripted, 0, "go-on") == 2


def test_a_version_that_has_anothers_values_must_be_named(scripted):
    scripted.open(f'new["own"] += 1\nif task.version == 0: {SMALL_STEPS}')
    scripted.play(2, FIRST, local=["own"], rounds=2)
    last, risks = fetch(scripted, "test", 2, "last.safetensors"), ["same_model"]
    assert "versions 1 and 2 of test" in follow(scripted, "which", last, accepted_risks=risks)
    assert not follow(
        scripted, "that", last, accepted_risks=risks, local_from={"study": "test", "version": 1}
    )
    finish(scripted, "that")
    assert own(scripted, 0, "that") == 1


def test_a_site_that_lacks_the_best_versions_tensors_does_not_score_it_with_older_ones(scripted):
    scripted.open(f"""
        {SMALL_STEPS}
        new["own"] += 1
        task.evaluate(np.arange(100) % 2, np.full(100, 0.5), loss=1.0 + abs(task.version - 2))
    """)
    scripted.play(4, FIRST, local=["own"], best={"metric": "loss"})
    assert scripted.status()["best"]["version"] == 2
    scripted.end("s0")
    (scripted.folder / "s0.state/local-2.safetensors").unlink()
    scripted.start_agents("s0")
    scripted.advance(1)
    assert "cannot vote, because it lacks its local tensors of version 2" in scripted.log("s0")
    assert own(scripted, 2) == 2 and own(scripted, 4) == 4
