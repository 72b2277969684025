# A `[sums]` table let two studies start from one model

**How it showed.** An independent test of privacy (V2) ran a pilot, and then a study from the same file with one named sum and one site less. The cluster started it. The sites' kits were read-only, so they had no record of the pilot, and a reader got the missing site's update at a cosine of 1.000000.

**The cause.** [The node's check](two-studies.md) writes the new model's values under the other study's header, and looks that hash up among its versions. It asked for the same tensors, and named sums are tensors too.
Even with the same table, a later version holds totals that the new model lacks, so no hash matched.

**The fix.** The node now compares what the sites compare: the tensors other than the sums, in the order of their names, whatever those names and their number formats are.
The hash is taken with sums of zero, which finds version 0 and every version of a study without sums. The other versions of a study with sums are read, each up to its first difference.

A hash of each version's values in the ledger would have been simpler to look up. But the versions of 0.4.0 have none, and each save would have to hash the model once more.

**What is left.** A version with named sums that is archived or deleted cannot be read, so only the sites' own records protect it. That is part of [the open bug about nearly equal models](nearly-equal-models.md).

**The tests** are `test_named_sums_do_not_make_the_same_values_another_model` in [`test_same_model.py`](../../python/tests/test_same_model.py), and one in [`values.rs`](../../crates/core/model/src/values.rs).

**The cost.** `study start` reads a megabyte or two of each kept version of every earlier study that has named sums and tensors of the same lengths.
