# After a power cut, damage to a log's last record passed for a torn write

**How it showed.** It was what remained of [R6's case of the last record](runbook-loses-versions.md). A replica confirms an entry and loses power, and that same record is then damaged. The node dropped it in silence.
The gate covers that as it does any old disk. But if the only other holder was gone and the operator gave `--trust-disk`, the confirmed entry was lost.

**The cause.** The mark of what is durable was written after the record's sync, and reached the disk only with the next one. Without it, the damaged record is the same as one that was never finished.

**The fix.** The mark is synced before the write is confirmed. A bad record beyond the mark was therefore never confirmed, and a bad one before it is damage.
Refusing `--trust-disk` after any unfinished record would have been cheaper. But it would refuse the option after an ordinary power cut, and miss a record that was damaged to zeros. The log has since got [a second file](logs-damaged-in-different-records.md). Each file now syncs its record and its mark at once, and the other file covers a crash meanwhile.

**The test.** `a_wrong_bit_in_the_last_record_after_a_power_cut_is_not_taken_for_a_torn_write`, in `cargo test --workspace --test cluster recovery`.

**The cost.** Each write to the log takes two syncs in place of one, so the disk's share of a commit's time doubles. Entries that arrive together still share a write.

**An independent review** reran R6's `last-record` ten times, and the node called its log damaged and served nothing. It only read the order of the two syncs, and found no fault.
