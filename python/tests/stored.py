"""Unpacks an alliance that a release has stored, so that a test can run it again."""

import contextlib
import json
import re
import tarfile
import time
from pathlib import Path

from agent import ROOT
from alliance import NODES, Alliance, free_port
from middleboxes import shifted_clock

SAMPLES = ROOT / "testing/samples"
# By name: what each release stored, and what store_alliance_in_format_6.py made.
ALLIANCES = {path.parent.name: path for path in sorted(SAMPLES.glob("stored/*/alliance.tar.xz"))}
ALLIANCES["0.3.0-in-format-6"] = SAMPLES / "clusters/0.3.0-in-format-6.tar.xz"
OLD = ["0.2.0", "0.3.0", "0.3.0-in-format-6"]
# What store_troubled_alliance.py made.
TROUBLED = "0.4.0-troubled"
# What store_resumed_alliance.py made.
RESUMED = "0.4.0-resumed"
# What store_gated_alliance.py made.
GATED = "0.5.0-gated"
DAY_S = 24 * 3600


class Stored(Alliance):
    """An alliance that exists already. Its nodes get new ports, as an operator would give them."""

    def __init__(self, name: str, folder: Path) -> None:
        contextlib.ExitStack.__init__(self)
        with tarfile.open(ALLIANCES.get(name, SAMPLES / f"clusters/{name}.tar.xz")) as archive:
            archive.extraction_filter = lambda member, _: member
            archive.extractall(folder)
        (folder / "archive").mkdir(exist_ok=True)
        facts = json.loads((folder / "stored.json").read_text())
        self.name, self.folder, self.processes = name, folder, {}
        # Two days on, the certificates have always just expired, and the memberships never have.
        self.now = facts["stored_at"] + 2 * DAY_S
        self.ports = {node: free_port() for node in NODES}
        moves = dict(zip(facts["ports"], self.ports.values(), strict=True))
        for path in folder.glob("*/cluster.toml"):
            path.write_text(
                re.sub(r"(?<=127.0.0.1:)\d+", lambda port: str(moves[int(port[0])]), path.read_text())
            )

    def clock(self) -> dict[str, str]:
        """The environment that sets a process's clock to `now`, so that today's date does not matter."""
        return shifted_clock(f"{self.now - int(time.time()):+}")


def folders(*nodes: int) -> str:
    """The options by which `wardround migrate` is given these nodes."""
    return " ".join(f"--kit node-{node} --data data-{node}" for node in nodes)
