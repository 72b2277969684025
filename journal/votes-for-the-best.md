# The sites vote on the best version

**The problem.** The best version was chosen by pooled figures, which gave three open bugs. [The figures came from different sites](bugs/best-of-other-sites.md), [some were hidden](bugs/best-is-hidden.md), and [one site could set them at will](bugs/false-figure-picks-the-best.md).
`panel.rs` spent 300 lines on guessing how two sets of sites compare. Each bug's page argued that no fix exists, but showed only that no rule on pooled figures can be right.

## The trial

A first trial on a loss favoured plain votes. But sepsis is rare, and a small hospital's AUROC rests on a few cases or none. So [`bench/best_version.py`](../bench/best_version.py) also draws each site's records, and scores the same ones in every round.
Sites drop out in teams of three, and one without a case abstains. Each row has 600 studies of 40 rounds with a patience of 5.

A cell is the mean by which the chosen version falls short of the true best, in thousandths. Its three numbers are for honest sites, for one liar who promotes every version, and for one who rejects every version.

| World | As logged | Pooled twice | Votes | By cases | Graded | Two sizes (chosen) |
|---|--:|--:|--:|--:|--:|--:|
| Loss, 5 sites | 0.0 / 50 / 323 | 0.0 / 50 / 323 | 2.1 / 4 / 2 | 2.1 / 4 / 2 | 2.1 / 4 / 2 | 2.1 / 4 / 2 |
| Loss, 12, dropouts | 38.6 / 47 / 166 | 0.8 / 46 / 138 | 2.2 / 3 / 2 | 2.2 / 3 / 2 | 2.2 / 3 / 2 | 2.2 / 3 / 2 |
| Loss, 300, dropouts | 5.3 / 45 / 140 | 0.0 / 44 / 138 | 0.4 / 0 / 0 | 0.4 / 0 / 0 | 0.4 / 0 / 0 | 0.4 / 0 / 0 |
| 5 sites, 2 cases each | 16.3 / 52 / 174 | 16.3 / 52 / 174 | 29.1 / 19 / 66 | 20.9 / 39 / 109 | 19.9 / 34 / 58 | 23.7 / 21 / 65 |
| 5 sites, 6 cases | 4.3 / 52 / 174 | 4.3 / 52 / 174 | 10.1 / 10 / 30 | 6.5 / 19 / 38 | 6.1 / 18 / 25 | 7.2 / 13 / 29 |
| 5 sites, 30 cases | 1.2 / 52 / 174 | 1.2 / 52 / 174 | 3.1 / 7 / 5 | 3.0 / 8 / 5 | 2.4 / 7 / 5 | 2.3 / 6 / 6 |
| 12, 2 cases, dropouts | 26.0 / 49 / 85 | 6.5 / 49 / 76 | 8.0 / 10 / 14 | 8.7 / 27 / 18 | 6.2 / 21 / 11 | 7.4 / 14 / 13 |
| 12, 6 cases, dropouts | 15.1 / 50 / 74 | 3.2 / 49 / 66 | 4.5 / 6 / 5 | 5.1 / 12 / 4 | 3.6 / 9 / 4 | 3.3 / 7 / 4 |
| 12, 30 cases, dropouts | 6.9 / 50 / 69 | 1.7 / 49 / 65 | 3.2 / 4 / 2 | 3.8 / 6 / 3 | 2.8 / 4 / 2 | 2.7 / 4 / 2 |
| 60, half a case, dropouts | 14.8 / 50 / 71 | 4.3 / 50 / 64 | 6.1 / 7 / 6 | 6.6 / 23 / 9 | 5.0 / 13 / 6 | 5.5 / 9 / 6 |

| Rule | What it does |
|---|---|
| As logged | It compares each round's pooled figure as it is, as release 0.4.0 did. The baselines of 0.5.0 are not in this table. They helped with dropouts, and not against a liar. |
| Pooled twice | The round's sites score both versions, and the two pooled figures are compared. |
| Votes | Each site has one vote. |
| By cases | A vote weighs the root of the site's cases, up to 25 cases. |
| Graded | A vote is the site's gain times its cases, over 0.2, and at most 1. |
| Two sizes | It is a full vote if that product reaches 0.2, and otherwise half a vote. |

**Plain votes are worse than pooling among honest sites,** by up to 2.6 times for an AUROC, because a site with one case counts as much as one with twenty. But one liar makes pooling three to a hundred times worse, and two pooled figures of one model show an absent site's own.
Weighing by cases or by gain wins back half or more of that loss in most worlds. It also shrinks the honest votes beside a liar's full one, so that a liar who promotes every version does two or three times the harm.

Two sizes keep most of that gain and little of that harm, and give a guarantee that is easy to state: no site outweighs two others. With five sites and about ten cases in all, the choice is still 0.007 of AUROC worse than pooling, and a liar who rejects everything costs 0.065. Few voters are left there.

The threshold of 0.2 was the first that we tried, and these are synthetic worlds. No other metric has half votes, since we measured none that gains from them. A smaller trial also weighed votes by records, by their root and by capped records. Those helped with five sites and were worse than plain votes with twelve.

**A wrong guess.** The first trial had only the liar who rejects, under which graded votes looked best everywhere. The one who promotes is worse for them: each small step down is outvoted, and the next is then measured from there.

## The ballot

A ballot is two integers in the upload's last part: the lead, from -2 to 2, and 2 or -2 for whether the site votes. The existing proof of a part's norm holds their squares to 8, so neither can be beyond 2, and no new proof was needed.
The row is committed to like any other, so an inquest names a site that masks something else. The encoding only leaves room for it. A site that may not vote has the limit 0.

| Option | Why not |
|---|---|
| A word among the metrics | No proof covers those. |
| More classes in the size report | It would show each vote together with the size of the update, and opens in rounds that are then repeated. |
| Counts for, against and equal | The node would learn more than the lead. |
| The number of voters as 0 or 1 | The proof of a norm allows -1 too, with which a liar could cancel another voter. |

It costs one more proof of a norm, with 32 bytes for each column of the upload. That is about 260 kB beside 20 million parameters, and only in a study with `[best]`.

The log has only the result, and fewer than three voters decide nothing. The node that unmasks still sees a unanimous tally, as it sees every small count. Hiding that would need noise or a comparison under encryption, and we built neither.

## A site that lacks the best version's figure

It gives its trainer a scoring task for that version. Abstaining would be cheaper, but a study that invites few of many sites could then never replace its best.
The figures are kept in memory only. A file would save one scoring after a restart, but a restart is just when the records or the code may have changed. Other settings, or another number of records, also discard them. Records that are replaced by as many others go unnoticed.

A site's own AUROC comes from its scores and not from the bins that it sends, since early scores can all lie in one bin.

## What was lost

Two versions that both lost are not ranked. If a study goes back to a time whose best version is deleted, it names none until the next vote. `audit verify` can check the patience and the rival, but not the tally.
