"""Episodes in which an operator's kit, a spare node's kit, a site's kit or a stranger attacks the nodes.

The requests are encoded by hand, as postcard. An enum is the number of its variant, and then its fields.
"""

import contextlib
import json
import random
import re
import socket
import time
from pathlib import Path

from episodes import ADAM, episode
from OpenSSL import SSL
from record import in_background, now
from stage import GaveUp, Stage
from trials import Trial
from wire import Courier, sign, sized, varint

CHANGE_NODES, MOVE_NODE, NOTE_BACKUP = b"\4", b"\6", b"\7"
#: A message of Raft begins with its format and the incarnations that the sender knows.
PROPOSE = b"\1\0\5"
SITE_ROUTES = ["POST /v1/poll", "POST /v1/message", "POST /v1/offer", "POST /v1/renew", "POST /v1/operate"]


def attack(stage: Stage, what: str, kit: str, node: int, start: str, body: bytes = b"") -> None:
    status, said = 0, b""
    with contextlib.suppress(OSError, SSL.Error):
        status, said = Courier(Path(kit), stage.port + node).ask(start, body)
    stage.record.add("attacks", what=what, node=node, status=status, said=said[:150].decode("latin-1"))


def signed_order(stage: Stage, operation: bytes) -> str:
    """The start of a request for this operation, with the operator's signature if the cluster wants one."""
    number = stage.draws.getrandbits(60)
    status, origin = Courier(Path("operator"), stage.port + stage.leader()).ask("GET /v1/origin")
    if status != 200:
        return f"POST /v1/operate?id={number}"
    origin = json.loads(origin)
    signature = sign(Path("operator"), "order", bytes.fromhex(origin) + varint(number) + b"\0" + operation)
    return f"POST /v1/operate?id={number}&origin={origin}&signature={signature.hex()}"


@episode
def hostile_operator(stage: Stage) -> None:
    """An operator's kit sends huge addresses, an unknown act, a wrong address and unsigned acts."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    # A harmless act, which shows that the others are turned down for what they say.
    courier = Courier(Path("operator"), stage.port + 1)
    if (reply := courier.ask(signed_order(stage, NOTE_BACKUP), NOTE_BACKUP))[0] != 200:
        raise GaveUp(f"a well-formed order was answered with {reply}")
    # JSON spells each of these characters with six bytes.
    url = sized(b"https://" + b"\1" * (3 << 20))
    for what, operation in {
        "a move to a huge address": MOVE_NODE + b"\2" + url,
        "a new node with a huge address": CHANGE_NODES + b"\1\4" + url + b"\0\0",
        "an unknown act": varint(1000),
    }.items():
        for node in (stage.leader(), stage.followers()[0]):
            attack(stage, what, "operator", node, signed_order(stage, operation), operation)
        stage.expect_progress(f"after {what}")
    attack(stage, "an unsigned act", "operator", 1, "POST /v1/operate?id=7", NOTE_BACKUP)
    attack(
        stage, "the signature of another act", "operator", 2, signed_order(stage, b"\x0c\x09"), NOTE_BACKUP
    )
    stage.call("cluster", "move", 2, stage.url(9), "--kit", "operator", limit_s=5)
    stage.expect_progress("after a wrong address")
    stage.note_kits("operator", *(f"s{site}" for site in range(stage.sites)))
    stage.kill(*stage.nodes)
    stage.start(*stage.nodes)
    stage.expect_progress("after a restart")


@episode
def hostile_spare_kit(stage: Stage) -> None:
    """A spare node's kit, and then a revoked node's, ask for data, and propose unreadable entries."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    stage.offline("alliance", "issue", "node", 9, "--url", stage.url(9), "--out", "node-9")
    reads = [
        "GET /peer/files",
        "GET /peer/audit?from=0",
        f"GET /peer/file?id={stage.lines('saved')[0]['hash']}",
    ]
    # A replica's own kit shows that these requests are well formed.
    for start in reads:
        if (reply := Courier(Path("node-1"), stage.port + 2).ask(start))[0] != 200:
            raise GaveUp(f"a replica's {start} was answered with {reply}")

    def try_everything(kit: str) -> None:
        for node in stage.nodes:
            for start in reads:
                attack(stage, f"{kit}: {start[:16]}", kit, node, start)
            entries = b"\1" + sized(b"\xff" * 3)
            attack(stage, f"{kit}: an unreadable entry", kit, node, "POST /peer/raft", PROPOSE + entries)

    try_everything("node-9")
    stage.expect_progress("after the spare kit's requests")
    stage.add_node(4)
    stage.settle()
    stage.kill(3)
    stage.record.add("voters", nodes=None, t=now())
    stage.operate("roster", "revoke", 3, "--role", "node", logs={"kind": "node_revoked", "node": 3})
    stage.nodes.remove(3)
    stage.record.add("voters", nodes=stage.nodes, t=now())
    stage.expect_progress("after a node's revocation")
    for node in stage.nodes:
        # A replica that has just restarted has not yet read the revocation in its log.
        stage.settle()
        stage.kill(node)
        stage.start(node)
        for _ in range(20):
            attack(stage, "node-3: a model, at a restart", "node-3", node, reads[-1])
            time.sleep(0.03)
    stage.settle()
    try_everything("node-3")
    stage.expect_progress("after the revoked kit's requests")


