"""What a node gives out while it cannot know who has been revoked."""

import json
import re
import shlex
import subprocess

import pytest

from agent import ROOT
from alliance import SITES, command
from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import Mishaps, within


@pytest.fixture(scope="module")
def cut_off(tmp_path_factory):
    """Node 3 is alone. It has version 1, and missed the revocation of a reader, an auditor and site a."""
    with Mishaps(tmp_path_factory.mktemp("cut-off")) as mishaps:
        mishaps.put_nodes_behind_relays()
        mishaps.begin()
        mishaps.advance(1)
        for role in ("reader", "auditor"):
            mishaps.run(f"alliance issue {role} {role} --root root --out {role}")
        first = wait_for(lambda: mishaps.ask_afresh(3, "model get --version 1 --out first"), "version 1")
        wait_for((mishaps.folder / "data-3/models" / first["hash"]).exists, "node 3 to write it")
        wait_for(lambda: ask_node_3(mishaps, "audit export", "auditor").returncode == 0, "a checkpoint")
        mishaps.freeze(3)
        for member in ("reader --role reader", "auditor --role auditor", "a"):
            mishaps.operate(f"roster revoke {member}")
        mishaps.freeze(1)
        mishaps.freeze(2)
        mishaps.thaw(3)
        wait_for(lambda: (seen := mishaps.ask_afresh(3, "status")) and not seen["leader"], "node 3 to notice")
        yield mishaps


def ask_node_3(mishaps: Mishaps, line: str, kit: str) -> subprocess.CompletedProcess[str]:
    return mishaps.attempt(f"{line} --kit {kit} --replica 3 --timeout 5s")


@pytest.mark.parametrize(
    ("kit", "line"),
    [("reader", "model get --out stolen"), ("a", "model get --out stolen"), ("a", "audit export")],
)
def test_a_node_that_is_cut_off_gives_a_revoked_member_no_model_and_a_site_no_log(cut_off, kit, line):
    run = ask_node_3(cut_off, line, kit)
    assert run.returncode != 0 and "unavailable" in run.stderr, run.stdout + run.stderr
    assert not run.stdout and not (cut_off.folder / "stolen").exists()


@pytest.mark.parametrize("line", ["audit export", "audit export --unsigned"])
def test_a_node_that_is_cut_off_gives_a_revoked_auditor_no_log(cut_off, line):
    run = ask_node_3(cut_off, line, "auditor")
    assert run.returncode != 0 and "unavailable" in run.stderr, run.stdout + run.stderr
    assert not run.stdout


@known_issue("revoked-staff")
def test_a_node_that_is_cut_off_tells_a_revoked_auditor_nothing_of_the_study(cut_off):
    run = cut_off.attempt("status --json --kit auditor --replica 3 --timeout 60s")
    promise(run.returncode != 0 or not json.loads(run.stdout)["study"], run.stdout)


def test_the_runbook_takes_a_model_from_a_lone_survivor(cut_off):
    assert rescue(cut_off) == (1, (cut_off.folder / "first").read_bytes())


def test_the_runbook_does_not_take_a_model_that_the_study_has_gone_back_from(mishaps):
    mishaps.begin()
    mishaps.advance(2)
    mishaps.run("study sign-restore charter.json --from-version 1 --at-version 2 --root root --out back.json")
    mishaps.operate("study restore back.json")
    newest = wait_for(lambda: mishaps.ask_afresh(3, "model get --version 3 --out newest"), "version 3")
    wait_for((mishaps.folder / "data-3/models" / newest["hash"]).exists, "node 3 to write it")
    wait_for(lambda: b'"restored"' in (mishaps.folder / "data-3/audit/audit.jsonl").read_bytes(), "its line")
    assert rescue(mishaps) == (3, (mishaps.folder / "newest").read_bytes())


def rescue(mishaps: Mishaps) -> tuple[int, bytes]:
    """Runs the runbook's commands as they are printed. Returns the version's number and its file."""
    runbook = (ROOT / "docs/runbook.md").read_text()
    section = runbook.partition("### Take a model from a lone survivor")[2].partition("\n#")[0]
    script = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL)).replace("sepsis", "test")
    script = script.replace("wardround ", f"{shlex.join(command(''))} ")
    run = subprocess.run(
        ["sh", "-ec", script], cwd=mishaps.folder, capture_output=True, text=True, check=True
    )
    return json.loads(run.stdout)["version"], (mishaps.folder / "rescued.safetensors").read_bytes()


def test_a_node_that_is_cut_off_tells_no_agent_that_a_reopened_study_has_ended(mishaps):
    mishaps.put_nodes_behind_relays()
    mishaps.begin(rounds=1, max_rounds=5)
    mishaps.operate("study resume")
    mishaps.finish()
    wait_for(lambda: (seen := mishaps.ask_afresh(3, "status")) and seen["finished"], "node 3 to know")
    mishaps.freeze(3)
    mishaps.write_study(1000, rounds=2, max_rounds=5)
    mishaps.operate("study amend study.toml")
    mishaps.freeze(1)
    mishaps.freeze(2)
    mishaps.thaw(3)
    mishaps.start_agents(*SITES)
    assert not within(5, lambda: any(map(mishaps.has_exited, SITES))), "an agent has left a running study"
    mishaps.thaw(1)
    mishaps.thaw(2)
    mishaps.finish()
    assert 2 in mishaps.versions()


@pytest.mark.parametrize("form", ["an old release's ordinary file", "a damaged trailer"])
def test_a_model_whose_bytes_are_whole_is_rescued(cut_off, tmp_path, form):
    model = (cut_off.folder / "first").read_bytes()
    stored = next(
        it for it in (cut_off.folder / "data-3/models").iterdir() if it.read_bytes().startswith(model)
    )
    (tmp_path / "models").mkdir()
    (tmp_path / "models" / stored.name).write_bytes(
        model if "old" in form else stored.read_bytes()[:-1] + b"?"
    )
    cut_off.run(f"model rescue --data {tmp_path} --hash {stored.name} --out {tmp_path}/rescued")
    assert (tmp_path / "rescued").read_bytes() == model
