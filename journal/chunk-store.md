# One store of chunks

## The problem

Models, share files, batches, scratch files and standby copies each have their own store, and each holds an object as one buffer. A node needs six to ten times the model in memory, a broken transfer starts again from its first byte, and a frozen base is stored anew with every version.

`crates/io/chunks` is the store that is to replace them. Models and optimizer state are in it now, and the other four are not yet.

## Checking a chunk

Stored models are named by their plain BLAKE3 hash, and those names are in audit logs, so they must stay. BLAKE3 is a tree, so an aligned chunk of a power of two has a hash of its own within it.

We looked at `bao-tree` 0.17 first. It checks ranges as they stream, with the tree's nodes mixed into the stream. But it builds its tree from one reader that goes from the start to the end, and our chunks are made by several threads or replicas before the root is known. It also has no storage, which is most of the work.
So we use `blake3`'s own functions for subtrees, in about 25 lines. A receiver gets the list of all chunks' hashes first, which is 32 bytes for each 256 KiB, or 8 MB for 64 GiB. That list also shows which chunks it has already.

## Where the chunks lie

Four threads stored each object on a busy machine's ext4 disk, with `cargo run --release -p wardround-chunks --example rates`. The times are in milliseconds.

| | 10 kB, once | 400 MB, three runs | 2.6 GB, once |
|---|--:|--:|--:|
| A plain file with one sync, and no hash | 1.5 | 384 to 409 | 2,536 |
| A synced file for each chunk, with no hash | 0.8 | 700 to 1,327 | 7,655 |
| **One file for each object, with its hashes at the end** | 0.8 | 267 to 366 | 2,069 |
| Of that, from the last chunk until it is durable | 0.5 | 1 | 4 |
| The next version, with one chunk in fifty changed | 0.6 | 76 to 80 | 551 |
| A checked read, from the kernel's cache | 0.1 | 42 to 51 | 317 |

The process never held more than 5 MB. We had taken the plain file for the floor, but the store syncs every 32 MiB, so the disk works while chunks still arrive. The fourth row is luckier than usual, since up to 32 MiB can be left for the last sync. A small object takes two syncs, as it does today.

A file for each chunk would make sharing trivial, but took two to four times as long. Packing all objects into one log would need compaction, which needs room just when a disk is full, so we did not build that.

## Sharing

A chunk's hash depends on its offset, so equal chunks lie at equal offsets. A shared chunk is therefore a hole in one file, and a mark that says "in the other file".

An object shares with only one other, its origin, and an origin shares with none. If each version could point into any earlier one, an embedding whose rows change rarely would keep every old file alive, and deleting versions would free nothing. No table of all chunks is needed either, so memory does not grow with the versions.

A draft reads each chunk of the origin before it relies on it. That is the 76 ms above. Without it, a new version could be confirmed although a part of it had already rotted.

What it costs: a trained tensor spoils the sharing of the chunks that it touches. Adapters that lie between frozen tensors of 2.4 MB would so store about a tenth of the base again. And the versions on one disk now have one copy of their base, where each had its own.

## Faults

The test fails each call to the disk in turn, once and for good, in random histories of saving and removing, and then cuts the power. It fails if either of the two last syncs is taken out. Three orders of events needed thought:

- A version can be equal to its own origin, or be fetched again on top of its successor. Its file must then be whole before it takes the old one's name.
- An origin may be deleted only once the removal of its last user is synced.
- After a failed sync, Linux goes on serving the lost bytes from its cache, so checking their hashes proves nothing. Such a draft is thrown away.

## Models in the store

These figures are from builds of the test profile, on a machine whose load was between 70 and 300. So the bytes and the memory count, and the times do not.

| 2M trained of 100M, four versions, three sites and three replicas | Before | After |
|---|--:|--:|
| The nodes' disk writes (the target was 1,800 MB) | 6,083 MB | 1,509 MB |
| Sent between the nodes | 4,166 MB | 1,027 MB |
| Models on the nodes' disks at the end | 6,000 MB | 1,298 MB |
| Peak memory of the leader | 1,285 MB | 930 MB |
| Peak memory of the other two | 904 and 939 MB | 502 and 507 MB |

The floor for the writes is the 1,298 MB that stay. The rest is batches and the logs. The other two replicas still loaded the model once, only to learn its layout. They now read its header, and peak at 97 and 102 MB. That run had proven uploads too, and wrote 1,462 MB.
With all 100M trained for two versions, nothing can be shared, and the nodes wrote 8,010 MB both times. The leader's peak stayed at 2.45 GB, and the others' fell from 2.04 to 1.66 GB.

| Peak memory with a model of 400 MB | Before | After |
|---|--:|--:|
| A node that takes the first model | 1,218 MB | 63 MB |
| A node that is refilled | 436 MB | 49 MB |
| `model get`, `cluster backup` and `cluster restore` | 411 to 422 MB | 31 to 35 MB |
| `study start` | 1,199 MB | 421 MB |

