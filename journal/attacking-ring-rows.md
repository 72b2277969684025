# Attacking ring rows

The reviewer had [the specification](../spec/ring-rows.md) and the code, but not the author's reasoning. **The reviewer is a language model and no cryptographer,** and the review was short.
It broke soundness once. That it found nothing more is weak evidence, and ring rows still need a cryptographer. The product did not use them, so no study was affected.

## The break: a negative sum of squares

The first design proved `‖V‖² + 2^10 U ≤ L` in one norm proof. Here `V` is the mixture of the rows, and `U` is the prover's commitment to its values' squares. Its argument went in a circle:

- The lattice hash binds the prover because the mixture is short.
- The mixture is short because `U` is not negative.
- `U` is not negative because the folds show that it is true, and they need the hash to bind.

With `U = −2^111`, only the projections' boxes bound anything. At a million values of 12 bits those are 2^63, and the key has 40 bits. So the trivial collision `(A_1, −A_0)` fits with room to spare. The forgery goes like this:

1. Commit to the rows as an honest site would, so that a sum will open. Claim a share of 0, a negative `U`, and any products with that trace.
2. Once the first fold is drawn, work out what each of 16 collisions would add to that fold's squares.
3. Find multiples of about 2^19 that make up the false claim modulo the group's order. That is a knapsack in 16 dimensions, which LLL solves at once.
4. Write each multiple as seven squares, and add the collision, times each root, to a row of its own. No hash changes.
5. Go on honestly with the changed values, and with no pad.

The real verifier accepted **an update of norm 16,376 under a limit of 0.** Its rows' commitments were byte for byte those of the real prover. The attack took about a second, and nothing in it depends on that norm.
The forger is [`collisions.rs`](../crates/core/proofs/src/ring/tests/collisions.rs). The same code passes when it does not lie, so its refusal is no accident of its format.

Our first plan was to add the collisions last, to the mixture alone. That needs a short solution of 128 equations in the field, which looked too dear. Changing the values *before* the projection is drawn leaves one equation.

**The cure** gives the mixture a public limit, and bounds `U` by a norm proof of its own. The forger is now refused, and on paper each step of the argument uses only earlier ones.
The author's cheating provers had missed this because each told one small lie, and none used a collision.

## Smaller findings

| Finding | Evidence | State |
|---|---|---|
| The prover's transform had too little room, where a limb of the key had its greatest width. | Measured, below | The widest limbs are now shorter, and the specification gives a chance of about 2^−75 for the worst update. We did not measure again. |
| `checked_sum` matched the rest of the uploads by ring index alone. | The ring rows of one upload and the rest of another, from one site, gave a checked sum at twice the squared limit. It takes a caller that mixes them up. | One total now holds both parts of each upload. |
| A clamped value fails the check of every band, and a wrap fails only its own. So nodes learn that some single site had a value beyond its bits, even if the sum fits. | The crate's own tests of sums show both. | It remains, and the specification says so. |
| A layout of many tiny pieces is dear to verify. | 65,536 values with alternating weights, and a proof of zeros, took 1 s and 110 MB on a busy machine. A layout could have eight times as many tiles. | A layout now has at most 256 bands, and the README says that a node must make it itself. |

### The room in the transform

An update that makes an honest proof fail tells on the site. We filled each row with a square wave of the full range, which puts most of its energy at one frequency. The key's sum at that frequency is about Gaussian, and exceeds `t` deviations with the chance `e^(−t²)`.
We doctored a random key until it had a given `t`, and compared the hash with one in short limbs. The table is for the first design, and has the worst of seven frequencies, with one key each.

| Values | `v` | Limb, and its greatest width | Right at `t` | Wrong at `t` | Share of keys |
|---|---|---|---|---|---|
| 1M | 12 | 20 of 24 | 30 | | |
| 20M | 16 | 23 of 23 | 5 | 6 | 2^−36 to 2^−52 |
| 20M | 19 | 18 of 20 | 15 | 20 | Below 2^−320 |
| 20M | 23 | 16 of 16 | 5 | 6 | 2^−36 to 2^−52 |
| 100M | 19 | 18 of 19 | 8 | 10 | 2^−92 to 2^−144 |

Each bit less in a limb should double `t`. We found no real context with such a key, and did not search for one. A coordinator that can vary the context could search, but it would also have to steer a whole row of the update.

## What held

These were run against the real verifier, in [`excesses.rs`](../crates/core/proofs/src/ring/tests/excesses.rs):

- Under a weight of 2^62, squares that are zero in 128 bits are refused.
- A value in a tile's padding, or in an empty tile, can have a true proof. No sum with it alone opens.

We recomputed the first design's five block sizes by the core-SVP formula, and got the same figures. That checks the arithmetic, and not the formula.

The rest is **on paper only:**

| Attack | Why it should fail |
|---|---|
| Fractions, or squares that wrap the field | The values are fixed before the projection is drawn, and its box keeps their squares below 2^251. The author's tests play these. |
| A negative share | The same circle does not arise, since the hash's binding uses neither the share nor the rest. |
| Two sites whose excesses cancel | Each proof bounds its own site. Values in the padding can cancel, but are never decoded. |
| False products that give the same next claim | The trace's entry `M^a_aa` is the only coefficient of `e_a³`. |
| Stray terms in the merged opening | Only the last vector's square and each vector's own form reach `ε^2D`. Spare entries are in no form, except those of `y`, which must be zeros. |
| A message that is not hashed | The reader hashes all that it reads, and all lengths follow from the statement. The batch's factors hash the whole proofs. |
| A sum that differs by a collision | Its norm is within the bound that sets the key's width. |
| An unblinded message, or a blinding used twice | Proving consumes the prover. The rows' blindings are as fresh as the masks' seeds, which is the caller's duty. |
| A length or a rejection that depends on the update | Lengths are public, and an honest projection is within the pad's margin whatever the values are. |
| A sum that upsets a node's arithmetic | Words are cut to their width first, and the digits hold the sum of the most rows that a layout can have. We took the transform's error bound from the code's comment. |

## What was not tried

- No lattice estimator was run, and no attack on the ring's structure was played.
- No timing was measured. The random offsets are only as wide as the values, so they blur those and do not hide them perfectly.
- We added no fuzzing to the crate's own, and ran one set of vector instructions.
- No caller exists yet. The context's freshness, the seeds of a second attempt and the fall back to 64-bit words need a review when one does.
