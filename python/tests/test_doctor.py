"""Each thing that `wardround doctor` can find, brought about for real."""

import json
import re
import socket
import subprocess
import sys
import tempfile
import textwrap
from collections.abc import Iterator

import numpy as np
import pytest

import wardround
from alliance import SITES, Alliance, free_port
from cluster import wait_for
from middleboxes import OUTSIDE, shifted_clock, start_squid, start_tinyproxy, tool, wait_for_port


@pytest.fixture(scope="module")
def healthy(tmp_path_factory) -> Iterator[Alliance]:
    with Alliance(tmp_path_factory.mktemp("doctor")) as alliance:
        alliance.start_nodes()
        alliance.enrol()
        alliance.write_study()
        alliance.run("study sign study.toml --root root --out charter.json")
        for site in SITES:
            alliance.run(f"approve charter.json --kit {site}")
        yield alliance


def examine(alliance: Alliance, options: str, **circumstances) -> dict[str, str]:
    """The level of each finding that is not `ok`, by its code."""
    run = alliance.attempt(f"--json doctor {options}", **circumstances)
    findings = [finding for finding in json.loads(run.stdout) if finding["level"] != "ok"]
    assert all(finding["fix"] for finding in findings)
    assert run.returncode == any(finding["level"] == "problem" for finding in findings)
    assert "secret" not in run.stdout + run.stderr
    # The test's own folder may well be in memory, and its kernel may be old.
    ignored = {"confine_none"} if "/dev/shm" in options else {"confine_none", "disk_volatile"}
    return {f["code"]: f["level"] for f in findings if f["code"] not in ignored}


def test_a_healthy_site_passes_every_check(healthy):
    findings = healthy.run(
        f"doctor --kit a --state a.state --study-file study.toml -- {sys.executable} train.py"
    )
    passed = {finding["code"] for finding in findings if finding["level"] == "ok"}
    # Which of the findings about confinement comes depends on the kernel.
    assert passed - {"confine_ok", "confine_landlock"} == {
        "kit_ok",
        "policy_ok",
        "route_ok",
        "clock_ok",
        "cluster_ok",
        "approval_ok",
        "disk_ok",
        "trainer_ok",
        "trainer_trains",
        "trainer_format_noise",
    }
    assert healthy.operate("status")["sites_online"] == 0


def test_it_finds_a_kit_that_is_missing_incomplete_or_exposed(healthy):
    assert examine(healthy, "--kit nowhere") == {"kit_unusable": "problem"}
    healthy.run("enrol request --kit half --name half --out half.request")
    assert examine(healthy, "--kit half") == {"kit_incomplete": "problem"}
    (healthy.folder / "b/identity.key").chmod(0o644)
    assert examine(healthy, "--kit b") == {"kit_key_exposed": "warning"}


def test_it_finds_a_membership_that_is_ending_or_has_ended(healthy):
    healthy.run("alliance issue reader brief --root root --out brief --member-for 3days")
    assert examine(healthy, "--kit brief") == {"kit_ending": "warning"}
    healthy.run("alliance issue reader gone --root root --out gone --member-for 0s")
    assert examine(healthy, "--kit gone")["kit_ended"] == "problem"


def test_it_finds_a_site_that_is_not_enrolled_or_revoked(healthy):
    healthy.admit("new")
    assert examine(healthy, "--kit new") == {"cluster_not_enrolled": "problem", "approval_missing": "warning"}
    healthy.operate("roster revoke c")
    wait_for(lambda: examine(healthy, "--kit c") == {"cluster_refuses": "problem"}, "the revocation to show")


@pytest.mark.parametrize(
    ("shift", "expected"),
    [
        ("+5m", {"clock_ahead": "warning"}),
        ("-5m", {"clock_behind": "warning"}),
        ("+2d", {"clock_ahead": "problem"}),
        ("-1h", {"clock_behind": "problem"}),
    ],
)
def test_it_finds_a_wrong_clock(healthy, shift, expected):
    assert examine(healthy, "--kit a", **shifted_clock(shift)) == expected


