# Expanding masks

**The problem.** A full-size round expands about 13,000 masks of 80 MB (200 sites with 49 each, and 3,400 to strip), so this one loop is
most of its processor time. The yardstick is a loop that encrypts a tile of counter blocks under each key with the `aes` crate and
adds the result: 12.0 GB/s on one core here. All figures are the best of five on a Zen 4 core, with other builds running (load 5 to 13 on 32 cores).

**Options**, in GB/s. The first three rows are the yardstick's own; the rest are a throwaway copy of its loop with 49 keys and 5M words.

| Loop | 1,024-word tiles | 2,560-word tiles |
|---|---|---|
| aws-lc AES-256-CTR | | 5.0 |
| aws-lc AES-128-CTR | | 6.3 |
| batched AES-128 blocks (the yardstick) | | 12.0 |
| the same, baseline (128-bit) additions | 13.2 | 12.9 |
| AVX2 additions, unaligned / aligned buffers | 13.8 / 15.7 | 13.5 / 15.3 |
| AVX-512 additions, unaligned / aligned buffers | 15.6 / 16.5 | 14.9 / 16.1 |
| no additions at all: the ceiling | 18.8 | 18.5 |

Our first version copied the yardstick and ran at 12.8 GB/s. We had taken the cipher for the whole cost, but the additions were
nearly a third: the cipher picks its width at run time, and our loop was compiled for the baseline.

**Decision.** Sum a 1,024-word tile's masks in aligned scratch space, with `multiversion` choosing the width of the additions at run
time, and add that to the caller's words once. The caller's alignment then does not matter, and there is no `unsafe` or `target-cpu`.
It runs at **16.2 GB/s**, 4.94 ms a mask (`cargo run --release -p wardround-secagg --example costs`). Arm was not measured.

Seeds have 128 bits, which matches the curve's strength. An attacker who guesses seeds can test a guess against many masks at once
only if it knows words of each mask by itself, and it sees only their sums with each other.
