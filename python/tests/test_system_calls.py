"""Whatever the real program calls saved is durable, as seen from outside in its system calls.

Every other test of durability replaces the file system, and so trusts the code beneath that point.
"""

import itertools
import json
import re
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

import system_calls
from alliance import NODES, SITES, Alliance, command
from cluster import TIMEOUT_S, wait_for
from system_calls import Call, Disk, strace

STORES = "archive", "second"
MAJORITY = len(NODES) // 2 + 1
# Slow syncs let whatever does not wait for one overtake it. A site's must be slower than a node's next write.
SLOW_SYNCS = {
    "node": "--inject=fsync,fdatasync:delay_enter=15ms",
    "site": "--inject=fsync,fdatasync:delay_enter=150ms",
}


class Traced(Alliance):
    """Runs every command, node and agent under strace."""

    def __init__(self, folder: Path) -> None:
        self.records, self.numbers = folder / "records", itertools.count()
        self.commands: list[tuple[str, Path]] = []
        (folder / "alliance").mkdir()
        super().__init__(folder / "alliance")

    def attempt(self, line: str, check=False, under=(), **environment: str) -> subprocess.CompletedProcess:
        records = self.records.with_name(f"command-{next(self.numbers)}")
        self.commands.append((line, records))
        return super().attempt(line, check, [*strace(records / "record", *under)], **environment)

    def start(self, name: str, words: list[str], **environment: str) -> subprocess.Popen:
        return super().start(
            name, [*strace(self.records / name, SLOW_SYNCS[words[1]]), *words], **environment
        )


@dataclass
class Study:
    folder: Path
    calls: list[Call]
    """Those of the nodes and the agents."""
    commands: list[tuple[str, list[Call]]]
    lines: list[dict]
    models: dict[str, bytes]
    """By hash."""


@pytest.fixture(scope="module")
def study(tmp_path_factory: pytest.TempPathFactory) -> Study:
    with Traced(tmp_path_factory.mktemp("traced").resolve()) as alliance:
        folder = alliance.folder
        for store in STORES:
            (folder / store).mkdir()
        for node in NODES:
            line = f"node --kit node-{node} --data data-{node} --archive archive --second-archive second"
            alliance.start(f"node-{node}", command(line))
        alliance.enrol()
        alliance.start_study()
        alliance.start_sites()
        alliance.finish()
        alliance.operate("cluster backup backups/first")
        alliance.operate("cluster archive --before 2")
        alliance.run("cluster restore backups/first --kit node-1 --data restored/data")
        lines = [
            line for kind in ("accepted", "sealed", "saved", "archived") for line in alliance.audit(kind)
        ]
    models = {path.name: path.read_bytes() for path in (folder / "backups/first/models").iterdir()}
    commands = [(line, system_calls.read(records, folder)) for line, records in alliance.commands]
    return Study(folder, system_calls.read(alliance.records, folder), commands, lines, models)


def test_a_command_that_succeeds_leaves_nothing_that_a_power_cut_would_take(study: Study):
    earlier: list[Call] = []
    for line, calls in study.commands:
        earlier += calls
        disk = Disk(earlier)
        assert (disk.at_risk(), disk.renamed_unsynced) == (set(), []), line
    assert Disk(earlier).keeps(study.folder / "root", b"PRIVATE KEY")


def test_nodes_and_sites_have_synced_what_each_audit_line_rests_on_before_any_node_writes_it(study: Study):
    assert {line["kind"] for line in study.lines} == {"accepted", "sealed", "saved", "archived"}
    assert list(broken_promises(study, study.calls)) == []


@pytest.mark.parametrize(
    "synced",
    [
        r"data-\d/models/.+",
        r"data-\d/models",
        r"data-\d/batches/.+",
        r"data-\d/batches",
        r"data-\d/log/.+",
        r"data-\d/log",
        r"data-\d",
        r"\.",
        r"archive/.+",
        r"archive",
        r"second/.+",
        r"second",
        r"a\.state/memory",
        r"a\.state",
    ],
)
def test_the_check_notices_when_one_kind_of_sync_is_missing(study: Study, synced: str):
    def is_left_out(call: Call) -> bool:
        return call.kind == "sync" and bool(re.fullmatch(synced, str(call.path.relative_to(study.folder))))

    assert any(broken_promises(study, [call for call in study.calls if not is_left_out(call)]))


def test_a_model_of_20_million_parameters_is_synced_like_a_small_one(alliance: Alliance):
    folder = alliance.folder.resolve()
    for node in NODES:
        only_the_first_bytes = strace(folder / f"records/node-{node}", "-s64")
        alliance.start(
            f"node-{node}", only_the_first_bytes + command(f"node --kit node-{node} --data data-{node}")
        )
    alliance.start_study(parameters=20_000_000)
    started = time.time()
    alliance.close()
    disk = Disk(system_calls.read(folder / "records", folder), started)
    first_bytes = (folder / "first.safetensors").read_bytes()[:64]
    assert disk.renamed_unsynced == []
    assert sum(disk.keeps(models, first_bytes) for models in folder.glob("data-*/models")) >= MAJORITY


