# A replica whose peers were all replaced while it caught up could not start again

**How it showed.** A sweep of the deterministic simulation found it, in seed 9400766. It also failed there without the latest changes to the recovery gate. Both peers of a replica were replaced while that replica kept crashing.
It then waited at the gate for ever, and logged "the address of node 5 is not known yet". The other two finished the study, and nothing was lost. But the cluster ran on two replicas of three, and the third kept the files of its last round.

**The cause.** A node marks a removed peer in its data folder as soon as it applies the removal. It stores the newcomers' addresses in its kit only once it has caught up ([`addresses.rs`](../../crates/apps/coordinator/src/upkeep/addresses.rs)).
If it crashes in between, its next start has shut out every node that its kit lists, and so has nobody to ask. Its own log has the addresses, but is not applied before the gate.
We read this from the code and from the node's last state. A script that sets up that state stalled in the same way, in 24 seeds of 24.

**The fix.** Each [mark](../../crates/apps/coordinator/src/startup/removed.rs) now holds the addresses that the cluster had at that removal, so no crash can separate the two. A starting node looks there for a voter that it must hear, if its kit lacks it and no peer answers.
They do not go into the kit, because a node that replays an old log would then overwrite a newer list. If a newcomer has moved since and no other node answers, copy `cluster.toml` from a present replica's kit.

**The test.** `a_replica_whose_peers_were_all_replaced_while_it_caught_up_starts_again` in [`scripted.rs`](../../testing/dst/tests/seeds/scripted.rs), which failed without the fix.

**The cost.** A mark is a line of JSON, where it was empty.

**An independent review** replaced both peers of a real replica, once and twice over, and gave it its old kit back. It came back each time, also after all nodes had lost power, with a mark empty or garbled, and with one newcomer dead.
If its log is from before the changes too, it waits for the removed nodes and does not use the marks. Nothing is lost, and like any [kit that missed the changes](../../docs/operations.md) it needs a fresh `cluster.toml`.
