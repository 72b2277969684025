# A restarting replica gave a revoked node new models

**How it showed.** Finding R4 of an independent review. A revoked kit downloaded a model that was saved after its revocation in 16 of 30 ordinary restarts, and every time when another replica was down.

**The cause.** The list of removed nodes came from the ledger, which is empty after a start until the node has heard from enough peers.

**The fix.** A starting node answers only the nodes that its kit or its log lists, as [every node now does](kits-without-a-vote.md). A kit that cannot be written still lists a revoked node, so the data folder also has a file `removed-ID` for each removed node.
A replica that was down during the revocation has no such file. So a peer's list of models names the removed nodes too, and the replica shuts them out before it copies any model.

**The test.** `a_replica_that_restarts_gives_a_revoked_node_no_model`, in `cargo test --workspace --test alliance revocation::`.

**The cost.** Each node syncs one small file when a node is removed.

**The independent attack.** `a_replica_that_was_down_during_a_revocation_gives_the_revoked_node_no_new_model_or_audit_line` now has a thief ask such a replica without a pause from its start. The thief got nothing.
By reading, a short gap remained: a replica that installed a snapshot stored its audit lines before it shut out the nodes that the snapshot removes. It now shuts them out first.
