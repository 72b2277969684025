# Ring rows: a lattice hash under the commitments

## The problem

A site spent 31 CPU-seconds on a round of 109M parameters, and the goal is 6. Most of that was its proof, and most of the proof was
two point additions for each value. That kernel is [near its roofline](proof-speed.md), so only fewer additions could help.
A prototype had shown that a linear lattice hash in front of the Pedersen commitment gains 7 to 11 times. It had one weight,
held all values in memory, read them five times, used unsafe code for x86 alone, and did not join the existing proof.

[The specification](../spec/ring-rows.md) has what we built. [Another entry](ring-rows-in-the-protocol.md) tells how it came into the protocol.

## The result

`ring_costs` runs both provers in turn on one thread, with 40 weights, words of 17 bits, a thousandth of the values in 64-bit words and a size report.
Both include their preparation and the check of their own proof, and read their integers from memory. Times are processor time.
The machine was an Emerald Rapids with several hundred runnable threads on 32 logical cores, so **the ratios are the better guide.**
The same program took 14 ns a value at 100M with AVX-512 in a quieter minute, against 99 for the other rows.

| Values | Instructions | Other rows, ns a value | Ring rows | Ratio of the medians | 100 multiplications, ns |
|---|---|---|---|---|---|
| 100M | AVX-512 | 151 (149 to 154) | 22.3 (21.0 to 22.8) | 6.8 | 4.0 |
| 100M | AVX2 | 267 (195 to 309) | 30.8 (19.5 to 32.2) | 8.7 | 7.8 |
| 20M | AVX-512 | 145 (122 to 155) | 29.3 (25.2 to 37.9) | 4.9 | 2.8 |
| 20M | AVX2 | 327 (311 to 330) | 59.3 (55.9 to 59.9) | 5.5 | 6.5 |
| 1M | AVX-512 | 153 (148 to 224) | 176 (126 to 189) | **0.9** | 2.6 |
| 1M | AVX2 | 500 (471 to 531) | 360 (331 to 374) | 1.4 | 8.8 |

Those are three pairs each, and five at 1M. Ring rows have a fixed cost of about 0.15 s, so they should begin at about 2M values.

| With AVX-512: other rows, and ring rows | 1M | 20M | 100M |
|---|---|---|---|
| Commitments and proof, kB | 279 and 390 | 539 and 542 | 918 and 675 |
| Verifying, ms | 21 and 29 | 131 and 51 | 253 and 80 |
| Checking the sum, ms | 16 and 22 | 234 and 70 | 1,082 and 255 |

The other rows' check of a sum also hashes what it reads, and this one does not. At 100M the process held 160 MB beside its values.
One run with 4.29 billion values of 24 bits, before the fixes that are listed below, took 22 ns a value and held 1.4 GB. Its proof had 1.0 MB and was verified in 0.4 s.
Arm gave the same bytes under emulation. **Its speed is unknown,** and its Pedersen commitments still use the portable engine.

The prototype's ratios were as good or better, on another processor. It had no weights, no second proof and no defence against timing,
and its proofs were twice as long. We did not run the two side by side.

## The roofline

The last column above is a loop of nothing but multiplications, timed in the same run. The floors count in its unit, and a 32-bit addition counts a half.
These are nanoseconds a value at 100M, from a build with timers in it.

| Step | Work for each value | AVX-512: floor | Measured | AVX2: floor | Measured |
|---|---|---|---|---|---|
| Pass 1: hash, and the first products | 41 | 1.6 | 5.3 | 3.3 | 7.0 |
| Pass 2: projection, first fold, second products | 32 | 1.3 | 4.8 | 2.6 | 5.8 |
| Second fold | 3 | 0.1 | 0.9 | 0.2 | 0.9 |
| Pass 3: mixture | 11 | 0.4 | 1.7 | 0.9 | 2.4 |
| The Pedersen kernel, taken as its own floor | 0.09 point additions | 4.0 | 4.0 | 10.4 | 10.4 |
| All else: key, quotient, later folds, opening, own check | | | 5.4 | | 5.8 |
| All | | 7.4 | 22.1 | 17.4 | 32.3 |

