# The tests that failed, flickered or had been loosened in release 0.4.0

An independent review of release 0.4.0 listed these as K89 to K102. This is where each stands in release 0.5.0.

| Id | The weakness | Verdict |
|---|---|---|
| K89 | The test of binding excused more fields. | **Mostly mended.** It [watches keys that go ahead](operators-in-the-tests.md), and excuses only two forms of a statement. It still does not replay `opened`, which has a test of its own. |
| K90 | The soak test once blamed five trainings on the nodes. | **Explained.** A short run lost exactly five to a conviction in another study. [The whole soak test passed](soak.md#release-050) without that excuse. |
| K91 | Seed 601473 failed. | **Mended.** The seed is in `make test`. |
| K92 | Random worlds failed. | **Partly mended.** See below. |
| K93 | `large-site-leaves-a-retry` had a wrong rule. | **Mended.** It passed again under load, as did `hung-trainer`, `heavy-sites` and `quick-rounds-of-five`, once each. |
| K94 | Two tests failed under load. | **`cold_restarts` is [fixed in the product](bugs/dropouts-miss-the-committee.md).** The test of an upload that waits whole has not failed again, but [a starved machine can still fail it](bugs/upload-sent-again-under-load.md). |
| K95 | Five failures had no cause. | **Still unexplained.** [Faults while a cluster forms](second-sweep-after-the-fixes.md#faults-while-a-cluster-forms) showed only a known wait. We did not repeat the three large runs. |
| K96 | Some rules were loosened after they failed. | **Partly mended.** [The rules for voidings and waivers](second-sweep-after-the-fixes.md#stricter-checks) are stricter. The other excuses stay. |
| K97 | A site could gain 0.7 clips in place of 0.1. | **Restored in `make searches`,** by `a_site_that_chooses_its_rounds_gains_nothing_in_longer_runs`. It takes 49 times the rounds, so `make test` keeps the wider limit. |
| K98 | The encoding's and the inquest's tests were weaker. | **Partly mended.** The three suites have their long tensors again, and the accuracy test allows one wait. [The outlier's repeat](bugs/needless-repeats.md) is open. Silence still [costs two rounds](blame.md). |
| K99 | Cover was lost. | **Restored where it applies.** See below. The two limits on size stay, and so does [the lack of a rolling upgrade](bugs/no-rolling-upgrade.md). |
| K100 | The checker did not forbid lopsided differences. | **[Mended](bugs/terms-differ.md).** |
| K101 | Some paths had no test. | **Partly mended.** An aggregator's false proof, the jobs of ended rounds, slow readers and the missed planted bug have tests. We did not run `make safeguards` or `scripts/planted-bugs`, or review the deleted tests again. |
| K102 | Searches were ignored. | They are in [`make searches`](sweeps-after-the-fixes.md#make-searches), whose first line failed when it last ran. |

## The cover that is back

| What | Its test |
|---|---|
| An inquest's metrics on real nodes | `test_every_node_counts_and_logs_an_inquest`. Spot checks are gone, so an honest spike wraps the sum. |
| A node refuses FP8 that is not frozen | `a_node_starts_no_study_that_would_average_an_fp8_tensor` |
| A busy study beside a slow one | `a_reader_whose_chunks_were_pushed_out_gets_the_rest_from_the_disk`. The cache is no longer fair between studies, so this shows only that the slow one still gets the right bytes. |
| [The planted bug that every seed missed](blind-spots.md) | The script `revoked-in-a-batch` catches `BatchRefusalNotTold`. It missed the bug too until it held back the site's polls, since an agent that hears of its revocation hangs up. |

## Random worlds

We played worlds 300000 to 300043 in a test build, and 42 of the 44 passed. Of the older ones, 182200, 200022 and 200043 passed one replay.

| World | Verdict |
|---|---|
| 200043 | **The simulator is mended.** Its cheat gave up when an aggregator sent it to a replica. Four cheats beside one aggregator stalled in the same way, which is now `a_cheat_that_an_aggregator_sends_on_asks_a_replica`. |
| 300014 | The simulator panicked as it tried to forge from a made-up upload, which is too short. It now checks the length. That change has no test, and the world was not replayed. |
| 300035 | **It ran out of time** after two of three versions, and broke no other rule. Two fifths of its sites go offline at every unmasking, and it has a silent cheat. We did not trace it. |
| 182012 | **It still stalls,** although we had called it mended. `status` asks for a waiver, but the simulated root neither signs nor says that it declines. We did not find out why. |

## A changed rule of the episodes

The stricter rule for voidings excused only a set that the retry rule forbids. So `revoked-after-acceptance` broke `kept.outlasts_minority` and `kept.receipt_is_counted`, which an independent test noticed. They demanded that a revoked site is counted, and `admission.still_member` forbids that.
Both rules now also excuse a site that was accepted, revoked and left out. Two new spoiled records show that they still notice a needless voiding, and the loss of an honest site's receipt in that same round.
