"""Small counts and one hospital's own figures stay out of the audit log and all that is shown."""

import json

import study
from alliance import SITES
from cluster import TIMEOUT_S

CENSUS = {"name": "test", "train": False, "rounds": 1, "invite": 3, "quorum": 3, "expected_training_s": 600}
TRAINER = """
import os, numpy as np, wardround
is_special = bool(os.environ.get("SPECIAL"))
ages = np.r_[np.linspace(20.5, 79.5, 150), [97.3] * is_special]
for task in wardround.connect(samples=len(ages)):
    task.report(age=ages, rare=1, transplants=202 * is_special, septic=37, died=np.arange(len(ages)) == 0)
    task.submit()
"""


def test_a_census_logs_and_shows_no_small_count_and_no_sum_of_one_hospital(alliance):
    alliance.start_nodes()
    alliance.enrol()
    metrics = {"rare": "sum", "transplants": "sum", "septic": "sum", "died": "mean"}
    file = study.write(alliance.folder, CENSUS | {"metrics": metrics})
    file.write_text(file.read_text() + 'age = { kind = "feature", range = [20, 100], bins = 4 }\n')
    (alliance.folder / "train.py").write_text(TRAINER)
    alliance.run("study sign study.toml --root root --out charter.json")
    terms = alliance.attempt("approve charter.json --kit a --show", check=True).stdout
    assert "fewer than 5 records" in terms and "The node that unmasks still sees" in terms
    alliance.operate("study start study.toml --charter charter.json")
    (alliance.folder / "stricter.toml").write_text(file.read_text() + "[disclosure]\nleast_cell = 11\n")
    assert "not as the root signed it" in alliance.attempt("study amend stricter.toml --kit operator").stderr
    alliance.start_sites(sites=SITES[:1], SPECIAL="1")
    alliance.start_sites(sites=SITES[1:])
    assert [alliance.processes[site].wait(TIMEOUT_S) for site in SITES] == [0, 0, 0]

    [saved] = alliance.audit("saved")
    named = saved["metrics"]["named"]
    assert named["rare"] is named["transplants"] is named["died"] is None
    assert saved["metrics"]["provenance"]["hidden"] == ["died", "rare", "transplants"]
    assert named["septic"] == {"sum": {"value": 111}}
    assert named["age"]["feature"]["histogram"] == [150, 150, None, None]
    assert alliance.operate("status")["metrics"]["named"] == named
    row = json.loads(alliance.attempt("--json metrics --kit operator").stdout)
    assert (row["age"], row["transplants"]) == (named["age"]["feature"], None)
    for line in ("status --kit a", "metrics --kit operator"):
        text = alliance.attempt(line, check=True).stdout
        assert "transplants withheld (it could reveal" in text and "age count 451, mean 50.1" in text
