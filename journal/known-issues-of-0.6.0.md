# The known issues, judged again for release 0.6.0

Release 0.5.0 listed 90 known issues. Bugs that plain use can hit stood beside faults that no design can outlast, so a reader could not tell which mattered. A language model judged each again on this release's code.

With five newer ones there were 95. Of those, 29 are fixed, 9 have moved, 2 are now stated in their promise, and 55 are kept.

## The rule

An issue moves to [the threat model](../docs/threat-model.md#faults-outside-the-promises) only if all three of these hold. Its expected failure then becomes a passing test of what does hold.

1. It takes a fault that the requirements do not name. They name crashes of a minority of replicas, and sites that are slow, drop out, reboot or send garbage.
2. An independent review of release 0.5.0, by another language model, confirmed the argument that no rule can end it. The tables call that "the review".
3. Plain use cannot hit it.

The review would have moved more. We kept `ordinary-poison` and `side-spoiled`, since hostile sites are among the required faults, and four waits that plain use can hit. We also kept all that it called no bug and that still shows, since removing those lines would weaken a promise. It did not judge the leaks, so none has moved.

## How each was judged

For each of the 70 that were still listed, we read its line, its entry and its test. We ran the expected failures of all that stayed, and each still failed at the assertion of its promise. The rows of those that had been fixed earlier rest on their entries, and their tests were not run for this page.
A second language model, which wrote none of this, read the nine moves and accepted them. It had two sentences mended: one in the promises gave up too much, and the row on clocks lacked the mandates.

Several kept tests still accept `changing_sites`, among them those of `size-classes`, `heavy-site-shows` and `two-poisoners`. Their lines hold for teams by reading only.

## The 90 of release 0.5.0

| Issue | Verdict | Why |
|---|---|---|
| [every-copy-lost](bugs/every-copy-lost.md) | Moved | It takes the loss of every disk, and no copy is left to recover from. The review: "No copy is left." |
| [forced-start-leaves-a-proof](bugs/forced-start-leaves-a-proof.md) | Moved | It takes a cloned replica and a forced start, against the runbook. The review confirms it with the same argument. |
| [resumed-with-memory](bugs/resumed-with-memory.md) | Moved | It takes a replica that is put back in time with its memory, which the survivors cannot tell from a pause. The review: they "see exactly what they see after a pause, when they must go on." |
| [copies-of-removed-nodes](bugs/copies-of-removed-nodes.md) | Moved | It takes copies of a whole former cluster, which see what they would after a power cut. The review confirms it with the same argument. |
| [lying-replica](bugs/lying-replica.md) | Moved | The requirements let replicas crash, and not lie. The review: "Three replicas cannot outlast both a crash and a liar." |
| [two-clocks-disagree](bugs/two-clocks-disagree.md) | Moved | It takes a wrong clock and three replicas down or restarting. The review: "Two clocks have no majority." It thought that only dates suffer, but a mandate can now end early too, which the threat model says. |
| [false-mean](bugs/false-mean.md) | Moved | It takes a lying coordinator, and any model within the bounds is some mean. The review: the coordinator "may crash, and does not lie about its results." |
| [state-lost-twice](bugs/state-lost-twice.md) | Moved | It takes two spoiled rounds, and a lost state folder at one needed site in each. The review: "That site looks exactly like a saboteur who spends everyone's budget." |
| [member-fills-the-log](bugs/member-fills-the-log.md) | Moved | It takes a member that floods a node, and costs only processor time. The review: "The handshake comes before the caller is known." |
| [ordinary-poison](bugs/ordinary-poison.md) | Kept | The review confirms that no rule can end it. But a buggy or hostile site is among the required faults, so it stays, in a group for hostile sites. |
| [side-spoiled](bugs/side-spoiled.md) | Kept | The review confirms it as a limit, but a hostile site is among the required faults. Its line now also gives the case in which a node helps. |
| [rounding-room](bugs/rounding-room.md) | Kept | The review calls it no bug. It takes a hostile site, and is in that group. |
| [sums-subtract](bugs/sums-subtract.md) | Kept | Teams have ended it for dropouts. What is left takes a lying coordinator, and it is in that group. |
| [values-show-in-sum](bugs/values-show-in-sum.md) | Kept | Plain use can hit it. |
| [large-update-shows](bugs/large-update-shows.md) | Kept | Plain use can hit it, also under the tighter default clip. |
| [heavy-site-shows](bugs/heavy-site-shows.md) | Kept | Plain use can hit it. Its line now says that it holds for a team too. |
| [nearly-equal-models](bugs/nearly-equal-models.md) | Kept | Plain use can hit it. It now also covers a version that a restore has lost. |
| [blur-leaves-traces](bugs/blur-leaves-traces.md) | Kept | Plain use can hit it. |
| [sums-show-patients](bugs/sums-show-patients.md) | Kept | Plain use can hit it. |
| [figures-of-one-model](bugs/figures-of-one-model.md) | Kept | Plain use can hit it. |
| [hidden-count-follows](bugs/hidden-count-follows.md) | Kept | Plain use can hit it. |
| [other-counts-show](bugs/other-counts-show.md) | Kept | Plain use can hit it. |
| [launchers-carry-updates](bugs/launchers-carry-updates.md) | Kept | Plain use can hit it. |
| [retry-shows-records](bugs/retry-shows-records.md) | Kept | Sending again has narrowed it to retries in which all train again. Its test plays that case. |
| [one-site-trains-otherwise](bugs/one-site-trains-otherwise.md) | Kept | Plain use can hit it. Its test now uses the real time box and teams. |
| [size-classes](bugs/size-classes.md) | Kept | With teams it shows a team's sizes, and its line now says so. Its test has teams of one. |
| [contested-tensor](bugs/contested-tensor.md) | Kept | Plain use can hit it. Its line is plainer. |
| [refusal-shows-patient-count](bugs/refusal-shows-patient-count.md) | Kept | Plain use can hit it. |
| [restore-forgets-revocations](bugs/restore-forgets-revocations.md) | Kept | It follows the loss of every disk and kit, but the review did not judge it. |
| [revoked-staff](bugs/revoked-staff.md) | Kept | A partition is among the required faults. |
| [studies-show-to-outsiders](bugs/studies-show-to-outsiders.md) | Kept | Plain use can hit it. Only the monitoring port has a test. |
| [crafted-models](bugs/crafted-models.md) | Kept | A lying coordinator is outside the faults for saved models, but not for privacy. The review did not judge it. Its line now names the liar. |
| [false-median](bugs/false-median.md) | Kept | It takes a lying coordinator, which its line now says. The review did not judge it. |
| [telling-withdrawal](bugs/telling-withdrawal.md) | Kept | It takes a lying coordinator. The review did not judge it. |
| [restored-site-forgets](bugs/restored-site-forgets.md) | Kept | It takes a restored site and a liar. The review did not judge it. |
| [outside-epsilon](bugs/outside-epsilon.md) | Kept | The review did not judge it. |
| [state-folder-shows-update](bugs/state-folder-shows-update.md) | Kept | It takes a thief. The review did not judge it. |
| [unsaved-sum-on-disk](bugs/unsaved-sum-on-disk.md) | Kept | It takes a thief. The review did not judge it. |
| [trainer-keeps-rights](bugs/trainer-keeps-rights.md) | Kept | Signed code has no network by default, and its line now says so. The rest stands. |
| [thief-after-rotation](bugs/thief-after-rotation.md) | Kept | It takes a thief. The review did not judge it. |
| [grown-updates-wait](bugs/grown-updates-wait.md) | Kept | The review confirms that the only alternative shows an update, but plain use can hit it. |
| [power-loss-with-one-gone](bugs/power-loss-with-one-gone.md) | Kept | The review confirms it as a limit, but crashes alone cause it. |
| [required-site-missing](bugs/required-site-missing.md) | Kept | The review confirms it as a limit, but plain use hits it, and more often with teams. |
| [few-values-stall](bugs/few-values-stall.md) | Fixed | A blurred value may reach twice the limit, as the review proposed. |
| [too-few-holders](bugs/too-few-holders.md) | Kept | The review confirms it as a limit, but dropouts alone cause it. Its line is plainer. |
| [more-than-ten-boxes](bugs/more-than-ten-boxes.md) | Kept | The review calls the promise wrong. Plain use can hit it, and we did not weaken the promise. |
| [needless-repeats](bugs/needless-repeats.md) | Kept | Plain use can hit it. |
| [rare-stalls-of-replicas](bugs/rare-stalls-of-replicas.md) | Kept | The stall on thin links is fixed. Its line now names the two cases that its tests show. |
| [slow-node-stays](bugs/slow-node-stays.md) | Kept | The review calls it a tuning margin, but plain use can hit it. Its test covers only the rule, and no real nodes. |
| [one-site-disagrees](bugs/one-site-disagrees.md) | Kept | A hostile site is among the required faults. |
| [aggregator-holds-its-sites](bugs/aggregator-holds-its-sites.md) | Kept | It takes a stolen aggregator. The review did not judge it. |
| [unnamed-holders](bugs/unnamed-holders.md) | Kept | A hostile site is among the required faults. Its line now says that the holder is named. |
| [spoiler-unnamed](bugs/spoiler-unnamed.md) | Kept | A hostile site is among the required faults. It has grown by the case of narrow words, which has a test. |
| [two-poisoners](bugs/two-poisoners.md) | Kept | A hostile site is among the required faults. Its line is plainer. |
| [colluders-cost-rounds](bugs/colluders-cost-rounds.md) | Kept | Hostile sites are among the required faults. Its line is plainer. |
| [repeats-on-purpose](bugs/repeats-on-purpose.md) | Kept | A hostile site is among the required faults. |
| [claimed-records-stretch](bugs/claimed-records-stretch.md) | Kept | A hostile site is among the required faults. |
| [aggregator-spoils-a-round](bugs/aggregator-spoils-a-round.md) | Kept | It takes a stolen aggregator. The review did not judge it. |
| [honest-neighbour-benched](bugs/honest-neighbour-benched.md) | Kept | It takes hostile sites. Its line is plainer. |
| [trainer-escapes](bugs/trainer-escapes.md) | Kept | It takes a hostile trainer and an old kernel. The review did not judge it. |
| [memory-grows](bugs/memory-grows.md) | Kept | The review calls it no bug, but every study meets it. Its line now gives the size. |
| [noise-needs-memory](bugs/noise-needs-memory.md) | Kept | The review calls the promise wrong. Plain use hits it, and its line now gives both figures. |
| [many-tensors](bugs/many-tensors.md) | Fixed | Signing refuses over 50,000 tensors. |
| [no-rolling-upgrade](bugs/no-rolling-upgrade.md) | Kept | The review would delete the promise. Every upgrade to another protocol meets it, which its line now says. |
| [revoked-after-the-opening](bugs/revoked-after-the-opening.md) | Kept | The review calls it no bug, but plain use can hit it. Its line is plainer. |
| [series-agents-swap-runs](bugs/series-agents-swap-runs.md) | Fixed | An agent without the run's local tensors withdraws. |
| [milestones-miss-cases](bugs/milestones-miss-cases.md) | Fixed | Only an operator founds a cluster. Whole machines that go back are `copies-of-removed-nodes`. |
| [equal-shards](bugs/equal-shards.md) | Fixed | A script with several ranks must declare its shards. |
| [best-of-other-sites](bugs/best-of-other-sites.md) | Fixed | The sites vote for the best version. |
| [best-is-hidden](bugs/best-is-hidden.md) | Fixed | The sites vote. |
| [ties-unnoticed](bugs/ties-unnoticed.md) | Fixed | Signing asks for `tied`. |
| [cap-stays-low](bugs/cap-stays-low.md) | Fixed | Only the root sets the cap. |
| [variance-floor](bugs/variance-floor.md) | Fixed | Signing refuses noise with shared running variances, which was its one honest cause. |
| [blurred-loss](bugs/blurred-loss.md) | Fixed | Losses are weighed by the public weights. |
| [arrays-taken-for-records](bugs/arrays-taken-for-records.md) | Fixed | `report` refuses such an array. |
| [flare-loss-before-validation](bugs/flare-loss-before-validation.md) | Fixed | Only a named validation loss counts. |
| [like-a-wrapped-network](bugs/like-a-wrapped-network.md) | Fixed | `--like` demands every tensor. |
| [blurred-variance](bugs/blurred-variance.md) | Fixed | Signing asks for the running variances. |
| [small-faults-of-the-clients](bugs/small-faults-of-the-clients.md) | Fixed | Both faults of the target are mended. A TOML table has no order to keep. |
| [false-figure-picks-the-best](bugs/false-figure-picks-the-best.md) | Fixed | The sites vote. A false figure is still shown, as `ordinary-poison` says. |
| [waiver-shows-update](bugs/waiver-shows-update.md) | Fixed | That waiver is gone. A revision names whom it exposes. |
| [idle-sites-swap](bugs/idle-sites-swap.md) | Fixed | Idle sites are known by name before a sum is opened. |
| [unaware-sites-free-a-model](bugs/unaware-sites-free-a-model.md) | Fixed | A site never frees a model for which it has uploaded. |
| [retry-waits-for-root](bugs/retry-waits-for-root.md) | Fixed | With teams, no retry needs a waiver. |
| [retry-search-misses](bugs/retry-search-misses.md) | Fixed | There is no such search. |
| [stop-blocks-next-study](bugs/stop-blocks-next-study.md) | Fixed | `study stop` lets the round finish. |
| [reboot-costs-the-round](bugs/reboot-costs-the-round.md) | Fixed | A further attempt sends the same updates. |
| [reboot-before-a-wrap](bugs/reboot-before-a-wrap.md) | Fixed | A wrap has no inquest. |
| [idle-site](bugs/idle-site.md) | Fixed | The cap no longer moves. |
| [format-noise](bugs/format-noise.md) | Stated in the promise | Any more exact sum shows an update, and no accuracy is lost. The review confirmed that, and proposed the wording. It left the list earlier in this round. |

## The newer ones

| Issue | Verdict | Why |
|---|---|---|
| [cancelled-momentum](bugs/cancelled-momentum.md) | Stated in the promise | No encoding can end it, so the promise now says how far the velocity may fall. Plain use can hit it, and the review did not judge it. A second reader accepted the argument. |
| [failed-check-shows-sizes](bugs/failed-check-shows-sizes.md) | Kept | Plain use can hit it. |
| [unresolved-steps](bugs/unresolved-steps.md) | Fixed | No step is saved outside its precision. |
| [teams-of-another-study](bugs/teams-of-another-study.md) | Fixed | Related studies share their teams. |
| [cause-is-forgotten](bugs/cause-is-forgotten.md) | Fixed | The nodes keep the causes in a file. |
