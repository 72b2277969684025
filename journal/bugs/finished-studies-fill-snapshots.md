# Finished studies stayed in every snapshot, and slowed the later ones

**Who found it.** An independent test of size and bounds (H2).

**How it showed.** After 20 runs of a series with 20,000 tensors, a tiny study saved a third as many versions, and each node wrote 50 MB a second. By that rate, about 75 runs of 250,000 tensors would pass the 1 GiB limit on a snapshot, after which no backup could be made and no replica refilled.

**The cause.** A study kept what it had learned about each tensor's updates, at up to 58 bytes a tensor, after it had finished. Every snapshot holds all studies.

**The fix.** When a study starts, the finished ones keep only their clipping, as a study does that goes back. The upgrade does the same. We did not drop it at the moment when a study ends, since that is when it is likeliest to be amended. So only the studies that have ended since the last start are large.

**The test.** `a_finished_study_keeps_nothing_for_each_tensor_once_another_has_started` in the `ledger` suite.

**The cost.** A study that is amended after a later one has started learns its units again, so its first round has larger uploads. [Each version still adds to the ledger](memory-grows.md).
