# A replica that was started empty beside an old disk could lose versions

**How it showed.** An independent review found it (R6, `step-1`). Nodes 1 and 2 save a version while node 3 lags. Node 2 is put back to an old disk, and waits for node 1. The operator starts node 1 with an empty folder. All three then went on without the version, and nobody was asked.

**The cause.** The gate was content once every voter had answered, even if an answer only said that its log was gone. That takes for granted that the other disks are current, just when one of them is in doubt.

**The fix.** An empty or lost log is worth no more than silence ([`survey.rs`](../../crates/io/replica/src/recovery/survey.rs)). Node 2 goes on waiting for node 1, and node 1 waits too. `status` says so.
The operator can then find the lost disk, vouch for node 2's with `--trust-disk`, or empty that folder too and so choose node 3's log. Empty folders on a majority remain such a choice, and a new cluster forms as before.

A replica that [has proved its disk](restart-with-one-gone.md) is not in doubt, so a lost disk beside crashed processes still needs no operator. Without those proofs, every restart that overlapped the loss of a disk would have needed one.

Two old disks of three, with no empty one, look exactly like a power cut of both, so no rule can stop them. That is [the loss of a majority's disks](every-copy-lost.md).

**The tests.** `test_starting_a_silent_replica_empty_beside_an_old_disk_loses_no_version` in [`test_disks.py`](../../python/tests/test_disks.py), and the three tests named `a_wiped_voter_beside_…` in `cargo test --workspace --test cluster recovery`.
The model checker finds that the cluster waits in exactly the runbook's cases.

**The cost.** If one replica of three loses its disk while another loses power, the cluster waits for `--trust-disk`, as it does if the first stays down. That includes a power cut of all three that damages one log.
It also includes a clean stop of a replica whose farewell went to the one that lost its disk. The random faults of the `cluster` suite and of the seeds [now give that word](../changed-tests.md#the-recovery-gates-last-bugs).

**An independent review** reran R6's five cases ten times each on real processes, and no version was withdrawn. It found that this fix had made one test of a fifth voter fail now and then, and [mended the test](../changed-tests.md#the-tests-of-proofs-and-of-a-fifth-voter).
