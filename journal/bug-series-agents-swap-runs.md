# At a reboot, two agents of a series swapped runs, and lost the local tensors

**Who found it.** An independent test of the operator's tools (SB2).

**How it showed.** Two runs went side by side, and each hospital had two agents for the series. After a clean restart, the other agent came up first. Each then worked for the other's run in an empty subfolder, so the next versions were trained with the first model's local tensors. An agent for the series could also take the run of one that was started for that run alone.

**The cause.** A run belonged to whichever agent locked it first, wherever its state was.

**The fix.** An agent for a series passes over a run in which another of the kit's state folders has taken part, unless its own has too. Its log names that folder.

**The test** is `test_so_it_does_if_it_comes_up_first_after_a_reboot` in [`test_deployment.py`](../python/tests/test_deployment.py).

**The cost.** A hospital that retires one of two agents must move its run's folder to the other, or delete it.
