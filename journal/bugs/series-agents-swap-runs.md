# A hospital's idle agent could take another agent's run

**Release 0.6.0 ended the harm,** and removed the notes and the watch that are described below. An agent that takes a run without its folder now [withdraws for want of the local tensors](local-tensors-start-afresh.md), with any kit. And a hospital needs [only one agent](../one-agent.md).
An agent for a series still passes over a run that the kit lists in another folder which exists. It takes a run whose folder was moved, and its receipts then go to the new folder. The test is `test_an_agent_that_takes_a_run_without_its_folder_does_not_reset_its_local_tensors`. The rest of this page describes release 0.5.0.

**Who found it.** An independent test of the operator's tools (SB2).

**How it showed.** Two runs went side by side, and each hospital had two agents for the series. After a clean restart, the other agent came up first. Each then worked for the other's run in an empty subfolder, so the next versions were trained with the first model's local tensors. An agent for the series could also take the run of one that was started for that run alone.

**The cause.** A run belonged to whichever agent locked it first, wherever its state was.

**The fix.** An agent for a series passes over a run in which another of the kit's state folders has taken part, unless its own has too. Its log names that folder.

An independent test of that fix found two gaps. An agent took an earlier run that nobody had joined yet, so its own run was left without an agent (QF2). And after both folders had been moved, the kit's list led nowhere, so the agents swapped runs as before (QF3).
So while a run that an agent has begun is unfinished, that agent then took no run for which the kit had ever listed another folder.
That was a guess, and a further independent test (SC3) showed its harm. A hospital with a read-only kit, or one that had once had a second agent, took the runs in another order than the others, and no run had a quorum.

An agent that had begun no unfinished run also still took one whose folder had been moved, because a moved folder looks like a lost one, and the run of a lost one went on by itself.

The agent no longer guesses. The kit's record of used models shows whether the hospital has trained for a run, and its list shows which folder took the run last. Such a run stays with that path. An agent with another path takes it only if it has the run's state, or if the hospital has given that up with a file `accept-loss-RUN`.
While a run that it has begun is under way, an agent also passes over one that nobody has joined, if another folder took that last and is still there.

A read-only kit records nothing. There, an agent that has joined a run shows that by a lock, and the others note it in their own folders. A third independent test led to this (QI2, QI3, QI8). An agent had noted a run only when it tried to take it, so it missed some, and it had also noted agents that never joined, and then passed over their runs for good.
With such a kit, an agent that never ran beside the other still takes its run while that one is down. It has then seen just what a hospital's only agent sees.

**The tests** are in [`test_deployment.py`](../../python/tests/test_deployment.py). The first fix has `test_so_it_does_if_it_comes_up_first_after_a_reboot`, and the later ones `test_the_second_of_two_agents_for_a_series_returns_to_its_own_run`. The three tests after that one retire an agent, use a kit without a list, and lose a folder. `test_it_leaves_that_run_even_if_the_two_agents_never_ran_at_one_time` is expected to fail.

**The cost.** A hospital that retires one of two agents must move its run's folder to the other. One that has lost a folder and chooses a new path for it must create one file, which the agent's log names. With the old path it goes on by itself, as before.
