# An archive that hung stopped all studies, and a slow one could not be restored from

**How it showed.** An independent review found both. While the archive's storage hung, readers that kept asking for an archived version stopped every round, even after they had gone (C7). `study restore` failed if its version took more than 10 s to fetch, whatever `--timeout` said, and nothing that took more than 30 s could be archived to S3 (O9).

**The cause.** Each request to a folder took one of the 512 threads that a node has for all its files, until the storage answered. The two limits covered a whole transfer.

**The fix.** A folder may take 32 threads, and a request keeps its thread's place until it really ends. A transfer has no limit as a whole. A read is given up after 30 s without a byte, and the other store is then asked.
A file is written in parts of 5 MiB, since the library shows no progress within a request, and a part is given up only if it moves at less than about 16 KiB/s. Meanwhile the node sends [heartbeats](slow-links.md) to the command.

**The tests** are in [`test_slow_archive.py`](../../python/tests/test_slow_archive.py), and those of writing are beside the code in [`store.rs`](../../crates/apps/coordinator/src/upkeep/archive/store/mod.rs).

**The cost.** A bucket must allow uploads in parts. `AWS_TIMEOUT` no longer has an effect.

**An independent review** ran the first case with both stores hanging and 60 readers. The study saved about four versions a second for 200 s, and no node had more than 153 threads. The tests fail without the limit on threads, and without heartbeats. It only read the writing in parts.
