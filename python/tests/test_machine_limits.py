"""A program that cannot go on says why, and neither panics nor waits for ever."""

import subprocess

import pytest

from alliance import command, free_port


@pytest.mark.parametrize("line", ["node --kit node-1 --data data-1", "status --kit operator"])
def test_a_program_that_cannot_start_a_thread_says_so(alliance, line):
    # No machine has the memory for such a stack.
    run = alliance.attempt(line, RUST_MIN_STACK=str(2**60))
    assert run.returncode == 1 and "cannot start a thread" in run.stderr, run.stderr
    assert "panicked" not in run.stderr


def test_a_command_whose_output_cannot_be_written_says_so(alliance):
    alliance.start_nodes()
    alliance.operate("cluster wait")
    with open("/dev/full", "w") as full:
        words = command("status --kit operator")
        run = subprocess.run(words, cwd=alliance.folder, stdout=full, stderr=subprocess.PIPE, text=True)
    assert run.returncode == 1 and "No space left" in run.stderr and "panicked" not in run.stderr, run.stderr


def test_adding_a_node_that_never_starts_ends_with_advice(alliance):
    alliance.start_nodes()
    alliance.operate("cluster wait")
    line = f"cluster add 4 https://127.0.0.1:{free_port()} --aggregator --kit operator --timeout 2s"
    run = alliance.attempt(line, under=["timeout", "120"])
    assert run.returncode == 1, run.stderr
    assert "The change goes on" in run.stderr or "unavailable" in run.stderr, run.stderr
