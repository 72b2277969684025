"""Open bugs by which honest sums show one site's update. `journal/bug-NAME.md` has the cause of each."""

import itertools
import json

import numpy as np

from cluster import TIMEOUT_S
from known_issue import known_issue, promise
from mishaps import within
from scripted import SMALL_STEPS, cosine


@known_issue("one-site-sum")
def test_no_sum_is_opened_in_which_only_one_site_moved(scripted):
    scripted.open(f"if site == 0: {SMALL_STEPS}", samples=[100] * 4)
    if scripted.saves(1):
        keep_hidden(scripted.step(1), scripted.update(1, 0))


@known_issue("one-site-sum")
def test_no_sum_is_opened_in_which_one_site_has_nearly_all_the_weight(scripted):
    scripted.open(samples=[4000, 3, 3, 3])
    if scripted.saves(1):
        keep_hidden(scripted.step(1), scripted.update(1, 0))


@known_issue("one-site-sum")
def test_a_site_with_no_samples_does_not_count_towards_the_quorum(scripted):
    """The Python package refuses to declare none, but a trainer in another language can."""
    scripted.open(samples=[100, 100, 100, 0])
    unchecked = "from wardround._connect import _link, _tasks\n"
    unchecked += "import wardround\nwardround.connect = lambda samples: _tasks(*_link(), samples)\n"
    scripted.write("train.py", unchecked + (scripted.folder / "train.py").read_text())
    assert scripted.sign()
    scripted.operate("study start study.toml --charter charter.json")
    scripted.start_agents(*scripted.sites)
    is_saved = within(TIMEOUT_S, lambda: scripted.status()["version"])
    promise(not is_saved, "it was one of exactly four sites in version 1")


@known_issue("one-site-sum")
def test_the_default_number_of_colluders_leaves_most_of_the_quorum_honest(alliance):
    alliance.write_study(invite=300, quorum=17)
    alliance.run("study sign study.toml --root root --out charter.json")
    colluders = json.loads((alliance.folder / "charter.json").read_text())["body"]["colluders"]
    promise(colluders <= 17 / 3, f"{colluders} of 17 may collude, so a sum may be of {17 - colluders} sites")


@known_issue("few-values")
def test_one_version_does_not_give_every_sites_signs(scripted):
    weights = [230, 310, 470, 690]
    scripted.open('new["w"] += 1e-3 * np.sign(draw(1000, site))', samples=weights)
    if scripted.saves(1):
        patterns = np.array(list(itertools.product([-1, 1], repeat=len(weights))))
        totals = scripted.step(1) * sum(weights) / 1e-3
        read = patterns[np.abs(totals[:, None] - patterns @ weights).argmin(1)]
        keep_hidden(read[:, 0], scripted.update(1, 0))


@known_issue("sums-subtract")
def test_one_ordinary_dropout_does_not_give_another_hospital_that_sites_update(scripted):
    """Nobody cheats, and no operator acts. Each site takes small steps towards its own optimum."""
    lines = """
        if site == 4 and os.path.exists("away"):
            continue
        new["w"] += 0.01 * (draw(1000, site) - new["w"])
    """
    scripted.open(lines, samples=[100] * 5)
    scripted.play(1, quorum=4)
    while len(scripted.audit("saved")[-1]["sites"]) < 5:
        scripted.advance(1)
    scripted.write("away")
    scripted.advance(1)
    last = scripted.status()["version"]
    estimate = 5 * scripted.step(last - 1, "--kit s0") - 4 * scripted.step(last, "--kit s0")
    keep_hidden(estimate, scripted.update(last - 1, 4))


def keep_hidden(estimate: np.ndarray, update: np.ndarray) -> None:
    found = cosine(estimate, update)
    promise(found < 0.9, f"the estimate has a cosine of {found:.6f} with the site's update")
