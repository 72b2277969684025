# Updates that were accepted could be lost

**How it showed.** An independent review found two cases. With three replicas and two aggregators, the loss of one replica's disk and one aggregator's could abort a sealed round as `batch_lost` (K13). And if all nodes restarted before a round closed, its receipts were voided (P12, K35). A site that had gone offline since could not send its update again.

**The cause.** A batch needed only one more copy than the number of *replicas* that may fail, and aggregators counted as copies. Batches were [only in memory](../keeping-uploads.md) until the round closed.

**The fix.**

- A node writes and syncs each batch before it promises to keep it, and so before the batch's receipts. One task keeps the disk equal to the batches in memory, so a caller that hangs up leaves no file behind.
- Copies of batches and of encrypted shares go only to replicas. From format 7 on, the ledger counts no other copy.
- The leader used to void a batch 3 s after its storing nodes fell silent. One that is restarting still has the batch, so it now gets the wait that it already got after the seal, which is at least 30 s.

**The tests.** `test_a_receipt_outlasts_a_restart_of_all_nodes` in [`test_verdicts.py`](../../python/tests/test_verdicts.py), and the last three tests of [the ledger's `sealing.rs`](../../crates/core/ledger/tests/ledger/sealing.rs).
The deterministic simulation now checks at each step that every accepted batch is durable on the nodes that promised it.

**The cost.** Each batch is now written on two replicas, or three of five, with two syncs for each copy: the file's and its folder's. Before, only each node's last batch of a round was. A batch is as large as an upload.
We counted them with `strace` in three rounds of 100 sites with 2 million parameters, no training time and three replicas. The nodes wrote 52 copies, which is 416 MB and 104 syncs, where the last batches alone are 18 copies, 144 MB and 36 syncs.
That is a sixth of the bytes uploaded. In a full-size round, [an earlier trial](../keeping-uploads.md) of this design wrote 9.4 GB, where the last batches are 480 MB.
A receipt waits for those writes, and a slower disk makes fewer and larger batches. If every copy of a batch really is gone with its node, the round waits 30 s or more, where it waited 3 s.

**An independent review** froze two sites after their receipts, on real processes, and then tried six faults once each: a kill and a clean stop of all nodes, both without witnesses; the loss of one copy's disk with that node staying down;
wiping each disk in turn; the loss of both first copies, one after the other; and damage to one copy during a restart of all. No receipt was voided, and each round was saved with the same three uploads.
