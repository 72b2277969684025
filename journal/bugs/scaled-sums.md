# One hostile site could have a scaled, wrong step saved

## How it showed

An independent review ran `wardround sim --any 41383` again, which [the list of bugs](first-bugs.md#a-boost-in-round-1-led-to-a-repaired-step) calls mended. It saved steps that were 77% to 94% wrong (K1).
Three more drawn worlds failed alike (G2). The test of the first mend had been moved to a packed model, where the fault does not show. The review also found that:

- a scaled last version left no mark in the log;
- uniform noise was saved in a strict round of a model with 10 or 100 values;
- two leaders could differ on whether to scale a sum.

## Cause

A strict round "repaired" a sum that was too large, by scaling it down to what the size reports allowed. That shrinks the honest sites' part as much as the hostile one's, so the step was the mean of nothing.
It was allowed once an inquest with tight bounds had named nobody. In round 1 those bounds are only the charter's limits, and a boost passes them.

## Fix

No sum is scaled any more, with or without noise. A sum is saved exactly, or not at all.

- After a failed inquest, a strict round saves a sum that is larger than the reports allow only if the tolerated colluders could have made it within their bounds, on the norm and on each element. They could have had that step by reporting the truth.
  The new audit line `understated` marks it, also for the last version. With noise there are no reports, so nothing of the kind is saved.
- Whether an inquest has failed is fixed when the cohort is formed, so all leaders agree. Inquests from before the first learned bound stop counting once there is one.
- Any other sum is garbage. If the inquest names nobody, the sites that were in every such sum sit out by halves.
- If the quorum and the retry rule leave no set to try, or no one site explains the sums, the study waits. `status` names the suspects.

We did not take two other proposals. Aborting every such sum lets a liar within its bound stall any study with under three spare sites (G2).
Saving whatever could pass an inquest, as a last resort, would save nine times the bound.

## Tests

- `cargo test --workspace --test inquest searches` has the exact save, the mark, the search and the wait.
- `a_boost_that_passes_an_inquest_before_any_bound_is_learned_is_never_saved`, in the same suite, is the case of world 41383 with a model that is not packed.
- `cargo test --workspace --test encoding strict_round` has the decoder, with uniform noise in small models.

World 41383 and the review's four other scenarios now pass, twice each, with errors below 6e-5 and two to five lost rounds.

## Cost

- A site that exceeds its bound and passes the inquests costs about five to ten rounds in each spell of strict mode, where it cost one. With noise, each of them spends privacy budget.
- With fewer than three spare sites, or several such culprits, the study waits for an operator.
- A liar within its bound now moves the model by all that it sent.
- Format 7 has the search's state, the line `understated` and the inquest's cause of the same name. A cluster in format 6 scales nothing either, but does not search.

## The independent attack

Random histories had one site spoil every sum, amid failing sites, restores and revocations. The culprit was always among the suspects that `status` named.
But [a search that needed a failing site](search-needs-failing-site.md) retried for ever and named no suspect, which is mended. The decoder was read, and no way was found to have a scaled sum saved. World 41383 passed.
The search also works in a study with noise, which now has a test: a site that added four deviations of noise cost six rounds, and no version counted it. One that adds less can [stay unseen](poison-in-noise.md).
