"""A restore leaves no folder that looks usable and is not."""

import os

import pytest

from alliance import NODES
from cluster import wait_for
from mishaps import within


def test_no_node_starts_on_a_restore_that_failed_at_its_first_file(mishaps):
    mishaps.begin()
    mishaps.operate("cluster backup backup")
    (mishaps.folder / "backup/models" / mishaps.versions()[0]).unlink()
    mishaps.lose(*NODES)
    assert mishaps.attempt("cluster restore backup --kit node-1 --data data-1").returncode != 0
    mishaps.start_node(1)
    assert within(30, lambda: mishaps.has_exited("node-1"))
    wait_for(lambda: "did not finish" in mishaps.log("node-1"), "the reason")


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_root_does_not_restore_into_the_folder_of_the_nodes_user(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster backup backup")
    (mishaps.folder / "new").mkdir()
    os.chown(mishaps.folder / "new", 65534, 65534)
    run = mishaps.attempt("cluster restore backup --kit node-1 --data new")
    assert run.returncode != 0 and "run this as that user" in run.stderr
    assert not any((mishaps.folder / "new").iterdir())
