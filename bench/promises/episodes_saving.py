"""Episodes for the two ways to a version: through the log in a quick study, and in chunks and ranges.

As root, their nodes have disk images, so a loss of power drops all that was not synced.
"""

import contextlib
import shutil
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from blake3 import blake3
from body import Body, with_a_flip
from episodes import ADAM, Parcel, episode, go_back, storm, while_the_leader_dies
from episodes_chunks import large, spin
from OpenSSL import SSL
from record import now
from stage import Stage
from trials import Trial
from wire import unoffered_request

#: Whom a strike hits, whether they lose power, and whether a minority of them lose their disks.
STRIKES = [
    ("leader", False, False),
    ("leader", True, False),
    ("leader", False, True),
    ("follower", True, False),
    ("follower", False, True),
    ("all", True, False),
    ("all", False, True),
    ("all", True, True),
]
#: With this many values the model is stepped in ranges, and each upload is copied as it arrives.
MANY_VALUES = 2_200_000

Moment = Callable[[Stage, str], None]


def any_moment(stage: Stage, _: str) -> None:
    time.sleep(stage.draws.uniform(0, 1))


def growth_of(files: list[Path], count: int) -> None:
    sizes = {file: file.stat().st_size for file in files}
    spin(lambda: sum(file.stat().st_size > size for file, size in sizes.items()) >= count)


def a_receipt(stage: Stage, study: str) -> None:
    """It returns as the first site keeps a new receipt, or as the last does."""
    files = list(Path().glob(f"state-{study}-*/receipts.jsonl"))
    growth_of(files, stage.draws.choice([1, len(files)]))


def a_task(stage: Stage, study: str) -> None:
    """It returns as the first trainer is given a new version."""
    stage.next_line("sealed", study=study)
    growth_of([stage.record.folder / "tasks.jsonl"], 1)


def a_new_file(folder: str) -> Moment:
    def until(stage: Stage, _: str) -> None:
        def files() -> set[Path]:
            return {file for node in stage.nodes for file in Path(f"data-{node}", folder).iterdir()}

        before, count = files(), stage.draws.randint(1, len(stage.nodes))
        spin(lambda: len(files() - before) >= count)

    return until


def the_opening(stage: Stage, study: str) -> None:
    stage.next_line("opened", study=study)
    time.sleep(stage.draws.uniform(0, 0.2))


QUICK_MOMENTS = [any_moment, a_receipt, a_task, a_new_file("models")]
LARGE_MOMENTS = [a_new_file("batches"), a_receipt, a_receipt, the_opening, a_new_file("models"), a_task]


