"""Episodes in which a patched agent signs something false, or an honest one is slow or reboots as it proves.

The patched agent is a real one whose upload a courier changes, and signs again with that site's own kit.
"""

import os
import signal
import time
from dataclasses import replace
from pathlib import Path

from blake3 import blake3
from body import Body, with_a_flip
from episodes import ADAM, Parcel, episode, storm, while_the_leader_dies
from episodes_sites import expect_return
from record import in_background, now
from stage import GaveUp, Stage
from trials import Trial


def deliver(parcel: Parcel, what: str, body: Body, node: int) -> None:
    honest, parcel.body = parcel.body, body
    parcel.finish(parcel.begin(node), what)
    parcel.body = honest


def cheat(parcel: Parcel, what: str, node: int, **changed: bytes) -> None:
    body = replace(parcel.body, **changed).signed_by(parcel.kit)
    parcel.upload["hash"] = blake3(body.words).hexdigest()
    who = {"study": "mean", "site": parcel.site, "round": parcel.upload["round"]}
    parcel.stage.record.add("cheats", what=what, **who, t=now())
    deliver(parcel, what, body, node)


def send_a_false_proof(stage: Stage, site: int, part: str, loses_the_leader: bool = False) -> None:
    parcel = Parcel(stage, site)
    content = getattr(parcel.body, part)
    # Rows that change places are still points, so only the proof's equations can tell.
    other = content[32:] + content[:32]
    other = with_a_flip(content, stage.draws.randrange(len(content))) if part == "proof" else other
    cheat(parcel, "a false proof", stage.followers()[0], **{part: other})
    if loses_the_leader:
        while_the_leader_dies(stage, lambda: None, loses_disk=True)
    parcel.let_go()
    stage.expect_progress("after a false proof")


