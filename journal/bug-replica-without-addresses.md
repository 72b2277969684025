# A replica whose peers were all replaced while it caught up may not start again

**This bug is open.**

**How it shows.** A sweep of the deterministic simulation found it, in seed 9400766. It also fails there without the latest changes to the recovery gate. Both peers of a replica were replaced while that replica kept crashing.
It then waited at the gate for ever, and logged "the address of node 5 is not known yet". The other two finished the study, and nothing was lost. But the cluster ran on two replicas of three, and the third kept the files of its last round.

**The cause.** A node marks a removed peer in its data folder as soon as it applies the removal. It stores the newcomers' addresses in its kit only once it has caught up ([`addresses.rs`](../crates/apps/coordinator/src/upkeep/addresses.rs)).
If it crashes in between, its next start has shut out every node that its kit lists, and so has nobody to ask. Its own log has the addresses, but is not applied before the gate.
We read this from the code and from the node's last state. A script that sets up that state stalls in the same way, in 24 seeds of 24.

**What an operator can do.** Copy `cluster.toml` from a present replica's kit into that node's kit, and restart it.

**The planned fix.** Store the newcomers' addresses in the data folder before the marks. They cannot simply go into the kit, because a node that replays an old log would then overwrite a newer list. This has not been tried.

**The test.** `a_replica_whose_peers_were_all_replaced_while_it_caught_up_starts_again` in [`scripted.rs`](../testing/dst/tests/seeds/scripted.rs).
