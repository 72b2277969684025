# One store of chunks

## The problem

Models, share files, batches, scratch files and standby copies each have their own store, and each holds an object as one buffer. A node needs six to ten times the model in memory, a broken transfer starts again from its first byte, and a frozen base is stored anew with every version.

`crates/io/chunks` is the store that is to replace them. The product does not use it yet.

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

## Not built yet

The transfers between nodes, the move of the five stores and of stored models, a budget for disk space, and encryption for a site's unmasked bytes.
