#!/usr/bin/env python3
"""Switches off each safeguard of a crate, one at a time, and lists those whose loss no test notices.

This is mutation testing with one build for all mutants. In a copy of the source, each condition that can
turn something down is wrapped in a switch. One run of the tests shows which tests make each condition
object, and only those are run again with that condition switched off. `make safeguards` runs it.

A condition that is listed is either needless, or is tested only together with another that hides its loss.

With `--attacks-beside` it asks the opposite: which tests pass whichever safeguard is switched off? A test of
an attack that is listed may be stopped before it reaches the check that it means to test.
"""

import argparse
import json
import os
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import tree_sitter
import tree_sitter_rust
from tree_sitter import Node

ROOT = Path(__file__).resolve().parent.parent
# A test that hangs without its safeguard has noticed the loss.
TIMEOUT_S = 600
TEST_NAME = re.compile(r"^(\S+): test$", re.MULTILINE)
REFUSING = (b"return", b"continue", b"Err(", b"Outcome::NoOp", b"None")

SWITCH = """
#[doc(hidden)]
pub(crate) fn switch(id: usize, value: bool, lenient: bool) -> bool {
    use std::io::Write;
    static OFF: std::sync::LazyLock<Option<usize>> =
        std::sync::LazyLock::new(|| std::env::var("SAFEGUARD_OFF").ok()?.parse().ok());
    thread_local!(static NOTED: std::cell::RefCell<std::collections::BTreeSet<usize>> = Default::default());
    if OFF.is_none() && value != lenient && NOTED.with_borrow_mut(|noted| noted.insert(id)) {
        let line = format!("{id} {}\\n", std::thread::current().name().unwrap_or_default());
        let path = std::env::var("SAFEGUARD_RECORD").unwrap();
        std::fs::File::options().append(true).open(path).unwrap().write_all(line.as_bytes()).unwrap();
    }
    if *OFF == Some(id) { lenient } else { value }
}
"""


@dataclass(frozen=True)
class Safeguard:
    file: Path
    """Relative to the workspace."""
    node: Node
    lenient: bool | None
    """The value with which the condition lets everything pass. `None` for the check of a signature."""

    def wrapping(self, number: int) -> tuple[str, str]:
        if self.lenient is not None:
            return f"crate::switch({number}, ", f", {str(self.lenient).lower()})"
        signed = " ".join(text(field(field(self.node, "function"), "value")).split())
        forgiven = f"Err(_) if crate::switch({number}, false, true) => Ok(&{signed}.body)"
        return "(match ", f" {{ {forgiven}, checked => checked }})"

    def lines(self) -> range:
        return range(self.node.start_point.row + 1, self.node.end_point.row + 2)

    def __str__(self) -> str:
        return f"{self.file}:{self.lines().start}: {' '.join(text(self.node).split())[:110]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("crate", type=Path, help="its folder, such as crates/core/ledger")
    parser.add_argument("--suites", nargs="+", required=True, help="as for `cargo test --test`")
    parser.add_argument("--skip", nargs="*", default=[], help="parts of the names of files to leave alone")
    parser.add_argument("--skip-tests", nargs="*", default=[], help="parts of the names of slow tests")
    parser.add_argument("--attacks-beside", metavar="TEST", help="part of the names of tests without a lie")
    parser.add_argument("--scratch", type=Path, default=ROOT / "target/safeguards")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()

    files = sorted(path.relative_to(ROOT) for path in (ROOT / options.crate / "src").rglob("*.rs"))
    files = [file for file in files if not any(part in str(file) for part in ["tests", *options.skip])]
    safeguards = [safeguard for file in files for safeguard in find(file)]
    safeguards, programs = build(safeguards, options.crate, options.suites, options.scratch)
    folder = options.scratch / "source"
    tests = tests_that_meet_each(programs, options.skip_tests, folder, options.scratch / "record")
    if honest := options.attacks_beside:
        # Switching off a condition that an honest round relies on would break any test.
        tests = {number: met for number, met in tests.items() if not any(honest in name for _, name in met)}
        return list_tests_that_need_none(programs, tests, folder, options.jobs)

    def is_noticed(number: int) -> bool:
        return any(fails_without(number, program, test, folder) for program, test in tests[number])

    unnoticed = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        for number, noticed in enumerate(pool.map(is_noticed, range(len(safeguards)))):
            if not noticed:
                unnoticed += 1
                print("hidden:   " if tests[number] else "never met:", safeguards[number], flush=True)
    print(f"No test notices the loss of {unnoticed} of {len(safeguards)} safeguards.")


def list_tests_that_need_none(programs: list[str], tests: dict[int, list], folder: Path, jobs: int) -> None:
    def needs_one(test: tuple[str, str]) -> bool:
        return any(fails_without(number, *test, folder) for number in tests if test in tests[number])

    listings = {program: subprocess.check_output([program, "--list"], text=True) for program in programs}
    every = [(program, name) for program in programs for name in TEST_NAME.findall(listings[program])]
    with ThreadPoolExecutor(jobs) as pool:
        idle = [name for (_, name), needs in zip(every, pool.map(needs_one, every), strict=True) if not needs]
    print(*idle, f"{len(idle)} of {len(every)} tests pass whichever safeguard is switched off.", sep="\n")


def find(file: Path) -> Iterator[Safeguard]:
    parser = tree_sitter.Parser(tree_sitter.Language(tree_sitter_rust.language()))
    unvisited, seen = [parser.parse((ROOT / file).read_bytes()).root_node], set()
    while unvisited:
        node = unvisited.pop()
        if node.type != "mod_item":
            unvisited += reversed(node.named_children)
        for condition, lenient in conditions(node):
            if condition.id not in seen and "is_planted" not in text(condition):
                seen.add(condition.id)
                yield Safeguard(file, condition, lenient)


