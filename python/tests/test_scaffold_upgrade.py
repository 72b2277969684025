"""A SCAFFOLD study of release 0.4.0 goes on with the controls that its sites have stored."""

import os
from types import SimpleNamespace

import numpy as np

from wardround.algorithms import scaffold

# One parameter, the count of records, and the notes of three sites, which were all counted at step 4.
TOTAL = np.array([60.0, 30, 4, 4, 4])


class Pooled(dict):
    sites = 3


def answer(folder, total=TOTAL, round=5, rank=0, step=4):
    sent, array = {}, {"shape": [5 if total is None else len(total)], "limit": 1e9}
    task = SimpleNamespace(study="a", version=step, step=step, round=round, add=sent.update)
    task._adds_up_ranks, task._rank = False, rank
    task.scoring, task._earlier_trainings = False, 0
    task.sums = {"control": array, "control_change": array}
    task.pooled = None if total is None else Pooled(control=3 * total, control_change=0 * total)
    task.correction = scaffold.correction(task, [1.0], samples=10, site=0, folder=folder)
    return task, sent


def next_total(folder):
    """What the sites get next, if only site 0 has upgraded and no gradient changes."""
    return TOTAL + answer(folder)[1]["control_change"] + [0, 0, 0, 1, 1]


def test_the_round_in_which_all_begin_afresh_is_corrected_like_the_one_before(tmp_path):
    np.save(tmp_path / "control-4.npy", [10.0, 10, 4, 0, 0])
    turns = [(TOTAL, 4), (-TOTAL, 5), (-TOTAL, 6)]
    assert [answer(tmp_path, total, step=step)[0].correction for total, step in turns] == [1, 1, 0]


def test_the_folder_is_private_whichever_rank_makes_it_and_ranks_agree_if_one_lacks_its_control(tmp_path):
    answer(folder := tmp_path / "controls", rank=1)
    assert folder.stat().st_mode & 0o777 == 0o700
    np.save(folder / "rank-1/control-4.npy", [50.0, 10, 4, 0, 0])
    assert [answer(folder, rank=rank)[0].correction for rank in (0, 1)] == [-3, -3]


def test_even_a_control_from_near_the_optimum_goes_if_its_site_stays_away(tmp_path):
    np.save(tmp_path / "control-4.npy", [10.0, 10])
    total = np.array([1e-3, 40, 4, 4, 4, 4])
    changes = [answer(tmp_path, total, step=step)[1]["control_change"] for step in (4, 14, 34)]
    assert [change[2] == -1e9 for change in changes] == [False, False, True]


def test_trials_leave_a_running_studys_control_alone_and_a_site_that_lacks_it_says_so(tmp_path):
    np.save(tmp_path / "control-4.npy", [10.0, 10, 4, 0, 0])
    os.utime(tmp_path / "control-4.npy", (0, 0))
    for round in range(10):
        answer(tmp_path, total=None, round=round)
    assert len(list(tmp_path.glob("control-*"))) == 3
    assert answer(tmp_path)[1]["control_change"][2] != -1e9
    (tmp_path / "control-4.npy").unlink()
    assert answer(tmp_path)[1]["control_change"][2] == -1e9


def test_a_control_that_the_old_package_stored_is_used_and_kept_for_a_retry(tmp_path):
    np.save(tmp_path / "control-4.npy", [10.0, 10, 4, 0, 0])
    for _ in range(2):
        total = next_total(tmp_path)
        assert total[[0, 1, 3, 4]].tolist() == [60, 30, 5, 5]
        assert total[2] > 0


def test_a_total_of_noise_has_a_negative_note(tmp_path):
    assert next_total(tmp_path)[2] < 0