So AVX2 is within twice its floor, and AVX-512 within three times. Each pass includes 0.7 ns for copying the values from memory, and pass 2 about 0.6 for first touching the kept fold.
With AVX-512 the rest seems to be the caches, which a core shares with its busy twin. There were no counters to confirm that.
The arithmetic in scalars, in the last row but one, is where the most is left. Its share falls with the root of the model.

## The design, and what lost

Unless a time is given, these were settled by counting.

| Question | Choice | What lost, and why |
|---|---|---|
| How rows lie in an upload | Eight rows are interleaved value by value, one in each vector lane. | With rows one after the other, a piece that is hashed alone reads 24 bytes of key for each value. Interleaved, it reads 3, and no transform crosses lanes. |
| Weights | A tile has one, and the folds carry them. | A new row for each weight costs 22,000 point additions for each of 40 weights, or eight times that with interleaved rows. |
| Passes | Three. The projection adds up lines, and is tied to the mixture. | The prototype's projection is tied to the folds, whose challenges must then come after it. That is a fourth pass. |
| Showing that values are integers | 128 binary tests | Eight tests with 16-bit factors are cheaper, but leave small denominators. Four colluders with different ones could then open any sum. Eleven mixtures under powers of `x` need no projection, but nearly double the point additions. |
| Showing that the mixture is short | The existing norm proof | The prototype's second projection and products were a copy of it. A masked mixture in the clear has 3 MB at 100M, and needs a key that is 30 bits wider. |
| The opening | One response of 2,048 scalars for all vectors | A response for each, as in the prototype, has 1.2 MB at 100M. |
| One limit | A committed share of it, which the existing proof subtracts | A public split would need room for both kinds of value twice. Bits for the slack went too, since the existing proof has squares. |
| A value beyond its bits | Clamp it, and spoil the blindings. | An error tells on the site, and a misfit is ordinary in the next encoding. Clamping or wrapping alone could save a wrong sum. |
| The library | `fearless_simd`, with 64-bit floats for every product | `pulp` was not tried. |

## Tuning

Milliseconds at 100M. Runs that are compared ran at the same time on other cores, except in the first two rows, where the load rose between them.

| Change | Before | After | Kept? |
|---|---|---|---|
| The sum's check uses the vector kernels, and not the existing combination of rows. | 488 | 257 | Yes |
| Dot products reduce by the order's short form, and integers enter them unsigned. The equation, `p` and `k`: | 60 | 48 | Yes |
| Lines become floats one at a time, since the compiler had made scatters. Products, AVX-512 and AVX2: | 284, 330 | 288, 322 | Yes, with no gain |
| Products in panels of eight lines, converting the other side as it is read | 297, 351 | 340, 484 | No |
| The projection's table is indexed by ready offsets, to save a shift. | 226, 298 | 237, 292 | No |

Not tried: a third fold in limbs, and one set of buckets for both halves of a hash. Each should gain about 3%.

## What we got wrong

- **The first version was unsound.** To save a range proof, it bounded the mixture and the plain squares together, as `‖V‖² + 2^10 U ≤ L`. But `U` is known to be true only once the hash binds, and the hash binds only because `V` is short.
  A second model, which had not written it, saw the circle within half an hour. It claimed a negative `U`, added multiples of `(A_1, −A_0)` to its rows, and passed a norm of 16,376 under a limit of 0.
  None of our own cheats had used a collision. The limit is now public, and `U` has its own norm proof of 10 kB. The forger is in `tests/collisions.rs`.
- **The rule for the key's limbs ignored the errors of adding up a row's blocks.** With 2,048 blocks of the largest values, we calculate that about 2% of honest proofs would have failed. The attacker also found keys that a coordinator could search for at 20M.
  Our next guess, that the transforms' own errors equal those of 42 blocks, failed its new test: it was 130. Computing the roots from small angles brought that to 77, and the rule now says 84.
- A checked sum took the rest of any upload by the same sites, so a caller's slip could have doubled a limit. One total now holds both.
- The core-SVP formula alone allows a key under which `(A_1, −A_0)` is a short collision. The width now rules that out.

The package lists had no lattice estimator, so the key's width rests on that formula alone. A test checks it at every size.
