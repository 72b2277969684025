# The journal

A file for each key decision: the problem, the options with their numbers, why one won, and the wrong guesses.
Each tells how things stood when it was written. [The documents](../docs/README.md) describe the system as it is.
Older entries use words that we have since replaced. [One word for one thing](words.md) has the table.

## The protocol

- [Sizing the ring](ring.md)
- [Expanding masks](masks.md)
- [Key-homomorphic masks: measured, and not built](key-homomorphic-masks.md)
- [Shares and their encryption](shares.md)
- [Binding all that a site is told](binding.md)
- [Many studies on one cluster](studies.md)
- [Only holders see the whole cohort](linear-cohort.md)
- [The encoding: one word for each parameter, and no calibration round](encoding.md)
- [One promise for the saved step](one-promise.md)
- [Lowering the cap on weights, so that unequal hospitals are all counted](weight-cap.md)
- [Honest outliers](outliers.md)
- [One bound on the whole update](one-bound.md)
- [Does the format's noise harm a model that is tuned in bfloat16?](format-noise.md)
- [Blurring a tensor with few values](blurring.md)
- [Forecasting each tensor's unit and width](forecast.md), which turned pieces replaced
- [The encoding of large tensors: turned pieces and exact samples](turning.md)
- [Putting the one encoding to work](one-encoding.md)
- [Adding and masking words without unpacking them](packed-words.md)
- [Attacking the encoding](attacking-the-encoding.md)
- [Attacking the proofs, the encoding and the chunk store](attacking-the-new-crates.md)
- [Attacking the proven uploads](attacking-the-proven-uploads.md)
- [Attacking the hidden side, aggregators, shown sites and blurring](attacking-sides-and-aggregators.md)
- [Attacking the streamed round](attacking-the-streamed-round.md)
- [Attacking the rules for sending an update again](attacking-sending-again.md)
- [Attacking the privacy of proven uploads, as a lying coordinator](attacking-the-proofs-privacy.md)
- [Attacking ring rows](attacking-ring-rows.md)
- [Trying turned pieces, shared memory and mandates from outside](trying-turning-and-mandates.md)
- [Clipping a retry alike, whatever a forger reports](clip-mark.md)
- [Hospitals that differ: measuring the result, and showing it](unusual-hospitals.md)
- [Limits on one site's update](limits.md)
- [Versions that one site holds back](held-back.md)
- [Sites are counted in fixed teams](teams.md)
- [What teams cost, on real processes](price-of-teams.md)
- [Teams that a study has lost sight of](lost-teams.md)
  - [A newcomer can be put beside sites that an earlier sum has shown](bug-newcomer-beside-exposed-sites.md)
  - [A restore from before the first round forgets the weights of a study that needs all its sites](bug-restore-forgets-weights.md)
- [A team's uploads wait for each other at the nodes](parking.md)
- [Long uploads stay in memory, and share their sums](upload-memory.md)
- [Teams take turns, and are added up in memory](accumulators.md)
- [What an uploaded byte costs, and who owns it](upload-path.md)
- [Deciding the retry rule](retry-rule.md)
- [Opening the size histograms before the updates](votes-first.md)
- [The inquest](inquest.md)
- [Showing which hospital fails, and why](failures-by-hospital.md)
- [Proving every upload](proven-uploads.md)
- [The body of a proven upload](upload-body.md)
- [Blame for a spoiled sum](blame.md)
- [A site that spoiled one sum of a large model was not named](bug-spoiler-passes-for-a-wrap.md)
- [An honest site that rebooted before each of two honest wraps was suspended](bug-reboot-before-a-wrap.md)
- [Proofs in the ledger, and what the migration does with the old inquest](proofs-in-the-ledger.md)
- [Differential privacy that the sites enforce](privacy.md)
- [A crafted model that makes a trainer late](late-trainers.md)
- [Any metric, and counts that cannot be solved for](metrics.md)
- [Choosing a model, and validating it at one hospital](choosing-a-model.md)
- [Hiding small counts, and what they follow from](small-counts.md)
- [What the root signs, and what a hospital approves](charter.md)
- [A charter that can grow, beside the old ones](charter-that-grows.md)
- [A hospital controls and sees what leaves it](hospital-control.md)
- [One gate for every sum that is opened](one-gate.md)
- [Letting the cap on weights rise again](raising-the-cap.md)
- [The gate is gone](removing-the-gate.md)
- [Scaling an update that the time box cut short: built, and not kept](cut-short.md)
- [Revisions in place of waivers and permits](revisions.md)
- [Solving all opened sums, and the four leaks that this found](solving.md)

## The coordinator

- [The replicated log: storage, elections and proposals](replica.md)
- [Pre-votes that cross](crossing-pre-votes.md)
- [The recovery gate](recovery-gate.md)
- [Only an operator founds a cluster](founding.md)
- [A node's promise to keep bytes holds only until it restarts](lives.md)
- [Keeping accepted uploads](keeping-uploads.md)
- [Verifying at the node, and telling its faults from a site's](proven-intake.md)
- [Storing the batches before the seal](storing-before-the-seal.md)
- [Deadlines live in the leader's memory](deadlines.md)
- [When a round is given up](giving-up.md)
- [Outages, required sites and busy disks](missing-sites.md)
- [A training belongs to a version, and an upload to an attempt](sending-again.md)
- [How a site that has restarted gets back into a round](getting-back-in.md)
- [Taking out each of the leader's heuristics](heuristics.md)
- [What a frozen node costs](frozen-nodes.md)
- [A node that half works steps aside](sick-nodes.md)
- [A review of sick nodes, and ten planted bugs](sick-nodes-review.md)
- [Counting the rules on sick nodes](sickness-rules.md)
- [A node's own load is no sickness](own-load.md)
- [A dead node's sites move at once, so its dropouts are not awaited](hang-ups.md)
- [Shorter polls, so that silent sites hold a round for seconds](short-polls.md)
- [Keeping the cohort open](open-cohort.md)
- [When a round closes](closing-rule.md)
- [Where the time of a short round goes](late-rounds.md)
- [The audit log: whole through compaction, and checkable offline](audit-log.md)
- [The transport](transport.md)
- [Floods and bad input](floods.md)
- [What a node may spend](node-bounds.md)
- [One setting for a slow network, and fewer timers in the node](timing.md)
- [The parts of a node](node-parts.md)
- [The parts of a study, and the size of the product](study-parts.md)
- [Two numbers that looked alike](index-types.md)
- [One store of chunks](chunk-store.md)
- [Stepping in ranges](stepping-in-ranges.md)
- [A model of 1.3 billion parameters](billion.md)
- [The chunk store under real power cuts](real-power-cuts.md)
- [Uploads and batches as chunks](streamed-uploads.md)
- [Aggregators take uploads](aggregators-take-uploads.md)
- [Aggregators take whole teams](aggregators-take-whole-teams.md)
- [A small study beside a large one](beside-a-large-study.md)
- [Full disks, and deleting versions](full-disks.md)
- [A whole pretrained model as an example](vit-example.md)
- [A returning replica votes before it has copied what it missed](returning-replica.md)
- [A replica with a thin link steps aside](thin-link.md)
- [One list of reasons to keep a version](reasons-to-keep.md)
- [The step from format 8 to format 9](format-9.md)
- [The step to format 10, with a frozen 0.5.0](format-10.md)

## The site

- [The site agent](site-agent.md)
- [One lasting agent for all studies](one-agent.md)
- [Signed code, and approving with one command](signed-code.md)
- [A mandate for a study lead](mandates.md)
- [A round waits for a trainer's turn](waiting-for-a-turn.md)
- [Proving at the site, while the words are sent](proving-at-the-site.md)
- [A hospital's memory and processor time, with a large model](site-memory.md)
- [One way to fail over, and which of the agent's heuristics are needed](failover.md)
- [Cancelling a trainer that does not cooperate](trainer-process.md)
- [Every rank runs the loop, and a trainer can answer through pipes](ranks-and-pipes.md)
- [Hugging Face folders in and out, and frozen tensors of any type](models-as-people-have-them.md)
- [Balancers, proxies and firewalls](hospital-networks.md)
- [Spending the time box on training](time-box.md)
- [The true deadline](true-deadline.md)
- [Fewer bytes for thin links](compact-steps.md)
- [Frozen tensors, and tensors that stay at a site](frozen-and-local.md)
- [Named sums, and getting equal values back exactly](named-sums.md)
- [Timing the algorithms, and growing 200 trees](timing-the-algorithms.md)
- [The sepsis example's model and settings](sepsis-model.md)
- [Poison in the sepsis example](poison.md)
- [Trying a trainer in one command, in a notebook and under a debugger](trying-a-trainer.md)
- [Running Flower's and NVIDIA FLARE's clients unchanged](other-frameworks.md)
- [A wheel for older Linux](wheel.md)
- [Containers](containers.md)

## Running a study

- [Admitting, renewing and watching 400 hospitals](many-hospitals.md)
- [Credentials](credentials.md)
- [The replicas agree on the time](clocks.md)
- [Revoking a node, and rotating the cluster key](key-rotation.md)
- [Changing the nodes of a running cluster](changing-nodes.md)
- [Backups and the archive](backups.md)
- [A backup that follows the cluster](following-backups.md)
- [A release that can be upgraded](upgrades.md)
- [Migrating the folders of 0.2.0 and 0.3.0](migration.md)
- [Attacking the migration and the forced starts](attacking-the-migration.md)
- [One format in the running code](one-format.md)
- [The dashboard, and what monitoring is made from](dashboard.md)
- [The sites vote on the best version](votes-for-the-best.md)

## Speed

- [Where the time goes at full size](where-the-time-goes.md)
- [The prover against its roofline](proof-speed.md)
- [Ring rows: a lattice hash under the commitments](ring-rows.md)
- [Ring rows in the protocol, and the end of wrap repair](ring-rows-in-the-protocol.md)
- [The first version's figures](first-version.md)
- [The targets up to release 0.3.0, met and missed](targets.md)
- [Figures from before release 0.4.0](earlier-figures.md)
- [The benchmark, run by run](benchmark-runs.md)
- [The baseline for 0.4.0](baseline.md)
- [What proven uploads cost](cost-of-proofs.md)
- [What streaming and fewer commits gained](streamed-rounds-timed.md)
- [What a large round waits for](tuning-large-rounds.md)
- [The passes over a large model](passes-over-the-model.md)
- [A site's way from the save to the trainer, and back](the-sites-passes.md)
- [The nodes' way to a saved version](nodes-passes.md)
- [Release 0.4.0, timed](release-0.4.0-timed.md)
- [Hundreds of sites on one machine, with streaming](many-sites-timed.md)
- [Runs on separate machines, one by one](fleet-runs.md)
- [Bottlenecks on one machine](bottlenecks.md)
- [What a round costs the nodes at real speed](real-speed-cost.md)
- [The cost of large uploads, a second attempt](large-uploads.md)
- [More nodes, more bytes a second](scale-out.md)
- [A cheaper round for small models](cheaper-rounds.md)
- [Thousands of sites: busy is not sick](thousands-of-sites.md)
- [Small rounds: an append-only log, fewer commits, and keys sent ahead](small-rounds.md)
- [A commit takes one round trip, and still two syncs](commit-path.md)
- [A small round commits five times](few-commits.md)
- [Quick studies of 100 sites](quick-hundred.md)
- [Snapshots are spaced out by their size](snapshot-pace.md)
- [Finished studies lie on a shelf](shelf.md)
- [Tiny rounds: where the time goes](tiny-rounds.md)
- [Three changes that did not speed up a small round](small-rounds-again.md)

## Testing

- [Folders that show the architecture, and the checks that keep them](layout.md)
- [The simulator: making a fault hit its moment](simulator.md)
- [Random worlds and long studies](long-runs.md)
- [The soak test](soak.md)
- [Restarts and the slowest versions](slowest-versions.md)
- [Scenarios keep their meaning under teams and signed weights](scenarios-keep-their-meaning.md)
- [The first deterministic simulation modelled the shells, and kept the cryptography real](deterministic-simulation.md)
- [The deterministic simulation runs the real node and the real agent](simulating-the-real-node.md)
- [Closing the blind spots of the tests](blind-spots.md)
- [Model checking the recovery gate](model-checking.md)
- [The promise checker](promise-checker.md)
- [Simulating cheats against proven uploads](simulating-proven-uploads.md)
- [Losing a disk while a majority is down](lost-disks.md)
- [Testing privacy](privacy-tests.md)
- [What the attacks on privacy measured](measured-leaks.md)
- [Attacking the noise: an independent review of differential privacy](attacking-the-noise.md)
- [Attacking metrics, frozen tensors and a hospital's controls](attacking-the-newest-features.md)
- [The last attack on privacy before the first release](last-attack.md)
- [Checking that each test of an attack can fail](removing-fixes.md)
- [Where `make test` spends its time](test-time.md)
- [Folders that show the owners](owners-folders.md)
- [Following the guides](following-the-guides.md)
- [Making the documents a manual](manual.md)
- [Trials and readings by newcomers](newcomers.md)
- [The final check](final-check.md)
- [The second review](second-review.md)
- [Fault tests that were changed](changed-tests.md)
- [Fourteen independent checks of the promises, on real processes](promise-check.md)
- [Bugs](bugs.md)
- [What release 0.3.0 changed](release-0.3.0.md)
- [What the fixes of release 0.3.0 cost](cost-of-the-fixes.md)
- [Rerunning the cases that lost data](reruns-of-lost-data.md)
- [Tests that had been loosened, and failures that had no cause](loosened-and-unexplained.md)
- [Who used up the open files in a long partition](open-files.md)
- [Two failures of the test suite on an overloaded machine](overloaded-suite.md)
- [Seeded tests that vary what the operator does](operators-in-the-tests.md)
- [Independent tests of the fixes after release 0.4.0](testing-the-fixes.md)
- [The locked dependencies and published advisories](advisories.md)
- [Sweeps, searches and the runbook, after the fixes to release 0.4.0](sweeps-after-the-fixes.md)
- [A second sweep, and stricter checks](second-sweep-after-the-fixes.md)
- [The tests that failed, flickered or had been loosened in release 0.4.0](weak-tests-of-0.4.0.md)

## Bugs of release 0.2.0 that are fixed

Independent reviews of commit `e623c12` found most of these, and the ids in the entries, such as R1, are theirs. Some came with the fix for another, and were in no release.

- [A `--validate` command that hung on its first run held the round for two hours](bug-first-validation-hangs.md)
- [A broken `--validate` command counted as a rejection, and stopped the study](bug-broken-validation-rejects.md)
- [A founder that was replaced after a growth could bring the cluster of three back](bug-replaced-founder-comes-back.md)
- [A late update from a thread or a child process was counted in the next round](bug-late-answer.md)
- [A leader that lacked `--validate` saved unchecked versions](bug-leader-without-validation.md)
- [A member could learn the names of studies that it is not in](bug-study-names.md)
- [A model that killed the `--validate` command held its round for ever](bug-model-kills-validation.md)
- [A new leader refused an honest holder's shares as malformed](bug-new-leader-blames-a-holder.md)
- [A node could act in an operator's name or withdraw a site, and the audit log still verified](bug-unsigned-acts.md)
- [A node could read a metric that only one hospital had records for](bug-lone-metric.md)
- [A node on a new volume was said to be on the wrong data folder](bug-new-volume-not-empty.md)
- [A node that caught up by a snapshot raised a false alarm of forgotten audit lines](bug-false-alarm-of-forgotten-lines.md)
- [A node that was cut off served a revoked reader](bug-revoked-reader.md)
- [A read-only kit could show an older version as the newest](bug-read-only-kit.md)
- [A probe could make a rebooted replica's farewell useless](bug-probe-spoils-farewell.md)
- [A replica could read gigabytes from an aggregator that it asked for a small model](bug-long-model-from-aggregator.md)
- [A replica could not vote while it waited to install a snapshot](bug-snapshot-blocks-vote.md)
- [A replica that was started empty beside an old disk could lose versions](bug-empty-folder-beside-old-disk.md)
- [A restarting replica gave a revoked node new models](bug-revoked-node-after-restart.md)
- [A restored kit got its privacy budget back](bug-restored-kit.md)
- [A restored state folder used its masks again](bug-restored-masks.md)
- [A retry threw punctual sites out needlessly](bug-retry-leaves-out-punctual-sites.md)
- [A revoked site could take 2.5 GB of a node's memory](bug-member-fills-memory.md)
- [A revoked site's update was counted, and could make the quorum](bug-revoked-site-counted.md)
- [A routine backup overwrote the only backup with an empty cluster](bug-backup-overwritten.md)
- [A search for garbage that met a failing site retried for ever](bug-search-needs-failing-site.md)
- [A second `report` or `evaluate` replaced the first in silence](bug-second-report.md)
- [A site that has lost its upload answers a question that it cannot check](bug-unchecked-question.md)
- [A slow disk got a punctual site left out](bug-slow-site-disk.md)
- [A slow link stopped a transfer for good](bug-slow-links.md)
- [Thin links between replicas stopped the whole cluster](bug-thin-links-stop-the-log.md)
- [A step that was repeated after a restore showed a new patient's record](bug-repeated-step-shows-records.md)
- [A stranger could grow the audit log without limit](bug-stranger-flood.md)
- [A study that ended at its target could deliver a model that missed it](bug-target-missed.md)
- [A trained vector that looked like a running variance could miss the optimizer's step](bug-vector-like-a-variance.md)
- [A trainer that started more slowly than before never started again](bug-slow-trainer-start.md)
- [A version whose update later convicts its sender stays unmarked, and is built on](bug-spoiled-version-built-on.md)
- [After a power cut, damage to a log's last record passed for a torn write](bug-power-cut-hides-damage.md)
- [After a reboot, an agent did nothing until its trainer had started](bug-reboot-waits-for-trainer.md)
- [After a restore, a private study understates its epsilon, and the audit log never verifies again](bug-restore-understates-epsilon.md)
- [After a restore, numbers of versions and rounds are used again](bug-restore-reuses-numbers.md)
- [After a restore, one colluder could get an outlier's update](bug-clipped-differently.md)
- [An aggregator could have honest sites convicted with a false file of shares](bug-aggregator-frames-holders.md)
- [An aggregator could use up a replica's memory and open files](bug-aggregator-fills-memory.md)
- [An aggregator that lied could record refusals that never happened](bug-false-refusals.md)
- [An aggregator that lied could spoil or poison a round's sum](bug-spoiled-sum.md)
- [An aggregator's false report could stop every replica](bug-aggregator-reports-lies.md)
- [An aggregator's false projections could bench an honest site](bug-false-projections.md)
- [An archive that hung stopped all studies, and a slow one could not be restored from](bug-slow-archive.md)
- [An empty node kept a survivor's cluster id, and the restored cluster never formed](bug-empty-node-keeps-a-survivors-id.md)
- [An old process that outlasted a restart of all the replicas could lose versions](bug-forgotten-process.md)
- [An upload whose sender hung up got no audit line](bug-refusal-after-hang-up.md)
- [Another cluster's log got in under the right cluster id](bug-folder-of-two-clusters.md)
- [Each new leader started a round's deadlines again](bug-deadlines-restart.md)
- [FedAdam and FedYogi started unlike the paper that we cite](bug-fedadam-start.md)
- [Growing from three replicas to five could split the log](bug-growth-splits-the-log.md)
- [Honest sites could be clipped beyond what the charter asks for](bug-unfair-clipping.md)
- [In a retry, a later upload could take the place of one that had a receipt](bug-receipt-displaced.md)
- [In some studies a saved step was further than 1e-3 from the true mean](bug-inexact-steps.md)
- [A tensor whose step was tiny beside its limit could be more than 1e-3 off](bug-tiny-steps.md)
- [Interrupting a patient inside a PyTorch checkpoint could spoil all later gradients](bug-interruption-leaves-a-hook.md)
- [Local tensors survived a restore, and lost digits](bug-local-tensors.md)
- [One census gave a node each hospital's exact count](bug-census-counts.md)
- [One failing site made a small study retry for ever, and `status` named nobody](bug-retry-livelock.md)
- [One flipped bit in the archive lost a version](bug-archive-has-one-copy.md)
- [One hostile site could have a scaled, wrong step saved](bug-scaled-sums.md)
- [One hung trainer could hold a round far longer than ten time boxes](bug-hung-trainer.md)
- [One long call into native code outlasted a patient's time limit](bug-long-native-calls.md)
- [One lost old version blocked every backup, and one rotten file a whole restore](bug-lost-version-blocks-backup.md)
- [One lost old version blocked every replacement of a replica](bug-lost-version-blocks-replacement.md)
- [One lost old version kept the later ones out of the archive](bug-lost-version-blocks-archive.md)
- [One replica on the wrong data folder erased saved versions on all replicas](bug-wrong-folder.md)
- [One request could stop every replica, again at each restart](bug-command-stops-replicas.md)
- [One site could nearly stop a study by exporting the audit log](bug-exports-stall-study.md)
- [One site's false metrics could end a study](bug-false-metrics.md)
- [One slow patient could switch off the gradients of all the others](bug-interruption-stops-gradients.md)
- [One sum could be one site's update](bug-one-site-sum.md)
- [One sum showed every update that has few distinct values](bug-few-values.md)
- [Pooled figures could be wrong, and nothing said so](bug-pooled-figures.md)
- [Removed nodes could form a second cluster](bug-removed-nodes-vote-again.md)
- [Replicas whose logs were missing erased their audit logs and reported ready](bug-missing-logs.md)
- [Replicas whose logs were missing followed one that lagged](bug-missing-logs-follow-a-laggard.md)
- [Saved models predicted only NaN, because a running variance was negative](bug-negative-variance.md)
- [Silent sockets from one address delayed every new connection](bug-silent-sockets.md)
- [Sites and readers may not be told that a restore changed history](bug-restore-unnoticed.md)
- [The dashboard and `report` can show false figures](bug-false-figures.md)
- [The documented archive folder was read-only for the node's service](bug-archive-folder-read-only.md)
- [The documented key rotation fails after a restore](bug-restore-rotation-fails.md)
- [The epsilon for patients was false by default](bug-patient-epsilon.md)
- [The hidden values of a masked array were counted](bug-masked-arrays.md)
- [The kit of a spare node or an aggregator could delete versions and stop every replica](bug-kits-without-a-vote.md)
- [The retry of an aborted sum showed a site's new record](bug-retry-shows-new-records.md)
- [The retry rule exposed a site by itself, at its deadline or on a conviction](bug-retry-exemptions.md)
- [The retry rule forgot aborted sums, so a restore could expose a site](bug-retry-forgets-aborted-sums.md)
- [The simulator passes a version with a boosted update](bug-simulator-passes-a-boost.md)
- [After a node's failure, the next round could have too few holders](bug-small-committee.md)
- [A refused tie made a study with noise save only noise](bug-refused-tie-sends-noise.md)
- [`doctor` could not start a trainer without one of its patients](bug-doctor-cannot-remove-a-patient.md)
- [Tied weights drifted apart until the study stopped](bug-tied-weights.md)
- [Tied weights drifted apart if the first model had them as separate copies](bug-ties-without-a-note.md)
- [Tied weights drifted apart if one was transposed or had another number format](bug-transposed-ties.md)
- [Two processes with one node id could lose saved versions](bug-two-processes-one-id.md)
- [Two replicas that had lost their logs could still follow one that lagged](bug-lost-logs-unnoticed.md)
- [A replica whose peers were all replaced while it caught up could not start again](bug-replica-without-addresses.md)
- [A restored cluster told the sites that a used model was free](bug-restored-cluster-frees-a-model.md)
- [Two studies from one model gave a hospital's exact update](bug-two-studies.md)
- [Updates that were accepted could be lost](bug-accepted-updates-lost.md)
- [Waivers exempted more sites, and for longer, than a study needed](bug-waivers-too-wide.md)
- [One node's witness could let another vote on an old disk](bug-witness-of-another-node.md)
- [Among four or six replicas, an old disk could rely on a witness that was void](bug-unconfirmed-witness.md)
- [A replica that crashed beside a lost disk could wait for peers that needed it](bug-crashes-beside-a-lost-disk.md)
- [An honest site whose proof was slow could miss a round](bug-slow-proof-suspends.md)
- [On an overloaded machine, a site sent its upload again although a healthy node had it](bug-upload-sent-again-under-load.md)
- [A leader that is partly cut off held a round up](bug-sick-leader-holds-a-round.md)
- [Two late followers of five excused each other](bug-late-nodes-excuse-each-other.md)
- [A leader that too few could call kept the lead](bug-leader-nobody-can-call.md)
- [One bad link between two followers stopped a study](bug-copies-over-a-bad-link.md)
- [With one replica gone, a restart of another stopped all studies](bug-restart-with-one-gone.md)
- [`--trust-disk` and the runbook's steps lost versions that could be kept](bug-runbook-loses-versions.md)
- [`cluster restore` refuses a folder whose `log` is a new volume](bug-restore-refuses-new-volume.md)
- [`inf` in `[settings]` reached trainers as `None`](bug-unsendable-settings.md)
- [`study amend` claimed success, and left a stopped study finished](bug-amend-stopped.md)
- [A series stalled unless its runs were started in order](bug-series-stalls.md)
- [An agent hung when nobody read its log](bug-agent-blocks-on-its-log.md)
- [Three steps of the documented deployment failed](bug-deployment-fails.md)
- [`study restore` could leave a study waiting for a waiver that nobody had expected](bug-going-back-needs-a-waiver.md)
- [`task.submit(None)` counted as an update of zeros](bug-submit-none.md)
- [`wardround dev` could leave its processes behind](bug-dev-leaves-processes.md)
- [`wardround dev` deleted a file that was written during a run under a name like its own](bug-dev-deletes-look-alikes.md)
- [`wardround dev` deleted the user's own folders](bug-dev-deletes-files.md)

## Bugs of release 0.3.0 that are fixed

- [A first model got false ties, and one shard passed for a whole model](bug-false-ties.md)
- [Under `torchrun` an update was counted in a later version, and under other launchers a script trained alone](bug-launchers.md)
- [Unequal weights kept a hospital out for good, and nothing said so](bug-unequal-weights.md)
- [An honest heavy site could be left out of a version](bug-heavy-site-sits-out.md)
- [A step of a float64 tensor is inexact or lost if it is too small for float32](bug-steps-below-float32.md)
- [A patched agent could exceed its bound unseen](bug-hidden-boost.md)
- [A forger could hide that a sum clipped honest sites](bug-forged-cut.md)
- [After a lost sum that clipped a site, one hostile site could make a study wait for the root](bug-fixed-bounds-wait.md)
- [A study with too much optimizer state never saved, and said nothing](bug-files-too-large.md)
- [Logs that were damaged in both their files could not always be mended](bug-logs-damaged-in-different-records.md)
- [`mend-logs` could take a snapshot from a history that a forced start gave up](bug-mending-across-a-forced-start.md)
- [A revoked site's overtaken upload was told to try again, and was not refused](bug-overtaken-upload-gets-no-refusal.md)
- [A proxy that could not be read was bypassed](bug-proxy-bypassed.md)
- [Renewing a membership reset the hospital's network settings](bug-renewal-resets-settings.md)
- [A study waited for an operator if its quorum needed a suspect that lost its state](bug-suspect-without-state.md)
- [Colluding sites could stop a study with noise, and spend its budget](bug-colluders-stop-noised-study.md)
- [A patched agent could hide poison in its noise](bug-poison-in-noise.md)
- [With noise, a site that chose its rounds steered the model by more than its clip](bug-chosen-rounds.md)
- [With noise, a holder that the round needed could choose the side](bug-side-refused.md)
- [A study whose newest version had no sound copy waited, and `status` did not say why](bug-lost-model-unexplained.md)
- [A start with most volumes unmounted can give up saved versions](bug-unmounted-volumes.md)
- [The time that a site took to mask showed how much of the model it left unmoved](bug-masking-time.md)
- [The finest plan had an agent hold many times its model](bug-plan-fills-memory.md)
- [Full links and crowds of handshakes cause needless elections](bug-needless-elections.md)
- [A node that froze just after its sites had returned had them left out](bug-frozen-after-its-return.md)
- [Long queues between the replicas pause the log](bug-queues-pause-the-log.md)
- [Cut links can make three replicas of five late, and the study then stands still](bug-three-late-replicas.md)

## Bugs of release 0.4.0 that are fixed

Independent tests of commit `93843a8` found most of these. Some came with the fix for another, and were in no release.

- [A FLARE script was started after the last round, and overwrote its own results](bug-flare-starts-once-more.md)
- [On a busy machine, the last round's dropouts missed the committee, and the next dropouts cost a round](bug-dropouts-miss-the-committee.md)
- [A FLARE site that only scores never had a figure](bug-flare-scoring-site.md)
- [A Flower client with batch normalization withdrew from every round](bug-numbered-counter.md)
- [A FLARE site without `val_loss` pooled its `loss` with the others' `val_loss`](bug-flare-mixes-losses.md)
- [A Flower site pooled its training accuracy with the others' validation accuracy](bug-flower-training-metric.md)
- [A `[sums]` table let two studies start from one model](bug-sums-hide-the-same-model.md)
- [A backup could be replaced by a worse one](bug-backup-gets-worse.md)
- [A bit that flips in a node's memory could change a round's metrics](bug-unchecked-flips.md)
- [A blurred AUROC was far outside its stated error, and reached targets falsely](bug-blurred-areas.md)
- [A continued regression gave a fit for a column that predicts the outcome perfectly](bug-continued-separation.md)
- [A crash could leave a stale tail beside a snapshot](bug-stale-tail-beside-a-snapshot.md)
- [A cut-off node told agents that a running study had ended](bug-stale-end-of-study.md)
- [A damaged line break brought back a budget's higher limit](bug-budget-drops-its-last-line.md)
- [A deleted version stayed on the disks, or was still served](bug-deleted-version-stays.md)
- [A dictionary's columns were matched by position, though their indexes differed](bug-columns-in-other-orders.md)
- [A fall of the cap on weights could show one site's update beside the last version](bug-cap-shows-a-site.md)
- [A flood's last requests were not counted if their node stopped](bug-refusals-lost-at-a-stop.md)
- [A folder that was migrated from stale reports could become the cluster](bug-lone-migrated-folder.md)
- [A forest over flags stalled with `changing_sites`](bug-forest-with-flags.md)
- [A forest that a second study continued was wrong](bug-continued-forest.md)
- [A harmless comparison made the package forget that a script had read `time_left`](bug-time-left-forgotten.md)
- [A hospital that upgraded one round late made a worse version the best](bug-upgrade-forgets-the-best.md)
- [A late recall named a file that no replica had](bug-late-recall.md)
- [A late update that named no round was counted in the next one](bug-unnamed-late-update.md)
- [A list in `[settings]` crashed every Flower `client_fn`](bug-flower-list-settings.md)
- [A lost sum that a study came back to was taken for a mere retry](bug-return-taken-for-a-retry.md)
- [A metric named `provenance` hid the figures' provenance](bug-metric-named-provenance.md)
- [A migrated study kept the faults of its first model](bug-old-first-models.md)
- [A misplaced policy was ignored, and a study with "policy" in its name disabled the kit](bug-misplaced-policy.md)
- [A misspelled safeguard below `[settings]` was signed as a trainer's setting](bug-misspelled-safeguard.md)
- [A model that was loaded and saved lost its ties](bug-loaded-model-loses-ties.md)
- [A node that is started on a backup destroys it](bug-node-on-a-backup.md)
- [A noted tie counted twice in the clip](bug-tie-counts-twice.md)
- [A punctual site was left out of a round in which nodes kept failing](bug-punctual-site-left-out.md)
- [A rate in percent, or a flag with other codes, put one patient into the log](bug-coded-flags.md)
- [A rebooted agent of a series went back to ended runs](bug-series-forgets-ended-runs.md)
- [A repeated step had another blur, which showed where one site had moved](bug-blur-changes.md)
- [A replica that cannot catch up kept the lead](bug-full-replica-leads.md)
- [A restarted trainer's update had the weight of the process before it](bug-stale-weight.md)
- [A restore into two replicas never started](bug-restore-into-two.md)
- [A study that used up the inodes stopped every replica](bug-inodes-used-up.md)
- [Nodes served members whom their own kits listed as revoked](bug-revoked-only-in-the-kits.md)
- [A forced start brought back a rule for deleting that the root had ended](bug-forced-start-revives-a-rule.md)
- [A revocation in one kit lapsed, or locked an operator out in silence](bug-revocations-in-one-kit.md)
- [A log that lagged erased a conviction from the kits](bug-kits-forget-a-conviction.md)
- [A new cluster did not form if one founder lost power before another had a log](bug-founder-without-a-log.md)
- [A restore reset local tensors, and kept ones filled a quota](bug-local-tensors-and-room.md)
- [A round can start without the room for its uploads](bug-room-for-uploads.md)
- [A rule for deleting took versions that the root wanted](bug-rule-deletes-wanted-versions.md)
- [A safeguard typed below `[settings]` was signed and had no effect](bug-key-below-settings.md)
- [A second alliance's admission replaced a kit's root key](bug-accept-replaces-the-root.md)
- [A service that waited for a withdrawn study fed its records into another](bug-restart-takes-another-study.md)
- [A setting could erase `ACCEPTED RISK` from the screen](bug-setting-erases-the-terms.md)
- [A shown site that only scores withdrew from every round](bug-scoring-site-withdraws.md)
- [A silent archive held a backup for three minutes a version](bug-silent-archive-holds-a-backup.md)
- [A site deleted the local tensors of the best version, and of any that the study went back to](bug-local-tensors-deleted.md)
- [A site missed the round that waited for its hours](bug-hours-lose-invitation.md)
- [A site that a waiver named was not invited again after a lopsided round](bug-waived-site-never-returns.md)
- [A site that had lost SCAFFOLD's control showed in a repeated step](bug-scaffold-lost-control-shows.md)
- [A site that left a study kept its upload, with the secrets that unmask it](bug-secrets-after-leaving.md)
- [A site that only scores had every round with named sums aborted](bug-scoring-site-disagrees.md)
- [A site that only scores stopped SCAFFOLD at every other site](bug-scoring-site-in-algorithms.md)
- [A site that was broken from the start spoiled the first version](bug-first-round-unclipped.md)
- [A site whose samples changed after each task kept withdrawing](bug-changing-samples.md)
- [A slip in its value let a safeguard below `[settings]` be signed](bug-slip-hides-a-misplaced-key.md)
- [A small constant column made Table 1 refuse its result](bug-small-constant-column.md)
- [A small site's only record was logged exactly](bug-lone-record.md)
- [A step of zeros made the retry rule forget the sums on a model](bug-step-of-zeros.md)
- [A study could start outside its signed time box](bug-start-outside-the-time-box.md)
- [A study that continued a forest could give its columns another order](bug-continued-columns.md)
- [A study that continued another's named sums gave one site's part](bug-sums-of-two-studies.md)
- [A study that the backup lacked opened a second sum with no waiver](bug-restarted-study-no-waiver.md)
- [A study that went on after its scoring round waited for the root](bug-scoring-round-binds-training.md)
- [A sum of release 0.4.0 let two later sums differ by one site that began to move](bug-idle-count-across-the-upgrade.md)
- [A sum that one site alone moved was opened, if it moved only integers](bug-lone-integer-mover.md)
- [A third sum under a waiver left two other sites' updates](bug-waiver-uncovers-two-others.md)
- [A tie with one frozen or local name stopped the learning](bug-tie-across-kinds.md)
- [A tie without a note stopped the learning if one of its names was frozen or local](bug-split-tie-without-a-note.md)
- [A torn line in the kit's list of state folders swallowed the next one](bug-torn-list-of-state-folders.md)
- [A trainer's own random generator gave every patient the same numbers](bug-patients-share-random-numbers.md)
- [A void permission to delete came back when the study stopped again](bug-void-deletion-returns.md)
- [A waiver exposed its sites in one more step than it had said](bug-waiver-outlasts-its-steps.md)
- [A waiver for one revoked newcomer showed another site's update](bug-waiver-keeps-a-cap.md)
- [A waiver for one site exposed another that had stopped moving](bug-idle-site-under-a-waiver.md)
- [A waiver in one census showed another site's sums beside a second census](bug-waiver-between-censuses.md)
- [A wide table grew wrong trees](bug-wide-forests.md)
- [A wrong `--out` replaced the root key, and a failed download destroyed the model behind a link](bug-out-replaces-keys.md)
- [After a rejected model, a study that needs all its sites idled before each round](bug-bench-idles-every-round.md)
- [After a restore, a paused study did not give the number for its waiver](bug-paused-study-hides-its-waiver.md)
- [After a restore, a series' agents stayed with a later run](bug-series-stays-with-a-later-run.md)
- [After a restore, a study of named sums left a slightly late site out for good](bug-restore-skips-the-gathering.md)
- [After a way back is undone, a study of sums kept the sites of another sum](bug-kept-sites-of-another-sum.md)
- [After an outage, a site's upload overtook its work note](bug-offer-overtakes-the-note.md)
- [After going back, a forest's study could finish without all its trees](bug-forest-ends-short.md)
- [After going back, a study with named sums asked for a waiver that could not help it](bug-waiver-omits-a-kept-site.md)
- [After going back, the best version could be the untrained model](bug-best-is-the-untrained-model.md)
- [After most machines are put back whole, `mend-logs` could join two histories](bug-restored-machines-reuse-ids.md)
- [After one missed round, the largest hospital was never counted again](bug-heavy-site-never-returns.md)
- [After the upgrade, a rule deleted a version that had reached its target under 0.4.0](bug-upgrade-forgets-a-target.md)
- [After the upgrade, the retry of a sum that 0.4.0 had lost waited for the root](bug-old-sum-has-no-notes.md)
- [An Arrow table's missing values were counted as a category](bug-arrow-nulls.md)
- [An absent shown site made a worse version the best](bug-shown-site-spoils-the-best.md)
- [An admission displaced another hospital, and old admissions undid renewals](bug-admissions-displace-members.md)
- [An agent asked for a deleted version for ever](bug-deleted-download.md)
- [An agent read its kit's whole history four times in every round](bug-agent-rereads-its-history.md)
- [An agent that was upgraded before the nodes locked its hospital out](bug-early-agent.md)
- [An amendment during the scoring round renewed no patience](bug-amendment-renews-no-patience.md)
- [An elastic net on sparse records counted as having few values](bug-elastic-net-blurred.md)
- [An export could replace a table of records](bug-export-replaces-records.md)
- [An exported folder loaded rounded, or not at all](bug-exported-folders.md)
- [An idle site had every retry aborted, and `status` named no way on](bug-idle-wait-unexplained.md)
- [An operator's act made a version that no node had](bug-version-that-nobody-has.md)
- [An optimizer among a study's common keys spoiled a forest](bug-optimizer-reaches-a-forest.md)
- [An unchanged study of release 0.2.0 could be neither started nor amended](bug-old-first-model-refused.md)
- [An update in half precision could be read from one sum](bug-update-on-its-own-grid.md)
- [Another learning rate between two sums on one model showed the clipped site's update](bug-other-training-shows-the-clipped.md)
- [Approvals were matched by the shape of their names](bug-approvals-by-name.md)
- [Approving a series ended the approval of another study](bug-series-ends-another-approval.md)
- [Approving the series `covid` ended the approvals that release 0.4.0 stored for `covid-19` and `covid-20`](bug-old-studies-look-like-runs.md)
- [Changed samples, or idle sites, left one site's update as the difference of two sums](bug-terms-differ.md)
- [Cox regression diverged on a strong risk factor](bug-newton-overshoots.md)
- [Damaged frozen tensors reached a restarted trainer](bug-damaged-frozen-part.md)
- [Damaged local tensors were used, and the sound copy was then deleted](bug-damaged-local-tensors.md)
- [Evaluations of one model still gave a new patient's loss](bug-new-patient-in-figures.md)
- [Every round was aborted, and no wait shown, once too few of the waived sites moved](bug-waived-sites-too-idle.md)
- [Extending an ended run split a series' hospitals between two runs](bug-extended-run-splits-a-series.md)
- [FLARE scripts failed in every second round, grew, or were killed while they loaded](bug-flare-process.md)
- [FedAdam with a low `beta2` missed its precision fiftyfold](bug-adaptive-divisor.md)
- [Finished studies stayed in every snapshot, and slowed the later ones](bug-finished-studies-fill-snapshots.md)
- [Flower's lists became one number, and a function's privacy mod ran](bug-flower-lists-and-mods.md)
- [Forests had wrong leaves, lost columns and no gains](bug-forest-accuracy.md)
- [Frozen tensors were stored again and again](bug-frozen-tensors-stored-again.md)
- [Going back across an upgrade showed one site's update](bug-old-sums-unweighed.md)
- [Going back after a scoring round gave one site's loss](bug-scored-model-made-again.md)
- [Going back lost the bound on outliers](bug-restore-loses-clipping.md)
- [Going back past the sites for which the cap fell kept their cap](bug-cap-of-an-undone-step.md)
- [Idle or absent sites stalled a study, or flattened its weights for good](bug-idle-sites-flatten-weights.md)
- [If a repeated step remade another study's model, every round was invited and refused](bug-step-remakes-a-taken-model.md)
- [Intact replicas elected nobody](bug-intact-replicas-elect-nobody.md)
- [Missing values were used as numbers](bug-missing-values.md)
- [Named columns broke an exported forest, and Table 1 refused a structured array](bug-algorithm-inputs.md)
- [Named columns were pooled by position](bug-column-order.md)
- [Once the best version was lost, a version beat an earlier one that its own sites preferred](bug-lost-best-ranks-two-scales.md)
- [One backup by root stopped the service's backups](bug-backup-by-root.md)
- [One damaged optimizer state made a whole backup useless](bug-optimizer-state-spoils-backup.md)
- [One missing store of the archive kept every node from starting](bug-missing-archive-stops-nodes.md)
- [One real-valued figure in a hundred was blurred as a count](bug-real-figures-blurred.md)
- [One study's lost model took every study down](bug-one-lost-model-stops-all.md)
- [One study's lost newest version stopped every backup](bug-lost-version-stops-backups.md)
- [Pooling shards rounded a mean, and one hospital's count showed](bug-shards-rounded-means.md)
- [Ranks that disagreed were counted](bug-ranks-differ.md)
- [Ranks that start inside a round hung if their loaders' workers asked `task.cancelled`](bug-workers-of-ranks-hang.md)
- [Ranks that were started inside a round stopped at different batches](bug-ranks-inside-a-round.md)
- [Refusals were logged under a study that they did not concern](bug-refusals-in-the-wrong-study.md)
- [Renewed kits guarded nothing until the next audit line](bug-renewed-kits-guard-nothing.md)
- [Rounding spoiled regressions with many columns or odd units](bug-regression-rounding.md)
- [Running agents ignored a restored cluster's changes of nodes](bug-agents-lose-restored-cluster.md)
- [SCAFFOLD asked for a step of zeros for good](bug-scaffold-repeats-zeros.md)
- [SCAFFOLD kept the last gradient of a site that had left](bug-scaffold-keeps-a-leaver.md)
- [SCAFFOLD saved a version made from noise while the sites' packages differed](bug-scaffold-mixed-packages.md)
- [SCAFFOLD stopped after a restore, and once it had converged](bug-scaffold-stops.md)
- [SCAFFOLD with `sharded=True` spoiled its first version](bug-scaffold-with-shards.md)
- [SCAFFOLD's ranks overwrote the control that was counted](bug-scaffold-ranks-overwrite.md)
- [SCAFFOLD's restart threw a converged model off if other sites missed a round](bug-scaffold-restart-with-absences.md)
- [Setting a limit on a full disk damaged the budget](bug-full-disk-damages-a-budget.md)
- [Several commands said what was not so, or panicked on a full disk](bug-commands-say-untruths.md)
- [Shown sites undercut a hospital's `least_quorum`](bug-shown-sites-undercut-the-quorum.md)
- [Small entries filled the disks through the log](bug-log-outgrows-its-bound.md)
- [Sums from a child of rank 0 cost the first round after a start](bug-child-before-the-ranks.md)
- [Table 1 with a shown site never passed version 1](bug-shown-site-in-table-one.md)
- [Table 1's quartiles were wrong](bug-table-one.md)
- [The Python package destroyed earlier files](bug-python-overwrites.md)
- [The advice of `status` could lose saved versions](bug-advice-to-trust-an-old-disk.md)
- [The agents of a series missed a restore](bug-series-misses-a-restore.md)
- [The cap changed for sites that then failed, and showed another site's update](bug-cap-changed-in-vain.md)
- [The example in R sent an infinite loss as text](bug-infinite-loss-in-r.md)
- [The exports crashed on a shown site's hidden figure](bug-export-crashes.md)
- [The only run left of a series from release 0.4.0 stayed approved when a shorter series replaced it](bug-last-old-run-stays-approved.md)
- [The running means of named variances were stepped by the server's optimizer](bug-unnamed-running-means.md)
- [The site's service stopped every trainer with several ranks](bug-service-stops-ranks.md)
- [The trainer in R reported a false AUROC for labels of 0 and 1](bug-r-labels.md)
- [Three rules for a failed write, and none for quotas or inodes](bug-three-rules-for-a-failed-write.md)
- [Three small faults of a restore](bug-small-faults-of-a-restore.md)
- [Two SCAFFOLD studies with one folder deleted each other's controls](bug-scaffold-shared-folder.md)
- [Two agents of one hospital worked for one study, which then saved nothing](bug-two-agents-in-one-study.md)
- [Two alerts fired for healthy studies, and the dashboard called a stalled one healthy](bug-monitors-mislead.md)
- [Two clean restarts left farewells that waited for each other](bug-farewells-wait-for-each-other.md)
- [Two refused requests were told one audit line, which counted only one](bug-false-proof-counted-once.md)
- [Two runs of a series gave one hospital's named sums](bug-series-sums-subtract.md)
- [Two studies that started at once passed the rule on one model](bug-two-starts-at-once.md)
- [Two tensors that move alike showed which rows a hospital had blurred](bug-twins-show-the-blur.md)
- [Under a keep rule, restoring an old backup could reset a site's local tensors](bug-old-backup-lacks-local-tensors.md)
- [Under a rule for deleting, a backup lost versions that it listed](bug-backup-loses-held-versions.md)
- [Under plain averaging, an ordinary vector was held at zero](bug-vector-held-at-zero.md)
- [Undoing a way back forgot the best version, and a rule then deleted it](bug-undone-return-forgets-the-best.md)
- [Whole bytes were called damaged, and a bad sector was never mended](bug-whole-bytes-called-damaged.md)
- [With named sums, going back to version 0 dropped three sites for good](bug-kept-sites-after-restore.md)
- [With named sums, the waiver that `status` asked for did not end the wait](bug-waiver-does-not-help.md)
- [With noise, `dev` and `simulate` succeeded although every trainer always failed](bug-trial-of-noise-alone.md)
- [With noise, a script was killed before its ten seconds were up](bug-no-time-to-exit.md)
- [With several ranks and named sums, the scoring round never succeeded](bug-ranks-stall-the-scoring.md)
- [Withdrawing and then stopping the agent left the round's secrets](bug-withdrawal-leaves-secrets.md)
- [Without a locale, the trainer in R added its steps to the wrong tensors](bug-r-locale.md)
- [Work that could not succeed neither stopped nor showed](bug-work-fails-unseen.md)
- [`--uploads-made` charged one run's count to every run of a series](bug-series-charged-for-every-run.md)
- [`audit export --site` left out the waiver that names the site](bug-export-omits-a-sites-waiver.md)
- [`audit verify` rejected an honest log in which a scoring round's set was opened again](bug-scored-set-fails-the-audit.md)
- [`audit verify` took the weight of an absent site on trust](bug-cap-weights-unproven.md)
- [`dev` overwrote the last run's history and best model](bug-dev-loses-the-best.md)
- [`doctor` passed a trainer that withdraws from every round](bug-doctor-misses-whole-numbers.md)
- [`doctor` ran the trainer unconfined, and passed what the agent refuses](bug-doctor-misses.md)
- [`doctor` told a renewed hospital that its membership had ended](bug-doctor-denies-a-renewal.md)
- [`model get --like` wrote a PEFT network as its base](bug-like-a-base-without-adapters.md)
- [`newton` refused a Hessian from finite differences, or did not converge with it](bug-finite-differences.md)
- [`ssh` failed as a confined launcher](bug-ssh-as-a-launcher.md)
- [`ssh` inside a confined launcher's script refused the system's included configuration files](bug-ssh-inside-a-script.md)
- [`status` did not say that a node still ran the old release](bug-status-hides-an-old-node.md)
- [`study restore` accepted a way back that later needed a waiver of every site's protection](bug-restore-warns-too-late.md)
- [`task.add` lost the batches of threads and child processes](bug-lost-batches.md)

## Bugs of release 0.5.0 that are fixed

- [A hospital's idle agent could take another agent's run](bug-series-agents-swap-runs.md)
- [A lost folder, or a later study, silently reset a site's local tensors](bug-local-tensors-start-afresh.md)
- [While the cap on weights may not fall, an idle site can have every round aborted](bug-idle-site.md)
- [Among more than twelve very unequal sites, the search can miss a safe retry](bug-retry-search-misses.md)
- [A small study waits for the root where going on would expose a site](bug-retry-waits-for-root.md)
- [The waiver that ends a wait for a missing site shows that site's update](bug-waiver-shows-update.md)
- [After a forced start, sites that missed a lost sum with idle sites can join a second one](bug-unaware-sites-free-a-model.md)
- [With a low quorum or very unequal weights, sites refuse the last version of a study that was stopped in mid-round](bug-stop-blocks-next-study.md)
- [Some caps on weights never rise again](bug-cap-stays-low.md)
- [Scores stood beside the wrong version, and two commands said what was untrue](bug-figures-beside-the-wrong-version.md)
- [`report` raised a false alarm of tampering](bug-unsigned-log-looks-cut.md)
- [A FLARE script's training loss counts as the model's loss until its first validation](bug-flare-loss-before-validation.md)
- [A metric's array that was broadcast by mistake counts as that many records](bug-arrays-taken-for-records.md)
- [Equal shards that are not declared undercount a site](bug-equal-shards.md)
- [The adapters changed how a script trains](bug-adapters-change-training.md)
- [A refusal blamed the wrong cause where no fit exists, and a missing derivative counted as zero](bug-no-fit.md)
- [In half precision, or where steps nearly cancel, a step is not within `precision`](bug-format-noise.md)
- [Tied weights that start as a constant, and have no note, can drift apart, or use up the clip](bug-ties-unnoticed.md)
- [A running variance whose mean is below zero is saved as zero](bug-variance-floor.md)
- [`model get --like` can write a folder that loads at random, if a module with its own head wraps the network](bug-like-a-wrapped-network.md)
- [A running variance that the study does not name is blurred](bug-blurred-variance.md)
- [One site of twelve reversed the step under the default clip](bug-one-site-reverses-the-step.md)
- [The scripts that showed the known bugs of 0.5.0, run again](known-bugs-rerun.md)
- [A model in half precision lost most of its training](bug-half-formats-lose-training.md)
- [A server optimizer spoiled buffers, and infinite constants had no way through](bug-optimizer-spoils-buffers.md)
- [A site's absence can choose the best version](bug-best-of-other-sites.md)
- [A version whose mistakes are all at one or two sites cannot be the best](bug-best-is-hidden.md)
- [One site's false figure can pick the best version, and end the training](bug-false-figure-picks-the-best.md)
- [A target takes no notice of a scoring round or of going back, and settings lose their order](bug-small-faults-of-the-clients.md)
- [A blurred loss can be further off than its stated error](bug-blurred-loss.md)
- [Blurred counts and rates had no stated error](bug-blurred-counts.md)
- [A restart resets the schedule of a FLARE script that is launched once, and a Flower client's kept state](bug-restart-resets-a-clients-state.md)
- [Signing took tensors for running statistics by their places or a part of their names](bug-guessed-statistics.md)
- [A needed site that rebooted before its upload cost everyone's training](bug-reboot-costs-the-round.md)

## Bugs that are open

[The README](../README.md#known-issues) sorts these by the harm that they do.

- [A confined trainer keeps the network, its user's other rights and copies of the kit](bug-trainer-keeps-rights.md)
- [A contested tensor names the honest site whose update differs](bug-contested-tensor.md)
- [A copy of a state folder and its kit gives the round's update](bug-state-folder-shows-update.md)
- [A crafted model makes a patient's record readable from the sum](bug-crafted-models.md)
- [A false median switches the signed clipping off](bug-false-median.md)
- [A hostile site can choose the side of the versions that count it](bug-side-spoiled.md)
- [A hostile trainer could reach some of what its confinement is to hide](bug-trainer-escapes.md)
- [A hung trainer holds a round for more than ten time boxes if no other site can take its place](bug-more-than-ten-boxes.md)
- [A large model's round is repeated where release 0.3.0 saved it](bug-needless-repeats.md)
- [A launcher that relays through pipes carries the unmasked update](bug-launchers-carry-updates.md)
- [A lying coordinator can save a model that is not the mean](bug-false-mean.md)
- [A member could add about 40 MB of audit lines a day](bug-member-fills-the-log.md)
- [A missing site holds a round for a day, or a study of named sums for good](bug-required-site-missing.md)
- [A step misses its precision if the mean nearly cancels the server's momentum](bug-cancelled-momentum.md)
- [An extremely small step of a large tensor is saved outside its precision](bug-unresolved-steps.md)
- [Once all nodes have restarted, `status` forgets why an agent has exited](bug-cause-is-forgotten.md)
- [A named sum can show a single patient](bug-sums-show-patients.md)
- [A needed holder that withholds its shares is not shut out](bug-unnamed-holders.md)
- [A node that is cut off shows its status to revoked members](bug-revoked-staff.md)
- [A node that is only somewhat slow does not step aside](bug-slow-node-stays.md)
- [A node's memory grows with every version](bug-memory-grows.md)
- [A party that has reached only a thief since a rotation of the key still trusts the thief](bug-thief-after-rotation.md)
- [A replica that is resumed with its memory skips the recovery gate](bug-resumed-with-memory.md)
- [A replica that lies can destroy the log](bug-lying-replica.md)
- [If two replicas restart while the third is down, a wrong clock on one misdates audit lines](bug-two-clocks-disagree.md)
- [A revision does not name a site that was its newcomers' mate in a later study](bug-teams-of-another-study.md)
- [A restore with a fresh kit forgets the revocations and convictions after its backup](bug-restore-forgets-revocations.md)
- [A retry in which another site is the idle one shows the nodes two sites' updates](bug-idle-sites-swap.md)
- [A round can be lost for want of holders while a quorum is online](bug-too-few-holders.md)
- [A site that claims many records holds a round for ten boxes](bug-claimed-records-stretch.md)
- [A site that is restored from a copy forgets what it has sent and spent](bug-restored-site-forgets.md)
- [A site that is revoked after the opening is still counted](bug-revoked-after-the-opening.md)
- [A site that was cut short, or had lost its local tensors, showed in a repeated step](bug-one-site-trains-otherwise.md)
- [A spoiler can go unnamed, or return](bug-spoiler-unnamed.md)
- [A study stalls on a needed site whose few values cannot be blurred](bug-few-values-stall.md)
- [A sum that is only just balanced is still nearly its heaviest site's update](bug-heavy-site-shows.md)
- [A version can be the update of one site whose step dwarfs all the others](bug-large-update-shows.md)
- [A withdrawal can tell a lying coordinator whether a patient is at a named site](bug-telling-withdrawal.md)
- [After `--trust-disk`, a silent replica that comes back can vouch for an old disk](bug-forced-start-leaves-a-proof.md)
- [An agent that stops for lack of time shows a bound on its number of patients](bug-refusal-shows-patient-count.md)
- [An aggregator can spoil one round of each study](bug-aggregator-spoils-a-round.md)
- [An aggregator that forges an invitation can stop the sites that poll it](bug-aggregator-holds-its-sites.md)
- [An honest neighbour of two silent sites is benched](bug-honest-neighbour-benched.md)
- [An upgrade stops every node, and cannot be undone](bug-no-rolling-upgrade.md)
- [At a coarse `precision`, a light site can send more than its share](bug-rounding-room.md)
- [Benching does not find two poisoners](bug-two-poisoners.md)
- [Colluders cost one round each](bug-colluders-cost-rounds.md)
- [During validation, a replica's disk holds a sum that may never be saved](bug-unsaved-sum-on-disk.md)
- [Five ways in which milestones failed](bug-milestones-miss-cases.md)
- [If all updates grow after a lost sum that clipped a site, the study waits for the root](bug-grown-updates-wait.md)
- [Many tensors take agents and nodes past their bounds on memory](bug-many-tensors.md)
- [Old copies of a whole former cluster can run again](bug-copies-of-removed-nodes.md)
- [One hostile site can have rounds repeated, or make uploads far longer](bug-repeats-on-purpose.md)
- [Poison of an ordinary size is counted](bug-ordinary-poison.md)
- [Rare stalls of a majority that runs](bug-rare-stalls-of-replicas.md)
- [Small counts can still follow from figures that are shown](bug-other-counts-show.md)
- [The monitoring port names the studies, and an export shows other studies' pace](bug-studies-show-to-outsiders.md)
- [The retry of an aborted sum can show how a site's records have changed](bug-retry-shows-records.md)
- [The time at which a site comes online is outside its epsilon](bug-outside-epsilon.md)
- [A failed check shows that some site's update is far larger than the sum](bug-failed-check-shows-sizes.md)
- [Two attempts at a round show the nodes one site's size class](bug-size-classes.md)
- [Two evaluations of nearly the same model can show one hospital's figures](bug-figures-of-one-model.md)
- [Two studies from nearly the same model show a hospital's update](bug-nearly-equal-models.md)
- [Updates with few values can still be read in some cases](bug-blur-leaves-traces.md)
- [Versions and the log are lost if every copy of them is](bug-every-copy-lost.md)
- [With exact metrics, a hidden count can sometimes be worked out](bug-hidden-count-follows.md)
- [With named sums, one site can have every round aborted](bug-one-site-disagrees.md)
- [With noise, a needed site that loses its state in two spoiled rounds needs an operator](bug-state-lost-twice.md)
- [With noise, an agent passes its bound on memory](bug-noise-needs-memory.md)
- [With one replica of three gone, another that loses power waits for an operator](bug-power-loss-with-one-gone.md)
- [Without noise, a value that only one site moved shows in the sum, and so does an update that was rounded to a fine grid](bug-values-show-in-sum.md)
- [Without noise, sums over different sets of sites can be subtracted](bug-sums-subtract.md)