def test_a_write_that_is_cut_short_is_not_taken_for_a_whole_one(alliance: Alliance):
    """Linux writes as much as a limit on the file's size allows, and only the next write fails."""
    alliance.start_nodes()
    alliance.start_study(parameters=10_000_000)
    for line in (
        "cluster backup backup --kit operator",
        "cluster restore backup --kit node-1 --data data-{}",
    ):
        # The smaller limit falls a few bytes short of the model.
        for limit, succeeds in ((40_000_000, False), (100_000_000, True)):
            run = alliance.attempt(line.format(limit), under=["prlimit", f"--fsize={limit}"])
            assert (run.returncode == 0) == succeeds, f"{line} with files of up to {limit} bytes"


# strace counts the calls of each thread. A node that is alone makes only one fdatasync on any of them.
@pytest.mark.parametrize(("call", "calls"), [("fsync", 3), ("fdatasync", 1), ("pwrite64", 3)])
def test_a_node_stops_whichever_of_its_first_writes_and_syncs_fails(
    alliance: Alliance, call: str, calls: int
):
    for number in range(1, calls + 1):
        failure = f"--inject={call}:error=EIO:when={number}"
        words = strace(alliance.folder / "records/node", failure) + command(
            f"node --kit node-1 --data data-{number}"
        )
        assert alliance.start(f"{call}-{number}", words).wait(TIMEOUT_S) != 0
        assert "Input/output error" in alliance.log(f"{call}-{number}")


@pytest.mark.parametrize("number", [1, 2, 3, 4])
def test_a_node_in_a_working_cluster_stops_whichever_sync_of_its_log_fails(alliance: Alliance, number: int):
    alliance.start_nodes()
    alliance.enrol()
    alliance.processes["node-1"].kill()
    alliance.processes["node-1"].wait()
    failure = strace(alliance.folder / "records/node", f"--inject=fdatasync:error=EIO:when={number}")
    node = alliance.start("failing", failure + command("node --kit node-1 --data data-1"))
    newcomers = (f"newcomer-{index}" for index in itertools.count())

    def has_stopped_after_another_entry() -> bool:
        alliance.admit(site := next(newcomers))
        alliance.operate(f"roster add {site}.admission")
        return node.poll() is not None

    wait_for(has_stopped_after_another_entry, "the node to stop")
    assert node.returncode != 0
    assert "Input/output error" in alliance.log("failing")
    records = "".join(record.read_text() for record in (alliance.folder / "records").iterdir())
    syncs = re.findall(r"^(\S+) fdatasync\(\d+<(.*?)>(.*)", records, re.MULTILINE)
    failed = [(float(time), file) for time, file, result in syncs if "INJECTED" in result]
    assert failed
    # A node that went on would sync that file again, on some thread. Work on other files may still finish.
    for failed_at, failed_file in failed:
        assert not any(file == failed_file and float(time) > failed_at for time, file, _ in syncs)


def test_a_command_fails_whichever_of_its_syncs_fails(alliance: Alliance):
    for number in itertools.count(1):
        records = alliance.folder / f"records-{number}"
        under = strace(records / "record", f"--inject=fsync,fdatasync:error=EIO:when={number}")
        run = alliance.attempt(f"enrol request --kit {number} --name a --out {number}.request", under=under)
        if not any("INJECTED" in record.read_text() for record in records.iterdir()):
            break
        assert run.returncode != 0, f"sync number {number}"
    assert number > 2


def broken_promises(study: Study, calls: list[Call]) -> Iterator[str]:
    """An audit line is a promise from the moment at which the first node writes it."""
    yield from (f"{path} was named before it was synced" for path in Disk(calls).renamed_unsynced)
    for line in study.lines:
        written = (call.began for call in calls if f'{{"seq":{line["seq"]},'.encode() in call.data)
        disk = Disk(calls, min(written))
        for folder, data, least in owed(study, line):
            copies = sum(disk.keeps(path, data) for path in study.folder.glob(folder))
            if copies < least:
                yield f"{json.dumps(line)} was written while {folder} had {copies} durable copies"
        if line["kind"] == "accepted":
            yield from write_ahead_comes_first(study, line, calls)


def owed(study: Study, line: dict) -> Iterator[tuple[str, bytes, int]]:
    """The folders that must have some bytes durably by the time of this line, and how many of them."""
    match line["kind"]:
        case "accepted":
            yield "data-*/log", bytes.fromhex(line["hash"]), MAJORITY
        # After its first version the study is quick, and a sum is in the entry that accepts its uploads.
        case "sealed" if all(line["seq"] < it["seq"] for it in study.lines if it["kind"] == "saved"):
            yield "data-*/batches", b"", MAJORITY
        case "saved":
            yield "data-*/log", bytes.fromhex(line["hash"]), MAJORITY
            yield "data-*/models", study.models[line["hash"]], MAJORITY
        case "archived":
            newest = [line["hash"] for line in study.lines if line["kind"] == "saved"][-1]
            for store in STORES:
                yield from ((store, model, 1) for name, model in study.models.items() if name != newest)


def write_ahead_comes_first(study: Study, line: dict, calls: list[Call]) -> Iterator[str]:
    """A site that forgot its upload would mask a second one alike, and so reveal their difference."""
    assert line["site"] in SITES
    state, upload = study.folder / f"{line['site']}.state", bytes.fromhex(line["hash"])
    reached_a_node = min(
        call.began for call in calls if upload in call.data and not call.path.is_relative_to(state)
    )
    if not Disk(calls, reached_a_node).keeps(state / "memory", upload):
        yield f"{line['site']} sent its upload of round {line['round']} before it had recorded it"
