# An agent hangs when nobody reads its log

**This bug is open.**

**How it shows.** An independent review found it (H11). If the pipe of an agent's standard error fills, as when a log collector hangs, the site drops out of the study.

**The cause.** The agent writes each line itself, and waits. Only a node puts its lines in a queue.

**The planned fix.** Start that queue in the agent too.

**The test.** `test_an_agent_goes_on_while_nobody_reads_its_log` in [`test_open_deployment.py`](../python/tests/test_open_deployment.py). It passes with a trial of the fix.