@episode
def hostile_floods(stage: Stage) -> None:
    """For 30 s, a site that is in no study sends noise and exports the log, and strangers send noise too."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    stage.admit("pest")
    stage.operate("roster", "add", "pest.admission", logs={"kind": "enrolled", "site": "pest"})
    end = now() + 30

    def flood(seed: int) -> None:
        draws = random.Random(seed)
        while now() < end:
            port, noise = (
                stage.port + draws.choice(stage.nodes),
                draws.randbytes(int(2 ** draws.uniform(0, 19))),
            )
            with contextlib.suppress(OSError, SSL.Error):
                if seed % 4 == 0:
                    with socket.create_connection(("127.0.0.1", port)) as stranger:
                        stranger.sendall(noise)
                elif seed % 4 == 1:
                    Courier(Path("pest"), port).ask("GET /v1/audit?from=0&unsigned=true")
                else:
                    Courier(Path("pest"), port).ask(draws.choice(SITE_ROUTES), noise)
            time.sleep(0.01)

    floods = [in_background(flood, 4 * stage.draws.getrandbits(30) + kind) for kind in range(12)]
    while now() < end - 5:
        stage.expect_progress("during the floods", limit_s=15)
    for thread in floods:
        thread.join()
    stage.expect_progress("after the floods")


@episode
def hostile_strangers(stage: Stage) -> None:
    """For 60 s, strangers call with no credential and leave sockets open. A site guesses a study's name."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    stage.admit("pest")
    stage.operate("roster", "add", "pest.admission", logs={"kind": "enrolled", "site": "pest"})
    replies = [stage.call("status", "--study", name, "--kit", "pest") for name in ("adam", "eve0")]
    right, wrong = (
        [reply.returncode, re.sub(r"adam|eve0|\d+", "", (reply.stdout + reply.stderr).decode())]
        for reply in replies
    )
    stage.record.add("guesses", right=right, wrong=wrong)
    end = now() + 60

    def call(node: int) -> None:
        while now() < end:
            with contextlib.suppress(OSError, SSL.Error):
                status, _ = Courier(None, stage.port + node).ask("GET /v1/status")
                stage.record.add("attacks", what="a stranger's request", node=node, status=status)
            time.sleep(0.05)

    callers = [in_background(call, node) for node in stage.nodes * 2]
    with contextlib.ExitStack() as sockets:
        for node in stage.nodes * 200:
            sockets.enter_context(socket.create_connection(("127.0.0.1", stage.port + node)))
        while now() < end - 5:
            stage.expect_progress("among strangers", limit_s=15)
    for caller in callers:
        caller.join()
    # The documents allow each node a burst of 64 lines, and then one in five minutes.
    stage.record.add("crowds", most_lines=65 * len(stage.nodes))


@episode
def revoked_auditor(stage: Stage) -> None:
    """An auditor is revoked while one node is cut off, and then asks each node for the audit log."""
    stage.switched = {"n1", "n2", "n3"}
    stage.begin(3, [Trial("mean", 5, 4)])
    stage.offline("alliance", "issue", "auditor", "thief", "--out", "thief")
    node = stage.followers()[0]
    stage.cut_off(node)
    logs = {"kind": "staff_revoked", "name": "thief"}
    stage.operate("roster", "revoke", "thief", "--role", "auditor", logs=logs)
    time.sleep(15)
    for asked in stage.nodes:
        stage.must_fail("thief", "audit", "export", "--unsigned", "--replica", asked)
    stage.heal(node)
    stage.expect_progress("after the cut")
