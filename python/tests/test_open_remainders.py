"""Cases that an independent attack found to be left over after three fixes."""

from pathlib import Path

import test_trials
from alliance import command
from known_issue import known_issue, promise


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
