# Key-homomorphic masks: measured, and not built

**The idea.** Expanding pairwise masks is our largest computation. In ACORN (Bell et al., 2023) a site instead adds one Ring-LWE mask, `a * s + e`, and the pairwise protocol
runs only on the short secrets `s`. The masks add up as the secrets do, so the coordinator strips one mask, however many sites are absent.

**The catch is bytes.** The noise `e` adds up too, and needs its own bits under our 32. With a deviation of 3.2 for each of 300 sites that is 10 bits, and 12 for 3,000 sites. We cannot take them
from the 32, which [the encoding](encoding.md) needs for accuracy and for its checks on garbage.

**The kernel** is `cargo run --release -p wardround-yardstick --bin key_homomorphic`: degree 2,048, a 42-bit prime, the `tfhe-ntt` library's transform, and our own cipher for `a` and the noise.
It checks that 300 masked blocks add up. It leaves out packing to 42 bits and the protocol on the secrets, and its loops around the transform are not tuned. One quiet AMD EPYC core, best of four:

| 20M parameters, 300 sites | Ring of 48 | Key-homomorphic |
|---|---|---|
| a site's masking, CPU-s | 0.28 (49 masks of 5.8 ms) | 0.31 |
| stripping with 30 absent, CPU-s | 9.1 | 0.23 |
| stripping with 100 absent, CPU-s | 19.6 | 0.23 |
| an upload, MB | 80 | 105 |
| 200 uploads, GB | 16 | 21 |
| one upload at 10 Mbit/s, s | 64 | 84 |
| one upload at 200 Mbit/s, s | 3.2 | 4.2 |

**Decision: keep the ring.** We had expected sites to gain most, and they gain nothing: a transform and fresh noise for each word cost as much as 49 passes of hardware AES. The coordinator would save
20 CPU-seconds, which is 0.9 s on 32 cores. But it would decrypt, hash, add and copy 31% more bytes, and it already spends about 85 CPU-seconds a round outside unmasking, mostly on moving bytes. And every round would wait for 25 MB more
from its last site: 1 s on the best link that we plan for and 20 s on the worst. It would also break the promise of at most 1% more bytes than the update, and put a new assumption under privacy.

**When to look again.** With 3,000 sites and a third absent, stripping takes 15 s on 32 cores, against 50 GB more to take in. That is still a loss below 27 Gbit/s. It would win on sites without AES instructions, or
if the encoding could give up 10 bits.
