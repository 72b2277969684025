"""The operator learns which hospital is failing and why, in a word from a fixed list, until it recovers."""

import sys

import pytest

import wardround
from alliance import command, free_port
from cluster import wait_for
from mishaps import Mishaps
from watched import fetch

# A site runs the file `start-SITE` before it imports our package, and `round-SITE` in each round.
TRAINER = """
import os, pathlib
def run(when):
    file = pathlib.Path(f"{when}-{os.environ['WARDROUND_SITE']}")
    exec(file.read_text() if file.exists() else "")
run("start")
import wardround
for task in wardround.connect(samples=10):
    run("round")
    task.submit({name: array + 0.125 for name, array in task.weights.items()})
"""
SECRET = "Jane-Doe"


def prepare(mishaps: Mishaps, sites: str, **terms) -> None:
    """Starts a study whose rounds need three sites. Only node 1 names sites in its metrics."""
    mishaps.write("train.py", TRAINER)
    mishaps.monitors = {node: free_port() for node in (1, 2)}
    mishaps.start_node(1, f"--monitor 127.0.0.1:{mishaps.monitors[1]} --monitor-names-sites")
    mishaps.start_node(2, f"--monitor 127.0.0.1:{mishaps.monitors[2]}")
    mishaps.start_node(3)
    mishaps.operate("cluster wait")
    mishaps.enrol_sites(sites)
    mishaps.start_study(**{"rounds": 1000, "invite": len(sites), "expected_training_s": 2} | terms)
    mishaps.operate("study pause")


def expect_failing(mishaps: Mishaps, options: str = "", **causes: str) -> None:
    """Every node must come to know, although an agent calls only one."""
    for node in (1, 2, 3):

        def is_known(node=node) -> bool:
            failing = mishaps.operate(f"status --replica {node} {options}")["failing_sites"]
            return {
                it["site"]: about["cause"] for it in failing for about in it["failure"].values()
            } == causes

        wait_for(is_known, f"node {node} to know {causes} in {mishaps.folder}")


def failing_in_metrics(mishaps: Mishaps, node: int) -> list[str]:
    lines = fetch(f"http://127.0.0.1:{mishaps.monitors[node]}/metrics")[1].splitlines()
    return [line for line in lines if line.startswith("wardround_sites_failing{") and not line.endswith(" 0")]


def test_a_trainer_that_cannot_start_shows_its_hospital_and_cause_and_no_text(mishaps):
    prepare(mishaps, "abcd")
    faults = {
        "a": ("missing_package", "import monai_of_Jane_Doe"),
        "b": ("file", f"open('{SECRET}.csv')"),
        "c": ("memory", "bytearray(1 << 60)"),
        "d": ("gpu", f"raise RuntimeError('CUDA driver version is insufficient for {SECRET}')"),
    }
    for site, (_, lines) in faults.items():
        mishaps.write(f"start-{site}", lines)
    mishaps.start_agents(*faults)
    expect_failing(mishaps, **{site: cause for site, (cause, _) in faults.items()})

    status, roster = (mishaps.attempt(f"{it} --kit operator").stdout for it in ("status", "roster list"))
    assert "failing  a: a package or a program that the trainer needs is missing\n" in status
    release = mishaps.attempt("--version").stdout.split()[1]
    assert f"release {release}" in roster and roster.endswith("the trainer cannot use the GPU\n")
    listed = mishaps.operate("roster list")[1]
    assert (listed["failure"], listed["release"]) == ({"start": {"cause": "file"}}, release)
    assert 'wardround_sites_failing{study="test",cause="gpu",site="d"} 1' in failing_in_metrics(mishaps, 1)
    assert 'wardround_sites_failing{study="test",cause="gpu"} 1' in failing_in_metrics(mishaps, 2)
    assert [it["site"] for it in mishaps.run("status --kit b")["failing_sites"]] == ["b"]

    audit = mishaps.attempt("audit export --kit operator").stdout
    assert "Jane" not in status + roster + audit + "".join(mishaps.log(f"node-{it}") for it in (1, 2, 3))
    # The second failure's output goes through the agent, and the hospital must still get it.
    assert mishaps.log("b").count(f"No such file or directory: '{SECRET}.csv'") >= 2

    for site in "abc":
        mishaps.write(f"start-{site}")
    mishaps.advance(1)
    expect_failing(mishaps, d="gpu")


