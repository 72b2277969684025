# A patched agent can exceed its bound unseen

**This bug is fixed.** [Every upload now proves its norm](../proven-uploads.md), and a sum is saved only if it opens the sites' commitments. The test is `a_light_site_beyond_its_bound_is_never_saved_whether_it_proves_its_boost_or_hides_it` in [the ledger's `proven.rs`](../../crates/core/ledger/tests/ledger/proven.rs), at 1.1 and 20 times the bound.
The rest of this page describes release 0.3.0, whose inquest and tests have gone.

**How it shows.** An independent review found it (G4). Beside large hospitals, a site with 0.02% of the records sent 20 times its bound. Two versions were 33% off the honest step, and the log said `clipped_sites: 0`.
The simulator [now reports that](simulator-passes-a-boost.md), so `wardround sim scenarios/inquests.toml` and some `--any` worlds with a `boosted_update` do not pass.

**The cause.** A site clips its own update. The sum is checked only against what all the sites together could have made, and the large sites leave room in that. No test of the sum can do better, because honest sites whose updates all point one way make a sum as long. Only an inquest checks one site, and few rounds have one.

## Fixed: the inquest's slack

An inquest asked for a range on each of 26 random projections. A range must allow for one row's worst luck, so six times the bound could pass.
In format 7 it now asks that the squares of 192 projections add up to at most 2.5 times their honest average. The specification has the proof, which joins Bulletproofs+ and a Schnorr proof from the two libraries that we already used.

| A site's norm, over its bound | It passes |
|---|---|
| 1 | always: it fails with a chance below 1e-24, or 4e-8 if two values of a large model hold the whole norm |
| 1.25 | nearly always |
| 1.58 | half of the time |
| 2 | about once in 100,000 |

Some slack must stay in any test by sampling. Four neighbours who pool their bounds can also no longer hide random words.

**What it cost.** These are from `inquest_costs`, for 20M parameters and 32 counted neighbours, in a test build on a busy machine.

| | Before | Now |
|---|---|---|
| A site's whole answer | 2.0 s | 3.3 s |
| Of that, the proof | 0.7 s | 1.6 s |
| A node checks it | 38 ms | 86 ms |
| Its size | 77 kB | 129 kB |

In every round, a node also spends up to about 6 ms more on each upload, and logs 768 bytes more for it. The inquest's messages changed, and the log has new variants. What 0.2.0 stored keeps its bytes.
The tighter limit also makes it easier for a lying coordinator to search for a challenge on which a guessed update fails, in a study without noise.

**The tests.** `with_every_round_checked_a_version_with_twice_the_bound_is_marked` was an expected failure, and now passes. `inquest/tests/length.rs` attacks the proof.
The larger claims would have made the entry that opens an inquest too long from about 5,900 sites on, because its length was measured as if they were in an audit line. They are now left out of that measure, and a test has 10,000.

## What the proof does not measure

**An independent review** read the proof, and found no fault in it. The ranges keep every equation from wrapping, each transcript binds the question, the site and the commitments, and no blinding is used twice.
On real processes no honest site failed, at its clip or with noise, with 1, 3 or 140,000 values, with one record beside 60,000, or with many limbs. The review did not run an inquest that began under release 0.2.0.

But the limit is on the norm of a site's high words, and that is not always the norm of its update. The review found two such cases, with 100 sites and saved versions.

- **In a packed model** each large tensor has a scale of its own, and the limit allows for all of them at their bounds together. With 16 tensors, one of which held nearly the whole update, six times the clip passed.
  This is fixed for a study that clips every update, but for its light sites, and **open under the default `clip_norm`**.
- **No row measures the low limbs.** They are worth little beside the heaviest site's bound, but a very light site's bound is worth less. A site with a millionth of the records passed with ten times the clip. A larger model has more limbs, so at full size a hundred records are light enough. **This is open.**

The open cases are the expected failures in `encoding/boosts.rs`. The figures below are from `encoding/boost_trials.rs`, which compares rows in the clear and makes no proofs.

### Fixed: a packed model that is clipped

