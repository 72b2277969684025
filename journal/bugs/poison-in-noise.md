# A patched agent could hide poison in its noise

**How it showed.** An independent review recorded it (K25). In a study with differential privacy for patients, one patched agent took the AUROC from 0.82 to 0.52 in a replay. In the test, one site moved the sum by about 40 clips and passed its inquest.

**The cause.** An inquest bounded the length of a site's update together with its noise. The noise is far longer than the update, and nothing showed that it was random.

## The fix

A site commits to its noise before it deals, and [proves](../../spec/proofs.md#noise) the norms of its noise and of its update apart. Only then is the round's rotation drawn, with a sign for each row of each site's noise.
Words that differ from the commitments are never saved.

## The attack on the product

`examples/sepsis/private_poison.py` plays the study that was attacked: logistic regression with 184 values, 100 sites, 50 rounds, the patient as the unit and an epsilon of 3. The quorum is 85 and the charter allows for 15 colluders, in every run.
Three real nodes run it. Each site is the product's state machine, with its sampler, encoding, masks and proofs, in a small shell without the agent's disk and fixed delays. Its trainer works out all patients' clipped gradients at once.
A poisoner knows the held-out records, and pledges the longest poison that the proof allows. All poisoners pledge the same. Each figure is one run's AUROC, and every run that we finished is here. No round was aborted.

| The poison | Sites | With the rotation alone | With each site's signs too |
|---|---|---|---|
| None | | 0.822, 0.824 | 0.823 |
| Pledged as noise | 1 | 0.817 | 0.823 |
| | 15 | **0.800, 0.769** | 0.824, 0.823, 0.823 |
| The same, and a site withdraws whenever its poison would land the wrong way | 1 | 0.817 | 0.822 |
| | 15 | 0.810 | 0.809, 0.809, 0.812 |
| Sent as the update, within its bound | 1 | 0.823 | 0.813 |
| | 5 | | 0.792 |
| | 15 | 0.190 | |

**The rotation alone missed the target,** which was to stay within 0.02 of a clean run. It turns poison into noise, but all sites share it. So 15 equal pledges added up in line, to 28 times the deviation of one honest site, beside 9 for the 85 honest ones.
[The replay in floats](../proven-uploads.md#poison-in-the-sepsis-studies) had given 0.803 in one run, and we had taken that for enough.

**A sign for each row of each site mended that.** The signs are hashed from the context, which holds the rotation's seed. A commitment can be negated, so they cost no byte and no proof, and honest noise is symmetric.
Equal pledges now add up as independent ones do. Signs for single values would not have been free, since a commitment covers a whole row. A tighter bound on the noise would have gained only an eighth.

**What is left.** A site can look at where its noise will land, and withdraw if it dislikes that. Fifteen sites that do so cost 0.011 to 0.014. The audit log shows each withdrawal. Poison within the update's own bound
is [a bug of its own](ordinary-poison.md), which no proof of a norm can fix. We did not play the study with the hospital as the unit, whose replay had lost at most 0.004 to poison in the noise.

**The tests** are in [`inquest/noise.rs`](../../testing/dst/tests/inquest/noise.rs), with `colluders_who_pledge_the_same_noise_add_no_more_than_independent_sites_do` in the crate `proofs`.

## What we tried before release 0.4.0

The prototypes and the test that this section names have been deleted.

**What we tried: random signs.** They [worked in a replay](../privacy.md#poison), which took it for granted that a site can be held to them. We built that part as a prototype, with the inquest's real projections and proofs. A site first uploads its masked noise. The coordinator draws a sign for each value, and the site sends its update plus its noise with those signs. It then proves that the second upload, less the first with the signs, is no longer than an update.

`cargo run --release -p wardround-secagg --example random_signs` plays 20 rounds for each kind of site, with 6,000 values and the hospital as the unit. The poison is measured along its own direction, in longest honest updates. The figures were taken with the looser inquest of format 6.

| The site | Proofs that hold | Poison |
|---|---|---|
| Is honest | 20 | -0.4, which is noise |
| Commits to poison, and keeps to the signs | 20 | -0.2, so the signs have removed it |
| Sends poison, and ignores the signs | 0 | 88.7 |
| Does the same, with one neighbour as its accomplice | **20** | **88.7** |
| Keeps to the signs, and enlarges its update sixfold | **20** | **5.6** |

**Why it failed.** It catches a lone site, but we did not put it into the protocol, for these reasons.

- **One accomplice undoes it.** An inquest holds colluders to their bounds because an edge's mask cancels: what one end hides in it shows up at the other. The masks of the first upload must not cancel, or the coordinator could add the first uploads up and take all the noise off the sum. So a neighbour can vouch for any mask at no cost. A mask that the site keeps to itself has nobody to vouch for it at all.
- **It does not help the case that was found.** With the patient as the unit, the example's poison of 12 updates fits into what an inquest allows for the *update*. That is why the replay has no figure for signs there.
- **It binds only in an inquest,** after the version is saved. A poisoner that keeps silent [looks like a site that has dropped out](hidden-boost.md), so checking every round does not mark its versions.

It would also double every upload, and add a stage to every round.

**What we tried next: groups that vouch for the masks.** A site puts 48 masks on its first upload, and gives the seed of each to a group of 16 other sites. A mask counts if at least 7 of its group answer, and all of those agree.
The proofs are [the tighter ones](hidden-boost.md#fixed-the-inquests-slack), and are taken to come before the seal.

`cargo run --release -p wardround-secagg --example vouched_noise` plays 200 rounds for each kind of site, among 300 sites of which 15 collude and 12% are absent. It has 6,000 values, and makes real proofs in two rounds of each kind. A site's noise is 127 updates long.

| The site | Counted | Poison |
|---|---|---|
| Is honest | 200 | 0.0 |
| Commits to poison, and keeps to the signs | 200 | 0.3 |
| Ignores the signs, with 14 accomplices | 0 | |
| Does the same, and may fill one group with them | **200** | **127** |
| Keeps to the signs, and enlarges its update sixfold | 0 | |
| Does so fourfold | **200** | **4.0** |
| Puts all its noise in one value, and drops out if that sign is wrong | **112** | **127** |
| Does the same, and the coordinator also draws a new order for the values | 200 | 0.0, but some other value moves by 127 |

So the groups do stop accomplices. **Signs alone still fail,** because a site can aim at one value and drop out when its sign is wrong. A random order mends that, and leaves a site only a spike in a value that it cannot choose.
With that order, we found no way to aim poison past fairly drawn groups. It is not in the protocol, for these reasons.

- **It would weaken privacy.** Whoever has a member in each of a site's groups knows its noise. Fair groups allow that with a chance of 2e-12. But privacy is promised against a coordinator that lies, and such a coordinator chooses the cohort, so it can draw again and again.
  That needs a draw that it cannot steer, or about 175 groups of 24 so that no 15 sites are in all of them. We built neither.
- **It is slow.** With 20M values, each site would vouch for 768 masks in every round. That takes 386 s of one core in a test build, or 169 s with signs alone, beside ten minutes of training. Every upload is also doubled.
- **It leaves an update of nearly five times the longest honest one,** since the bound allows for three so that a site's silence reveals nothing. With the patient as the unit, the poison that was found is 12.
- **It needs proofs before the seal,** which are [only a prototype](hidden-boost.md#tried-proofs-before-the-seal). We ran out of time for those, so this design is not shown to be impossible.

The tighter proof alone has cut the room for poison in a checked round to two fifths. `plan` and `approve` ask no cluster for its format, so they print a figure for each: twice the norm that an inquest allows, and six times in format 6.
They used to print four times that norm. That was too much for format 7, and too little for format 6, where poison in a single value always passes at six times.
`the_stated_room_for_poison_is_what_an_inquest_lets_through` checks both figures against the real projections.
