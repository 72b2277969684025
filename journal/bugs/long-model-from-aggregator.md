# A replica could read gigabytes from an aggregator that it asked for a small model

**How it showed.** It was what remained of [an aggregator's ways to fill a replica's memory](aggregator-fills-memory.md). A replica lacked a model, and no other replica had it or answered in time, so it asked an aggregator.
One that lied could answer with up to 4 GiB, all of which the replica held in memory before it found that the hash was wrong. It could also hold up that fetch by answering very slowly, and do the same with a file of shares.

**The cause.** A file was asked for by its hash alone, so the only limit was that of the largest model that any study may have.

**The fix.** An aggregator is [asked only for a study's newest model](../../crates/apps/coordinator/src/store/files/fetch.rs), which is all that it keeps, and only once the replicas have failed to give it. The ledger knows that model's length, and no more is read.
The replicas are asked again meanwhile, so a slow answer delays nothing that they can give. An aggregator that sends less than 64 KiB a second, or wrong bytes, is passed over for the next. Files of shares are fetched only from replicas, which [now have all the copies](accepted-updates-lost.md).

**The tests.** `a_replica_reads_no_more_from_an_aggregator_than_the_model_that_it_asked_for` and `the_replicas_get_the_last_copy_of_the_newest_model_from_an_aggregator`, in `cargo test --workspace --test alliance aggregator::`.

**The cost.** With a frozen replica and no other copy, an aggregator is asked some seconds later than before.

**An independent review** reran the tests, and read each route and command that an aggregator can still use. It found no way past this fix, but [stopped every replica with a false report](aggregator-reports-lies.md).
