"""Open bugs that a study's trainers meet. `journal/bugs/NAME.md` has the cause of each."""

import numpy as np

from known_issue import promise


def test_a_restored_backup_has_its_local_tensors_even_if_later_ones_were_large(scripted):
    scripted.open("""
        new["w"] += 1e-3 * draw(1000, task.version, site)
        new["own"] += 1
    """)
    scripted.play(1, {"w": np.zeros(1000, np.float32), "own": np.zeros(1, np.float32)}, local=["own"])
    scripted.operate("cluster backup backup")
    scripted.advance(3)
    scripted.run("study sign-keep charter.json --last 2 --root root --out keep.json")
    scripted.operate("study keep keep.json")
    # Padding stands in for large tensors. The backup's own file stays sound.
    for number in (2, 3):
        with (scripted.folder / f"s0.state/local-{number}.safetensors").open("r+b") as file:
            file.truncate(2**28 + 1)
    scripted.advance(1)
    scripted.restore()
    scripted.waive()
    scripted.advance_after_restore(1, scripted.sites)
    first_after = sorted(scripted.versions())[-2]
    padded, other = (scripted.noted("given", first_after, site)["own"][0] for site in (0, 1))
    assert other == 1
    promise(padded == 1, f"the site went on from {padded}, and had 1 at the backup")
