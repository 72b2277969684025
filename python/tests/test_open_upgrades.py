"""Open bugs of upgrades. `journal/bugs/NAME.md` has the cause of each."""

import contextlib
import re

from agent import ROOT
from known_issue import known_issue, promise
from mishaps import Mishaps


def ask_for_the_status(mishaps: Mishaps, protocol: int) -> str:
    header = f"wardround-protocol: {protocol}\r\n"
    with contextlib.closing(mishaps.connect("operator", 1)) as connection:
        connection.sendall(f"GET /v1/status HTTP/1.1\r\nHost: node\r\n{header}\r\n".encode())
        return connection.recv(1 << 16).decode()


@known_issue("no-rolling-upgrade")
def test_a_node_answers_a_program_of_the_release_before(mishaps: Mishaps) -> None:
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    [own] = map(int, re.findall(r"\| Protocol .* (\d+) \|", (ROOT / "docs/compatibility.md").read_text()))
    assert ask_for_the_status(mishaps, own).startswith("HTTP/1.1 200")
    answer = ask_for_the_status(mishaps, own - 1)
    promise(answer.startswith("HTTP/1.1 200"), answer)
