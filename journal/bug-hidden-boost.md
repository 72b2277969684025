# A patched agent can exceed its bound unseen

**This bug is open.**

**How it shows.** An independent review found it (G4). Beside large hospitals, a site with 0.02% of the records sent 20 times its bound. Two versions were 33% off the honest step, and the log said `clipped_sites: 0`.
The simulator [now reports that](bug-simulator-passes-a-boost.md), so `wardround sim scenarios/inquests.toml` and some `--any` worlds with a `boosted_update` do not pass.

**The cause.** A site clips its own update. The sum is checked only against what all the sites together could have made, and the large sites leave room in that. No test of the sum can do better, because honest sites whose updates all point one way make a sum as long. Only an inquest checks one site, and few rounds have one.

**What we tried: an inquest after every version.** That is `spot_check_rate = 1`, together with the new [mark on a spoiled version](bug-spoiled-version-built-on.md). We ran it with the real ledger and sites, and with real processes.

| Case | Result |
|---|---|
| Honest sites drop out after their uploads | No round is lost. They answer when they return |
| A booster answers with a false proof | It is convicted, its version is marked, and the study waits |
| A booster keeps silent | **It fails.** The site is suspended, and its version stays unmarked |
| A site sends twice its bound | **It fails.** The proof holds, since its bound is six times an honest norm so that honest sites always pass |
| The last version | **It fails.** Its sites have left, so it has no inquest |

The silent booster cannot be mended after the sum is open, because it sends exactly what an honest site sends that drops out after its upload. With 250 counted sites of which 2% do that, 99% of the rounds have such a site. So marking those versions, or saving only once all have answered, would stop nearly every round. Leaving the site out would open a second sum, which reveals its update.

It is also slow. On a busy machine, 12 versions of 40 sites took 80 s in place of 10 s. So it is not the default. A study can still choose it, and a silent booster then spoils at most three versions before it is suspended, unless the quorum needs it.

**What is left to try.** This is a design, and none of it is built. Sites could prove *before the seal*: the challenge is shown once uploads have closed, and a site commits to the projection of its self mask as it does for its edges. A site that does not answer is left out like any dropout, with no sum opened.
Its batch is then void, so the others must send their uploads again, which nearly doubles a large round's traffic. That would stop silent boosters, and cover the last version. It would not stop a boost of up to six times the bound. That needs a proof of the sum of many squared projections, in place of a range for each of 26.

**The tests.** `an_update_of_ten_times_the_bound_is_not_saved_unseen`, and the two whose names begin `with_every_round_checked`, in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs). What does work is tested in [`inquest/spoiled.rs`](../testing/dst/tests/inquest/spoiled.rs).
