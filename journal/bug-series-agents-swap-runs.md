# After its state folders are moved, a hospital's idle agent can take another agent's run

**This bug is open** for the case under "What is left".

**Who found it.** An independent test of the operator's tools (SB2).

**How it showed.** Two runs went side by side, and each hospital had two agents for the series. After a clean restart, the other agent came up first. Each then worked for the other's run in an empty subfolder, so the next versions were trained with the first model's local tensors. An agent for the series could also take the run of one that was started for that run alone.

**The cause.** A run belonged to whichever agent locked it first, wherever its state was.

**The fix.** An agent for a series passes over a run in which another of the kit's state folders has taken part, unless its own has too. Its log names that folder.

An independent test of that fix found two gaps. An agent took an earlier run that nobody had joined yet, so its own run was left without an agent (QF2). And after both folders had been moved, the kit's list led nowhere, so the agents swapped runs as before (QF3).
So while a run that an agent has begun is unfinished, that agent now takes no run for which the kit has ever listed another folder.

**What is left.** An agent that has begun no unfinished run still takes one whose folder was moved, if it starts before that folder's agent. To the kit, a moved folder looks like a lost one, whose run must go on. So after a move, start the agents in their first order.

**The tests.** `test_the_second_of_two_agents_for_a_series_returns_to_its_own_run` shows the second fix, and the test after it is expected to fail. The first fix has `test_so_it_does_if_it_comes_up_first_after_a_reboot` in [`test_deployment.py`](../python/tests/test_deployment.py).

**The cost.** A hospital that retires one of two agents must move its run's folder to the other, or delete it.
