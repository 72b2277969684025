# A study that continued another's named sums gave one site's part

**Who found it.** An independent test of the clients (ZB13).

**How it showed.** A second regression started from the first one's last version, and one of five hospitals came late. The two studies' totals differed by that site's exact score. A census that was repeated without one site gave its two cases.

**The cause.** A study keeps to the sites of its own first version. The rule on two studies from one model passes over a last version, and over studies that train nothing.

**The fix.** If another study adds up a sum of the same name on a new study's first model, at some of the same sites, the ledger starts the new one only if its charter fixes its sites. Those must not give one or two sites' part, in any combination with the other studies' sets.
A study that has not saved a version yet counts with the sites that its charter fixes. If it fixes none, the new study is refused until it has saved one. A study that was stopped before it ran is checked again when it is taken up.

The first fix compared pairs of studies, and only the sites and sums of that moment. Independent tests got one site's count past it with a site that enrolled later, with two censuses that were started together, and with a census of two regions and of the whole (YC2).

**What is left.** The rule misses a model that was changed slightly. That is a case of [two evaluations of nearly the same model](figures-of-one-model.md). It also [missed a later waiver](waiver-between-censuses.md) at first.

**The tests** are `test_a_second_study_of_the_same_sums_starts_only_if_it_must_count_the_same_sites`, and [`test_censuses.py`](../../python/tests/test_censuses.py).

**The cost.** Such a study must name its sites and needs them all from its first round on, or must accept `same_model`.
