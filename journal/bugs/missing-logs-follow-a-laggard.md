# Replicas whose logs were missing followed one that lagged

**How it showed.** An independent attack on [the fix for damaged logs](runbook-loses-versions.md) (R6) removed the folder `log` from two replicas of three, and left their models and audit logs. They copied the log of the third, which lagged, and saved versions were withdrawn with no operator involved.
Also, `--trust-disk` accepted a log that had been damaged and was refilled only in part, although the operator could truly say that the disk was neither wiped nor restored.

**The cause.** A node knew of its loss only while its log was empty and a damaged file lay beside it. A missing log looked like an empty folder that an operator had chosen, and the first entry that arrived made a damaged one look whole.

**The fix.** A node writes the file `log/log.wal.lost` when it finds its log damaged, or missing beside audit lines or [models](lost-logs-unnoticed.md) ([`loss.rs`](../../crates/io/replica/src/store/loss.rs)). It removes the file once it has caught up.
While the file is there, the node refuses `--trust-disk`, and its log counts as damaged. It is a file because a service manager starts a stopped node again, and the log is then no longer missing.

**The tests.** `test_two_replicas_with_damaged_logs_do_not_follow_one_that_lags[missing]` in [`test_disks.py`](../../python/tests/test_disks.py), and the two tests of the operator's word on a refilled log in `cargo test --workspace --test cluster recovery`.

**The cost.** Two missing logs of three now need an operator, as two damaged ones do.
