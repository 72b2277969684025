# Attacking the hidden side, aggregators, shown sites and blurring

A reviewer who wrote none of these tried to break them before release 0.4.0. "By reading" means that nothing was run for that point.

## What broke

| Finding | How it was shown | Now |
|---|---|---|
| A repeated step that lacked two shown sites and one other gave that one's loss | Eight real sites and `study restore`. Two audit lines gave 1.6714285714285717 for a true 1.6714285714285715 | Fixed |
| An aggregator's refusal ended an upload for good | A real agent and a scripted aggregator | Fixed |
| A site kept a receipt that an aggregator had signed for an upload that it dropped | The same | Fixed |
| An aggregator that denied a true receipt stopped the site, with evidence of a fork | The same | Fixed |
| An aggregator can hide every round from its sites. One that also lies about the list of nodes gets round the three fixes above | The same, and by reading | [Open](bugs/aggregator-holds-its-sites.md) |
| A scoring round and the next study's first round give the loss of a site that is in only one | Five real sites | [Open](bugs/figures-of-one-model.md) |
| A contested tensor names an honest site whose records differ | Six real sites. Only one added 1 to 32 counts, and the audit log then named it as `few_values` | Documented |

**Shown sites.** The manual said that only the nodes could subtract. After going back, both sums are saved, so every reader could.
The retry rule now holds twice: for the whole sets, and for the sets without the shown sites. Treating shown sites as exempt would have been simpler, but they consent to their figures and not to their updates.
The second rule ignores weights, and also forbids repeating a saved pooled set, which would show changed records. A small study therefore waits for a waiver more often. The audit verifier applies the same rule.

**An aggregator's verdict.** The replicas checked all that an aggregator passed on, but nothing checked what it told the sites, and it has the cluster key. A site now follows an aggregator's receipt or refusal with an offer to a replica.
That costs one small request for each such upload, after its acceptance, so no round waits for it.

**A contested tensor** cannot name the site without showing that its tensor has few or whole values. A study without named sums shows the same bit by the same withdrawal, so we only say so in the manual.
A lying coordinator can contest any tensor, which is [a known leak](bugs/telling-withdrawal.md) in a cheaper form.

## What held, by reading

| The attack | What stops it |
|---|---|
| Learning the side from the answer to a plain, short or unreadable release | Each gets the same answer on both sides |
| Spoiling one side with a release that is too long to be logged, or whose first bad share convicts nobody | Such an entry has no limit on its length, and each dealt share can be traced |
| Making one side's sum wrap, which would name nobody | Noised words hold the proven bounds of all sites |
| Opening both sides, or framing a holder with the other key | A holder confirms one seal, and signs that seal's point in its release |
| An aggregator passes on an upload with a false signature, so that the holders refuse the seal | The replica verifies it with the proof |
| An aggregator spoils the size reports, or a row that may have wrapped, to escape its bar | Both come with an inquiry, and the aggregators are asked first |
| An aggregator's claim is lost when its batch joins a larger one | The larger one inherits it |
| Contesting a tensor at one site only, so that the mean is that site's | The context holds the invitation's digest |
| Averaging a tensor's blur away over attempts | Its factors depend only on the site's key, the first model and the step |

An aggregator knows the side, and can tell a site. The threat model now says so.
Going back to an earlier version counts as a step, so the same model is then blurred with new factors. That gives no more than one further version does.

We compared the ledger before and after the split of `Study`: its rounds, the operator's acts, backups and the import from an earlier release. No field or check is lost.
A node's watch over changed files keeps the same files as the full list, given that the list of versions only grows.

## Changed tests

Three tests in the alliance suite build an aggregator's report by hand. It lacked two new fields, so one failed and two hung. It now also claims a majority without lag and no late link, and their assertions are the same. The scripted nodes of the agent's tests can now lie.

**A second reader** found the three as strict. Only the forged report has changed, and it claims the best that the new fields allow.
