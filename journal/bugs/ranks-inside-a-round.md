# Ranks that were started inside a round stopped at different batches

**Who found it.** An independent test of the clients (ZC17).

**How it showed.** Under Lightning's `ddp_fork` or `ddp_spawn`, one rank stopped alone, and the trainer crashed. The site lost 10 of 16 rounds.
While fixing that, we found that the loop's process never learned that a child had been stopped. It then sent no note that the site was cut short, so a repeated step could have shown its update.

**The cause.** Each child judged the time for itself, and kept the answer in its own memory.

**The fix.** Children that form a group of PyTorch agree through its store. A child that is stopped, or reads `time_left`, leaves a mark in a file that it shares with the loop.
A later test (QL3) handed the task to lasting workers for each epoch. Each copy counted its questions from zero, got the first epoch's answers, and was never told to stop. The store now does the counting.

**The tests** are `test_lasting_ranks_that_get_a_copy_of_the_task_for_each_epoch_are_told_to_stop`, `test_ranks_that_are_started_inside_a_round_stop_at_the_same_batch` and `test_a_worker_that_the_clock_stops_is_noted_when_the_loop_submits`.

**The cost.** Each such question takes two calls to the store. A child that only prints `time_left` counts as having planned by it.
