#!/usr/bin/env python3
"""Checks that each test of an attack fails once the check that stops the attack is taken out.

usage: scripts/remove_fixes.py [FIX...]

A test of an attack can pass for a wrong reason, such as a message that is refused before it reaches the
check. This copies the last commit into target/remove-fixes, puts a switch on each fix in scripts/fixes.toml,
and builds the tests once. It then runs them with one fix off at a time, and shows which tests each removal
breaks. It fails if some test of an attack never did. With names, it tries only those fixes.
"""

import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomllib

ROOT = Path(__file__).resolve().parent.parent
COPY = ROOT / "target/remove-fixes"
TABLE = tomllib.loads((ROOT / "scripts/fixes.toml").read_text())
SWITCH = "WARDROUND_REMOVED_FIX"
RUNS_AT_ONCE = 4


def copy_with_switches() -> None:
    (COPY / "source").mkdir(parents=True, exist_ok=True)
    archive = subprocess.run(["git", "archive", "HEAD"], cwd=ROOT, check=True, capture_output=True).stdout
    subprocess.run(["tar", "--extract", "--touch"], cwd=COPY / "source", check=True, input=archive)
    for fix in TABLE["fix"]:
        name = fix.get("name_in_code") or json.dumps(fix["names"][0])
        is_off = f'std::env::var("{SWITCH}").is_ok_and(|it| it == {name})'
        for file, old, new in fix["edits"]:
            path = COPY / "source/crates" / file
            if old not in (text := path.read_text()):
                sys.exit(f"{file} no longer has `{old}`; bring scripts/fixes.toml up to date")
            path.write_text(text.replace(old, new.replace("OLD", old).replace("OFF", is_off)))


def build() -> dict[tuple[str, str], str]:
    """The path of each test program, by its package's folder and its name."""
    suites = {suite["test"] for group in TABLE["suites"].values() for suite in group}
    command = ["cargo", "test", "--workspace", "--no-run", "--message-format=json-render-diagnostics"]
    environment = {"CARGO_TARGET_DIR": str(COPY / "build"), **os.environ}
    command += [f"--test={suite}" for suite in sorted(suites)]
    built = subprocess.run(command, cwd=COPY / "source", env=environment, check=True, stdout=subprocess.PIPE)
    programs = [it for it in map(json.loads, built.stdout.splitlines()) if it.get("executable")]
    return {
        (Path(it["manifest_path"]).parent.name, it["target"]["name"]): it["executable"] for it in programs
    }


def run(programs: dict[tuple[str, str], str], group: str, fix: str, only: list[str]) -> dict[str, bool]:
    """Whether each test of the group passes without this fix."""
    passed = {}
    for suite in TABLE["suites"][group]:
        command = [programs[suite["package"], suite["test"]], *(only or suite["only"])]
        said = subprocess.run(command, env={**os.environ, SWITCH: fix}, capture_output=True, text=True).stdout
        for test, outcome in re.findall(r"^test (\S+) \.\.\. (ok|FAILED)$", said, re.MULTILINE):
            passed[f"{suite['test']} {test}"] = outcome == "ok"
    return passed


def main(chosen: list[str]) -> None:
    copy_with_switches()
    programs, never_failed = build(), set()
    for group in [] if chosen else TABLE["suites"]:
        passed = run(programs, group, "nothing", [])
        if not all(passed.values()):
            sys.exit(f"these fail with every fix in place: {[test for test in passed if not passed[test]]}")
        never_failed |= {
            test for test in passed if test.split("::")[-1].split()[-1] not in TABLE["no_attack"]
        }
    fixes = [(fix, name) for fix in TABLE["fix"] for name in fix["names"] if name in chosen or not chosen]
    with ThreadPoolExecutor(RUNS_AT_ONCE) as pool:
        runs = [pool.submit(run, programs, fix["suites"], name, fix.get("only", [])) for fix, name in fixes]
        for (_, name), finished in zip(fixes, runs, strict=True):
            failed = [test for test, has_passed in finished.result().items() if not has_passed]
            never_failed -= set(failed)
            print(f"{name}: {len(failed)} fail", *failed, sep="\n    ", flush=True)
    if never_failed:
        sys.exit("\n    ".join(["These tests pass whichever fix is removed:", *sorted(never_failed)]))


if __name__ == "__main__":
    main(sys.argv[1:])
