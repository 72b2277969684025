# Honest sites can be clipped beyond what the charter asks for

**This bug is open.**

**How it shows.** Independent reviews found three cases. The tests of the first two [had been loosened](changed-tests.md).

| Finding | What happens | The cause | The planned fix |
|---|---|---|---|
| A8, K11 | A sum that clipped an outlier is lost, and all updates then grow. Every site is clipped, and the saved step is 95% off | The bounds must stay fixed until the next version, or two sums would reveal the outlier's update | Save no round that clips more sites than the charter allows for |
| Among the loosened tests | A site is clipped although it is only 2.5 times as large as the next | An outlier must be four times as large as all but `2c` sites, where the promise once said `c`. Here `c` is the number of colluders. The simulator's check has the same rule | Compare with all but `c` again, without letting a hostile trainer [cause more repeats](bug-repeats-on-purpose.md) |
| K11 | Forged size reports on one tensor have an honest site cut, round after round, until a spot check | Only a large change in the reports on the whole update opens an inquest | Open one whenever a clip mark has no matching report |

**The aim.** Only the clipping that the charter asks for is saved.

**The tests.** Three tests in [`encoding/repeats.rs`](../crates/core/secagg/tests/encoding/repeats.rs), and `forged_reports_that_have_an_honest_site_cut_open_an_inquest` in [`encoding/colluders.rs`](../crates/core/secagg/tests/encoding/colluders.rs).
