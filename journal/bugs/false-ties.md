# A first model from an `.npz` file got false ties, and one shard passed for a whole model

**How it showed.** An independent review found both (R1, R8). After `save_model(numpy.load("old.npz"), ...)`, four of six layers were noted as copies of others. A study that trained only the head moved them by 4.2 to 5.6, without a warning.
And `study sign` took `model-00001-of-00002.safetensors` for the whole model.

**The cause.** `find_ties` compared addresses without keeping the arrays alive. An `.npz` file makes a new array at each access, so arrays of one shape reused an address. A shard is a valid safetensors file, and nothing in it says that there are others.

**The fix.** All the arrays stay alive while their addresses are compared. The package's other search, for ties that the file does not note, compares values and was right.
Files that 0.3.0 wrote still hold their false notes, so a study file is now refused if its first model ties tensors whose values differ. A study that is already running on such a file is not mended, since its first step overwrote those layers.

A shard is known by its name or by an index beside it, and is refused. The name must have Hugging Face's five digits, since `fold-1-of-5` is a likely name for a whole model.
We do not merge shards: the index says nothing of ties, and Hugging Face leaves tied copies out, so the merged file would not fit the network's `state_dict`.

**The tests.** `test_arrays_that_are_made_on_demand_get_no_false_ties` in [`test_files.py`](../../python/tests/test_files.py), whose four cases all failed before, and [`first_model.rs`](../../crates/core/protocol/tests/first_model.rs).
