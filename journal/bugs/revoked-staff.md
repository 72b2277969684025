# A node that is cut off shows its status to revoked members

**This bug is open.** Its worse half, the export of the audit log, is fixed.

**How it shows.** It is what remains of [a revoked reader's downloads](revoked-reader.md) (P13, K30). A member is revoked while one node cannot reach the others. That node still tells it the status of its studies, and the numbers and hashes of their versions.
It tells a revoked auditor or operator the roster too, and used to export its whole audit log to them. Whatever it takes from its log was logged before the revocation, when the member could have fetched it.

**The cause.** For these requests, a node judges a caller by its own copy of the log.

**What was fixed.** A signed export now begins only after a majority has confirmed the caller's standing. A node refuses an unsigned one to staff while it is out of touch with a leader.
The dashboard and the simulator follow the unsigned log all the time, so that request calls no majority. A node can therefore still answer it in the moment before it notices that it is cut off, and while it catches up afterwards.

**The cost.** `audit export` fails without a majority, and the dashboard's log stands still meanwhile. An operator can [read the log on a node's disk](../../docs/runbook.md#take-a-model-from-a-lone-survivor).

**What we considered.** A node that is cut off cannot tell a revoked operator from any other. So the same rule would blind `status` and the dashboard in every outage, and the runbook's steps for an outage begin with those.
It would also end the stale reads that readers are promised. We built it, by having `Call::member` turn everyone away while the node is out of touch, and killed two nodes of three. `status`, `model list` and `roster list` then gave an honest operator nothing but an error. So we took it back. Until the node is back, stop it or block the revoked member at its firewall.

**The planned fix.** Without a majority, tell only what an outage's diagnosis needs, which is the state of the nodes. Every client that waits on `status` must first learn to tell that answer from "no study".

**The tests.** In [`test_cut_off_node.py`](../../python/tests/test_cut_off_node.py), `test_a_node_that_is_cut_off_gives_a_revoked_auditor_no_log` shows the fix, and `test_a_node_that_is_cut_off_tells_a_revoked_auditor_nothing_of_the_study` is expected to fail.
