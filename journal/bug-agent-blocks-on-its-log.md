# An agent hung when nobody read its log

**How it showed.** An independent review found it (H11). If the pipe of an agent's standard error filled, as when a log collector hangs, the site dropped out of the study.

**The cause.** The agent wrote each line itself, and waited. Only a node put its lines in a queue. The trainer writes to the same pipe, so any trainer that prints would have hung too.

**The fix.** The agent starts that queue too, unless its log is a file. If the log goes to a pipe or a socket, the trainer's output passes through the queue as well. So does the last line of a program that fails, which could keep an agent or a node from exiting.
A trainer's standard output that goes to a pipe of its own is left alone.

**The tests.** The two about a log that nobody reads, in [`test_deployment.py`](../python/tests/test_deployment.py).
