# A late recall named a file that no replica had

**Who found it.** The deterministic simulation, with seed 2000000013. It came with an earlier fix of this release.

**How it showed.** An operator went back to an archived version. The entry that recalls it was held up for four seconds, and the study saved two versions meanwhile. The ledger then counted the file as kept on the replicas, although all had removed it. The archive still had it.

**The cause.** The replicas hold such a file until the study's next version is saved, but the entry had no such limit.

**The fix.** The entry names that version, and has no effect once the study has reached it. The operator's command then tries again. In format 8 the same field still names a round.

**The test** is `a_recall_comes_too_late_once_the_next_version_is_saved`.

**The cost.** None.
