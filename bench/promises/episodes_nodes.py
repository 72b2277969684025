"""Episodes in which a node has the wrong folder, a wrong clock, a broken command or another release."""

import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from blake3 import blake3
from episodes import ADAM, back_up, episode
from record import now
from stage import NO_LOG_TO_COPY, GaveUp, Stage
from trials import Trial


def contents(files: Iterable[Path]) -> set[str]:
    """The hash of each file, or of each line if it holds audit lines."""
    hashes = set()
    for file in (file for file in files if file.is_file()):
        parts = file.read_bytes().splitlines() if ".jsonl" in file.name else [file.read_bytes()]
        hashes |= {blake3(part).hexdigest() for part in parts}
    return hashes


def note_files(stage: Stage, what: str, before: set[str], folder: Path) -> None:
    missing = before - contents(folder.rglob("*"))
    stage.record.add("files", what=what, before=len(before), missing=len(missing))


def restart(stage: Stage, *nodes: int) -> None:
    stage.kill(*nodes)
    stage.start(*nodes)


def fail_over(stage: Stage) -> None:
    """The leader stays down until another node has been elected."""
    stage.settle()
    stage.kill(old := stage.leader())
    stage.until("another node leads", lambda: stage.leader() != old)
    stage.start(old)


@episode
def wrong_folder(stage: Stage) -> None:
    """One replica starts on its folder of an earlier cluster under the same root, with more elections."""

    def run_an_earlier_cluster() -> None:
        for _ in range(8):
            nodes = [
                subprocess.Popen(
                    [stage.program, "node", f"--kit=node-{node}", f"--data=foreign-{node}"],
                    stderr=subprocess.DEVNULL,
                )
                for node in stage.nodes
            ]
            try:
                stage.run("cluster", "wait", "--kit", "operator")
            finally:
                for process in nodes:
                    process.kill()
                    process.wait()
        # The next cluster gets fresh kits, since those that have served one found no other.
        for node in stage.nodes:
            Path(f"node-{node}/milestone.json").unlink()

    def found() -> None:
        stage.run("cluster", "found", "--kit", "operator")

    trial = Trial("adam", 5, 4, optimizer=ADAM)
    stage.begin(3, [trial], before_start=run_an_earlier_cluster, before_sites=found)
    for choose in (lambda: stage.followers()[0], stage.leader):
        stage.settle()
        node = choose()
        stage.kill(node)
        Path(f"data-{node}").rename("own")
        Path(f"foreign-{node}").rename(f"data-{node}")
        stage.note("old disk", node)
        stage.start(node)
        time.sleep(5)
        stage.expect_progress("with one replica on the wrong folder")
        restart(stage, *stage.nodes)
        time.sleep(8)
        stage.kill(node)
        Path(f"data-{node}").rename(f"foreign-{node}")
        Path("own").rename(f"data-{node}")
        stage.start(node)
        stage.expect_progress("with the right folder again")


