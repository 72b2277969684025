# Updates that were accepted can be lost

**This bug is open.**

**How it shows.** An independent review found two cases. With three replicas and two aggregators, the loss of one replica's disk and one aggregator's can abort a sealed round as `batch_lost` (K13). And if all nodes restart before a round closes, its receipts are voided (P12, K35). A site that has gone offline since cannot send its update again. The audit log records both, and no saved model is at risk.

**The cause.** A batch needs only one more copy than the number of *replicas* that may fail, and aggregators count as copies. Batches are in memory until the round closes.

**The planned fix.** Before the seal, store each batch on a majority of the replicas. Write each batch to disk before its receipts are given. An earlier measurement put the second at [5% of a round and 21 times the writes](keeping-uploads.md).

**The test.** `a_round_is_not_sealed_while_one_replica_and_one_aggregator_have_its_only_copies` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs), and `test_a_receipt_outlasts_a_restart_of_all_nodes` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py).
