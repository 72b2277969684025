# One site of twelve reversed the step under the default clip

**How it showed** (KN2). The site sent its update times -30. The bound was 45 times the rest, so nobody was clipped, and the step had a cosine of -0.78 with the honest mean.

**The fix.** The size reports open before the sum. If they show an update of over `outlier_factor` times the rest, the round is repeated with that as the bound. The bound then stays tight for 16 versions after the last outlier. Without outliers it is as wide as before, so honest updates can grow without a repeat.

## The factor

[`bench/outlier_factor.py`](../../bench/outlier_factor.py) simulates the averaging, with a bound that is always tight. Each cell is the mean of three seeds. In the hostile rows, one site in twenty, and at least one, sends its update times -30.
In `class` and `task`, one site alone has a digit or labels for a task, and the score is on that. `sepsis` is the AUROC on real records, with one pass in each round, so a large site has a long update. Where sizes differ, the hostile sites are the third largest and the next.

| Case | Sites | 45 | 8 | **4** | Root of n | n / 3 |
|---|---|--:|--:|--:|--:|--:|
| class, 5 equal | honest | 0.913 | 0.913 | 0.913 | 0.913 | 0.913 |
| class, 12 equal | honest | 0.850 | 0.850 | 0.850 | 0.850 | 0.850 |
| task, 5 equal | honest | 0.936 | 0.936 | 0.936 | 0.936 | 0.934 |
| task, 5 unequal | honest | 0.965 | 0.965 | 0.965 | 0.965 | 0.965 |
| task, 12 equal | honest | 0.899 | 0.899 | 0.899 | 0.899 | 0.899 |
| task, 30 equal | honest | 0.563 | 0.563 | 0.563 | 0.563 | 0.563 |
| sepsis, 3 unequal | honest | 0.798 | 0.798 | 0.798 | 0.796 | 0.796 |
| sepsis, 5 unequal | honest | 0.796 | 0.796 | 0.796 | 0.794 | 0.793 |
| sepsis, 12 unequal | honest | 0.784 | 0.784 | 0.784 | 0.784 | 0.784 |
| sepsis, 100 unequal | honest | 0.667 | 0.667 | 0.667 | 0.667 | 0.667 |
| sepsis, one of 12 has 20 times the records | honest | 0.791 | 0.791 | 0.790 | 0.790 | 0.790 |
| sepsis, one of 4 has 100 times the records | honest | 0.801 | 0.798 | **0.781** | 0.747 | 0.747 |
| class, 5 equal | hostile | 0.334 | 0.216 | **0.194** | 0.841 | 0.871 |
| class, 12 equal | hostile | 0.209 | 0.442 | 0.800 | 0.798 | 0.800 |
| task, 5 equal | hostile | 0.560 | 0.192 | **0.106** | 0.901 | 0.907 |
| task, 5 unequal | hostile | 0.162 | 0.757 | 0.962 | 0.962 | 0.962 |
| task, 12 equal | hostile | 0.306 | 0.252 | 0.837 | 0.859 | 0.837 |
| task, 30 equal | hostile | 0.121 | 0.522 | 0.558 | 0.542 | 0.444 |
| sepsis, 3 unequal | hostile | 0.644 | 0.777 | 0.796 | 0.797 | 0.797 |
| sepsis, 5 equal | hostile | 0.317 | 0.320 | **0.363** | 0.686 | 0.712 |
| sepsis, 5 unequal | hostile | 0.529 | 0.758 | 0.789 | 0.792 | 0.793 |
| sepsis, 12 equal | hostile | 0.310 | 0.381 | 0.648 | 0.677 | 0.648 |
| sepsis, 12 unequal | hostile | 0.331 | 0.333 | 0.729 | 0.751 | 0.729 |
| sepsis, 100 unequal | hostile | 0.413 | 0.357 | **0.335** | 0.386 | 0.413 |

We chose 4. A factor of 8 does not protect twelve sites. A factor that grows with the sites gains honest hospitals nothing where they are many, and protects less there.
Where they are few it is near 2, and does stop the attack among five equals, which 4 does not. But it then clipped an honest site in up to 78% of the versions, and cost the largest giant 0.054. A default must first be right for honest alliances, so a small one of equals has to sign 2 itself.