With `clip_norm = "median"` or a number, a tensor is now packed only if it has the whole update's scale, and otherwise it has two words. The norm of the high words is then the norm of the update, as in a small model.
The proof and the limit's formula are unchanged, and so are the chance that an honest site fails and what an answer shows. Format 6 packs as before.

**What it cost.** Such a study's uploads are up to twice as long. With 2M parameters and 400 sites, they had 1.2 to 2.0 words for each parameter in place of one, and no round was lost to the rule.
The status and the log have a new reason for doubled uploads, `clipping`, which raises no alert. `wardround plan --clip-norm` reckons with two words.

**The tests.** `six_times_the_clip_fails_the_inquest_of_a_packed_model` was an expected failure, and now passes.
In `a_large_model_holds_each_site_to_the_charters_clip_in_any_tensor`, light and heavy sites pass at their very clip and fail at 2.1 times it, whether that lies in one value, one tensor or all.

**An independent review** ran 1,800 versions of 180 random studies, with idle tensors, steps from 1e-14 to 0.3, and sudden changes of up to 10,000 times. No high words passed with 2.1 times the clip, no honest site failed, the worst error was 7e-4, and no version took more than two repeats. Tiny steps took up to 2.8 words.
Real processes stayed accurate and convicted nobody, also through an upgrade from 0.2.0 in mid-study. The review found two faults:

- **The second word is a low limb, which no row measures.** With 20M parameters and 300 sites of 1.45M records in all, a site of 100 records passes with 5.5 times the clip, one of 500 with 1.9, and one of 2,500 with 1.2, when its high words are at the clip. **This is open,** and `a_site_with_a_hundred_records_cannot_hide_a_boost_in_the_limbs_of_a_large_model` shows it.
- **An agent that had just started expected one word,** and so kept too little of its time box for the upload. It now expects two, as `a_site_expects_two_words_for_each_value_if_every_update_is_clipped` shows. After the attempt that only measures the median, which is packed, it still expects too little for one round.

A second review ran a model of 1.2M parameters on real processes with `"outliers"`, `"median"` and two numbers, and `plan` gave the true upload each time, 4.8 or 9.6 MB.

### Tried: a packed model under the default

The same rule would be sound here too. But the learned bound is at least 45 times the usual update, and a clip of three times it already left nothing worth packing. So the rule would double nearly every large study's uploads, where a full-size one is required to be 80 MB.
We left it out for that reason. A study that fears poison needs `"median"` or a number anyway.

We then tried rows that multiply each tensor's words by what they are worth. With 2M parameters and 400 sites, a booster sent 1, 2, 6, 20 or 100 times the learned bound.

| Its records | The most that passes now | With weighted rows | Their limit on the norm |
|---|---|---|---|
| 100 | 6 | 1 | 2^23.5 |
| 2,500, the median | 6 | 1 | 2^28.1 |
| 25,000 | **100** | **100** | 2^31.5 |
| 120,000 | **100** | **100** | 2^33.7 |

**It fails for heavy sites.** Rows are taken modulo 2^32, where even random words show a norm of only 2^30.7, so a higher limit proves nothing. In the model of 16 tensors, whose scales differ more, it failed from a thousandth of the records on.
The second column also shows that the gap is wider than the review found: a heavy site's limit in a packed model is already too high to prove anything. Only the checks on the sum hold such a site.

### Tried: rows over the low limbs

A site with one record added 1, 4 or 56 high words' worth to each of its 64,000 limbs, among 100 sites.

- **Length rows over the limbs fail,** and so do rows over both words together. An honest site's limbs are so many and so large that the rows wrap. Beside a site of 100,000 records they showed 2^30.6 for honest limbs, and 2^30.7 for ten times the clip.
- **Short rows help, but do not close the gap.** Each of 26 rows added 100 limbs that were drawn at random, so that it could not wrap. Honest limbs passed all 300 trials.

