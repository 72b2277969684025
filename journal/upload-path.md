# What an uploaded byte costs, and who owns it

## The problem

With four sites and 100M parameters, an upload ran at about 170 MB/s (SP-5), which a quicker proof no longer hides. The transport alone carries 1.4 to 2.4 GB/s on one connection, on a busy machine (`--example throughput`).
The node received a chunk, hashed it, woke a thread, waited for that to ask for the free space and write it, and only then read on. The copy to a peer did the same once more.

## The change

An `Appender` hands chunks to one thread, which hashes and writes all that came during its last write. The connection reads on meanwhile, up to 2 MiB ahead. A copy is read eight chunks at a time.
We kept chunks of 256 KiB, so no format changes, and a thin link still loses little when it breaks.

These counts are from the code, for each uploaded byte. Encrypting counts as a copy, and decrypting is done in place. `k` is the number of uploads in a batch, and `m` the number that join an accumulator at once.

| | Copies | Hashes | Writes | Waits for another thread |
|---|--:|--:|--:|---|
| The site, after masking; unchanged | 4 | 1 | 1 | None; it reads 1 MiB ahead |
| Few sites, before: its node and the peer | 6 + 3 + 6 | 2 | 2 | Two for each chunk, and one thread woken to read it |
| Few sites, now | 6 + 3 + 6 | 2 | 2 | None while the disk keeps up; one thread woken to read eight |
| Many sites under teams, before, if they fit in memory | 6.3 | 2.7 | 0.67 + 2/k, with k near 4 | None |
| Many sites, now | 5 + 1/m | 2 + 2/m | 2/k, with k of 9 to 25 | None |
| The floor, for few sites | 3 at each end | 2 | 2 | None |

Five of a receiver's copies are the socket's, our read buffer's, the TLS library's two, and the one into the chunk. Each is of 16 to 256 KiB, in the cache.

## The figures

`bench/upload_times.py` timed the uploads of four sites with 60M parameters, three times in turn on 32 quiet cores. Each figure is a run's median.

| | To the node's disk, MB/s | Until the peer has its copy too, MB/s |
|---|---|---|
| Before | 221, 232, 250 | 114, 134, 142 |
| With the `Appender` | **429, 438, 392** | **179, 185, 187** |
| Also with polling in place, and no turns among the copies | 428, 411, 396 | 192, 191, 189 |

The round stayed at 4.0 s, since these builds had the old proofs, which hid the upload. **The floor is 700 MB/s, and the copy is far from it.** It starts with the upload, and ends about twice as late. Copying two uploads to one peer at once gained only 3%, so the turns are not the cause.
In a profile on a busy machine, 43% of the time of the threads between nodes was the kernel's waking and switching of threads, and 4% was encryption. The sender writes 64 KiB at a time, and each request of 16 MiB drains before the next begins. Those two are what to try next.

## What did not help

The HTTP library wakes its own task twice for each piece of a body, and the runtime then wakes another thread to steal it. We tried polling such a task again in place. Thread switches fell from 86,000 to 73,000 and 82,000 in the transport's benchmark, and its time did not change beyond the noise. With real uploads it gained nothing either, as the table shows. It was not kept.

## One owner

- `store::copies::keep` is the one loop that copies to enough replicas. Models need a majority of each set of replicas, and batches and shares one more than may be lost. All three now start over when the cluster's nodes change, which only models did.
- The batches' files and their transfers moved from `intake` to `store::batches`.
- `UploadPath::choose` replaces `stores_uploads`, `is_relayed` and the flag that went with each slot, and the same file says which rounds suit aggregators. Two questions stay with the ledger, because they are about the round and not the node: whether it parks, and whether its sums go in the log.
