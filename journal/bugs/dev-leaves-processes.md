# `wardround dev` could leave its processes behind

**How it showed.** An independent review found it (H11). After SIGHUP or SIGKILL, its nodes, agents and trainers went on running.

**The cause.** It stopped them only on SIGINT and SIGTERM.

**The fix.** They now run in the process group of the same kind of watchdog that ends a trainer with its agent. It kills them however `dev` ends.

**The test.** `test_dev_leaves_no_process_behind_however_it_ends`, in `make pytest/trials`, for both signals. **The cost** is that Ctrl-Z stops only `dev` itself.

**An independent review** sent SIGKILL and SIGHUP to `dev`, with a `--validate` command that hangs and with trainers that had started children in new sessions. No process was left.