def send_false_words(stage: Stage, site: int) -> Parcel:
    """One bit differs from what the site has committed to. The round stays open until `let_go`."""
    parcel = Parcel(stage, site)
    # The marks and the metrics at the end are outside the commitments.
    at = stage.draws.randrange(len(parcel.body.words) // 2)
    cheat(parcel, "false words", stage.followers()[0], words=with_a_flip(parcel.body.words, at))
    return parcel


@episode
def false_proofs(stage: Stage) -> None:
    """An honest upload is damaged on its way, twice. Two patched agents then sign false proofs."""
    stage.switched = {"s5", "s6", "s7"}
    stage.begin(3, [Trial("mean", 8, 4, box_s=40)])
    parcel = Parcel(stage, 5)
    body = parcel.body
    deliver(parcel, "a damaged trailer", replace(body, proof=with_a_flip(body.proof, 100)), 1)
    deliver(parcel, "damaged words", replace(body, words=with_a_flip(body.words, 100)), 2)
    deliver(parcel, "in time", body, 3)
    parcel.let_go()
    parcel.done()
    send_a_false_proof(stage, 7, "proof")
    send_a_false_proof(stage, 6, "commitments", loses_the_leader=True)
    storm(stage, 2)


@episode
def reinstating(stage: Stage) -> None:
    """A site is convicted, and the operator follows "SitesShutOut" in the runbook once it is mended."""
    stage.switched = {"s5"}
    stage.begin(3, [Trial("mean", 6, 4, box_s=40)])
    send_a_false_proof(stage, 5, "proof")
    if b'"s5"' not in stage.run("audit", "export", "--kind", "convicted", "--kit", "operator"):
        raise GaveUp("the export does not name the site")
    stage.kill_sites(5)
    stage.operate("roster", "reinstate", "s5", logs={"kind": "reinstated", "site": "s5"})
    stage.start_sites(5)
    stage.until("it is counted again", lambda: "s5" in stage.lines("saved")[-1]["sites"])
    storm(stage, 1)


@episode
def false_words(stage: Stage) -> None:
    """Patched agents send words that differ from their commitments. Nodes die as the inquests open."""
    stage.switched = {"s8", "s9"}
    stage.begin(3, [Trial("mean", 10, 4, box_s=15, optimizer=ADAM)])
    for site, strikes_all in [(9, False), (8, True)]:
        stage.settle()
        parcel, struck = send_false_words(stage, site), stage.nodes if strikes_all else [stage.leader()]
        number = parcel.upload["round"]
        parcel.let_go()
        stage.until("the round ends", lambda number=number: stage.lines("aborted", "saved", round=number))
        stage.cut_power(*struck)
        stage.start(*struck)
        stage.expect_progress("after false words")
    storm(stage, 2)


def starve(stage: Stage, site: int, seconds: float) -> None:
    """Its agent runs for a moment four times a second. It stays online and punctual, so this is no fault."""
    agent, end = stage.processes["mean", site], now() + seconds
    while now() < end:
        agent.send_signal(signal.SIGSTOP)
        time.sleep(0.25)
        agent.send_signal(signal.SIGCONT)
        time.sleep(0.003)


@episode
def slow_proof(stage: Stage) -> None:
    """An honest site is starved for 22 s as an inquest asks it. The second time, the leader dies."""
    stage.switched = {"s8", "s9"}
    stage.begin(3, [Trial("mean", 10, 4)])
    for site, patched, loses_the_leader in [(2, 9, False), (4, 8, True)]:
        stage.settle()
        parcel = send_false_words(stage, patched)
        parcel.let_go()
        starving = in_background(starve, stage, site, 22)
        if loses_the_leader:
            time.sleep(12)
            while_the_leader_dies(stage, lambda: None)
        starving.join()
        own = {"site": f"s{site}", "round": parcel.upload["round"]}
        stage.until("it has answered", lambda own=own: stage.lines("answered", **own))
        stage.expect_progress("after the proof")


def start_on_one_core(stage: Stage, site: int) -> None:
    """Its proof then takes longer than its words need to leave."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    stage.start_sites(site)
    os.sched_setaffinity(0, cores)


def reboot_after_the_words(stage: Stage, site: int, has_proven: bool) -> bool:
    """Returns whether the reboot came at the moment that was meant. No node then has the trailer."""
    number, name = stage.hold_round_open("mean", 0, site), f"s{site}"
    kept, agent = Path(f"state-mean-{site}/masked-upload"), stage.processes["mean", site]
    stage.until(
        "it has its task",
        lambda: any((it["site"], it["round"]) == (site, number) for it in stage.record.rows("tasks")),
    )
    # Every plan has over two bytes for each value.
    sent, end = stage.switch.carried[name] + 2 * stage.trials["mean"].values, now() + 30
    (stage.record.folder / f"hold-{site}").unlink()
    while not (kept.stat().st_size and stage.switch.carried[name] > sent) and now() < end:
        time.sleep(0.001)
    agent.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    is_in_between = Body.kept_in(kept) is None
    if has_proven:
        stage.switch.cuts |= {(name, stage.port + node) for node in stage.nodes}
        agent.send_signal(signal.SIGCONT)
        stage.until("its proof is on its disk", lambda: Body.kept_in(kept))
    stage.kill_sites(site)
    stage.switch.drop(name)
    stage.switch.cuts.clear()
    if is_in_between:
        stage.record.add("reboots", study="mean", site=site, round=number, has_proven=has_proven, t=now())
    stage.hold("mean", site, how="rebooting")
    start_on_one_core(stage, site)
    own = {"site": name, "round": number}
    stage.until("it resumes or withdraws", lambda: stage.lines("accepted", "withdrew", **own))
    stage.release("mean", site, how="rebooting")
    stage.release("mean", 0)
    expect_return(stage, site, "after a reboot between its words and its proof")
    stage.expect_progress("after the reboot")
    return is_in_between


@episode
def reboot_before_the_trailer(stage: Stage) -> None:
    """A site reboots when its words have left: first before its proof is done, and then just after."""
    stage.switched = {"s5"}
    stage.begin(3, [Trial("mean", 6, 4, box_s=40, values=1_500_000)], absent=[5])
    start_on_one_core(stage, 5)
    expect_return(stage, 5, "after its start")
    for has_proven in (False, True):
        if not any(reboot_after_the_words(stage, 5, has_proven) for _ in range(3)):
            raise GaveUp("the proof was always done before the words had left")
