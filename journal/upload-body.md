# The body of a proven upload

**The problem.** An upload used to be one vector of 32-bit words. It is now rows of different widths, two rows that nothing commits to, the commitments and a proof. Sites, nodes, the ledger, the auditor and two simulators
must all agree on where each lies. [The protocol](../spec/protocol.md#the-words) gives the result.

## Decisions

| Question | Options | The choice, and why |
|---|---|---|
| Who knows the layout? | Each party works it out, or one type has it. | `UploadFormat` has it, and also adds and masks ranges of rows. Nobody else computes an offset. |
| What does a site sign? | One root over words and commitments, as the proofs' specification had it, or two statements. | Two. The words can then leave before the proof exists, and offers, seals and receipts did not change. |
| What does the trailer's statement name? | Only hashes, or also the ring index and the pledge. | Also those two. A signed trailer is then all the evidence of a false proof, with no context or cohort. A node rebuilds the statement from its log, so a site that signs another place has merely sent a bad signature. |
| What about spare bits at the end of a row? | Refuse them, as `Words::from_bytes` does, or ignore them. | Ignore them. They are under the signed hash, so nobody else can change them, and intake needs no second pass over the words and no further refusal. |
| How is one row shown? | A Merkle tree over rows, or a slice of the plain BLAKE3 hash. | A slice, by the `bao` crate. Nodes hash each upload once. The site pays for the tree, and only in an inquest. A slice does not always authenticate the total length in its header, so `Slice::open` takes only a hash and a range. |
| Where do blindings come from? | A second derivation beside the masks, or one set of seeds. | `Masks` holds each seed once, and gives both the words' masks and the proofs' `Seeds`. A node's `Opened` is the same type for each counted site, so the two cannot drift apart. |

A first plan had the optimizer's kind in the context, and let the opened masks be serialized. Neither was needed: the charter fixes the optimizer, and each replica rebuilds the masks from its own ledger.

The crate `secagg` lost its encoding, its inquest and its own cipher loop, and with them the Bulletproofs library.

## What the tests found

- **The fuzzer grew the evidence in a `BlameDealers` decision until its audit line stopped the node.** That command was exempt from the limit on lines. An honest leader's evidence has at most 128 shares, so only a faulty one could have done it. The limit now holds for each dealer's evidence.
- **No fault in the protocol.** In the deterministic simulation, seeds 0 to 499 and the 77 seeds with noise below 2,000 kept every promise on the first run. So did the 400 fresh seeds from 7,100,000.
- **Cheats in storms.** 300 seeds of `cheat-in-a-storm` kept every promise. They convicted 57 cheats for a false proof, 116 for a false answer and 56 for a false edge, and lost 248 rounds in 230 seeds.
  In 53 seeds the study then needed the root's waiver. These cohorts have 5 to 9 sites, so leaving the cheat out of an opened sum often isolates it.
- **The first 60 of those seeds had 5 failures, all in the simulation.** Its checker of verdicts did not know the refusal `convicted`, and its storm revoked as many sites as the study could spare without counting the cheat. Both were corrected, and the same seeds pass.
- **One of 200 further seeds, 7,200,061, failed the new check that a false proof convicts.** The operator had revoked the cheat while its proof was being verified, and the ledger does not convict a key that is already shut out. The check now exempts a cheat that was revoked before the refusal, and no other.

The simulated models have 64 bits for each value, so no seed reaches a wrapped sum. The ledger's and the inquest's own suites do.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `secagg/tests/encoding` and `secagg/src/inquest/tests` | The suites of the crates `encoding` and `proofs`, and `dst/tests/inquest` | The code that they tested has gone. |
| The privacy tests of `secagg`, on 2,004 words of 32 bits | The same tests, on rows of 17, 32 and 64 bits | They check each row and each width, and that no two rows share a mask. The size report has 128 words where the histograms had 1,003, so the test of its bits is coarser. |
| None | `tests/commitments.rs` in `secagg` | With all that the passes open, neither a counted nor a late site's commitments confirm its class or a row of zeros. Each has a control in which the attack works. |
| `a_vector_may_be_masked_in_pieces_cut_anywhere` | `masks_cover_every_row_and_ranges_of_rows_…` in `protocol` | Masks now apply to whole rows. |
| `the_first_pass_leaves_each_sites_histograms_…` | `a_sites_opened_masks_leave_its_upload_under_…` | An inquest now needs each site's opened masks for any row. |
| The script `garbage` | `spike`, with `boost`, `false-edge`, `false-report`, `false-proof` and `cheat-in-a-storm` | The new promise `Cheats` also limits the spoiled rounds. The planted bugs `proof-not-verified` and `sum-not-checked` break it. |
| The script `wiped-debtor`, in a spot check, with the site excused | The same in an inquest into a boost, with the site suspended | There are no spot checks. The study still needs the wiped site, and must finish. |
| The simulation's privacy check allowed no disclosure. | It allows one only of an edge with the cheat of `false-edge`. | That is how such a cheat is convicted. |
| The simulation damaged an upload's first piece. | It damages the first or the second, which is mostly the trailer. | A trailer must be refused too. |
| `binding` recorded a study with packings, and forced inquests by spot checks. | It records one with noise, and flips a bit of a sum. | Every plan now has its tensors. A question's `opened` and the list `unanswered` are listed as harmless, and the forms of a statement that no recording has are covered by its digest. |