def conditions(node: Node) -> Iterator[tuple[Node, bool | None]]:
    """The safeguards that this piece of syntax holds directly."""
    match node.type:
        case "call_expression":
            function, arguments = field(node, "function"), field(node, "arguments").named_children
            name = text(function.child_by_field_name("field") or function)
            if name in ("require", "insist_on"):
                yield from ((part, True) for part in operands(arguments[0], "&&"))
            elif name == "filter" and arguments[0].type == "closure_expression":
                yield from ((part, True) for part in operands(field(arguments[0], "body"), "&&"))
            elif name == "verify" and function.type == "field_expression" and len(arguments) == 1:
                yield node, None
        case "if_expression" if refuses(field(node, "consequence")) and len(node.named_children) == 2:
            yield from ((part, False) for part in operands(field(node, "condition"), "||"))
        case "if_expression" if field(node, "condition").type == "let_chain":
            yield from ((part, True) for part in operands(field(node, "condition"), "&&"))
        case "match_arm" if refuses(field(node, "value")):
            guard = field(node, "pattern").child_by_field_name("condition")
            yield from ((part, False) for part in (operands(guard, "||") if guard else []))
        case "binary_expression" if text(field(node, "operator")) == "&&":
            yield from ((part, True) for part in operands(node, "&&"))


def operands(node: Node, operator: str) -> Iterator[Node]:
    is_chain = node.type == "binary_expression" and text(field(node, "operator")) == operator
    if is_chain or node.type == "let_chain":
        yield from (operand for child in node.named_children for operand in operands(child, operator))
    elif node.type not in ("let_condition", "line_comment"):
        yield node


def refuses(body: Node) -> bool:
    return (body.text or b"").lstrip(b"{ \n").startswith(REFUSING)


def build(
    safeguards: list[Safeguard], crate: Path, suites: list[str], scratch: Path
) -> tuple[list[Safeguard], list[str]]:
    """Returns the safeguards whose switches compile, and the test programs."""
    source = scratch / "source"
    source.mkdir(parents=True, exist_ok=True)
    tracked = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT, text=True)
    originals = {Path(name): ROOT / name for name in tracked.splitlines() if (ROOT / name).is_file()}
    while True:
        for file, original in originals.items():
            content = with_switches(file, original.read_bytes(), safeguards)
            write_if_changed(
                source / file, content + (SWITCH.encode() if file == crate / "src/lib.rs" else b"")
            )
        command = ["cargo", "test", "--workspace", "--no-run", "--quiet", "--message-format=json"]
        command += [f"--target-dir={scratch / 'target'}", *(f"--test={suite}" for suite in suites)]
        output = subprocess.run(command, cwd=source, stdout=subprocess.PIPE, text=True)
        messages = [json.loads(line) for line in output.stdout.splitlines()]
        if output.returncode == 0:
            programs = [it for it in messages if it.get("executable") and it["target"]["kind"] == ["test"]]
            return safeguards, [program["executable"] for program in programs]
        errors = [it["message"] for it in messages if it.get("message", {}).get("level") == "error"]
        spans = [(Path(span["file_name"]), span["line_start"]) for error in errors for span in error["spans"]]
        fit = [
            it for it in safeguards if not any(it.file == file and line in it.lines() for file, line in spans)
        ]
        if len(fit) == len(safeguards):
            raise SystemExit("\n".join(error["rendered"] for error in errors))
        safeguards = fit


def with_switches(file: Path, content: bytes, safeguards: list[Safeguard]) -> bytes:
    """No line moves, so that the compiler's errors name the safeguard at fault."""
    insertions = []
    for number, safeguard in enumerate(safeguards):
        if safeguard.file == file:
            (before, after), node = safeguard.wrapping(number), safeguard.node
            insertions += [
                (node.start_byte, -node.end_byte, before),
                (node.end_byte, -node.start_byte, after),
            ]
    for offset, _, inserted in sorted(insertions, reverse=True):
        content = content[:offset] + inserted.encode() + content[offset:]
    return content


def write_if_changed(path: Path, content: bytes) -> None:
    if not path.exists() or path.read_bytes() != content:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def tests_that_meet_each(
    programs: list[str], skipped: list[str], folder: Path, record: Path
) -> dict[int, list]:
    """By safeguard, the tests in which it objects. Those that meet fewest, the quickest, come first."""
    met = defaultdict(set)
    for program in programs:
        record.write_text("")
        # With one thread, a test would not run on a thread of its own name.
        command = [program, "--quiet", "--test-threads=8", *(f"--skip={name}" for name in skipped)]
        environment = os.environ | {"SAFEGUARD_RECORD": str(record)}
        subprocess.run(command, cwd=folder, env=environment, stdout=sys.stderr, check=True)
        for line in record.read_text().splitlines():
            number, _, test = line.partition(" ")
            met[program, test].add(int(number))
    tests = defaultdict(list)
    for test, numbers in sorted(met.items(), key=lambda item: len(item[1])):
        for number in numbers:
            tests[number].append(test)
    return tests


def fails_without(number: int, program: str, test: str, folder: Path) -> bool:
    command, environment = [program, "--exact", test], os.environ | {"SAFEGUARD_OFF": str(number)}
    try:
        run = subprocess.run(command, cwd=folder, env=environment, capture_output=True, timeout=TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return True
    return run.returncode != 0


def field(node: Node, name: str) -> Node:
    child = node.child_by_field_name(name)
    assert child, f"a {node.type} has a {name}"
    return child


def text(node: Node) -> str:
    return (node.text or b"").decode()


if __name__ == "__main__":
    main()
