# One gate for every sum that is opened

**The problem.** Independent tests of 0.4.0 got one site's update, at a cosine of 0.999 or more, from two sums on one model in nine ways:
[after a scoring round](bugs/restore-loses-clipping.md), [after its samples changed or beside idle sites](bugs/terms-differ.md), [across an upgrade](bugs/old-sums-unweighed.md), [under another blur](bugs/blur-changes.md), and [after a backup was restored](bugs/restarted-study-no-waiver.md).
The retry rule compared sets of sites. But a site's term also depends on its weight, its clipping, its blur and whether it moved. The clipping was kept alike only by copying a value ahead, in four places.

**The design.** For each opened sum the ledger keeps its weights, its cap, its clipping and its count of idle sites. `OpenedSums::admit` compares a new sum with that record at the entry that would open it, on every replica, and aborts the round if it must.
The scheduler, `status` and `audit verify` build the same `Rule` through `OpenedTerms::weigh`. The protocol (`docs/protocol.md` at `0ce5907`) has the rules.

## Which combinations are checked

A combination gives each sum a factor. "One term is nine times the others" is linear in the factors until some term changes its sign, so the worst case cancels as many sites as it can. With `m` sums we try each choice of `m - 1` groups of sites to cancel.
That is exact for the weights, and includes the old test of pairs. A test draws 600,000 other combinations of allowed sums, and finds none that is lopsided. Idle sites are judged at the same points, which we have not proved to be the worst for them.

| Option | Why not |
|---|---|
| Add each changed weight to the difference of two sums, as the report proposed | It misses other factors. If all weights grow by a tenth but one, cancelling the many leaves the one. It also misses three sums together |
| One projection, which gives each site's best cosine | It does not say which sites to set aside as idle. It would also forbid every retry after a sum that is only just balanced |
| Refuse whatever the search cannot finish | A large study would wait for the root after a few rejected models. Beyond the limit, long combinations are checked by their sets alone |

These options were weighed on paper, and not built.

## Decisions on the way

- **A retry by the same sites with as many idle ones is taken to have the same idle sites.** Otherwise a study with one idle site would wait for the root after every sum that is too coarse. [What that leaves open](bugs/idle-sites-swap.md) is seen only by the nodes. A step that is repeated after a restore gets no such trust, because every reader sees both sums.
  Our first form gave that trust to any two sets with equal counts. That would miss one site going idle as an idle one leaves.
- **The count of clipped sites is not compared.** Under one bound it changes only if a site's update has changed by a large factor, and [the sum with the outlier shows it anyway](bugs/large-update-shows.md). Comparing it would make a study wait for ever once a faulty trainer is mended.
- **The idle sites are known only after the seal.** So the seal checks what holds for any count. After a refusal the leader expects that count, and chooses other sites. If none will do, it keeps trying rounds while `status` shows the wait, since only a round can show that the site moves again.
- **The counts are logged only with a second sum on a model.** Every hospital reads the log, and counts for every round would let it work out who is idle.
- **The same sites do not repeat a step with their earlier weights.** That would avoid a waiver. But the invitation and the context are signed and have no room for it, and the mean would not have the weights that the sites declared.
- **Weights are stored as changes,** so a study whose sites keep their samples still has one record for all its steps.

## What it costs

[`histories`](../crates/core/ledger/tests/ledger/histories/mod.rs) plays histories of twelve rounds among sites of 100 to 3,000 samples. They are far rougher than any real study: each round has a restore with a chance of 1 in 6, a changed weight or idle site with 1 in 8 each, and a rejected model with 1 in 4.
The attacker projects each site's update on the opened sums, and counts a leak beyond what the rule's nine tenths allow. It leaves out two sites that swap idleness within a step, and an update that dwarfs the others.

The table gives the share of histories that waited for the root at least once with all their sites online. We played 3,000 under the rules of 0.4.0, with a leader that was patched to follow them, and 10,000 under the gate.

| Sites | For `--same-sites`, before | After | For a waiver with names, before | After |
|---|---|---|---|---|
| 3 | 82% | 54% | 4% | 67% |
| 5 | 79% | 42% | 1% | 79% |
| 12 | 33% | 19% | 0% | 39% |

Under the old rules, 1,442 of the 3,000 leaked. Under the gate, 62 of the 10,000 did at first, because [a waiver covered a step too many](bugs/waiver-outlasts-its-steps.md). Seven were left after that fix.
The test had not counted a waiver for the very next step if that model had only been scored. With that mended, one of the 10,000 leaked, because [a return to a lost sum was taken for a retry](bugs/return-taken-for-a-retry.md). Since that fix, none of them leaks.

The new waits are those after a changed weight, a new key or an idle site, and before repeating a step that clips. In the histories without any of those, going back needs `--same-sites` as before.
Going back to before an upgrade now needs a waiver with names. A lost sum at the upgrade needs none.

## Which waits are needless

We sorted the first wait for a waiver with names in each of the 10,000 histories by the cause that `status` gave. The root then signs, and the attacker goes on. Each cell has how many histories waited, and in how many of those a named site was later isolated.

| Cause | 3 sites | 5 sites | 12 sites | Why it stays |
|---|---|---|---|---|
| Going back over a step that clipped some sites | 1,351 and 451 | 916 and 699 | 428 and 341 | Nobody can tell whether the rate has changed, since `task.step` has. A changed rate gives the clipped sites' part |
| A changed weight | 743 and 743 | 743 and 669 | 358 and 324 | The earlier weights would give another mean than the sites have declared |
| An idle site | 84 and 38 | 989 and 805 | 524 and 445 | The nodes cannot tell whether the same site is idle. [A secret word](bugs/idle-sites-swap.md) could show that, and has not been built |

So 4,515 of the 6,136 histories that waited did show a site once they were allowed to. The sites in these histories never change their rate, which makes many waits in the first row needless in fact. But the nodes would see the same if the rate had changed by a hundredth.

So these histories wait about as often as before: 65%, 80% and 39% of the 10,000 ask for a waiver with names. We removed three waits that they hardly have: after [a step of zeros](bugs/step-of-zeros.md), after [a scoring round](bugs/scoring-round-binds-training.md) that is extended, and under [a norm that clips nobody or everybody](bugs/other-training-shows-the-clipped.md).
Going back past the upgrade still waits, because 0.4.0 never counted idle sites.

## After the last fix

[A site that a waiver has shown now hides nobody](bugs/waiver-uncovers-two-others.md). We played the same 1,000 histories of each size before and after that change, and counted those that waited with all their sites online.

| Sites | For `--same-sites`, before | After | For a waiver with names, before | After |
|---|---|---|---|---|
| 3 | 593 | 593 | 658 | 658 |
| 5 | 412 | 412 | 813 | 813 |
| 12 | 195 | 195 | 396 | 404 |

The table does not count how many more sites the waivers named, and no site in these histories is cut short or gets a new key.