The only hospital with a class or a task was never clipped at 4. The price falls on a giant that makes a whole pass, which `status` reports. Five heavy hostile sites of 100 ruined the model under every factor, since the rest is then the largest honest site's long update. That needs `clip_norm = "median"`.

## A smaller factor among few sites

The factor of 4 leaves five equal sites unprotected, so we asked again whether the default could be smaller among few. This time we also tried 3, which the product rounds to 2.83. Each cell has the score, and for honest sites the share of versions that clipped one. In a *capped* study, `max_samples` makes all weights equal.

| Case | Sites | **4** | 3 | 2 |
|---|---|--:|--:|--:|
| task, 5 equal | hostile | 0.106 | 0.829 | 0.907 |
| class, 5 equal | hostile | 0.194 | 0.735 | 0.871 |
| sepsis, 5 equal | hostile | 0.363 | 0.555 | 0.712 |
| task, 5 equal | honest | 0.936 (0%) | 0.934 (5%) | 0.934 (44%) |
| class, 5 equal | honest | 0.913 (0%) | 0.913 (0%) | 0.913 (0%) |
| sepsis, 5 equal | honest | 0.778 (0%) | 0.778 (0%) | 0.778 (0%) |
| sepsis, 3 unequal | honest | 0.798 (0%) | 0.798 (33%) | 0.796 (56%) |
| sepsis, 5 unequal | honest | 0.796 (18%) | 0.795 (44%) | 0.793 (78%) |
| sepsis, one of 4 has 100 times the records | honest | 0.781 (100%) | **0.763** (100%) | **0.747** (100%) |
| sepsis, one of 5 has 100 times the records | honest | 0.788 (100%) | **0.769** (100%) | **0.753** (100%) |
| the same, capped | honest | 0.702 (100%) | **0.678** (100%) | **0.656** (100%) |
| sepsis, 5 unequal, capped | honest | 0.777 (58%) | **0.770** (98%) | **0.761** (100%) |

- **A factor that depends on the number of sites** stops the attack at 2, and only weakens it at 3. It costs an honest alliance with a giant 0.035 or 0.019.
- **A factor of 2 only where the few weights are equal** looked free, since the uncapped rows that suffer have unequal weights. But equal weights do not mean equal records. A capped study loses 0.016 to 0.046 by it, and signing itself advises a cap for lopsided sites.

We built neither. The size reports of five sites with one long update are the same whether that site is hostile or only larger, and the root is the one who knows which to expect.

**The exact limit.** A class is half an octave wide, so the bound is 4 to 5.66 times the largest honest update. One site among `n` equals with like updates thus reverses the step unnoticed if `n - 1 < 5.66`, which is up to six sites. We had written five. With a factor of 2 it is up to three. `one_site_reverses_the_step_only_among_as_few_equal_sites_as_the_threat_model_says` shows both limits from both sides.

## What we got wrong

- We first tightened the bound again right after it had given way. A hostile site beside an honest outlier then had a round repeated in every version, and so did two honest giants that took turns. A bound that has given way now keeps its height until the rest has been lower for 12 versions, which keeps [the earlier limit](repeats-on-purpose.md) of six repeats in 60 versions.
- We thought of always using the highest rest of the last versions. Updates shrink quickly at first, so that would give an attacker a far larger factor just then. It was not built.
- A fixed bound refused to clip a site that was near the rest. Under a tight bound one site could have used that to stop a study, so only the number of clipped sites now counts there.

## What remains

A sum that was opened keeps its bound. So a site that has one lost, and only then grows, has the wide bound for that version, and the tight one for the next 16. A bound that is always tight would close that, but would repeat a round whenever honest updates grow fourfold.
The norm of very few values has a long tail. With eight heavy-tailed scalars, 3 of 8,000 honest updates were clipped, at the cost of one repeat.

**The tests** are the last five in [`encoder/clipping.rs`](../../crates/core/encoding/tests/encoder/clipping.rs), and `test_one_site_of_twelve_cannot_reverse_the_step` in [`test_accuracy.py`](../../python/tests/test_accuracy.py).
