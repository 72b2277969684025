# Proving every upload

## The problem

Sites prove their bounds only in an inquest, after a sum is open. So a patched agent gets wrong steps saved: with [a hidden boost](bugs/hidden-boost.md) of up to 100 times its bound, or with [poison in its noise](bugs/poison-in-noise.md).
A design review proposed commitments to rows with an exact norm proof, and a second review attacked that design. The `proofs` crate builds it, and [its page](../spec/proofs.md) is the specification.
Models wrote the design, both reviews and the code, and no cryptographer has looked at any of them. [Another entry](proof-speed.md) is about its speed.

## What the reviews had ruled out

| Option | Why it lost |
|---|---|
| A sampled norm, as in the inquest, with hashed challenges | Twice the bound passes after about 88,000 tries. |
| The inquest's proofs before the seal | They leave 1.6 to 2 times the bound, every upload must be stored, and receipts are no longer final. |
| A cap on each value, so that no sum wraps | Clamping to a cap showed a lying coordinator all of a site's signs. |
| An OR proof for the size report | At 1,000 values a node took 14 ms, against 1.4 ms with a direct proof and smaller parameters. |

## What we decided while building it

**The transcript is the codec.** A proof is written and read item by item, and each item is hashed as it passes. The statement fixes every length. So no message can be left out of a challenge, there is one encoding, and a node knows a proof's size before it arrives.
The box of the projection is a whole number of bytes, so decoding is also its range check.

**One call commits and proves, apart from the words.** We thought of handing out each row's commitment with its masked words. That saves one reading of the integers, but it would tie the pace of the chunks to the prover, and give the agent a state machine to get wrong.
Now the words stream by themselves, and the commitments and the proof follow.

**A prover verifies its own proof.** That costs 0.1 s at 20M values, and nearly half of the 6 ms at 2,000. But a false proof is evidence, so without it a fault in the kernel, or a source that changed between two readings, would convict an honest site.

**Verifying takes no randomness.** The review's batch used private factors. We hash them from the whole batch, so a ledger and an auditor always agree. The sum check keeps private factors, because hashing them would take another pass over the sum.

**A checked sum remembers each row's hash.** A large sum is read once to check it and again to use it. Without the hashes, a bit that flipped between the two would be saved.

**Without caps, a site must refuse blame on a narrow row.** It answers from its masked words and its seeds, which works only if its values fit the words. Whether it could answer would tell a liar that, so it goes by its public bound instead.

**Rows that cannot wrap are searched first.** Otherwise a cheat could wrap an earlier row too, and get a repeat where it should get an inquest.

**The noise's proof is bound to no round.** It hashes the statement and the noise's commitments, and the update's proof hashes those again with the round and the site. So noise can be drawn a round early. A site that copies another's pledge cannot open it, and is blamed.

## What we guessed wrong

**One stage of the rotation is not enough.** To keep the number of values, the last block overlaps the one before it. With 2,047 values, poison then reached 4.9 deviations in one value, against about 3.6 for honest noise, because it stayed in one block.
A long vector would fare worse. We left the test's limit of 4.5 as it was, and added a second stage.

**A shuffle of single values is far too slow.** Rotating 20M values took 104 CPU-seconds on a busy virtual machine, of which 98% was the shuffle. Long vectors are now shuffled in pieces of up to 256 values, and it takes 0.9 s.

## What the tests show

We dropped each of the verifier's eight equations in turn. Each time, at least one attack in the tests got through, and its test failed. For squares that wrap the field, the tests have a second prover in plain field arithmetic.

## Poison in the sepsis studies

We replayed the two studies of `examples/sepsis/private_poison.py` in floats, with this crate's rotation and the bounds that it proves, but without masks or proofs. Each poisoner pledges the longest noise that passes, all aimed the same way, and drops out when the rotation turns against it.
Each figure is one run's AUROC. A clean run has 0.823 with the patient as the unit, and 0.812 with the hospital. Today one patched agent takes the first to 0.519.

| Poison | Patient, 1 beside 100 sites | Patient, 15 | Hospital, 1 beside 400 | Hospital, 15 |
|---|---|---|---|---|
| In the noise, with no rotation | 0.819 | 0.258 | 0.810 | 0.740 |
| In the noise | 0.823 | 0.803 | 0.812 | 0.808 |
| In the update, within its bound | 0.819 | **0.259** | 0.811 | 0.805 |
| In both | 0.819 | **0.322** | 0.811 | 0.795 |

So poison in the noise now costs at most 0.02. But with the patient as the unit, 15 colluders still ruin the model with updates that are within their bound, which is [poison of an ordinary size](bugs/ordinary-poison.md). No proof of a norm can stop that.
