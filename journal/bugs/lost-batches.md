# `task.add` lost the batches of threads and child processes

**Who found it.** An independent test of the clients (G9, G8).

**How it showed.** Four threads added 60,000, and the saved totals were 27,750 to 49,650. What forked workers added was never sent. With shards, a child of rank 0 sent that rank's figures as the whole site's.

**The cause.** A task added to a dictionary of its own, with no lock, and a child had a copy of it. A child of rank 0 does not have the other ranks' figures.

**The fix.** A task's sums are in a file without a name, under a lock for threads and for processes. Adding after any of them has submitted is an error. A child of rank 0 hands each message to the loop's process, which pools and compares it as its own. An error in the child was tried first, but it stopped scripts that followed the manual.
Two threads that first read `task.weights` together also get the same arrays now, which Python 3.12 had stopped ensuring.

**The tests** are `test_what_threads_and_child_processes_add_is_in_the_sites_sums` and `test_what_a_child_of_rank_0_sends_is_pooled_and_compared_with_the_other_ranks`.

**The cost** is two more copies of a sum in each call, and two of the update if a child of rank 0 submits it.
