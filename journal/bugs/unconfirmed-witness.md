# Among four or six replicas, an old disk could rely on a witness that was void

**How it showed.** We found it while we argued the safety of [another fix](crashes-beside-a-lost-disk.md), and then saw it in the model checker and on real Raft. No release had it.

Take six replicas, of which two are cut off. B moves to another machine, and the other three hear of that start. These four commit an entry.
B then goes back to its first machine, which still has its old disk and its witness. C is put back to an old disk. The two that hold the entry are cut off, and the two laggards come back.
B, C and the laggards went on without the entry, although only two disks of six had lost data. With four replicas it also takes two disks, which the gate must allow for, since a fifth may have joined.

**The cause.** A replica that waits at the gate with a witness answers probes as one that has caught up, although it does not yet know whether the witness is void. C believed B, and so heard enough replicas. B then believed C.
Among an odd number of voters that is safe, because C must also hear some other voter that was told of B's later start. Among an even number, C itself may be the only one that both B's start and C's probes have reached.

**The fix.** An answer now says whether it rests on a witness that is not confirmed. Among an even number of voters, a replica that has no proof of its own does not count such an answer ([`survey.rs`](../../crates/io/replica/src/recovery/survey.rs)).
One that has a proof still does, since it remembers what it was told.

**The tests.** `an_old_disk_among_six_does_not_rely_on_a_witness_that_it_once_knew_to_be_void` in [the replica's `proofs.rs`](../../crates/io/replica/tests/cluster/proofs.rs). Without the fix, the laggards commit.
[The model checker](../../crates/io/replica/src/recovery/model/README.md) loses an entry among four voters with the old rule, which is now a planted bug.

**The cost.** An answer to a probe has one more byte. If one replica of four is gone, and a second loses power while a third crashes, the cluster waits for `--trust-disk`. Before, it went on if the second had every entry.