def via(alliance: Alliance, host: str, port: int) -> str:
    kit = f"via-{host}-{port}".replace(".", "-")
    alliance.run(f"alliance issue reader {kit} --root root --out {kit} --via https://{host}:{port}")
    return f"--kit {kit}"


def test_it_finds_an_address_that_is_closed_silent_or_unknown(healthy):
    assert examine(healthy, via(healthy, "127.0.0.1", free_port())) == {"route_closed": "problem"}
    with socket.create_server(("127.0.0.1", 0)) as mute:
        assert examine(healthy, f"{via(healthy, *mute.getsockname())} --timeout 1s") == {
            "route_silent": "problem"
        }
    no_lookups = {"NO_PROXY": OUTSIDE, "RES_OPTIONS": "attempts:0"}
    assert examine(healthy, via(healthy, OUTSIDE, 443), **no_lookups) == {"route_unknown_name": "problem"}


@pytest.mark.parametrize("key", ["rsa:2048", "ed25519"])
def test_it_finds_a_box_that_opens_tls(healthy, key):
    openssl, port = tool("openssl"), free_port()
    make = f"req -x509 -newkey {key} -nodes -subj /CN=inspector -keyout box.key -out box.pem"
    subprocess.run([openssl, *make.split()], cwd=healthy.folder, check=True, capture_output=True)
    healthy.start(
        "box", [openssl, *f"s_server -www -accept 127.0.0.1:{port} -key box.key -cert box.pem".split()]
    )
    wait_for_port(healthy, "box", port)
    assert examine(healthy, via(healthy, "127.0.0.1", port)) == {"route_impostor": "problem"}


def test_it_finds_a_proxy_that_is_down_wants_a_password_or_forbids_the_port(healthy):
    squid = start_squid(healthy, allowed=[healthy.ports[1]])
    allowed, forbidden = (via(healthy, OUTSIDE, healthy.ports[node]) for node in (1, 2))
    for kit, proxy, expected in [
        (allowed, f"mercy:secret@127.0.0.1:{squid}", {}),
        (allowed, f"mercy:secret@127.0.0.1:{free_port()}", {"route_proxy_unreachable": "problem"}),
        (allowed, f"127.0.0.1:{squid}", {"route_proxy_password": "problem"}),
        (forbidden, f"mercy:secret@127.0.0.1:{squid}", {"route_proxy_refuses": "problem"}),
    ]:
        assert examine(healthy, kit, HTTPS_PROXY=f"http://{proxy}") == expected


def test_it_tells_a_wrong_proxy_password_from_a_forbidden_port_and_from_a_dead_node(healthy):
    dead = free_port()
    proxy = f"127.0.0.1:{start_tinyproxy(healthy, allowed=[healthy.ports[1], dead])}"
    allowed, forbidden, down = (
        via(healthy, "localhost", port) for port in (healthy.ports[1], free_port(), dead)
    )
    for kit, password, expected in [
        (allowed, "secret", {}),
        (allowed, "oldsecret", {"route_proxy_password": "problem"}),
        (forbidden, "secret", {"route_proxy_refuses": "problem"}),
        (down, "secret", {"route_proxy_cannot_connect": "problem"}),
    ]:
        assert examine(healthy, kit, WARDROUND_PROXY=f"http://mercy:{password}@{proxy}") == expected


def test_it_finds_a_cluster_without_a_majority_and_blames_the_cluster(alliance):
    alliance.start_nodes()
    alliance.enrol()
    for node in ("node-2", "node-3"):
        alliance.processes[node].kill()
    expected = {"route_closed": "warning", "cluster_no_majority": "warning"}
    wait_for(lambda: examine(alliance, "--kit operator") == expected, "the last node to notice")


