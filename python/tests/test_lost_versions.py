"""A version of which every copy is damaged holds up nothing else."""

from alliance import NODES, command, free_port
from cluster import TIMEOUT_S, wait_for
from mishaps import flip_a_bit


def test_a_dead_replica_can_be_replaced_although_an_old_version_is_damaged_on_the_others(mishaps):
    mishaps.begin()
    mishaps.advance(2)
    files = [mishaps.folder / f"data-{node}/models/{mishaps.versions()[1]}" for node in NODES]
    wait_for(lambda: all(file.exists() for file in files), "every node to have version 1")
    # A node could otherwise serve it from memory.
    mishaps.end(*(f"node-{node}" for node in NODES))
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-3")
    for file in files:
        flip_a_bit(file)
    url = f"https://127.0.0.1:{free_port()}"
    mishaps.run(f"alliance issue node 4 --url {url} --root root --out node-4")
    mishaps.start_node(4)
    mishaps.start("replace", command(f"cluster replace 3 4 {url} --kit operator --timeout 300s"))
    assert mishaps.processes["replace"].wait(TIMEOUT_S) == 0, mishaps.log("replace")
    kept = {file.name for file in (mishaps.folder / "data-4/models").iterdir()}
    assert {mishaps.versions()[0], mishaps.versions()[2]} <= kept
    mishaps.advance(1)
