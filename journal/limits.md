# Limits on one site's update

## The problem

An independent review trained a ResNet-50 with the guide's `max_abs_update = 1.0`. Batch normalization's `running_var` moved by 13.1, and the agent cut it to 1.
Of 106 running statistics, 40 had a saved step that was wrong by over 1%, and the worst by 87%. `doctor` advised a lower learning rate, and named no tensor.

Another review had one trainer claim a million samples, which was the default of `max_samples`. The sepsis model's AUROC fell from 0.839 to 0.503.

## An update beyond the limit

| Option | Result |
|---|---|
| Cut each value, as before | A wrong step is saved, and only the count of clipped sites hints at it. |
| Scale the whole update down to fit | The step is still not the mean, and one running statistic would shrink every weight's step. |
| **Withdraw** | The saved step is right for the sites that it counts. If every site exceeds the limit, no version is saved, and each site's log says what to set. |

A withdrawal is visible, and a crafted model can make it depend on one patient. That was already true of a NaN. To add nothing to it, both have the one cause
`out_of_range`, and the agent checks the limit right after training, where it checks for NaN. Left to the encoding, the withdrawal would come only once the cohort
had formed, and later for a later tensor. The price is one more pass over the update, and that an operator must ask a hospital which of the two it was.

A value up to 1.0001 times the limit is still encoded as the limit. A trainer that keeps to the limit can pass it by the rounding of `new - old`, and the error is a tenth of the promised one.

## Patterns

A TOML table has no order, so "the first match wins" was not available. The longest matching pattern wins, which lets a full name override a wildcard.
`*` is the only special character, because tensor names hold dots and brackets. A pattern that matches nothing is refused when the study is signed:
a misspelling would otherwise show only when every site withdraws, and would need a new signature.

## The warning about `max_samples`

One site carries most of a round if the cap exceeds the total of the other sites in a bare quorum. A study file does not say how large those are.

| Option | Result |
|---|---|
| Assume the worst, one sample each | Nearly every study gets the warning, so nobody reads it. |
| A required key for the typical count | One more key in every study file, used for nothing else. |
| **Assume 5,000, and say so** | The old default of a million warns for every quorum up to 200. A cap of 20,000 with a quorum of 8 does not. `--typical-samples` gives the true figure. |

The figure of 5,000 is a guess. Both commands print the share and the assumption even when they do not warn.
