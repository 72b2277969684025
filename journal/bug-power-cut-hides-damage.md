# After a power cut, damage to a log's last record passes for a torn write

**This bug is open.**

**How it shows.** It is what remains of [R6's case of the last record](bug-runbook-loses-versions.md). A replica confirms an entry and loses power, and that same record is then damaged. The node drops it in silence.
The gate covers that as it does any old disk. But if the only other holder is gone and the operator gives `--trust-disk`, the confirmed entry is lost.

**The cause.** The mark of what is durable is written after the record's sync, and reaches the disk only with the next one. Without it, the damaged record is the same as one that was never finished.

**The planned fix.** Sync the mark before the write is confirmed, which doubles the syncs of every commit. Refusing `--trust-disk` after any unfinished record would be cheaper. But it would refuse the option after an ordinary power cut, and miss a record that was damaged to zeros.

**The test.** `a_wrong_bit_in_the_last_record_after_a_power_cut_is_not_taken_for_a_torn_write`, in `cargo test --workspace --test cluster open_bugs`.
