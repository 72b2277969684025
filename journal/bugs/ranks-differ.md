# Ranks that disagreed were counted

**Who found it.** An independent test of the clients (C6).

**How it showed.** A head that was left out of DDP moved in opposite directions in two ranks. Rank 0's step counted, with both shards' weight.

**The cause.** Only half of about 1,000 sampled values had to agree, to allow for batch statistics.

**The fix.** Each tensor is compared by itself, through 16 sums of all its steps with fixed random factors. A sample would miss a few rows of an embedding. Running statistics and integers are left out, and two steps of the number format are allowed.

That stopped networks whose other buffers differ by rank, such as a quantization observer's, as a later test of the clients found (Z8). So after a difference, rank 0 looks up what its PyTorch modules call their buffers, and passes over those too. DDP itself keeps rank 0's buffers.

**The test** is `test_ranks_must_agree_on_each_trained_tensor`.

**The cost.** Every rank that submits reads all its weights once, where it read 1,000. A network in another framework, with buffers that differ by rank, must pass its weights in rank 0 alone.
