"""A trainer may declare other samples each time that it asks for a task."""

import numpy as np

from scripted import error


def play_with_growing_samples(scripted, **changes):
    scripted.open()
    script = (scripted.folder / "train.py").read_text()
    loop = """
def tasks(samples=100):
    while task := next(wardround.connect(samples=samples), None):
        open(f"notes/{task.version + 1}-{site}.samples", "w").write(str(samples))
        yield task
        __import__("time").sleep(2)
        samples += 10 * (site + 1)
for task in tasks():"""
    scripted.write(
        "train.py", script.replace("for task in wardround.connect(samples=[100, 100, 100][site]):", loop)
    )
    scripted.play(5, **changes)


def test_sites_whose_samples_change_after_each_task_are_counted_with_the_new_weights(scripted):
    play_with_growing_samples(scripted, accepted_risks=["changing_sites"])
    for version in range(1, 6):
        notes = (scripted.folder / f"notes/{version}-{site}.samples" for site in range(3))
        samples = [int(note.read_text()) for note in notes]
        mean = np.average([scripted.update(version, site) for site in range(3)], 0, samples)
        assert error(scripted.step(version), mean) < 0.01
    withdrawn = [line["site"] for line in scripted.audit("withdrew")]
    assert len(withdrawn) == len(set(withdrawn)), "only a site's first change may surprise it"


def test_a_team_keeps_the_weights_that_it_was_formed_with(scripted):
    play_with_growing_samples(scripted)
    for version in range(1, 6):
        assert error(scripted.step(version), scripted.mean_update(version)) < 0.01
    assert not scripted.audit("withdrew")