| The heaviest site's records | The update, in clips, and how many of 100 trials passed |
|---|---|
| 100,000 | 1.0: 94. 1.3: none. 10.6: none |
| 1,000,000 | **2.1: 96.** 7.6: none |
| 10,000,000 | **18.9: 96.** 75.4: none |

So short rows catch the case that was found, and a lighter site gets through again. They still let one high word in each element pass, and so does the limit on the high words, which must allow for rounding.
They are not in the protocol. They would change the projection, the stored bounds and the proof, and there was not the time to test that for a part of a fix. We did not try a booster that changes only a few limbs.
A whole fix needs both words of a value to be masked and projected as one wider number, or much narrower limbs. We built neither.

What such a site gains is small. A limb is worth at most 128 high words among 300 sites. At full size, all its limbs together so move the mean by at most about 0.03% of the clip, unless one site has over a fifteenth of the weight.

## Tried: an inquest after every version

That is `spot_check_rate = 1`, together with the [mark on a spoiled version](spoiled-version-built-on.md). We ran it with the real ledger and sites, and with real processes.

| Case | Result |
|---|---|
| Honest sites drop out after their uploads | No round is lost. They answer when they return |
| A booster answers with a false proof | It is convicted, its version is marked, and the study waits |
| A booster keeps silent | **It fails.** The site is suspended, and its version stays unmarked |
| The last version | **It fails.** Its sites have left, so it has no inquest |

The silent booster cannot be mended after the sum is open, because it sends exactly what an honest site sends that drops out after its upload. With 250 counted sites of which 2% do that, 99% of the rounds have such a site. So marking those versions, or saving only once all have answered, would stop nearly every round. Leaving the site out would open a second sum, which reveals its update.

It is also slow. On a busy machine, 12 versions of 40 sites took 80 s in place of 10 s, even with the older proof. So it is not the default. A study can still choose it, and a silent booster then spoils at most three versions before it is suspended, unless the quorum needs it.

## Tried: proofs before the seal

**This works in a prototype. It is not in the protocol, because we ran out of time, and not because it failed.**

The challenge is shown once uploads have closed. A site commits to the projections of all its masks, its self mask too, and proves that the rest is short. A site that does not answer is left out like any dropout, before any sum is opened.
Unmasking then opens each mask that no counted neighbour has vouched for, and the sum is saved only if the commitments to those were true.

`cargo run --release -p wardround-secagg --example prove_before_seal` plays one round for each attack, with the real masks, shares and projections. It has 300 sites of which 12% drop out, 48 neighbours each, and 6,000 values.
The two hostile sites and one honest neighbour make real proofs. Elsewhere the rows are compared in the clear.

| The booster | Result |
|---|---|
| Sends twice its bound, and tries to prove it | It is left out, and the sum is saved |
| Sends ten times its bound, and keeps silent | The same |
| Hides that in its edge to an honest site | The same |
| Hides it in its self mask, or in its edge to a silent accomplice | It is convicted after unmasking. The round is lost, and nothing is saved |
| Sends twice its bound, and an accomplice sends nothing and takes half | It is counted. The two could have sent that sum within their bounds |
| Does so with four times its bound | It is left out, and the sum is saved |

In every run one sum was opened, it was exact, and every honest site that answered was in it.

By the table of costs above, a full-size round would take each site 4 s more, beside ten minutes of training. The nodes would spend about 22 s of one core on 250 answers, and 60 s on the opened masks. That is cheap. What is left is the work on the protocol:

- **A receipt could no longer mean that an upload is counted,** since its site may yet fail to answer. The promise, the audit log's checks and the retry rule all rest on that.
- **A batch is a sum, and cannot be split.** Nearly every round has a site to take out. So the nodes must store each upload, which is 20 GB a round on a majority of the replicas, or the sites must upload twice.
- **A round needs a new stage,** with its deadline and its disputes, in the ledger, the agent and the simulators.

**The tests that still fail.** `an_update_of_ten_times_the_bound_is_not_saved_unseen` and `with_every_round_checked_the_version_of_a_booster_that_keeps_silent_is_marked`, in `inquest/open_bugs.rs`. What does work is tested in `inquest/spoiled.rs`.
