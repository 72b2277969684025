# A `--validate` command that hangs on its first run holds the round for two hours

**This bug is open.**

**How it shows.** An independent attack on [the fix for broken commands](bug-broken-validation-rejects.md) found it by reading. The leader's command hangs the first time that this process runs it for a study.
The leader keeps the lead although the other replicas could validate, and `status` does not say that the command is the cause. Nothing is saved unchecked.

**The cause.** A run is late once it has taken ten times as long as the longest before it, and a first run has nothing to be compared with. So only the limit of an hour ends it. The node then tests its command on the newest saved version, which takes another hour.

**What to do.** Restart the leader, or give the command a limit of its own with `timeout`.

**The planned fix.** Each replica should time its command on the newest saved version before it is needed, and tell its peers. A shorter fixed limit would not do, since an honest command may take most of an hour.

**The test.** `a_first_run_that_never_ends_is_noticed_before_its_hour_is_over` in [`runner.rs`](../crates/apps/coordinator/src/lead/validate/runner.rs). It shows the first hour, on a simulated clock.
