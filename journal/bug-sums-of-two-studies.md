# A study that continued another's named sums gave one site's part

**Who found it.** An independent test of the clients (ZB13).

**How it showed.** A second regression started from the first one's last version, and one of five hospitals came late. The two studies' totals differed by that site's exact score. A census that was repeated without one site gave its two cases.

**The cause.** A study keeps to the sites of its own first version. The rule on two studies from one model passes over a last version, and over studies that train nothing.

**The fix.** The ledger refuses to start a study if another has added up a sum of the same name on its first model, and its charter allows a set that differs from that one in one or two sites. The refusal says to name the same `sites`, with their number as the quorum.

The node that starts a study compares its weights with those of each other study's newest version. The rule knows only the sites that are enrolled then. So it misses a model that was changed slightly, a census with further sums, one that has not run yet, and a site that is enrolled later for a charter without `sites`. Those are cases of [two evaluations of nearly the same model](bug-figures-of-one-model.md).

**The test** is `test_a_second_study_of_the_same_sums_starts_only_if_it_must_count_the_same_sites`.

**The cost.** Such a study needs all those sites from its first round on, or must accept `same_model`.
