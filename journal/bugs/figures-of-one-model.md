# Two evaluations of nearly the same model can show one hospital's figures

**This bug is open** for a model that was changed slightly, or is evaluated in another cluster, or in one that was restored from a backup older than the first evaluation (YC1). It is fixed for the same values in one cluster. It needs no lie, only a reader of both figures.

**How it showed.** [A review](../attacking-sides-and-aggregators.md) had five real sites score a study's last version. A second study started from that version without one of them, and its first round evaluated the same model.
Each audit line has the pooled loss and the number of records. Their difference gave the missing site's loss to six digits.

**The cause.** The retry rule covers the sums on one model within one step of one study. The rule on two studies from one model passes over scoring rounds, and over studies that train nothing. A site's counts are blurred alike in every round, so the blur cancels.
From reading the code, two rounds of a study with `train = false` have the same leak if a site drops out between them. Scoring rounds bring it to the ordinary case of one study that follows another.

| A cure | Why it is not built |
|---|---|
| Let a scoring round count for the rule on two studies | No study could start from a scored last version |
| Log no figures of a model that another study has scored | No saved model could be validated |
| A site reports on each model in only one study | It also covers two clusters, but no saved model could be scored again |

**The fix** (K27) keeps the retry rule for figures by the model's hash, across studies. [The ledger](../../crates/core/ledger/src/studies/figures_apart.rs) hides a figure if an earlier round on that model had one of the same name, and their sites differ in one or two. No round waits for it.
A site whose own figures are shown does not count, and `accepted_risks = ["same_model"]` lifts the rule between studies.

The record of opened sums already has each round's sites. So the ledger gains only a note of which figures each version has shown, and how many counted sites each lacked. Without it, one dropout in a study with `train = false` would hide every later round too.

A first form compared only the counted sites. An independent test of the clients (Z3) had one of twelve counted sites report a loss of NaN once, and got that site's loss exactly. Nobody knows which sites were silent, so the rule now takes the fewest sites in which the two figures can differ. Two rounds with the same sites and as many silent ones count as the same.

An independent test of the core (Y3) gave one site a new key between two evaluations. Only its blurred number of records changed, which gave its loss. So each study now notes a short hash of each site's key, and the same sites' figures are hidden if one or two of them blur anew. The rule also holds for a step that is repeated after going back.

A file that was saved again has another hash. So the node that starts a study compares its first model's values with the other studies' versions, and logs the hashes that match. That reads the model once more for each study of the same shapes.

Later independent tests found three more ways. Two absent sites whose own figures another study shows counted among the three that hide a site (ZB9). A figure is now hidden if the difference is too small either with or without such sites.

The same eight sites evaluated a model twice, and one had admitted a patient in between, whose loss followed to nine digits (YB3). Each study now notes the weights that its sites declare, and the same sites' figure is hidden if one or two of those differ. It is also hidden if its number of records differs by less than the least cell from the earlier one's.

And the figures of the north, the south and all nine sites gave the ninth. The ledger now [eliminates](../../crates/core/disclosure/src/combinations.rs) over up to 32 earlier sets on the model, and hides a figure with which some combination has only one or two sites.
A test of that (QE3) still got a new patient from two regions and the whole, and from a second study with another `max_samples`. So it eliminates once more without the sites whose weight has changed, and compares weights up to the lower of the two caps. A new key is noticed only between two figures of the same sites. [Seven more gaps](new-patient-in-figures.md) were closed after that.

**What is left.** Records that change at one site go unnoticed if its weight stays, and their number changes by none or by many. [No rule can recognize nearly equal models](nearly-equal-models.md). A loss changes smoothly with the model, so a rule would have to hide the figures of all models within some distance. A late step of training is as short as any such distance, so every round after a dropout would lose its figures.
One new record also goes unnoticed if one evaluation has blurred counts and the other exact ones, as a training study and its validation do by default (QJ6). Hiding every such pair whose counts lie within the blur would hide every plain validation. The cure left to try is for an exact study's sites to send their blurred count too. That changes the layout of the uploads and the log's entries, and has not been built.
The ledger cannot do it alone, since one more record and one less of blur give it the very same numbers. The blur does hide an ordinary loss. In a simulation of 3, 5 and 12 like sites, the reader's error was 0.9, 1.3 and 2.1 times the spread of the patients' losses. So an outlier shows, as does a term of a sum that is not whole.
Gains of records are compared only between two nested sets of sites, and only for the last two counts with the same weights.
A restored cluster cannot know what was evaluated after its backup, and to assume the worst would forbid every validation of an older model.
A version with named sums is recognized only by its file. Release 0.4.0 noted no keys, and only a study's latest figures. If one site is silent in one round and another in the next, the difference is of those two. The nodes see both sums in any case, and figures with silent sites are compared only in pairs. `audit verify` does not check the rule.

Named sums have [a rule of their own](sums-of-two-studies.md), which also covers a site that enrols later, studies that start together, and [waivers](waiver-between-censuses.md).

**The tests** are in [`test_subtracted_figures.py`](../../python/tests/test_subtracted_figures.py), whose last is the expected failure, and in [the ledger's `figures_apart.rs`](../../crates/core/ledger/tests/ledger/figures_apart.rs).

**The cost.** A validation of a saved model has no figures if its sites differ in one or two from those of the round that trained on it. The same holds for a second census with a metric of the same name. So it does if the weights of only one or two sites have changed. Such a study must show the differing sites, or accept the risk.
