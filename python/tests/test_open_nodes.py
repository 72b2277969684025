"""Open bugs in what a node keeps, and in what a study waits for. `journal/bugs/NAME.md` has each cause."""

import contextlib

import wardround
from alliance import free_port
from cluster import wait_for
from known_issue import known_issue, promise
from mishaps import within
from scripted import SMALL_STEPS, error
from test_open_copies import ONE_SENDS_SIGNS, start


@known_issue("unsaved-sum-on-disk")
def test_a_copy_of_a_replicas_disk_does_not_give_a_sum_that_is_never_saved(scripted):
    """The command rejects the new model, so no member ever gets it."""
    scripted.write(
        "check.sh",
        '[ "$WARDROUND_VERSION" = 0 ] && exit\ntouch held\nwhile [ -e hold ]; do sleep 0.1; done\nexit 1',
    )
    scripted.write("hold")
    scripted.node_options = "--validate 'sh check.sh'"
    scripted.open()
    assert scripted.sign()
    scripted.launch()
    scripted.allow(1)
    wait_for((scripted.folder / "held").exists, "the validation")
    found, mean = [], scripted.mean_update(1)
    for path in scripted.folder.glob("data-*/**/*"):
        with contextlib.suppress(OSError):
            if path.stat().st_size == (scripted.folder / "first.safetensors").stat().st_size:
                found.append((path, wardround.load_model(path)["w"]))
    (scripted.folder / "hold").unlink()
    wait_for(lambda: scripted.audit("aborted"), "the rejection")
    assert scripted.status()["version"] == 0
    shown = [path for path, weights in found if error(weights, mean) < 0.1]
    promise(not shown, f"{shown} had the mean of the updates")


@known_issue("required-site-missing")
def test_a_study_of_named_sums_goes_on_when_one_of_seven_sites_is_missing(scripted):
    scripted.open(f"task.add(count=1)\n{SMALL_STEPS}", samples=[100] * 7)
    scripted.play(1, quorum=4, expected_training_s=5, sums={"count": {"limit": 100}})
    scripted.end(scripted.audit("saved")[0]["sites"][0])
    wait_for(lambda: scripted.status()["sites_online"] == 6, "the site to count as offline")
    goal = scripted.allow(1)
    is_saved = within(10, lambda: scripted.status()["version"] == goal)
    promise(is_saved, "it waits, although six sites are online and the quorum is four")


@known_issue("contested-tensor")
def test_the_audit_log_does_not_name_the_one_honest_site_whose_tensor_has_few_values(scripted):
    start(scripted, ONE_SENDS_SIGNS.replace("site == 0", "site == 0 and task.version"), [], 2)
    wait_for(lambda: scripted.audit("withdrew") or scripted.status()["version"] == 2, "the second version")
    # In a team, a site that holds its only tensor back withdraws as idle.
    named = {line["site"] for line in scripted.audit("withdrew") if line["cause"] in ("few_values", "idle")}
    promise(not named, f"it names {named}")


@known_issue("rare-stalls-of-replicas")
def test_a_replica_rejoins_after_all_its_peers_were_replaced(mishaps):
    mishaps.start_nodes()
    mishaps.operate("cluster wait")
    mishaps.end("node-3")
    for old, new in (1, 4), (2, 5):
        url = f"https://127.0.0.1:{free_port()}"
        mishaps.write("root/cluster.toml", (mishaps.folder / "operator/cluster.toml").read_text())
        mishaps.run(f"alliance issue node {new} --url {url} --root root --out node-{new}")
        mishaps.start_node(new)
        mishaps.operate(f"cluster replace {old} {new} {url}")
        mishaps.end(f"node-{old}")
    mishaps.start_node(3)
    promise(within(15, lambda: mishaps.ask_afresh(3, "status")), "it knows none of the present replicas")
