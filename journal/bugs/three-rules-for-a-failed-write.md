# Three rules for a failed write, and none for quotas or inodes

**These bugs are fixed,** apart from the limit at the end. Release 0.4.0 has them. A review of the design (A7), a check of what the code assumes about the system (X5, X12) and an independent test of the storage (L12) found them.

**How they showed.** A full disk stopped a node if it hit a file of shares, and a lack of file handles did if it hit a model. A quota stopped two nodes of three. A leader without free inodes kept the lead, and no round ended. A node also refused its own folder under a parent that it could not list.

**The cause.** Each store sorted errors for itself, and the node knew of no room but the count of free bytes.

**The fix.** [`Fault::of`](../../crates/io/disk/src/error.rs) sorts every error into full, short of resources and broken, and only the last stops a node. A failed sync is remembered with its kind.
After a write has failed for lack of room, [the disk is tried out](../../crates/io/disk/src/hidden_limits.rs) before its count is believed again. While the trial fails, it has no free bytes. So the rules for a full disk apply unchanged: the node gives up its reserve and steps aside, or the study pauses.
A parent that cannot be opened is synced with `syncfs`.

**Options that we dropped.** Reading the count of free inodes would warn sooner, but some network file systems report none while they work. [A later fix](inodes-used-up.md) reads any count but zero. Counting failed writes as sickness would have let the node come back every few seconds, since a node that has stepped aside writes little.

**The cost.** While a disk refuses writes, a trial takes up to 128 MiB for a moment every ten seconds.

**What is left.** A quota gives no warning. If the very first write that meets it is the log's, the node stops as it does on a disk that something else has filled.

**The tests.** `a_disk_that_turns_writes_down_counts_as_full_whatever_its_free_bytes`, `test_a_leader_that_can_create_no_file_steps_aside` and `a_folder_opens_under_a_parent_that_cannot_be_listed`.
