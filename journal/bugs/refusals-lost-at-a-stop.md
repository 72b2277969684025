# A flood's last requests were not counted if their node stopped

**Who found it.** An independent review listed it from reading (K84).

**How it showed.** A stranger made 100 requests. The first 65 got audit lines, and the rest waited five minutes for one that counts them all. The node was killed and restarted, and the log never counted those 35. Their caller was told only to try again.

**The cause.** The count that waits was kept only in the process, so that a flood could not load the disk.

**The fix.** Before a node answers without a verdict, it writes the waiting counts over the file `refusals` in its data folder. It does not sync that file, so a flood only changes the same pages in the kernel's memory. Requests that come during one write share the next. After a restart the node logs what the file holds. Each batch has its command's id from the start, so the ledger does not count it twice.

The ledger remembers only 512 ids, so a node on an old disk at first counted a batch again, as an independent test showed (QF5). A node that cannot show that its disk is current now drops the file if the log has grown by that many lines.

**The tests** are `test_a_node_on_an_old_disk_does_not_count_a_flood_again` and `test_every_request_of_a_strangers_flood_is_counted_although_the_node_is_restarted` in [`test_outsiders.py`](../../python/tests/test_outsiders.py).

**The cost** is at most one small write for each request that gets no verdict. A power cut can still take back the counts that the kernel had not written, or all of them if the node stays down for 512 lines. But none of those callers was told of a refusal. A batch could count twice if its node died just as it was logged, and stayed down for 512 further batches.
