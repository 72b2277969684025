# A study with too much optimizer state never saved, and said nothing

**How it showed.** A review ran FedAdam on 540 million bfloat16 parameters, in a file of 1.08 GB. The study was signed, the sites trained and the sum was opened. `status` then said "unmasking" for good.
`study sign` also took a model of 4.4 GB, which the nodes refuse.

**The cause.** A node takes no file of more than 4 GiB from a peer, and the leader never gives up sending one. FedAdam and FedYogi keep eight bytes for each averaged parameter, and FedAvgM four. Nothing compared the two.

**The fix.** [`file_limits.rs`](../../crates/core/protocol/src/file_limits.rs) has the rule. Every command that reads a study file applies it, and so do `plan` and the node that is asked to start a study.
The model's length is checked before the file is read. The request that starts a study used to count its terms against the model's 4 GiB, so a model just below the limit was signed and then refused. The terms now have their own room.

We did not raise the limit, since a node holds each file whole in memory. We did not put the rule into the ledger either, which knows a model's bytes but not its parameters.
`plan` does not know the length of a file's header, so it can pass a model that is within that many bytes of the limit. A study of this kind that release 0.3.0 has started still waits, and must be stopped.

**The tests** are in [`large_models.rs`](../../crates/apps/wardround/tests/alliance/large_models.rs). They use sparse files, with optimizer state exactly at the limit and one parameter above it.
