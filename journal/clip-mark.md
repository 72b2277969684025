# Clipping a retry alike, whatever a forger reports

## The problem

Two sums over the same sites and the same model may both be opened, because they are the same. That fails if one site is clipped in one of them and not in the other: their difference is then its update.
The coordinator learned whether a sum had clipped anybody from the size histograms, and one site can forge those. [An independent review](attacking-the-encoding.md) got the largest site's packed tensor that way, with a cosine of 1.000000 against 0.63 from one sum.

The review found two attacks. Writing them as tests gave two more, and all four failed before the mend (`cargo test --workspace --test encoding colluders::`):

| The forger | Then |
|---|---|
| Tightens a tensor's bound, and hides that the largest site overflows it | That sum is lost. The retry shows the overflow, and widens the bound. |
| Hides an outlier's report | That sum is lost. The forger becomes an outlier itself, and two are enough to widen the bound. |
| Reports that most sites exceed a bound that was being held | The bound gives way. The inquest convicts the forger, but too late. |
| Tightens a tensor's bound after a restore, and hides the overflow | The version that is made again cuts a site that the first run did not. |

## The options

Only the last was built. The others fail by argument, or on a test that exists.

| Option | Verdict |
|---|---|
| An inquest whenever a tensor's bound falls, as the review proposed | It stops the first and the last attack only, and only after the bound has been used. A bound falls in most versions of a study that converges, so every site would make proofs all the time. |
| Every opened sum fixes the bounds | The simplest rule, and it stops all four. But then any lost sum, such as one that a crash cost, could have an honest site cut in the retry, if that invites the only owner of a head. A fault may cost time, and never accuracy. `after_a_lost_sum_that_clipped_nobody_the_bounds_still_give_way` keeps that case. |
| A site that overflows sends garbage in place of a cut tensor | It would fail the inquest, although it is honest. |
| **A site that was clipped adds secret random bits to its histogram row, and a sum with such bits fixes the bounds** | Chosen. A forger can cancel a report, since it can guess it, and cannot cancel 1,536 bits that it does not know. |

We call those bits the *clip mark*. They lie in the high halves of words whose low halves alone are read and proved, so uploads are no longer, and the inquest is unchanged. They show only that somebody was clipped, which true histograms show anyway.
A false mark cannot be traced to its sender. So a mark must never repeat or abort a round, and only holds the bounds.

## A rule that went

A fixed bound used to give way to most sites, on the grounds that they no longer sent the updates that had been opened. One forger can be most sites, so it now gives way to nobody.
The price is paid when a sum clipped somebody, was lost, and all updates then grow more than 45 times on the same model, as after an amended learning rate. That one version is clipped, and the audit log says so.

## What remains

After a restore, the later versions are clipped as before only while the medians of the two runs are alike, and a forger can move a median. We thought of comparing the norms of the saved steps, which reports cannot forge.
But a hostile trainer can lengthen a step with values that change no gradient. Always imposing the old bounds would close it, and would let a run that collapsed clip every version of its replacement. The root signs each restore, so we left it, and the threat model states it.
