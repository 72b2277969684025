"""The systemd units, as far as they can be checked without starting them."""

import os
import re
import subprocess

import pytest

from agent import ROOT
from middleboxes import tool


@pytest.fixture(params=["node", "site", "backup"])
def unit(request, tmp_path):
    unit = tmp_path / f"wardround-{request.param}.service"
    text = (ROOT / "deploy/systemd" / unit.name).read_text()
    unit.write_text(text.replace("/opt/wardround/bin/wardround", os.environ["WARDROUND"]))
    unit.chmod(0o644)
    return unit


def analyze(*words) -> subprocess.CompletedProcess:
    return subprocess.run([tool("systemd-analyze"), *words], capture_output=True, text=True)


def test_systemd_has_no_complaint_about_a_unit(unit):
    run = analyze("verify", unit)
    assert run.returncode == 0 and unit.name not in run.stderr, run.stderr


def test_a_unit_is_sandboxed(unit):
    run = analyze("security", "--offline=true", "--threshold=20", unit)
    assert run.returncode == 0, run.stdout + run.stderr


def test_a_units_command_line_is_one_that_wardround_takes(unit):
    [line] = re.findall("^ExecStart=(.*)", unit.read_text(), re.M)
    environment = {"TRAINER": "true"}
    run = subprocess.run(line, shell=True, cwd=unit.parent, env=environment, capture_output=True, text=True)
    assert "cannot read kit/identity.key" in run.stderr


def test_the_nodes_unit_does_not_break_its_validation_command():
    """PyTorch compiles code as it runs, and a command that gets the node's SIGTERM may seem to fail."""
    settings = (ROOT / "deploy/systemd/wardround-node.service").read_text().splitlines()
    assert "MemoryDenyWriteExecute=yes" not in settings and "KillMode=mixed" in settings
