# An agent hung when nobody read its log

**How it showed.** An independent review found it (H11). If the pipe of an agent's standard error filled, as when a log collector hangs, the site dropped out of the study.

**The cause.** The agent wrote each line itself, and waited. Only a node put its lines in a queue. The trainer writes to the same pipe, so any trainer that prints would have hung too.

**The fix.** The agent starts that queue too, unless its log is a file. If the log goes to a pipe or a socket, the trainer's output passes through the queue as well. So does the last line of a program that fails, which could keep an agent or a node from exiting.

**The tests.** The two about a log that nobody reads, in [`test_deployment.py`](../../python/tests/test_deployment.py).

**An independent review** found two faults in that fix.

- A trainer still hung if its standard output had a pipe of its own, as in a container. That stream now has a queue too, and so it can also drop lines. The test has a case for it, which failed before.
- The agent's line about a failure could overtake the trainer's traceback. `wardround dev` then showed pieces of tracebacks, and `test_dev_shows_once_why_every_trainer_fails_and_gives_up` failed on a busy machine.
  The agent now queues all that its trainer has printed before each line of its own. `a_line_follows_all_that_a_child_has_printed_before_it` in [`log_queue.rs`](../../crates/io/program/src/log_queue.rs) fails without that.

A second review ran a study whose trainers printed 100 kB in each round, to a pipe that was read, to one whose reader had gone, and to a closed standard output. It went on.

**The cost.** Lines are dropped while nobody reads the log and its queue is full.
