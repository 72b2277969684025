# Adding and masking words without unpacking them

**The problem.** Words now have any width from 1 to 64 bits. A site applies a dozen masks or more to each, and a node adds every upload. Unpacking them first would spend 32 or 64 bits of AES on a word of 23.
The prover also reads a site's integers several times, and 1.3B of them would take 10 GB.

**What we chose.** Words stay packed. With each word's top bit cleared, all of them can be added 64 bits at a time, and a mask is the cipher's own bits, read as packed words. A site holds no integers, and works out a row
whenever it is asked. Encoding 1.3B values that were made on demand peaked at 7 MB of memory, and took 11 CPU-seconds.

These are nanoseconds for each of 50M values in words of 23 bits, from the example `encoding_costs`. It ran on one thread of a Xeon with AVX-512, whose other cores were all busy, and runs differed by up to a half.
The roofline is the measured time of the memory traffic, AES and BLAKE3 that a step cannot avoid, and leaves out its arithmetic.

| Step | First attempt | Now | Roofline |
|---|---|---|---|
| Hash, check and measure an update | 5.1 | 5.5 | 2.7 |
| Make its integers, once | 4.5 | 4.7 | 1.7 |
| Pack them | 1.7 | 0.65 | 0.39 |
| Apply twelve masks | 15.1 | 4.9 | 3.1 |
| Add an upload | 1.4 | 0.83 | 0.79 |
| Unpack a sum | 2.2 | 0.85 | 0.39 |
| Unpack, decode and measure it | 3.1 | 2.0 | 0.39 |
| Round a compact step | 4.7 | 4.3 | 0.75 |
| Read it | 2.5 | 1.5 | 0.21 |

**What changed.** We assumed that the compiler would use vector instructions for the addition, since no carry travels more than 64 bits. It did not, because the loop's last carry was returned. Working that one out before the loop
gave the whole gain in masking and adding. Compiling the packing once for each width gave the gains in packing, unpacking and reading. The first two rows did not change. [Closing a leak through time](attacking-the-new-crates.md#a-sites-time-told-on-its-update) later added about 3 ns to the first.

**What we left.** Making the integers is 2.7 times its roofline, and reading the update and the model as float64 is the largest part of it. A prover that reads them four times so spends about 20 ns of the 125 that
we allow it for a value. A site with memory to spare could keep them. The compact step is far from its roofline, but takes half a CPU-second for 110M values, once for each version.

## Many masks at once

After dropouts the nodes remove thousands of masks, which was 2 s of [a round of 300 sites](where-the-time-goes.md). Adding a mask took nearly as long as making it. From 28 masks on, carry-save adders now count the ones at each bit position, and only one tile for every eight masks is added as words.
The masks are the same. These are GB/s of masks on one core of a busy Zen 5, the best of several tries, for 65,536 words of 18 bits.

| Masks | 4 to 16 | 29 | 49 | 3,000 |
|---|--:|--:|--:|--:|
| One by one | 20 | 23.1 | 22.9 | 21.8 |
| Counted first, in tiles of 2 KiB | Not used | 24.2 | 26.3 | 29.8 |

With the former tiles of 4 KiB the thirteen tiles did not fit the first-level cache, and 49 masks gained only a tenth. Twelve masks lost a tenth, and rows of 2,000 words up to a quarter, so neither is counted first.
