# A restore from before the first round forgets the weights of a study that needs all its sites

A backup that was taken before a study's first round has no teams. Other studies then [wait for a revision](solving.md). One whose quorum is all its sites can only have had one team, so it forms that again by itself, with the samples that the sites declare now.
If one site's samples have changed, the sums before and after the restore differ by a multiple of its update. So they do if the study lists no sites, and the operator does not repeat an enrolment that came after the backup.

Asking for a revision there too would close it, at the price of an approval by every hospital after each such restore. A site could also refuse another weight than it remembers. Neither was built.
Until then, take a backup once version 1 is saved.

The test is `a_study_of_all_its_sites_keeps_its_weights_after_a_restore_from_before_its_first_round`, in the ledger's `open_bugs.rs`.
