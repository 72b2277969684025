"""Open bugs that spoil a saved step. `journal/bug-NAME.md` has the cause of each."""

import numpy as np

from cluster import wait_for
from known_issue import known_issue, promise
from scripted import error


@known_issue("inexact-steps")
def test_a_very_wide_limit_is_refused_or_costs_no_accuracy(scripted):
    scripted.open()
    if scripted.saves(1, max_abs_update=1e15):
        keep_to_a_thousandth(scripted.step(1), scripted.mean_update(1))


@known_issue("inexact-steps")
def test_whole_numbers_in_a_float32_tensor_are_averaged_accurately(scripted):
    scripted.open('new["w"] += np.random.default_rng(site).integers(1, 9, 200)')
    if scripted.saves(1, {"w": np.full(200, 150, np.float32)}, max_abs_update=1000.0):
        keep_to_a_thousandth(scripted.step(1), scripted.mean_update(1))


@known_issue("inexact-steps")
def test_a_float64_step_is_accurate_when_the_updates_nearly_cancel(scripted):
    """That is so near convergence, where each site still pulls towards its own optimum."""
    scripted.open('new["w"] += 0.1 * [1, 0.7, -1.7][site] * draw(1000, 0) + 1e-7 * draw(1000, 1)')
    if scripted.saves(1, {"w": np.zeros(1000)}):
        keep_to_a_thousandth(scripted.step(1), scripted.mean_update(1))


@known_issue("inexact-steps")
def test_fedadam_with_a_tiny_tau_is_accurate_on_a_packed_model(scripted):
    """The rows differ in size, as an embedding's do. The first round is never packed."""
    scripted.open("""
        sizes = 1e-2 / np.arange(1, 1101)[:, None] ** 1.5
        new["w"] += sizes * draw((1100, 1000), task.version, site)
    """)
    optimizer = {"name": "FedAdam", "tau": 1e-9, "learning_rate": 1e-4}
    if scripted.saves(2, {"w": np.zeros((1100, 1000), np.float32)}, optimizer=optimizer):
        first = second = 0
        for mean in map(scripted.mean_update, (1, 2)):
            first, second = 0.9 * first + 0.1 * mean, 0.99 * second + 0.01 * mean**2
        keep_to_a_thousandth(scripted.step(2), 1e-4 * first / (np.sqrt(second) + 1e-9))


def keep_to_a_thousandth(step: np.ndarray, truth: np.ndarray) -> None:
    promise(error(step, truth) < 1e-3, f"the step has a relative error of {error(step, truth):.2g}")


@known_issue("ordinary-poison")
def test_an_update_with_its_signs_flipped_is_not_counted(scripted):
    scripted.open('new["w"] += (-1e-3 if site == 0 else 1e-3) * (draw(1000, 0) + 0.1 * draw(1000, 1, site))')
    if scripted.saves(2, clip_norm="median", spot_check_rate=1.0):
        wait_for(lambda: scripted.audit("inquest_closed"), "a spot check")
        share = np.linalg.norm(scripted.step(1)) / np.linalg.norm(scripted.update(1, 1))
        promise(share > 0.6 or scripted.audit("convicted"), f"it cut the step to {share:.0%}, unnoticed")
