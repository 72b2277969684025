# A replica can read gigabytes from an aggregator that it asks for a small model

**This bug is open.**

**How it shows.** It is what remains of [an aggregator's ways to fill a replica's memory](bug-aggregator-fills-memory.md). A replica lacks a model, and no other replica has it or answers in time, so it asks an aggregator.
One that lies can answer with up to 4 GiB, all of which the replica holds in memory before it finds that the hash is wrong. The bytes are never stored or served.
By reading, it can also hold up that fetch by sending its answer very slowly, and do the same with a file of shares, of up to 512 MiB.

**The cause.** A file is asked for by its hash alone, so the only limit is that of the largest model that any study may have.

**The planned fix.** Give each fetch the length and the least pace to expect. Never asking aggregators would be shorter, but an honest one may have the last copy of the newest version, and keeping a version comes before going on.

**The test.** `a_replica_reads_no_more_from_an_aggregator_than_the_model_that_it_asked_for`, in `cargo test --workspace --test alliance aggregator::`.