def test_it_finds_a_state_folder_that_is_unwritable_in_memory_or_holds_evidence(healthy):
    assert examine(healthy, "--kit a --state train.py/state") == {"disk_unwritable": "problem"}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        assert examine(healthy, f"--kit a --state {memory}")["disk_volatile"] == "warning"
    (healthy.folder / "caught").mkdir()
    (healthy.folder / "caught/evidence.json").touch()
    assert examine(healthy, "--kit a --state caught") == {"disk_holds_evidence": "problem"}


def test_it_finds_a_trainer_that_is_missing_crashes_or_never_connects(healthy):
    assert examine(healthy, "--kit a -- no-such-python") == {"trainer_missing": "problem"}
    crash = f"--kit a -- {sys.executable} -c 'import no_such_package'"
    assert examine(healthy, crash) == {"trainer_does_not_start": "problem"}
    assert examine(healthy, "--kit a --start-within 1s -- sleep 600") == {"trainer_silent": "problem"}


@pytest.mark.parametrize(
    ("work", "expected"),
    [
        ("task.submit({'w': [1.0]})", {"trainer_fails": "problem"}),
        ("task.submit({'w': task.weights['w'] + 3})", {"trainer_steps_too_far": "problem"}),
        ("time.sleep(0.1); task.submit(task.weights)", {"trainer_slow": "warning"}),
    ],
)
def test_it_finds_a_trainer_that_fails_steps_too_far_or_is_slow(healthy, work, expected):
    script = f"import time, wardround\nfor task in wardround.connect(samples=1):\n    {work}\n"
    (healthy.folder / "odd.py").write_text(script)
    healthy.write_study(expected_training_s=0.01)
    try:
        assert examine(healthy, f"--kit a --study-file study.toml -- {sys.executable} odd.py") == expected
    finally:
        healthy.write_study()


def test_it_finds_whole_numbers_in_a_tensor_of_floats(healthy):
    work = "task.submit({'w': task.weights['w'] + numpy.random.default_rng(0).integers(100, 256, 40)})"
    script = f"import numpy, wardround\nfor task in wardround.connect(samples=1): {work}"
    (healthy.folder / "whole.py").write_text(script)
    healthy.write_study(parameters=40, max_abs_update=1e4)
    try:
        found = examine(healthy, f"--kit a --study-file study.toml -- {sys.executable} whole.py")
    finally:
        healthy.write_study()
    assert found == {"trainer_fails": "problem"}


@pytest.mark.parametrize(("dtype", "level"), [("bfloat16", "warning"), ("float32", "ok")])
def test_it_shows_how_much_of_an_update_is_the_noise_of_its_number_format(healthy, dtype, level):
    script = f"""
        import sys, torch, wardround
        for task in wardround.connect(samples=1):
            old = task.state_dict()["w"]
            new = (old + torch.linspace(-0.01, 0.02, 1000)).to(torch.{dtype})
            noise = torch.finfo(new.dtype).eps * (1000 / 12) ** 0.5
            print(f"expected {{100 * noise / (new - old).norm():f}}", file=sys.stderr)
            task.submit({{"w": new}})
    """
    (healthy.folder / "coarse.py").write_text(textwrap.dedent(script))
    wardround.save_model({"w": np.linspace(1.1, 1.9, 1000, dtype="f4")}, healthy.folder / "first.safetensors")
    try:
        run = healthy.attempt(f"--json doctor --kit a --study-file study.toml -- {sys.executable} coarse.py")
    finally:
        healthy.write_study()
    (finding,) = [it for it in json.loads(run.stdout) if it["code"] == "trainer_format_noise"]
    shown, expected = re.search(r"([\d.]+)%", finding["found"]), re.search(r"expected (\S+)", run.stderr)
    assert float(shown[1]) == pytest.approx(float(expected[1]), abs=0.01)
    assert finding["level"] == level


