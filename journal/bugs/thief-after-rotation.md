# A party that has reached only a thief since a rotation of the key still trusts the thief

**This bug is open.**

**How it shows.** An independent review recorded it (K33). A thief with a node's old kit who controls a site's or a reader's network can pass for the coordinator there, after the cluster key has been rotated. [The threat model](../../docs/threat-model.md#stolen-and-restored-machines) says what that allows.

**The cause.** A kit learns of the new key from a true node.

**Why no fix is possible.** That party has heard exactly what it would have heard if there had been no theft and no rotation, and then it must trust that key. Only news by another route can tell the two apart, which is what [`enrol accept-rotation`](../../docs/operations.md#a-hospital-that-reaches-only-the-thief) is for. A short life for the cluster key would bound the time, but the offline root would then have to sign again and again.

**The test.** `a_reader_that_has_reached_only_the_thief_since_the_rotation_refuses_the_thief` in [`rotation.rs`](../../crates/apps/wardround/tests/alliance/operations/rotation.rs).
