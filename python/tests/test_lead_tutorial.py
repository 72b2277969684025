"""Follows the study lead's tutorial as it is written. It downloads a small model from Hugging Face."""

import contextlib
import json
import os
import re
import shutil
import time
from pathlib import Path

from agent import ROOT
from alliance import free_port
from cluster import TIMEOUT_S
from shells import Shell
from test_hostile_trainers import CONFINED

pytestmark = CONFINED

EXAMPLE = ROOT / "examples/notes"
LOADS_THE_RESULT = """
from transformers import AutoModelForSequenceClassification
_, problems = AutoModelForSequenceClassification.from_pretrained("result", output_loading_info=True)
assert not any(problems.values()), problems
assert (study.best_model()["classifier.weight"] != study.model(0)["classifier.weight"]).all()
"""


def test_the_leads_tutorial_works_as_it_is_written(tmp_path, frameworks_python):
    folder = shutil.copytree(EXAMPLE, tmp_path / "notes", ignore=shutil.ignore_patterns("run", "result"))
    text = (EXAMPLE / "README.md").read_text()
    for node in 1, 2, 3:
        text = text.replace(f"127.0.0.1:700{node}", f"127.0.0.1:{free_port()}")
    blocks = re.findall(r"^```(\w+)\n(.*?)^```", text, re.M | re.S)
    programs = [Path(program).parent for program in (os.environ["WARDROUND"], frameworks_python)]
    environment = os.environ | {"PATH": ":".join(map(str, [*programs, os.environ["PATH"]]))}
    shown, digest, approved_at = "", "", 0.0

    def run(words: list[str], status: int = 0) -> str:
        """The nodes and the agents that it leaves running would hold a pipe open."""
        with open(folder / "terminal.log", "w") as log:
            shell = Shell(words, cwd=folder, env=environment, stdout=log, stderr=log)
        started.callback(shell.hang_up)
        assert shell.wait(TIMEOUT_S) == status, (folder / "terminal.log").read_text()
        return (folder / "terminal.log").read_text()

    with contextlib.ExitStack() as started:
        # The Python blocks are the cells of one notebook.
        cells = [block for language, block in blocks if language == "python"]
        for language, block in blocks:
            if language == "sh":
                fails = block.partition("\n")[0].endswith("and it fails")
                shown = run(["bash", "-e", "-c", block.replace("DIGEST", digest)], status=int(fails))
                digest = digest or "".join(re.findall(r"--study lena-notes --digest (\w+)", shown))
                approved_at = time.time() if "DIGEST" in block else approved_at
            elif language == "text":
                assert block.strip() in shown
            elif block == cells[0]:
                print(run([frameworks_python, "-c", "\n".join([*cells, LOADS_THE_RESULT])]))

    lines = list(map(json.loads, (folder / "audit.jsonl").read_text().splitlines()))
    saved = [line for line in lines if line["kind"] == "saved"]
    print(f"The first version came {saved[0]['at'] / 1000 - approved_at:.1f} s after the last approval.")
    assert len(saved) >= 3 and {(line["study"], len(line["sites"])) for line in saved} == {("lena-notes", 6)}
    assert saved[0]["metrics"]["loss"] > 0.6 > 0.5 > saved[2]["metrics"]["loss"]
    assert [line["study"] for line in lines if line["kind"] == "mandate_ended"] == ["lena-terms"]
    for site in saved[0]["sites"]:
        assert (folder / f"run/{site}.log").read_text().count("working for every study") == 1
