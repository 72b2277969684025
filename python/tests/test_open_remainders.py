"""Cases that an independent attack found to be left over after three fixes."""

import shutil
from pathlib import Path

import pytest

import test_open_disks
import test_trials
from alliance import command
from known_issue import known_issue, promise
from test_open_disks import promise_that_node_2_withdraws_nothing, save_without_node_3

running = test_open_disks.running


@known_issue("lost-logs-unnoticed")
@pytest.mark.parametrize("harm", ["the audit logs are missing too", "one log is partly refilled"])
def test_two_replicas_that_have_lost_logs_do_not_follow_one_that_lags(running, harm):
    running.end("node-2")
    running.copy("data-2", "old")
    running.start_node(2)
    running.operate("cluster wait")
    saved = save_without_node_3(running)
    running.end("node-1", "node-2")
    for node in (1, 2):
        shutil.rmtree(running.folder / f"data-{node}/log")
        if harm == "the audit logs are missing too":
            shutil.rmtree(running.folder / f"data-{node}/audit")
    if harm == "one log is partly refilled":
        shutil.copytree(running.folder / "old/log", running.folder / "data-2/log")
        (running.folder / "data-2/log/log.wal.lost").touch()
    running.thaw(3)
    running.start_node(2)
    running.start_node(1)
    promise_that_node_2_withdraws_nothing(running, saved)


@known_issue("dev-deletes-look-alikes")
def test_dev_deletes_no_file_of_the_users_whose_name_looks_like_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    name = "local-face.safetensors"
    test_trials.prepare(during=f"site or open('trial/state-2/{name}', 'w').close()")
    test_trials.run(command(test_trials.DEV))
    assert Path("trial/state-2", name).exists()
    test_trials.prepare()
    test_trials.run(command(test_trials.DEV))
    promise(list(Path("trial").rglob(name)), "the next run deleted it")
