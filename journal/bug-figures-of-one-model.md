# Two evaluations of one model can show one hospital's figures

**This bug is open.** It needs no lie, only a reader of both figures.

**How it showed.** [A review](attacking-sides-and-aggregators.md) had five real sites score a study's last version. A second study started from that version without one of them, and its first round evaluated the same model.
Each audit line has the pooled loss and the number of records. Their difference gave the missing site's loss to six digits.

**The cause.** The retry rule covers the sums on one model within one step of one study. The rule on two studies from one model passes over scoring rounds, and over studies that train nothing. A site's counts are blurred alike in every round, so the blur cancels.
From reading the code, two rounds of a study with `train = false` have the same leak if a site drops out between them. Scoring rounds bring it to the ordinary case of one study that follows another.

| A cure | Why it is not built |
|---|---|
| Let a scoring round count for the rule on two studies | No study could start from a scored last version |
| Log no figures of a model that another study has scored | It needs a rule across studies in the ledger and in the audit verifier, and an exception for validating that model. The nodes would still see both sums |
| A site reports on each model in only one study | It also covers two clusters, but no saved model could be scored again |
| Keep the retry rule for figures by the model's hash, across studies, and withhold those that break it | It is the most promising, since no round need wait. It changes the stored ledger |

Until then, evaluate a model again only with the same hospitals, and set `quorum` to their number.

**The test** is the second in [`test_subtracted_figures.py`](../python/tests/test_subtracted_figures.py).
