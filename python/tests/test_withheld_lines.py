"""A site's export of the audit log tells it nothing of the studies that it is not in."""

import json
import shutil
from hashlib import sha256

from alliance import NODES, SITES, Alliance
from cluster import wait_for


def export(alliance: Alliance, kit: str) -> list[dict]:
    lines = alliance.attempt(f"audit export --kit {kit}", check=True).stdout.splitlines()
    return list(map(json.loads, lines))


def leaf(line: dict) -> str:
    return sha256(b"\0" + json.dumps(line, separators=(",", ":")).encode()).hexdigest()


def test_a_site_cannot_confirm_a_guess_at_a_withheld_line_and_a_restore_names_no_study(alliance):
    alliance.start_nodes()
    alliance.enrol()
    alliance.admit("spy")
    alliance.operate("roster add spy.admission")
    alliance.start_study(name="hiv", sites=list(SITES), rounds=1)
    alliance.start_sites()
    alliance.finish()

    shown, whole = export(alliance, "spy"), export(alliance, "operator")
    assert "hiv" not in json.dumps(shown)
    for kind in ("sealed", "study_finished"):
        line = next(line for line in whole if line["kind"] == kind)
        perfect_guess = {key: value for key, value in line.items() if key != "salt"}
        assert leaf(line) == shown[line["seq"]]["leaf"] != leaf(perfect_guess)
    salts = [line["salt"] for line in whole if line["kind"] != "checkpoint"]
    assert len(set(salts)) == len(salts) and all(len(salt) == 32 for salt in salts)

    assert "belongs to no study called hiv" in alliance.attempt("metrics --study hiv --kit spy").stderr
    assert "version 1" in alliance.attempt("metrics --study hiv --kit a", check=True).stdout

    alliance.operate("cluster backup backup")
    for node in NODES:
        alliance.processes[f"node-{node}"].kill()
        alliance.processes[f"node-{node}"].wait()
        shutil.rmtree(alliance.folder / f"data-{node}")
    alliance.run("cluster restore backup --kit node-1 --data data-1")
    alliance.start_nodes()
    wait_for(lambda: "cluster_restored" in alliance.attempt("audit export --kit spy").stdout, "the restore")
    assert "hiv" not in json.dumps(export(alliance, "spy"))
