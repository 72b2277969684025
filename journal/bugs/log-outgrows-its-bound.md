# Small entries filled the disks through the log

**This bug is fixed.** Release 0.4.0 has it. An independent test of the storage found it (L7).

**How it showed.** While no round ended, 20 members that kept being refused added 60 MB a minute to each node's log.

**The cause.** The log was compacted after each round, or at 64 MiB of entries. But each write begins a page of 4 KiB in two files, so small entries took about a hundred times their size.

**The fix.** It is also compacted once its padding could exceed both 4 MiB and the snapshot's size.

**The cost.** A round with over a thousand entries takes a snapshot on the way.

**The test.** `a_log_of_many_small_entries_is_compacted_unasked`.
