
import time, pytest, signal
from cluster import wait_for
from scripted import SMALL_STEPS

@pytest.mark.parametrize("sites", [3, 5, 12])
def test_reboot(scripted, sites):
    scripted.open(SMALL_STEPS + """
if task.version == 1:
    open(f"notes/began-{site}", "a").write("x")
    import time; end = time.time() + 20
    while time.time() < end and not task.cancelled: time.sleep(0.1)
""", samples=[100 - 7 * s for s in range(sites)])
    scripted.play(1, expected_training_s=600)
    scripted.allow(1)
    time.sleep(15)
    scripted.end("s1"); t = time.time(); scripted.start_agents("s1")
    wait_for(lambda: scripted.status()["version"] == 2, "v2")
    print("XP reboot", sites, round(time.time() - t, 1), sum(len(p.read_text()) for p in scripted.folder.glob("notes/began-*")))

@pytest.mark.parametrize("sites", [3, 5])
def test_pause(scripted, sites):
    scripted.open(SMALL_STEPS + """
if task.version in (2, 4, 6) and site == 1:
    import time; end = time.time() + 14
    while time.time() < end and not task.cancelled: time.sleep(0.1)
""", samples=[100 - 7 * s for s in range(sites)])
    scripted.play(1, expected_training_s=1)
    t = time.time(); scripted.advance(8)
    print("XP pause", sites, round(time.time() - t, 1), [l["reason"] for l in scripted.audit("aborted")])
