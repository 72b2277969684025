# A restore forgets the revocations and convictions after its backup

**This bug is open.**

**Who found it.** The manual has always said so, and the list of known bugs has it as K47.

**How it shows.** A site, a reader or an operator that was revoked after the backup is in good standing in the restored cluster. It can fetch the models until the operator has repeated the revocation. A convicted site is invited again. No round starts before the root's waiver, which the manual puts after those repeats.

**The cause.** Only the log holds a revocation, and the restore is for a cluster that has lost its log.

**What we weighed.** None of these was built.

| Option | Why not |
|---|---|
| The restored cluster serves only operators until the root's first waiver | It closes the gap only if the operator remembers every revocation, as today, and not for a revoked operator. Hospitals could not find out about the restore meanwhile. |
| Each node notes revocations in its kit | That helps only if a kit outlasts its machine, and the manual allows fresh kits. It is the cheapest partial cure. |
| Every member needs a new membership after a restore | That is complete, but takes 400 hospitals through admission again on the worst day. |

**The same entry of that list** had two more parts. A download that has begun is [now broken off](bug-revoked-reader.md). A replica cannot be revoked while another of three is down: the command refuses, since the two that would remain are no majority without the one that is down. The thief's replica follows the log until the operator has brought that one back or replaced it. A majority that needs a node cannot keep the log from it.

**The test.** `a_site_that_was_revoked_after_the_backup_stays_shut_out` in the `ledger` suite.
