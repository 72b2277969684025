"""A kit that cannot remember which versions it has seen still never goes back."""

import json

import pytest

from cluster import wait_for
from mishaps import UNPRIVILEGED, Mishaps

# The second is a folder that can be written, with a record that cannot.
READ_ONLY = {"folder": "folder", "record": "record/seen-version-test"}
COMMANDS = ["model get --out model", "model list", "status", "study list"]


@pytest.fixture(scope="module")
def cut_off(tmp_path_factory):
    """Node 3 is alone. It missed version 2, which the read-only kits have seen."""
    with Mishaps(tmp_path_factory.mktemp("cut-off")) as mishaps:
        mishaps.put_nodes_behind_relays()
        mishaps.begin()
        mishaps.advance(1)
        for kit, path in READ_ONLY.items():
            mishaps.run(f"alliance issue reader {kit} --root root --out {kit}")
            if kit == "record":
                mishaps.versions(kit)
            (mishaps.folder / path).chmod(0o500)
            mishaps.callback((mishaps.folder / path).chmod, 0o700)
        wait_for(lambda: mishaps.ask_afresh(3, "model get --version 1 --out model"), "node 3 to have it")
        mishaps.freeze(3)
        mishaps.advance(1)
        for kit in READ_ONLY:
            run = mishaps.attempt(f"--json {COMMANDS[0]} --kit {kit} --timeout 300s", under=UNPRIVILEGED)
            assert json.loads(run.stdout)["version"] == 2, run.stderr
        mishaps.freeze(1)
        mishaps.freeze(2)
        mishaps.thaw(3)
        seen = wait_for(lambda: (it := mishaps.ask_afresh(3, "status")) and not it["leader"] and it, "node 3")
        assert seen["version"] == 1
        yield mishaps


@pytest.mark.parametrize(("kit", "line"), [("record", "status"), *(("folder", line) for line in COMMANDS)])
def test_a_read_only_kit_never_shows_an_older_version_as_the_newest(cut_off, kit, line):
    run = cut_off.attempt(f"{line} --kit {kit} --replica 3 --timeout 1s", under=UNPRIVILEGED)
    assert run.returncode != 0 and "unavailable" in run.stderr, run.stdout + run.stderr