A small file takes one round trip and two syncs, as before. A trace of 50 rounds with FedAdam has 271 syncs of model files and 274 of their folder.
Five pairs of 100 small rounds took 21 to 89 s before and 11 to 78 s after, which shows only the load. They should be timed again on a quiet machine.

### The transfer

The sender first sends the list of the chunks' hashes, and the receiver answers with the chunks that it lacks. A file of up to four chunks goes whole with its list, to save a round trip. Pushing and fetching use the same body, so one parser serves both.

- **Pushing by asking the peer to fetch** would have needed only one direction. It costs every small save a second round trip, so we did not build it.
- **Naming the base in the request** was the first plan. But a wiped node fetches files before it has a ledger, and so cannot know their studies. The receiver now compares the list with those of up to three stored files of that length. Restores and the migration get their sharing in the same way.
- **An empty node fetches the first file of each length alone.** Four fetches at once would each have stored the base.
- **Transfers of one file share its draft.** With a lock, a push from a dead leader would have held up the next leader's for 30 s.
- **A sender leaves out a chunk that it cannot read,** and goes on. Copies that are each damaged somewhere then make a whole one, where the version used to be lost.
- **An object shares only if that saves an eighth of it.** Otherwise an equal header would keep a whole deleted version on the disk.
- **The relay stays** for compact steps, and for models of up to 128 MiB without a large frozen part. It passes bytes on while they arrive, which a transfer that is checked and stored at each node does not.

Our first version let each download keep its file open, and let a peer's fetch keep a cached model alive. A member who asks for many versions and reads none could then use up descriptors or memory. Now 16 files stay open for all readers, and an aggregator has eight answers at a time. We found that by reading, and no test covers it.

### Old files

An old file is the start of a new one, so the migration could append the hashes in place. But a crash would then leave a file whose length is ambiguous, and the frozen base would stay in every version.
It copies each file through a draft instead, which takes the old file's name when it is durable. That needs room for one more model. A node does the same with an ordinary file that an operator puts back.

This showed a flaw in the store. A file whose last bytes cannot be read may need any origin, so one such file stopped all sharing and all deleting. Every old file is such a file, and so is a version that is damaged for good.
It now protects only the files of its own length that were there at the start. The folder's extra sync before sharing or deleting is also made only after a change that needs it, since small studies remove an optimizer state in every round. 40,000 random histories pass with both changes.

Backups and the archive keep ordinary files, so that people can use them without us. They therefore still hold a frozen base once for each version.

### The archive on S3

Three faults are fixed, each with a test against a mock that fails without its fix.

- Without the right to list a bucket, S3 answers 403 for a missing file. That now counts as missing, once the same store has shown a file that is there.
- The library counts its time for retries from a request's start, so a part that failed after 3 s was never sent again. Parts now have a client of their own, with ten minutes.
- An upload that failed at its end, or whose caller left, kept its parts. It is now aborted. A killed node cannot do that, so the manual asks for a lifecycle rule.

### What still holds a whole model

The limit on a model stays at 4 GiB, because these do:

- The leader holds the base, the new version and both optimizer states. It peaked at 2.3 times a frozen model. `Files::create` takes a new version a chunk at a time, but the leader does not use it yet.
- The agent and the trainer held 1.2 and 3.1 times that model.
- `study sign`, `study start`, `dev` and `plan` read the first model whole, and hold it twice while they put its frozen tensors first.
- A restore reads an old backup's optimizer state whole, since it is inside the ledger's file.

A run with 8 GiB and three sites would so need about 130 GB of memory, and we could not try one. Each new version also still reads its whole base once on each node, to be sure that it has not rotted, and a node reads the last bytes of every model file when it starts.

### Changed tests

| Test | Change | Why |
|---|---|---|
| `test_cut_off_node.py`, `rescue` | It still runs the runbook's commands and compares the bytes. They now call `model rescue`. | A node's file is no longer a safetensors file. |
| `Stolen::aggregator` in the alliance's rig | It sends an empty file as a shipment, and skips the answer's tag. | The route's body has changed. No assertion has. |
| `durable_model` in the deterministic simulation | It reads the durable chunks by the documented layout, and checks their plain hash. Only a file of exactly that name counts. | It hashed the whole file. |
| The archive's tests of one store | They give `put` a stream, and read back with `stream`. | `get` has gone. |

**A second reader** found the first and the third as strict, since both still compare the whole model. It did not read the other two.

## Not built yet

The move of the other four stores, a budget for disk space, and encryption for a site's unmasked bytes. `chunk_transfer.rs` knows nothing of models, so uploads and batches need only a `Source` and a place to put chunks.
