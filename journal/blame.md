# Blame for a spoiled sum

## The problem

With [proven uploads](proven-uploads.md), a sum that does not open its commitments is never saved. Somebody must still be named, or one site could spoil every round.
[The old inquest](inquest.md) had to measure norms as well, and its slack needed strict rounds, spot checks, a search, spoiled versions and four causes with their own deadlines and excuses.
The new one asks only whether one row holds what was committed, which is exact. [The specification](../spec/proofs.md#blame) has the result. Models wrote all of it, and no cryptographer has reviewed it.

## What we chose

**One signature covers all of a site's edges.** The old answer signed each edge, so that one could be shown to its other end. The points hide their masks, so the whole list can be shown instead.
Every replica can then check a logged finding with one signature. Otherwise a bit that flipped in one point would raise a dispute that the honest neighbour must refuse, and both would be suspended.

**The ledger keeps the signed lists, and the verdict follows from them.** The `proofs` crate had a record of its own, of 201 lines. The ledger needed the signatures anyway, so we deleted it.
The cost is 68 bytes for each end of each edge while an inquest is open, or 2 MB for 300 sites with 100 neighbours.

**A difference is disputed once it is the oldest of both its ends.** We first thought of pairing free sites greedily. That pairing can change when another dispute ends, and a faulty site could then have two seeds in flight.
The order of discovery never changes, so nothing need be stored. A difference that waits its turn counts as a strike.

**Both ends owe a disclosure.** Before, only the later one did. A cheat that answered first was then left with a strike if its honest neighbour vanished in between.

**Convictions are verified as the entry is applied.** That stops the state machine for one verification, which the crate's figures put at 0.1 s for 20M values and up to 3 s for 1.3B. It happens about once for each conviction.
A vote among the replicas would not stop it, but needs a new stage and its timers. A finding that does not hold changes nothing, and the site sends again.

**The leader alone computes the opened masks, twice.** Every replica could do so only if the opened seeds went into the log, where they would outlive the round in snapshots.
A site checks the value against its own seeds, and signs only its edges if it is wrong. So a leader that errs twice alike can have a site suspended, and never convicted.

**An answer carries all the upload's commitments.** A slice of their tree would be shorter, but needs a second path and a second kind of case. They are under 1.3 MB at 1.3B values.

**Evidence is in the audit line, in hexadecimal.** The limit of 16 MiB for a line leaves just under 8 MiB. A file beside the log would lift that, but an export would no longer verify by itself.
A longer false proof is still refused and costs no round. It only convicts nobody.

## Silence

An honest site that lost its state looks just like a cheat that keeps silent. [We used to conclude](bugs/suspect-without-state.md) that it must wait for an operator, since a returning cheat could get a wrong step saved. Now it can only spoil a round.

| Rule | Why |
|---|---|
| A debt lapses after 16 versions, doubling for each site each time | A silent cheat spoiled the rounds on versions 1, 17 and 49 in our test. One count for all sites would let sites that vanish lengthen an honest site's wait. |
| The time counts from the suspension | We first counted from the inquest. A cheat with a longer term could then sign a false edge late, and have its honest neighbour excused at once, with the dispute. |
| A study that needs a debtor invites it, unless it owes two inquests | Versions cannot pass in a study that stands still. A cheat so costs two rounds, and then the study waits. |
| A suspended site is asked again in each round | A reply that a node damaged or lost would otherwise be given again only after a reboot. |

We kept strikes. A cheat that knows which neighbour will never return can hide in that edge, and strikes are the only thing that tells on it.

## Measurements

`crowds.rs` has 15 hostile sites among 400, with a model of 100 values. In each round 2% of the counted honest sites vanish for up to two rounds. These are single runs, and we did not run its other two cases.

| The hostile sites | Rounds lost | Convicted |
|---|---|---|
| Send garbage together. A round invites only 300 of the 400. | 2 | All 15, and no honest site |
| Take turns, and hide in an edge with a neighbour that has vanished | 21 | All 15, and no honest site |

The new tests passed at once, so we removed seven rules to see them fail: the second verification, the signature on logged edges, one dispute at a time, asking again, the doubling, the match with the upload's hashes, and the site's comparison before it discloses. Seven tests failed, one for each.

## What it cannot do

"Convicted or suspended within two lost rounds" holds for a lone sender. Four colluders who relay the error lose one member in each round, and the sender is the last, so they cost four rounds.
In a small study every site neighbours the one that vanished, so strikes single out nobody.

## Changed tests

All are in `testing/dst/tests/inquest` unless a suite is named.

| Old test | Its replacement | Why |
|---|---|---|
| In `cheats.rs`, the tests of noise, corrupted words, boosts, false histograms and pooled bounds | `words_that_differ_from_their_commitments_…`, `garbage_in_narrow_words_…`, `cheats_who_spoil_one_round_together_…`, `colluders_who_relay_…` and `colluders_in_a_study_with_noise_…` | Bounds are proven at intake, so all of these are now words that differ from their commitments. The least error tested is one step. The suite has no test of a corrupted word in round 1. |
| `searches.rs`, `spoiled.rs`, `standing.rs` and the tests of spot checks and understated sums | The same tests, and the standings in `silence.rs` | Nothing passes an inquest any more, and no saved version is examined. |
| `excuses.rs`: nobody is excused from an inquest into sabotage | `silence.rs` | **This promise is weaker on purpose.** A debt lapses, and a study that needs a debtor takes it back once. |
| `silence.rs`: a silent cheat holds a small study until the root's waiver, after one lost round | `with_one_site_to_spare_the_root_must_…` | The study now tries the debtor once more, so silence costs two rounds there. |
| `a_site_that_lost_its_disk_needs_an_operator`, and the expected failure `suspect-without-state` | `a_site_that_lost_its_state_is_invited_again_…`, `a_study_that_needs_every_site_…` | The bug is fixed. |
| The expected failures `hidden-boost`, `poison-in-noise`, `size-classes`, and `lying-replica` by false projections | The tests that those bugs' entries name. Projections have gone. | They were played through the old inquest. |
| The tests of false residues and second challenges, here and in the site machine's `hostile/inquest.rs` | `a_site_answers_about_one_row_…`, `…_told_false_opened_masks_…`, `…_a_row_that_could_have_wrapped` and `a_site_whose_own_words_are_wrong_…` | The row and the opened masks replace the challenge and the residue. A site that lost its upload now signs its edges. |
| The `proofs` crate's tests of verdicts | `cheats.rs` and `silence.rs` | The verdict has moved to the ledger. The crate still tests which answers and edges are false. |
| The auditor's tests of suspension and of marks on spoiled versions | `audit/tests/verify/inquests.rs` and `migrated.rs` | They follow the rules above. Old `spoiled` lines are judged by the frozen rules. |
