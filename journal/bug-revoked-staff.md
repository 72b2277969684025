# A node that is cut off shows its status and audit log to revoked staff

**This bug is open.**

**How it shows.** It is what remains of [a revoked reader's downloads](bug-revoked-reader.md) (P13, K30). An auditor or an operator is revoked while one node cannot reach the others, and that node still exports its audit log to them.
It also tells any such member the status of its studies, and the numbers and hashes of their versions. All of that was logged before the revocation, when the member could have fetched it.

**The cause.** For these requests, a node judges a caller by its own copy of the log.

**What we considered.** A node that is cut off cannot tell a revoked operator from any other. So the rule that protects models would also blind `status`, `audit export` and the dashboard in every outage,
and the runbook's steps for an outage begin with those. We have not made that trade. Until the node is back, stop it or block the revoked member at its firewall.

**The planned fix.** Without a majority, tell only what an outage's diagnosis needs, which is the state of the nodes. The dashboard and the test rigs must first learn to do without a lone node's audit log.

**The test.** `test_a_node_that_is_cut_off_gives_a_revoked_auditor_no_log` in [`test_cut_off_node.py`](../python/tests/test_cut_off_node.py).
