# Whole bytes were called damaged, and a bad sector was never mended

**These bugs are fixed.** Release 0.4.0 has them. Independent tests of the upgrade (M3) and of the storage (L9, L11) found them.

| How it showed | The cause | The fix |
|---|---|---|
| `model rescue` called the last sound copy in a folder of 0.3.0 damaged (M3). | It read only the chunk store's format. | It reads through [`Salvage`](../../crates/io/chunks/src/salvage.rs), which also takes an ordinary file. |
| On one replica, a bit in a model file's trailer cost that version (L11). | A file whose bookkeeping was damaged could only be fetched again. | The same code works out the object's length from the file's, finds the shared chunks, and checks the result against the file's name. The node then stores it anew. |
| A flipped newline in the audit log kept a single replica from serving, in silence (L11). | The two lines ran together, and the node asked its peers for ever. | The index has each line's end and hash, so the newline is put back. Any other line that no peer sends is named in the log, and the runbook says what to do. |
| One unreadable block of the audit log or its index stopped the node at every start (L9). | Read errors were passed on. | Such a block reads as zeros, which is ordinary damage. Before it is rewritten it gets zeros as a whole, since a disk cannot change a part of it. |
| A running node never mended two bad places in the index of a log of over 4 MiB (F4, from an independent test of the core). | A peer's page was proved by later hashes of the index, and only one page was offered. | Damage to the index alone is mended from the node's own lines. A page can also be proved by the later lines, and failing that, more pages are fetched. |

We first meant to take a model's length from the ledger. But `model rescue` has no ledger, and a file's length determines it anyway.
Zeroing a bad block as soon as it is found would have been simpler. But an error that passes, as on a network volume, would then destroy lines of which there may be no other copy.

**The cost.** `model rescue` reads the model twice.

**The tests.** `damage_to_any_byte_after_an_objects_own_is_worked_out_again`, `test_a_model_whose_bytes_are_whole_is_rescued`, `damage_at_both_ends_of_the_index_is_mended_while_the_node_runs`, `a_damaged_newline_is_mended_without_a_peer` and `an_unreadable_block_is_mended_at_a_start_and_while_the_node_runs`.
