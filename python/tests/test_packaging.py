"""The program that a hospital installs holds none of the test rigs."""

import json
import os
import shutil
import subprocess
import tomllib
from pathlib import Path

from agent import ROOT

WARDROUND = Path(os.environ["WARDROUND"]).resolve()
SIMULATOR = WARDROUND.with_name("wardround-sim")


def test_the_wheel_is_made_from_a_package_whose_only_program_is_wardround():
    maturin = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["maturin"]
    listing = ["cargo", "metadata", "--no-deps", "--format-version=1"]
    packages = json.loads(subprocess.check_output(listing, cwd=ROOT))["packages"]
    [package] = [one for one in packages if Path(one["manifest_path"]) == ROOT / maturin["manifest-path"]]
    assert [target["name"] for target in package["targets"] if "bin" in target["kind"]] == ["wardround"]


def test_no_code_of_the_simulator_its_hostile_sites_or_its_faulty_disk_is_in_wardround():
    """A program names the source files of its code. The simulator shows that this search finds them."""
    product, simulator = WARDROUND.read_bytes(), SIMULATOR.read_bytes()
    for source in (b"testing/sim/src", b"mischief.rs", b"testing/faulty-disk/src", b"testing/checker/src"):
        assert (source in simulator, source in product) == (True, False), source


def test_sim_hands_over_with_the_options_on_either_side_of_it():
    def output(program, *arguments):
        return subprocess.check_output([program, *arguments], text=True)

    scenario = output(SIMULATOR, "sim", "--random", "1", "--print")
    assert output(WARDROUND, "sim", "--random", "1", "--print") == scenario
    assert output(WARDROUND, "--json", "sim", "--print", "--random", "1") == scenario
    assert "--keep <DIR>" in output(WARDROUND, "sim", "--help")


def test_an_installed_wardround_still_plans_and_says_how_to_get_the_simulator(tmp_path):
    installed = shutil.copy(WARDROUND, tmp_path)
    assert "versions" in subprocess.check_output([installed, "plan"], text=True)
    for line in ("sim scenario.toml", "sim --help", "fleet healing run"):
        run = subprocess.run([installed, *line.split()], capture_output=True, text=True)
        assert run.returncode == 1
        assert "wardround-sim does not exist" in run.stderr and "cargo build --release" in run.stderr


def test_the_wheel_has_every_service_file_and_the_image_is_given_them():
    """Building a wheel takes minutes, so `scripts/check-wheel` tests the result, in the release workflow."""
    data = ROOT / tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["maturin"]["data"]
    links = list((data / "data/share/wardround").iterdir())
    files = {link.resolve(strict=True) for link in links}
    assert files >= set((ROOT.resolve() / "deploy/systemd").iterdir())
    rules = (ROOT / "deploy/Dockerfile.dockerignore").read_text().splitlines()
    given = [ROOT.resolve() / rule[1:] for rule in rules if rule.startswith("!")]
    assert [file for file in {data.resolve(), *files} if not any(map(file.is_relative_to, given))] == []