@episode
def backup_of_an_empty_cluster(stage: Stage) -> None:
    """No data folder is mounted, and an operator has a new cluster formed. The nightly backup runs."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    stage.pause("adam")
    back_up(stage, "backup")
    before = contents(Path("backup").rglob("*"))
    stage.kill_sites(*range(stage.sites))
    stage.kill(*stage.nodes)
    stage.is_elsewhere = True
    for node in stage.nodes:
        Path(f"data-{node}").rename(f"unmounted-{node}")
        Path(f"data-{node}").mkdir(mode=0o700)
        Path(f"data-{node}/accept-loss").touch()
    stage.start(*stage.nodes)
    shutil.copytree("operator", "nightly", ignore=shutil.ignore_patterns("seen-version-*"))
    stage.run("cluster", "wait", "--kit", "nightly")
    stage.call("cluster", "backup", "backup", "--kit", "nightly")
    note_files(stage, "the backup", before, Path("backup"))
    stage.kill(*stage.nodes)
    for node in stage.nodes:
        shutil.rmtree(f"data-{node}")
        Path(f"unmounted-{node}").rename(f"data-{node}")
        Path(f"data-{node}/accept-loss").touch()
    time.sleep(3)
    stage.is_elsewhere = False
    stage.start(*stage.nodes)
    stage.start_sites(*range(stage.sites))
    stage.steer("adam", "resume", kind="resumed")
    stage.expect_progress("with the folders mounted again")
    back_up(stage, "backup")


@episode
def missing_logs(stage: Stage) -> None:
    """Every replica starts without its folder `log`. The operator then finds those, and puts them back."""
    stage.begin(3, [Trial("mean", 5, 4)])
    stage.pause("mean")
    stage.kill(*stage.nodes)
    folders, before = [Path(f"data-{node}") for node in stage.nodes], {}
    for folder in folders:
        before[folder] = contents([folder / "audit/audit.jsonl", *folder.glob("models/*")])
        (folder / "log").rename(f"log-of-{folder}")
    began = now()
    stage.start(*stage.nodes)
    time.sleep(10)
    with stage.lock:
        stage.kill(*stage.nodes)
        stage.record.add("stops", site=None, cause=NO_LOG_TO_COPY, t0=began, t1=now())
    for folder in folders:
        note_files(stage, f"the audit lines and models in {folder}", before[folder], folder)
        shutil.rmtree(folder / "log", ignore_errors=True)
        Path(f"log-of-{folder}").rename(folder / "log")
    stage.start(*stage.nodes)
    stage.steer("mean", "resume", kind="resumed")
    stage.expect_progress("with the logs put back")


@episode
def broken_validation(stage: Stage) -> None:
    """`--validate` fails on the leader alone, whatever the model. Later it rejects one model for a reason."""
    stage.begin(3, [Trial("mean", 5, 4)])
    for _ in range(2):
        stage.settle()
        broken = Path(f"broken-{stage.leader()}")
        broken.touch()
        stage.expect_progress("while the leader's command is broken")
        broken.unlink()
        stage.expect_progress("after the command was mended")

    def are_mended() -> bool:
        logs = [log.read_text() for log in stage.record.folder.glob("node-*.log")]
        return all(it.rfind("can validate mean again") >= it.rfind("cannot validate mean") for it in logs)

    # Until then a node tries its command on a saved version, which the gate would take for a new one.
    stage.until("every command works again", are_mended)
    with stage.gate("mean") as held:
        stage.veto("mean", held)
    stage.expect_progress("after a rejection")


@episode
def missing_validation(stage: Stage) -> None:
    """One replica is restarted without `--validate`. Leaders die, so that it may get the lead."""
    Path("validated").mkdir()
    stage.begin(3, [Trial("mean", 5, 4)])
    began, node = now(), stage.followers()[0]
    stage.unvalidated.add(node)
    restart(stage, node)
    for _ in range(10):
        fail_over(stage)
        stage.expect_progress("with one replica that cannot validate")
    ended = now()
    stage.record.add("validations", hashes=sorted(contents(Path("validated").iterdir())), t0=began, t1=ended)


@episode
def half_working_node(stage: Stage) -> None:
    """The links of one replica to the others become very slow, first a follower's and then the leader's."""
    stage.switched = {"n1", "n2", "n3"}
    stage.begin(3, [Trial("mean", 5, 4)])

    def aside() -> list[int]:
        nodes = json.loads(stage.run("cluster", "list", "--json", "--kit", "operator"))["nodes"]
        return sorted(node["id"] for node in nodes if node["sickness"])

    for choose in (lambda: stage.followers()[0], stage.leader):
        stage.settle()
        node = choose()
        for other in set(stage.nodes) - {node}:
            stage.switch.delays |= {
                (f"n{node}", stage.port + other): 0.2,
                (f"n{other}", stage.port + node): 0.2,
            }
        stage.note("slow", node)
        found: list[int] = []
        with contextlib.suppress(GaveUp):
            found = stage.until("a node steps aside", aside, limit_s=30)
        stage.record.add("sicknesses", struck=[node], aside=found)
        stage.expect_progress("with one slow replica")
        stage.switch.delays.clear()


def begin_with_no_site_to_spare(stage: Stage, replicas: int) -> None:
    stage.switched = {f"n{node}" for node in range(1, replicas + 1)}
    stage.begin(replicas, [Trial("mean", 10, 10)])
    stage.settle()


def break_links(stage: Stage, why: str, links: set[tuple[str, int]], pairs: list[tuple[int, int]]) -> None:
    """Each pair is a caller and whom it calls. Their links are added to `links` in mid-round, for a while."""
    stage.next_line("accepted")
    links |= {(f"n{caller}", stage.port + callee) for caller, callee in pairs}
    stage.note("partial cut", pairs[0][0], pairs=pairs)
    if stage.expect_progress(f"with {why}"):
        stage.expect_progress(f"with {why}")
    links.clear()
    stage.expect_progress(f"after {why}")
    stage.settle()


def cut_links(stage: Stage, why: str, pairs: list[tuple[int, int]]) -> None:
    """Here the leader has the number 0, and the followers have theirs by lot."""
    nodes = [stage.leader(), *stage.followers()]
    break_links(stage, why, stage.switch.cuts, [(nodes[caller], nodes[callee]) for caller, callee in pairs])


@episode
def partial_partitions(stage: Stage) -> None:
    """Some links among five replicas fail in mid-round, and the quorum needs every site."""
    begin_with_no_site_to_spare(stage, 5)
    two_from_the_leader = [(0, 1), (1, 0), (0, 2), (2, 0)]
    cut_links(stage, "two followers cut off from the leader", two_from_the_leader)
    from_a_third = [(1, 3), (3, 1), (2, 3), (3, 2)]
    cut_links(stage, "two followers that miss the leader and a third", [(1, 0), (2, 0), *from_a_third])
    cut_links(stage, "a leader that reaches one follower", [*two_from_the_leader, (0, 3), (3, 0)])
    across = [(caller, callee) for caller in range(4) for callee in range(4) if caller // 2 != callee // 2]
    cut_links(stage, "two pairs and a bridge", across)
    # A node copies its files to the next replicas by id.
    followers = stage.followers()
    node = next(it for it in followers if it + 1 in followers)
    break_links(stage, "a link for small packets", stage.switch.narrow, [(node, node + 1), (node + 1, node)])


@episode
def one_way_partition_of_three(stage: Stage) -> None:
    """Nobody can call the leader, and it can call only one follower. The followers reach each other."""
    begin_with_no_site_to_spare(stage, 3)
    cut_links(stage, "a leader that nobody can call", [(1, 0), (2, 0), (0, 1)])


@episode
def one_way_partition_of_five(stage: Stage) -> None:
    """The leader cannot call two followers, and a third cannot call it. Three followers have whole links."""
    begin_with_no_site_to_spare(stage, 5)
    cut_links(stage, "a leader with one whole link", [(0, 1), (0, 2), (3, 0), (3, 1)])


@episode
def leader_with_a_lone_follower(stage: Stage) -> None:
    """Two followers of five are cut off from the leader, and a third from all the other followers."""
    begin_with_no_site_to_spare(stage, 5)
    links = [(0, 1), (0, 2), (3, 1), (3, 2), (3, 4)]
    cut_links(stage, "a leader that needs a lone follower", links + [link[::-1] for link in links])


@episode
def wrong_clocks(stage: Stage) -> None:
    """One replica's clock is a day ahead, and later a day behind, while leaders die. It needs libfaketime."""
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM)])
    node = stage.leader()
    for shift in ("+1d", "-1d"):
        stage.settle()
        stage.environments[node] = {"LD_PRELOAD": str(library), "FAKETIME": shift}
        stage.environments[node] |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        restart(stage, node)
        for _ in range(4):
            fail_over(stage)
            stage.expect_progress("with one wrong clock")
    stage.settle()
    stage.environments.clear()
    restart(stage, node)
    stage.expect_progress("with the clock put right")


