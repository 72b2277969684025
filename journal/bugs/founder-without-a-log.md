# A new cluster did not form if one founder lost power before another had a log

**Who found it.** The simulation's script `troubled-founding`, in 4 of 500 seeds (78, 107, 110 and 353). We first had its operator give `--trust-disk`, which only hid the stall. That change is undone.

**How it showed.** All three founders ran, and no leader committed anything until an operator vouched for a disk.

**The cause.** Two founders elected a leader before the third had stored the founding entry. From then on, the third looked like a replica that has lost its disk. So a founder that lost power [waited for it](power-loss-with-one-gone.md), and it waited for that founder.

**The fix.** A founder does not stand for the first election until every other has shown it a log ([`founding.rs`](../../crates/io/replica/src/recovery/founding.rs)). Until then the cluster is still new, and any founder may restart. The rule only delays an election, so it cannot lose an entry.

**The tests.** `a_cluster_forms_although_one_founder_loses_power_before_another_has_a_log` in [`members.rs`](../../crates/io/replica/tests/cluster/members.rs) stalled before the fix. `the_foundings_that_stalled_need_no_operator` plays the four seeds.

**The cost.** The first election takes one more round of probes. A founding always needed an answer from every replica, and now needs each to store one entry too. If one dies in between, `status` names it, and the others wait for it or for `--trust-disk`.

**What is left.** A restored cluster does not wait in this way, since its empty replicas get their logs only from a leader. A power cut before they have them is still [the open bug](power-loss-with-one-gone.md).
