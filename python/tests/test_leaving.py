"""A hospital that leaves a study keeps nothing that could unmask its last update."""

import pytest

from cluster import wait_for


@pytest.mark.parametrize(
    "agent", ["running", "running, and not listed in the kit", "stopped", "stopped, and its upload deleted"]
)
def test_withdrawing_erases_the_secrets_of_the_round_under_way(scripted, agent):
    scripted.open("""
        new["w"] += 1e-3 * draw(1000, task.version, site)
        while site == 2:
            __import__("time").sleep(1)
    """)
    assert scripted.sign()
    scripted.launch()
    scripted.operate("study resume")
    wait_for(lambda: scripted.status()["accepted"] == 2, "two uploads")
    upload, memory = (scripted.folder / "s0.state" / name for name in ("masked-upload", "memory"))
    with_secrets = memory.read_bytes()
    assert upload.read_bytes()

    if "stopped" in agent:
        scripted.end("s0")
    if "deleted" in agent:
        upload.unlink()
    if "not listed" in agent:
        # A kit that the agent cannot write has no such list.
        (scripted.folder / "s0/state-folders.jsonl").unlink()
    withdrawal = scripted.attempt("approve --withdraw test --kit s0")
    assert (withdrawal.returncode, withdrawal.stderr) == (0, "")
    if "not listed" in agent:
        scripted.processes["s0"].wait(300)
    assert not (upload.exists() and upload.read_bytes())
    assert len(memory.read_bytes().replace(b"\0", b"")) < len(with_secrets.replace(b"\0", b"")) / 2