def test_a_site_that_fails_while_rounds_succeed_is_named_and_a_model_cannot_speak_through_a_restart(mishaps):
    prepare(mishaps, "abcd")
    mishaps.write("round-d", "raise MemoryError")
    mishaps.start_agents(*"abcd")
    wait_for(lambda: mishaps.status()["sites_online"] == 4, "the sites")
    wait_for(lambda: mishaps.advance(1) or failing_in_metrics(mishaps, 1), "two withdrawals")
    failure = {"round": {"cause": "trainer_failed", "rounds": len(mishaps.audit("withdrew"))}}
    assert mishaps.status()["failing_sites"] == [{"site": "d", "failure": failure}]
    assert "failing  d: withdrew from" in mishaps.attempt("status --kit operator").stdout

    # The trainer has had a model, and now misses a file as it starts. A new state folder changes nothing.
    mishaps.end("d")
    mishaps.write("start-d", "open('checkpoint')")
    (mishaps.folder / "d.state").rename(mishaps.folder / "d.lost")
    mishaps.start_agents("d")
    wait_for(lambda: mishaps.log("d").count("never reached its loop") >= 3, "three failures to start")
    assert "only this: a file" not in mishaps.log("d")
    once = [{"site": "d", "failure": {"start": {"cause": "trainer_failed"}}}]
    wait_for(lambda: mishaps.status()["failing_sites"] == once, "the one word")

    mishaps.write("start-d")
    mishaps.write("round-d")
    wait_for(lambda: mishaps.advance(1) or "d" in mishaps.audit("saved")[-1]["sites"], "d to be counted")
    expect_failing(mishaps)
    assert not failing_in_metrics(mishaps, 1)


@pytest.mark.parametrize(("second_command", "cause"), [("train.py", "trainer_failed"), ("new.py", "file")])
def test_in_a_later_study_only_a_trainer_that_has_had_no_model_gives_its_cause(
    mishaps, second_command, cause
):
    prepare(mishaps, "abc", rounds=1)
    mishaps.start_agents(*"abc")
    mishaps.operate("study resume")
    mishaps.finish()
    mishaps.write_study(name="second")
    model = mishaps.folder / "first.safetensors"
    wardround.save_model({"w": wardround.load_model(model)["w"] + 7}, model)
    mishaps.run("study sign study.toml --root root --out second.json")
    mishaps.operate("study start study.toml --charter second.json")
    mishaps.run("approve second.json --kit a")
    mishaps.write("new.py", TRAINER)
    mishaps.write("start-a", "open('checkpoint')")
    mishaps.start(
        "a2", command(f"site --kit a --state a2 --study second -- {sys.executable} {second_command}")
    )
    wait_for(lambda: mishaps.log("a2").count("never reached its loop") >= 3, "three failures to start")
    expect_failing(mishaps, "--study second", a=cause)


def test_what_stops_an_agent_before_any_trainer_runs_is_shown_even_if_it_exits(mishaps):
    prepare(mishaps, "abcd")
    mishaps.approve(*"bc")
    mishaps.start("a", command(f"site --kit a --state a.state --all -- {sys.executable} train.py"))
    mishaps.start("b", command("site --kit b --state b.state --all"))
    for site, rest in {"c": "-- no-such-python", "d": "--study test -- true"}.items():
        assert mishaps.attempt(f"site --kit {site} --state {site}.state {rest}").returncode == 1
    expect_failing(mishaps, a="not_approved", b="no_trainer", c="missing_package", d="not_approved")

    mishaps.approve("a")
    mishaps.start_agents("d")
    expect_failing(mishaps, b="no_trainer", c="missing_package")


def test_a_mended_site_is_not_blamed_while_its_mate_fails(mishaps):
    prepare(mishaps, "abc")
    mishaps.write("round-a", "raise KeyError")
    mishaps.start_agents(*"abc")
    mishaps.operate("study resume")
    expect_failing(mishaps, a="trainer_failed")
    mishaps.write("round-b", "task.submit({'w': task.weights['w'] + 9}); raise SystemExit")
    mishaps.write("round-a")
    expect_failing(mishaps, b="out_of_range")


def test_with_differential_privacy_a_trainers_failure_after_its_start_stays_hidden(mishaps):
    privacy = {"unit": "hospital", "epsilon": 8, "delta": 1e-6, "clip": 1.0, "uploads": 4}
    prepare(mishaps, "abc", rounds=4, expected_training_s=1, privacy=privacy)
    mishaps.write("round-a", "open('start-a', 'w').write('raise MemoryError'); raise KeyError")
    mishaps.start_agents(*"abc")
    mishaps.advance(2)
    wait_for(lambda: mishaps.log("a").count("never reached its loop") >= 2, "two failures to start")
    assert not mishaps.status()["failing_sites"] and "telling the coordinator" not in mishaps.log("a")
