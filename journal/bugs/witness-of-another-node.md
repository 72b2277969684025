# One node's witness could let another vote on an old disk

**How it showed.** An independent review of [the witness](restart-with-one-gone.md) found it. Node A moves to a new machine, and its old one is not rebooted. A and B commit an entry while C is cut off.
B is then started on A's old machine, with the folder that A left there, while A is out of reach. B took that old disk for current, and B and C went on without the entry. No release had this bug.

**The cause.** Neither the witness nor the folder says which node it belongs to. A witness is void once its incarnation has been replaced, but B looked for A's incarnation among its own.

**The fix.** The disk's fingerprint covers the node's id, so a witness matches only for the node that wrote it.

**The test.** `a_witness_proves_nothing_for_another_node`, in `cargo test --workspace --test cluster proofs`. It failed without the fix.

**The cost.** None.
