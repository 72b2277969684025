# `wardround dev` can leave its processes behind

**This bug is open.**

**How it shows.** An independent review found it (H11). After SIGHUP or SIGKILL, its nodes, agents and trainers go on running.

**The cause.** It stops them only on SIGINT and SIGTERM.

**The planned fix.** Handle SIGHUP too. For SIGKILL, use the kind of watchdog that ends a trainer with its agent.

**The test.** `test_dev_leaves_no_node_behind` in [`test_open_deployment.py`](../python/tests/test_open_deployment.py), for both signals.
