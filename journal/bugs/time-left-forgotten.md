# A harmless comparison made the package forget that a script had read `time_left`

**Who found it.** An independent test of the clients (ZC4), in [the fix of QH2](one-site-trains-otherwise.md).

**How it showed.** A script trained for `timedelta(seconds=max(task.time_left, 1))`, and was not noted as cut short. A repeated step gave its update at a cosine of 0.9997.

**The cause.** A comparison that finds enough time does not count, so that a loop that watches the clock and finishes is not noted. But the number can still go to compiled code afterwards.

**The fix.** A script that last asked or compared in the first half of the time that it has used is not watching the clock, so its reading counts whatever it did with it.

**The test.** `test_so_it_is_if_it_has_first_found_that_time_to_be_enough` in [`test_cut_short.py`](../../python/tests/test_cut_short.py).

**The cost.** A script that checks the time once, and then finishes in the second half of its box, is noted too. One that both plans in this way and keeps comparing is still missed, unless a comparison finds the time short.