@episode
def rolling_restart(stage: Stage) -> None:
    """Each replica is stopped and started in turn, twice over, as the guide says."""
    stage.begin(3, [Trial("adam", 5, 4, optimizer=ADAM), Trial("parts", 5, 4, has_other_tensors=True)])
    for node in stage.nodes * 2:
        stage.settle()
        stage.stop(node)
        stage.start(node)
    stage.expect_progress("after the restarts")


@episode
def frozen_after_its_return(stage: Stage) -> None:
    """A node freezes when its sites have chosen it again, but still have a long poll open at another."""
    stage.begin(3, [Trial("mean", 10, 4, box_s=400, values=100_000)])
    [node, _], sites = stage.followers(), range(10)
    with stage.gate("mean") as held:
        stage.hold("mean", *sites)
    stage.until("all are training", lambda: stage.lines("cohort_formed", round=held + 1))
    stage.kill(node)
    stage.start(node)
    # A poll lasts 20 s, and a site tries its first node again after about ten.
    time.sleep(16)
    stage.freeze(node)
    stage.record.add("punctual", study="mean", round=held + 1)
    stage.release("mean", *sites)
    stage.until("the round ends", lambda: stage.lines("saved", "aborted", round=held + 1))
    stage.thaw(node)
    stage.expect_progress("after the node has thawed")
