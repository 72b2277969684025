"""A hospital that leaves a study keeps nothing that could unmask its last update."""

import pytest

from cluster import wait_for


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
def test_withdrawing_erases_the_upload_of_an_agent_that_is_stopped_in_mid_round(scripted, is_running):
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

    if not is_running:
        scripted.end("s0")
    scripted.run("approve --withdraw test --kit s0")
    if is_running:
        assert upload.read_bytes(), "the agent may finish its round"
        scripted.end("s0")
        assert scripted.attempt("site --kit s0 --state s0.state -- true").returncode == 1
    assert not upload.read_bytes()
    assert len(memory.read_bytes().replace(b"\0", b"")) < len(with_secrets.replace(b"\0", b"")) / 2
