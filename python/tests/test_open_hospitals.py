"""Open bugs at a hospital's own machine. `journal/bugs/NAME.md` has the cause of each."""

import shutil
import socket
import time

from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import within
from scripted import SMALL_STEPS
from test_escapes import agent_with
from test_hostile_trainers import CONFINED, TRAINER, has_succeeded, start_trying
from test_privacy import PATIENT, SHORT_ROUNDS


@CONFINED
@known_issue("trainer-keeps-rights")
def test_by_default_a_trainer_cannot_send_records_over_the_network(alliance):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        attempt = f"    socket.create_connection({listener.getsockname()}).sendall(b'a record')"
        words = agent_with(alliance, TRAINER.format(attempt=attempt))
        (alliance.folder / "a/policy.toml").unlink()
        alliance.start("a", words)
        promise(not has_succeeded(alliance), "it has sent one")


@CONFINED
@known_issue("trainer-keeps-rights")
def test_a_trainer_cannot_read_a_copy_of_the_kit(alliance):
    start_trying(alliance, 'open("work/backup/identity.key").read()')
    shutil.copytree(alliance.folder / "a", alliance.folder / "work/backup")
    promise(not has_succeeded(alliance), "it has read the site's key")


@CONFINED
@known_issue("trainer-keeps-rights")
def test_a_trainer_cannot_change_a_script_that_its_user_runs_later(alliance):
    (alliance.folder / "bin").mkdir()
    (alliance.folder / "bin/start-agent.sh").write_text("wardround site\n")
    start_trying(alliance, 'open("bin/start-agent.sh", "a").write("echo changed")')
    promise(not has_succeeded(alliance), "it has added a line")


@known_issue("outside-epsilon")
def test_with_noise_the_time_that_a_trainer_takes_to_load_its_records_does_not_show(scripted):
    """The first site's trainer goes on loading for as long as the test says."""
    scripted.open()
    loading = (
        "import os, time\nwhile os.environ['SITE'] == 's0' and os.path.exists('loading'): time.sleep(0.05)\n"
    )
    scripted.write("train.py", loading + (scripted.folder / "train.py").read_text())
    scripted.write("loading")
    assert scripted.sign(privacy=PATIENT, **SHORT_ROUNDS)
    scripted.operate("study start study.toml --charter charter.json")
    scripted.start_agents(*scripted.sites)
    wait_for(lambda: scripted.status()["sites_online"] >= 2, "the other sites")
    is_hidden = within(5, lambda: scripted.status()["sites_online"] == 3)
    (scripted.folder / "loading").unlink()
    wait_for(lambda: scripted.status()["sites_online"] == 3, "the first site")
    promise(is_hidden, "the nodes saw the site come online when its trainer had loaded")


@known_issue("crafted-models")
def test_the_time_that_a_site_trains_does_not_show_in_the_audit_log(scripted):
    """The first site trains for longer, as a crafted model can make it do if one patient is there."""
    scripted.open(f"while site == 0 and os.path.exists('slow'): os.system('sleep 0.1')\n{SMALL_STEPS}")
    scripted.write("slow")
    assert scripted.sign()
    scripted.launch()
    goal = scripted.allow(1)
    within(120, lambda: len(scripted.audit("accepted")) == 2)
    time.sleep(2)
    (scripted.folder / "slow").unlink()
    scripted.wait_for_version(goal)
    at = {line["site"]: line["at"] for line in scripted.audit("accepted")}
    later_ms = at["s0"] - max(at["s1"], at["s2"])
    promise(later_ms < 1000, f"its line is dated {later_ms} ms after the others'")