def strike_often(stage: Stage, replicas: int, trial: Trial, moments: list[Moment], passes: int) -> None:
    """No `--validate` holds a round, so the nodes take all their shortcuts."""
    stage.unvalidated = set(range(1, replicas + 1))
    stage.begin(replicas, [trial], before_start=stage.use_disk_images)
    deck: list[Moment] = []
    for who, loses_power, loses_disks in stage.draws.sample(STRIKES * passes, len(STRIKES) * passes):
        stage.settle()
        ranked = stage.followers() if who == "follower" else [stage.leader(), *stage.followers()]
        minority = sorted(set(ranked[: replicas // 2]))
        struck = stage.nodes if who == "all" else minority
        deck = deck or stage.draws.sample(moments, len(moments))
        deck.pop()(stage, trial.name)
        (stage.cut_power if loses_power else stage.kill)(*struck)
        last = stage.lines("invited", "cohort_formed", "accepted", "sealed", "opened", "saved")[-1]
        stage.record.add(
            "strikes", who=who, power=loses_power, disks=loses_disks, after=last["kind"], round=last["round"]
        )
        for node in minority if loses_disks else []:
            stage.wipe(node)
        if who != "all":
            stage.expect_progress(f"without nodes {struck}")
        elif loses_power and loses_disks:
            # The runbook asks for this. `power-and-a-lost-disk` counts the wait for it as a broken promise.
            stage.start(*sorted(set(struck) - set(minority)), options=["--trust-disk"])
            struck = minority
        stage.start(*struck)
        if who == "all":
            stage.expect_progress("after all nodes have died")
    stage.expect_progress("at the end")
    note_own_copies(stage, trial.name)


def note_own_copies(stage: Stage, study: str) -> None:
    """Reads each kept version from each replica's own folder, where no peer can help."""
    stage.pause(study)
    stage.settle()
    deleted = {it for line in stage.lines("deleted") for it in range(line["from"], line["before"])}
    kept = [line for line in stage.lines("saved", "restored") if line["version"] not in deleted]
    for node in stage.nodes:
        for line in kept:
            stage.until("the node has the file", Path(f"data-{node}/models/{line['hash']}").exists)
            (file := Path("rescued")).unlink(missing_ok=True)
            reply = stage.call(
                "model", "rescue", f"--data=data-{node}", "--hash", line["hash"], "--out", file
            )
            found = blake3(file.read_bytes()).hexdigest() if file.exists() else reply.stderr.decode()[-200:]
            stage.record.add("own-copies", node=node, study=study, version=line["version"], found=found)


@episode
def quick_rounds_of_three(stage: Stage) -> None:
    """Rounds follow each other at once, with their sums in the log, while nodes die and lose disks."""
    strike_often(stage, 3, Trial("adam", 8, 5, 30, ADAM, training_s=0), QUICK_MOMENTS, passes=3)


@episode
def quick_rounds_of_five(stage: Stage) -> None:
    """The same with five replicas, of which two are struck together."""
    strike_often(stage, 5, Trial("adam", 8, 5, 30, ADAM, training_s=0), QUICK_MOMENTS, passes=2)


@episode
def quick_named_sums(stage: Stage) -> None:
    """The same with three replicas and named sums."""
    trial = Trial("sums", 6, 4, 30, training_s=0, values=5000, has_sums=True)
    strike_often(stage, 3, trial, QUICK_MOMENTS, passes=2)


@episode
def ranges_of_three(stage: Stage) -> None:
    """Those strikes meet uploads that are being copied, and versions made in ranges under FedAdam."""
    strike_often(stage, 3, Trial("adam", 5, 4, 60, ADAM, values=MANY_VALUES), LARGE_MOMENTS, passes=1)


@episode
def ranges_of_five(stage: Stage) -> None:
    """The same with five replicas."""
    strike_often(stage, 5, Trial("adam", 5, 4, 60, ADAM, values=MANY_VALUES), LARGE_MOMENTS, passes=1)


@episode
def ranges_with_named_sums(stage: Stage) -> None:
    """The same with three replicas and named sums."""
    trial = Trial("sums", 5, 4, 60, ADAM, values=MANY_VALUES, has_sums=True)
    strike_often(stage, 3, trial, LARGE_MOMENTS, passes=1)


@episode
def named_sums_without_a_site(stage: Stage) -> None:
    """A site that the quorum does not need is away while disks are lost, and its round is aborted."""
    stage.begin(3, [Trial("sums", 6, 4, box_s=5, values=5000, has_sums=True)])
    stage.hold_round_open("sums", 5)
    stage.kill_sites(5)
    stage.release("sums", 5)
    for node in stage.nodes:
        time.sleep(10)
        stage.settle()
        stage.kill(node)
        stage.wipe(node)
        stage.start(node)
    number = stage.lines("invited")[-1]["round"]
    if not stage.lines("aborted", "saved", round=number):
        stage.steer("sums", "abort-round", number, kind="aborted", round=number)
    time.sleep(35)
    stage.start_sites(5)
    stage.expect_progress("after the site has returned")


@episode
def ranges_of_many_sites(stage: Stage) -> None:
    """With twenty sites, the nodes copy sums and not uploads. They are struck as the receipts go out."""
    strike_often(stage, 3, Trial("adam", 20, 14, 90, ADAM, values=1_500_000), [a_receipt], passes=1)


@episode
def rolling_restart_in_an_upload(stage: Stage) -> None:
    """Three times during one slow upload, the node that is receiving it is stopped and started."""
    stage.switched = {"s4"}
    stage.begin(3, [Trial("adam", 5, 4, 600, ADAM, values=4_000_000)])
    stage.settle()
    number, links = (
        stage.hold_round_open("adam", 4),
        {node: ("s4", stage.port + node) for node in stage.nodes},
    )
    stage.until(
        "it has its task",
        lambda: any((it["site"], it["round"]) == (4, number) for it in stage.record.rows("tasks")),
    )
    sent, restarted = stage.switch.sent, []
    stage.switch.delays = dict.fromkeys(links.values(), 0.4)
    sent.clear()
    stage.release("adam", 4)
    for megabytes in (3.5, 5, 6.5):
        stage.settle()
        before = sent.copy()
        goal = max(megabytes * 1e6, before.total() + 5e5)
        stage.until("the upload goes on", lambda goal=goal: sent.total() > goal)
        body = Path("state-adam-4/masked-upload").stat().st_size
        [((_, port), _)] = (sent - before).most_common(1)
        restarted.append(port - stage.port)
        stage.stop(restarted[-1])
        stage.start(restarted[-1])
    stage.switch.delays = {}
    stage.until("it is accepted", lambda: stage.lines("accepted", site="s4", round=number))
    stage.record.add("resumptions", nodes=restarted, body=body, sent=sent.total())
    stage.expect_progress("after the restarts")


def send_unoffered(
    parcel: Parcel, node: int, what: str, body: Body | None = None, signer: str = "", **lie: object
) -> None:
    courier, upload, began = parcel.courier(node), parcel.upload | lie, now()
    kit = Path(signer) if signer else parcel.kit
    # A node may answer and hang up before it has read the whole request.
    with contextlib.suppress(SSL.Error):
        courier.send(unoffered_request(kit, upload, (body or parcel.body).to_bytes()))
    answer = courier.answer()
    if (what, answer["verdict"]) == ("again", "wait"):
        # This answer asks for an offer, which must then get the receipt.
        parcel.offer(parcel.courier(node), what)
    else:
        parcel.write_down(what, parcel.kit, upload, answer, began)


@episode
def uploads_without_an_offer(stage: Stage) -> None:
    """Uploads in one request come damaged, twice, early, late, falsely proven and after a revocation."""
    stage.switched = {"s6", "s7"}
    stage.begin(3, [Trial("mean", 8, 4, box_s=40)])
    parcel, leader = Parcel(stage, 7), stage.leader()
    other = replace(parcel.body, words=with_a_flip(parcel.body.words, 100))
    send_unoffered(parcel, leader, "signed by another", signer="s1")
    send_unoffered(parcel, leader, "early", round=parcel.upload["round"] + 1)
    send_unoffered(parcel, leader, "damaged words", other)
    send_unoffered(parcel, leader, "in time")
    for node in stage.nodes:
        send_unoffered(parcel, node, "again")
        send_unoffered(
            parcel, node, "other bytes", other.signed_by(parcel.kit), hash=blake3(other.words).hexdigest()
        )
    parcel.let_go()
    parcel.done()

    parcel = Parcel(stage, 7)
    Path("gate-mean").touch()
    parcel.let_go()
    stage.until("the round is sealed", lambda: stage.lines("sealed", round=parcel.upload["round"]))
    for node in stage.nodes:
        send_unoffered(parcel, node, "late")
    Path("gate-mean").unlink()
    parcel.done()
    send_unoffered(parcel, leader, "wrong round")

    parcel = Parcel(stage, 7)
    stage.operate("roster", "revoke", "s7", logs={"kind": "revoked", "site": "s7"})
    for node in stage.nodes:
        send_unoffered(parcel, node, "revoked meanwhile")
    parcel.let_go()
    stage.expect_progress("after a revocation")

    parcel = Parcel(stage, 6)
    false = replace(parcel.body, proof=with_a_flip(parcel.body.proof, 100)).signed_by(parcel.kit)
    stage.record.add(
        "cheats", what="a false proof", study="mean", site=6, round=parcel.upload["round"], t=now()
    )
    send_unoffered(parcel, leader, "a false proof", false)
    parcel.let_go()
    stage.expect_progress("after a false proof")


def keep_only(stage: Stage, study: str, **rule: int) -> None:
    options = [f"--{key}={value}" for key, value in rule.items()]
    file = f"keep-{rule['last']}.json"
    stage.offline("study", "sign-keep", f"{study}.json", *options, "--out", file)
    stage.record.add("keep-rules", **rule)
    stage.steer(study, "keep", file, kind="deletion_allowed")


def keep_validated_models(stage: Stage) -> None:
    """The checker needs the deleted models too, and `--validate` has kept them."""
    (models := stage.record.folder / "models").mkdir()
    for file in Path("validated").iterdir():
        shutil.move(file, models / blake3(file.read_bytes()).hexdigest())


@episode
def deleting(stage: Stage) -> None:
    """Versions that share a frozen base are deleted while nodes die and lose their disks.

    The study goes back to version 2, which a second rule then deletes. Its kept copy has the same file.
    """
    Path("validated").mkdir()
    stage.begin(3, [large("adam", 5)])
    try:
        for node in stage.nodes:
            stage.copy_disk(node)
            stage.expect_progress("before any is deleted")
        while_the_leader_dies(
            stage, lambda: keep_only(stage, "adam", last=3, every=5, keep=2), loses_disk=True
        )
        storm(stage, 3)
        newest = stage.pause("adam")
        go_back(stage, "adam", 2, newest)
        stage.steer("adam", "resume", kind="resumed")
        while_the_leader_dies(stage, lambda: keep_only(stage, "adam", last=2, every=5, keep=newest + 1))
        storm(stage, 3)
        note_own_copies(stage, "adam")
    finally:
        keep_validated_models(stage)
