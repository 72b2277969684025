# A revocation in one kit lapsed, or locked an operator out in silence

**These bugs are fixed.** Release 0.5.0 has them, and a stress test found both (ST5, ST8).

**How they showed.** After a restore, only one replica's kit listed a revoked reader. That replica went down, the others restarted in turn, and both served the reader. And a `revoked.json` from a trial cluster locked an operator out, who was told to contact the operator. No audit line or node's log said why.

**The cause.** The replicas told each other of such revocations, and kept them only in memory.

| Option | Why not, or why |
|---|---|
| Every replica copies them into its own kit | Read-only kits still forget, and the audit log still has a refusal without a cause. |
| Revoke them in the roster, as a restore does | We designed this first. But `audit verify` promises that no node forges a revocation, and one stolen kit could then end every site's key for good. |
| Ignore a file from another cluster | A stolen kit is valid in every cluster of its root. |
| The log holds each node's present list | Renewing that node's kit would lift the revocations. |
| **The log keeps the node's word, apart from the roster** | Chosen. |

**The fix.** Any replica that hears of such an entry proposes it. The line `revoked_in_kit` names the node, and every node refuses the member from then on. Staff get a refusal that names the file and the cure, which is a kit under a new name. `status` prints the `roster revoke` that makes it a signed revocation. Revoking the node voids its word. A listed node is only named, since one replica's word must not take another's vote.

**What is left.** Only a repeated revocation reaches the other kits. So a restore from an earlier backup, without the one kit, [forgets it](restore-forgets-revocations.md).

**The tests** are the last two of [`test_restored_revocations.py`](../../python/tests/test_restored_revocations.py).