@pytest.mark.parametrize(
    ("steps", "risks", "expected"),
    [
        (1, [], {"trainer_few_values": "problem"}),
        (1, ["few_values"], {"trainer_few_values": "warning"}),
        (10, [], {}),
    ],
)
def test_it_warns_of_a_fresh_adam_that_takes_only_one_step(healthy, steps, risks, expected):
    script = f"""
        import torch, wardround
        for task in wardround.connect(samples=1):
            weights = task.state_dict()["w"].requires_grad_()
            optimizer = torch.optim.Adam([weights])
            for _ in range({steps}):
                optimizer.zero_grad()
                (torch.randn(16, 1000) @ weights - 1).square().mean().backward()
                optimizer.step()
            task.submit({{"w": weights}})
    """
    (healthy.folder / "adam.py").write_text(textwrap.dedent(script))
    healthy.write_study(parameters=1000, accepted_risks=risks)
    try:
        assert examine(healthy, f"--kit a --study-file study.toml -- {sys.executable} adam.py") == expected
    finally:
        healthy.write_study()


def test_it_names_the_tensor_that_moves_too_far_and_a_limit_that_would_do(healthy):
    work = "task.submit({'w': task.weights['w'] + 13.1})"
    (healthy.folder / "far.py").write_text(
        f"import wardround\nfor task in wardround.connect(samples=1): {work}"
    )
    (healthy.folder / "far.py").write_text(
        f"import wardround\nfor task in wardround.connect(samples=1): {work}"
    )
    options = f"--kit a --study-file study.toml -- {sys.executable} far.py"
    report = healthy.attempt(f"doctor {options}").stdout
    assert "`w` moved by 13.1 (limit 1)" in report and '"w" = 30' in report
    healthy.write_study(max_abs_update={"default": 1.0, "w": 30})
    try:
        assert examine(healthy, options) == {}
    finally:
        healthy.write_study()


def test_it_starts_no_trainer_that_it_cannot_confine_by_a_sites_kit(alliance):
    alliance.admit("a")
    (alliance.folder / "a/cluster.toml").write_text("pinned = True")
    alliance.run("enrol request --kit half --name half --out half.request")
    for kit in ("a", "half", "operator"):
        found = examine(alliance, f"--kit {kit} --timeout 1s -- touch started")
        assert "trainer_not_started" in found and not (alliance.folder / "started").exists()


def test_it_finds_another_studys_state_folder_and_a_policy_that_forbids_the_study(alliance):
    alliance.start_nodes()
    alliance.enrol()
    alliance.start_study(rounds=1)
    alliance.start_sites()
    alliance.finish()
    alliance.write_study(name="next")
    alliance.run("study sign study.toml --root root --out next.json")
    alliance.operate("study start study.toml --charter next.json")
    alliance.run("approve next.json --kit a")
    assert examine(alliance, "--kit a --study next --state a.state") == {"disk_of_another_agent": "problem"}

    # The agent refuses that folder too, and its receipts stay those of the first study.
    assert alliance.attempt("site --kit a --study next --state a.state -- true").returncode == 1
    studies = alliance.run("report --kit a --offline")["studies"]
    assert studies["test"]["rounds"] and not studies["next"]["rounds"]

    (alliance.folder / "a/policy.toml").write_text("least_quorum = 10")
    assert examine(alliance, "--kit a --study next --state new") == {"policy_refuses_study": "problem"}


def test_it_finds_a_renewal_that_the_operator_has_not_added(healthy):
    healthy.admit("late", "--member-for 0s")
    healthy.operate("roster add late.admission")
    healthy.admit("late")
    wait_for(lambda: "cluster_not_renewed" in examine(healthy, "--kit late"), "the missing step to be named")


def test_it_does_not_call_a_membership_ended_that_the_root_has_renewed(healthy):
    healthy.admit("away", "--member-for 0s")
    healthy.operate("roster add away.admission")
    (healthy.folder / "roster.json").write_text(json.dumps(healthy.operate("roster list")))
    healthy.run("alliance renew roster.json --root root --out renewed")
    healthy.operate("roster add renewed")
    assert examine(healthy, "--kit away") == {"approval_missing": "warning"}
