# A node's failure can cost a punctual site its round

**This bug is open.**

**How it shows.** An independent review found it (H10, P11, K27). A site whose node freezes just before the time box ends, or as a short round begins, is left out. With boxes of 3 s, that happened in 16 of 4,267 cases. The leader's death can do the same to a slow upload, since it undoes up to 30 s of it, and the grace of a ten-minute box is 12 s.

**The cause.** The times at which the cohort forms and the round closes take no account of the nodes.

**The planned fix.** After a node has fallen silent, lengthen the set-up and the box by the time that its sites need to move. Only such rounds get longer.

**The test.** Two in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs), for a node that falls silent at a round's beginning and at its end. The upload that a leader's death undoes has no test of its own.
