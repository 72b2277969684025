# With one replica of three gone, another that loses power waits for an operator

**This bug is open.**

**How it shows.** An independent review found it (R5). Two replicas run on intact disks, and elect no leader until [an operator vouches for the disk](../../docs/runbook.md#when-restarted-replicas-wait-for-an-operator).
It can also stop [a cluster that was just restored](restore-into-two.md), if one replica loses power before another has any log. A new cluster [is no longer affected](founder-without-a-log.md).
A replica that [comes back on an empty disk](empty-folder-beside-old-disk.md) counts as gone, so the same happens if all three lose power and one loses its disk.
Five replicas wait in the same way if one is gone and the other four all lose power.

**The cause.** A replica that starts and cannot prove that its disk is current must hear both others before it votes, in case its disk is an old copy.

**Why no fix is possible.** Take two histories. In the first, A and B commit an entry while C is cut off. A dies, and B starts on a copy of its disk from before that entry. In the second, A dies before the entry, and B only loses power. B and C hold the same bytes and hear the same messages in both. They must not go on in the first, since that would lose the entry, so they cannot go on in the second. A loss of power leaves [no witness and no farewell](restart-with-one-gone.md) to tell them apart.

The argument rests on two choices. We do not require hardware that counts outside the disk, such as a TPM. And we do not vote a silent replica out by itself, since one that was only cut off could then not stand in for a second loss.
The second choice is no gap in it: A may die at the moment at which B loses power, so that no majority is left to vote anybody out.

A later review (K107) named two ways around the argument, and we built neither. A signed setting that disks never go back is `--trust-disk` given once for all time. It would lose a version in the first history, so it cannot be the default.
A counter in hardware would have to advance with every entry that a replica confirms, since a disk can be copied at any moment. It also goes back with a virtual machine's snapshot.
B's kit is no better, even if each note in it were synced. It may lie on the disk that was put back, as it does in the shipped deployments. And no site need be online in either history.

So two promises collide here: that an old disk catches up before it votes, and that a restart costs only time. The first guards saved versions, so the cluster waits, and `status` names the step that ends the wait.

**The test.** `two_replicas_of_three_elect_a_leader_after_one_of_them_has_lost_power` in [the replica's `open_bugs.rs`](../../crates/io/replica/tests/cluster/open_bugs.rs).
`a_restore_into_two_goes_on_after_its_first_leader_lost_power_before_the_other_had_a_log` in [`members.rs`](../../crates/io/replica/tests/cluster/members.rs) is expected to fail too.
