# A restore with a fresh kit forgets the revocations and convictions after its backup

**This bug is fixed if a node's kit outlasts the loss.** It stays open for fresh or read-only kits, for which no fix exists.

**Who found it.** The manual has always said so, and the list of known bugs has it as K47.

**How it shows.** A site, a reader or an operator that was revoked after the backup is in good standing in the restored cluster. It can fetch the models until the operator has repeated the revocation. A convicted site is invited again. No round starts before the root's waiver, which the manual puts after those repeats.

**The cause.** Only the log holds a revocation, and the restore is for a cluster that has lost its log.

**The fix.** Each node notes in its kit's `revoked.json` the staff and nodes that are revoked, and the keys of sites that are revoked, replaced or convicted. It does so before the operator gets an answer. `cluster restore` revokes those whom its backup still has in good standing, names them, and writes a line `still_revoked` for each. So they are shut out before the first node serves. `audit verify` accepts such a line without an operator's signature only at the moment of a restore.

A convicted site is revoked, because the proof of its conviction is lost. The file has a checksum, and a damaged one stops the restore. A thief's revocations are carried over too, unless the operator deletes the file.

The first version of this fix had two gaps. It left out nodes, so a stolen node was a replica again if the restore used an old `cluster.toml`. The restore now refuses such a list, and otherwise keeps the node revoked.
And an independent test of the operator's tools (SC4) enrolled a key after the backup, revoked it, and could enrol it again after the restore. The restored roster now holds every key that the kit has noted.

**The cost** is one synced write to the kit for each revocation.

**What is left.** If no kit has the file, nothing that the new cluster is given differs from a history without the revocation. The revoking operator's own kit would not help, since it too can be read-only or lost. The cluster treats the member alike in both histories, so it either serves a revoked member or shuts out every honest one until a person speaks. That person's memory is then the only record, as it is today. We built neither of these ways to shut all out:

| Option | Why not |
|---|---|
| The restored cluster serves only operators until the root's first waiver | It closes the gap only if the operator remembers every revocation, as today, and not for a revoked operator. Hospitals could not find out about the restore meanwhile. |
| Every member needs a new membership after a restore | That is complete, but takes 400 hospitals through admission again on the worst day. |

**The same entry of that list** had two more parts. A download that has begun is [now broken off](revoked-reader.md). A replica cannot be revoked while another of three is down: the command refuses, since the two that would remain are no majority without the one that is down. The thief's replica follows the log until the operator has brought that one back or replaced it. A majority that needs a node cannot keep the log from it.

**The tests.** [`test_restored_revocations.py`](../../python/tests/test_restored_revocations.py) shows the fix. `a_site_that_was_revoked_after_the_backup_stays_shut_out` in the `ledger` suite has no kit, and is expected to fail.
