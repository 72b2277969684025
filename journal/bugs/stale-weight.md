# A restarted trainer's update had the weight of the process before it

**Who found it.** An independent test of the clients (C5).

**How it showed.** A trainer exited between rounds, and came back with 100 samples in place of 1,000. The next version weighed its update as 1,000.

**The cause.** A site gives its weight when it joins a round, which it does at once, with the count that it last heard. Nothing compared that with the count of the process that took the task.

**The fix.** The task names the counts that give the round's weight, and a trainer that has declared another does not get it. The site withdraws, and joins the next round with the new weight. The weight comes from the site's memory on disk, so this also holds after a reboot.
We did not make the site wait for its trainer before it joins. That would cost every slow restart a round, although the count seldom changes, and with noise the delay would show a crash.

**The tests** are `a_trainer_gets_no_task_for_which_the_site_has_given_another_weight` in the trainer's suite, and `a_task_is_only_for_a_trainer_with_the_weight_that_the_site_has_given` in the agent's.

**The cost** is one round for a site whose count changes at a restart.
