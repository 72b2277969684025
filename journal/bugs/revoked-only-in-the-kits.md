# Nodes served members whom their own kits listed as revoked

**Who found it.** An independent test of the operator's tools (SD1, SD2 and part of SD3).

**How it showed.** A revoked reader or site fetched models again in three cases: after a start from nothing with the old kits, after a restore with the kit of a node that had missed the revocation, and after a forced start from a log that lacked it.

**The cause.** Only `cluster restore` read [the kit's note](restore-forgets-revocations.md), and only that of one kit.

**The fix.** Each node compares its kit with its ledger, and a replica's reports name the sites and staff that only its kit shows as revoked. Every node refuses those members, and does not enrol such a key. It keeps what it has heard only in memory, so deleting the file from every kit and restarting the nodes still undoes a thief's revocations.

We first took the opposite view, that a cluster begun from nothing has a roster of its own, and kept each cluster's notes apart. But a revocation is promised to be for good, so we took that back.

**The test** is `test_members_stay_shut_out_whom_only_the_other_replicas_kits_list` in [`test_restored_revocations.py`](../../python/tests/test_restored_revocations.py), with all three cases.

**The cost.** A report has two more lists, in protocol 9, which are normally empty. The ledger is not changed, since a revocation there needs an operator's signature. So `roster list` shows such a site in good standing, and a study may wait for it, until the operator repeats the revocation. Convictions and revoked nodes are still carried over only by a restore with a kit that has them.
