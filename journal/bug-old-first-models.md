# A migrated study keeps the faults of its first model

**This bug is open** (K22). It affects only studies that releases 0.2.0 and 0.3.0 began.

**How it shows.** Release 0.3.0 could note [false ties](bug-false-ties.md), and each step then overwrites one layer with another. Release 0.2.0 wrote no note of [numbered variances](bug-negative-variance.md), so momentum can take one below zero.

**Why it is not fixed.** Both notes are in the header, which the charter signs and every site checks. After the first step, the overwritten layer is equal to its source, so a later version does not show that its tie is false, and the layer's training is lost anyway.
A node could guess the variances anew at each step. But the guess depends on first values that later versions lack, and a wrong one [holds a trained vector back](bug-vector-held-at-zero.md).

Sign a new study from a first model that this release has saved. A file with false ties is refused then.

**The test** is the last in [the model's `open_bugs.rs`](../crates/core/model/tests/open_bugs.rs). It shows the variances.
