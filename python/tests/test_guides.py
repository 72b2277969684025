"""Follows the README, and the three guides together, as they are written, with a folder for each machine."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import wardround
from agent import ROOT
from alliance import free_port
from cluster import TIMEOUT_S, wait_for
from shells import Shell

HOSPITALS = ("mercy", "hope", "grace")


class Reader(contextlib.ExitStack):
    """Types each guide's `sh` blocks, in the order in which they stand."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        self.unread = {path.stem: blocks(path, "sh") for path in (ROOT / "docs/guides").glob("*.md")}
        self.placeholders = {
            f"{n}.example.org:7001": f"127.0.0.1:{free_port()}" for n in ("one", "two", "three")
        }

    def start(self, guide: str, machines=("",), hospitals=("mercy",)) -> list[Shell]:
        """The next block, on each of several `machines` of its kind, or else for each of `hospitals`."""
        kind, block = self.unread[guide].pop(0)
        for theirs, ours in self.placeholders.items():
            block = block.replace(theirs, ours)
        if kind == "hospital":
            return [self.type(name, block.replace("mercy", name)) for name in HOSPITALS]
        return [self.type(kind + n, block.replace("mercy", name)) for n in machines for name in hospitals]

    def run(self, guide: str, **where) -> None:
        self.finish(self.start(guide, **where))

    def finish(self, shells: list[Shell]) -> None:
        for shell in shells:
            assert shell.wait(TIMEOUT_S) == 0, (self.folder / "terminal.log").read_text()

    def carry(self, source: str, target: str) -> None:
        (self.folder / target).parent.mkdir(exist_ok=True)
        copy = shutil.copytree if (self.folder / source).is_dir() else shutil.copy
        copy(self.folder / source, self.folder / target)

    def version(self) -> int:
        words = [os.environ["WARDROUND"], "status", "--json", "--kit", self.folder / "operator/olga"]
        return json.loads(subprocess.check_output(words))["version"]

    def type(self, machine: str, commands: str) -> Shell:
        (self.folder / machine).mkdir(exist_ok=True)
        programs = [Path(program).parent for program in (os.environ["WARDROUND"], sys.executable)]
        environment = os.environ | {"PATH": ":".join(map(str, [*programs, os.environ["PATH"]]))}
        with open(self.folder / "terminal.log", "ab") as log:
            shell = Shell(
                ["bash", "-eux", "-c", commands],
                cwd=self.folder / machine,
                env=environment,
                stdout=log,
                stderr=log,
            )
        self.callback(shell.hang_up)
        return shell


def blocks(guide: Path, language: str) -> list[tuple[str, str]]:
    """Each block's text, after the machine or the file that its first line names."""
    found = re.findall(rf"^```{language}\n(?:# (\S+)\n)?(.*?)^```", guide.read_text(), re.M | re.S)
    assert language != "sh" or all(machine for machine, _ in found), f"a block in {guide} names no machine"
    return [(name, text) for name, text in found if name]


def test_the_readmes_trainer_learns_with_the_readmes_commands(tmp_path):
    readme = (ROOT / "README.md").read_text()
    [trainer] = re.findall(r"^```python\n(.*?)^```", readme, re.M | re.S)
    [commands] = re.findall(r"^```sh\n(wardround .*?)^```", readme, re.M | re.S)
    (tmp_path / "trainer.py").write_text(trainer)
    with Reader(tmp_path) as reader:
        reader.finish([reader.type("", commands)])
    first, second, *others = wardround.load_model(tmp_path / "trial/example.safetensors")["weight"]
    assert min(first, -second) > 1 > max(map(abs, others))


def test_the_guides_lead_from_an_empty_folder_to_a_finished_study(tmp_path):
    with Reader(tmp_path) as reader:
        write_and_try_a_study(reader)
        create_the_alliance(reader)
        enrol_the_hospitals(reader)
        run_the_study(reader)
        assert not any(reader.unread.values())


def write_and_try_a_study(reader: Reader) -> None:
    guide, desk = ROOT / "docs/guides/data-scientist.md", reader.folder / "scientist"
    (desk / "code").mkdir(parents=True)
    for name, text in blocks(guide, "python") + blocks(guide, "toml"):
        (desk / name).write_text(text)
    for _ in ("init", "the first model", "dev with the trainer", "the trainer alone"):
        reader.run("data-scientist")
    [dev] = reader.start("data-scientist")
    wait_for((desk / "by-hand/cluster.json").exists, "the trial's cluster")
    reader.run("data-scientist")
    dev.hang_up()
    for model in ("trial/sepsis.safetensors", "last.safetensors"):
        first, second, third = wardround.load_model(desk / model)["w"]
        assert first > third > 0 > second


def create_the_alliance(reader: Reader) -> None:
    reader.run("operator")
    reader.carry("offline/olga", "operator/olga")
    for node in "123":
        reader.carry(f"offline/node-{node}", f"node{node}/kit")
    reader.start("operator", machines="123")
    wait_for(lambda: reader.version() == 0, "the nodes")
    reader.run("operator")


def enrol_the_hospitals(reader: Reader) -> None:
    reader.run("hospital")
    for number, name in enumerate(HOSPITALS):
        reader.carry(f"{name}/{name}.request", f"offline/{name}.request")
        reader.carry(f"scientist/icu-{number}.npz", f"{name}/icu.npz")
    reader.run("operator", hospitals=HOSPITALS)
    for name in HOSPITALS:
        for machine in ("operator", name):
            reader.carry(f"offline/{name}.admission", f"{machine}/{name}.admission")
    reader.run("operator", hospitals=HOSPITALS)
    reader.run("hospital")


def run_the_study(reader: Reader) -> None:
    for machine in ("offline", "operator"):
        for name in ("study.toml", "first.safetensors"):
            reader.carry(f"scientist/{name}", f"{machine}/{name}")
    reader.carry("scientist/code", "offline/code")
    agents = reader.start("hospital")
    reader.run("operator")
    reader.carry("offline/charter.json", "operator/charter.json")
    reader.run("operator")
    [reader.placeholders["DIGEST"]] = re.findall(
        r"--digest (\w+)", (reader.folder / "terminal.log").read_text()
    )
    reader.run("hospital")
    until_the_end = reader.start("operator")
    wait_for(lambda: reader.version() == 2, "the pause")
    reader.run("operator")
    reader.run("operator")
    wait_for(lambda: reader.version() >= 3, "a version after the pause")
    reader.run("operator")
    reader.finish(until_the_end)
    assert reader.version() >= 3 and all(agent.poll() is None for agent in agents)
    reader.run("operator")
