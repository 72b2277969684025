# Bugs

Each entry says how a bug showed, what caused it, and what was tried. [The first bugs](first-bugs.md) share one entry.

## Bugs of release 0.2.0 that are fixed

Independent reviews of commit `e623c12` found most of these, and the ids in the entries, such as R1, are theirs. Some came with the fix for another, and were in no release.

- [A `--validate` command that hung on its first run held the round for two hours](first-validation-hangs.md)
- [A broken `--validate` command counted as a rejection, and stopped the study](broken-validation-rejects.md)
- [A founder that was replaced after a growth could bring the cluster of three back](replaced-founder-comes-back.md)
- [A late update from a thread or a child process was counted in the next round](late-answer.md)
- [A leader that lacked `--validate` saved unchecked versions](leader-without-validation.md)
- [A member could learn the names of studies that it is not in](study-names.md)
- [A model that killed the `--validate` command held its round for ever](model-kills-validation.md)
- [A new leader refused an honest holder's shares as malformed](new-leader-blames-a-holder.md)
- [A node could act in an operator's name or withdraw a site, and the audit log still verified](unsigned-acts.md)
- [A node could read a metric that only one hospital had records for](lone-metric.md)
- [A node on a new volume was said to be on the wrong data folder](new-volume-not-empty.md)
- [A node that caught up by a snapshot raised a false alarm of forgotten audit lines](false-alarm-of-forgotten-lines.md)
- [A node that was cut off served a revoked reader](revoked-reader.md)
- [A read-only kit could show an older version as the newest](read-only-kit.md)
- [A probe could make a rebooted replica's farewell useless](probe-spoils-farewell.md)
- [A replica could read gigabytes from an aggregator that it asked for a small model](long-model-from-aggregator.md)
- [A replica could not vote while it waited to install a snapshot](snapshot-blocks-vote.md)
- [A replica that was started empty beside an old disk could lose versions](empty-folder-beside-old-disk.md)
- [A restarting replica gave a revoked node new models](revoked-node-after-restart.md)
- [A restored kit got its privacy budget back](restored-kit.md)
- [A restored state folder used its masks again](restored-masks.md)
- [A retry threw punctual sites out needlessly](retry-leaves-out-punctual-sites.md)
- [A revoked site could take 2.5 GB of a node's memory](member-fills-memory.md)
- [A revoked site's update was counted, and could make the quorum](revoked-site-counted.md)
- [A routine backup overwrote the only backup with an empty cluster](backup-overwritten.md)
- [A search for garbage that met a failing site retried for ever](search-needs-failing-site.md)
- [A second `report` or `evaluate` replaced the first in silence](second-report.md)
- [A site that has lost its upload answers a question that it cannot check](unchecked-question.md)
- [A slow disk got a punctual site left out](slow-site-disk.md)
- [A slow link stopped a transfer for good](slow-links.md)
- [Thin links between replicas stopped the whole cluster](thin-links-stop-the-log.md)
- [A step that was repeated after a restore showed a new patient's record](repeated-step-shows-records.md)
- [A stranger could grow the audit log without limit](stranger-flood.md)
- [A study that ended at its target could deliver a model that missed it](target-missed.md)
- [A trained vector that looked like a running variance could miss the optimizer's step](vector-like-a-variance.md)
- [A trainer that started more slowly than before never started again](slow-trainer-start.md)
- [A version whose update later convicts its sender stays unmarked, and is built on](spoiled-version-built-on.md)
- [After a power cut, damage to a log's last record passed for a torn write](power-cut-hides-damage.md)
- [After a reboot, an agent did nothing until its trainer had started](reboot-waits-for-trainer.md)
- [After a restore, a private study understates its epsilon, and the audit log never verifies again](restore-understates-epsilon.md)
- [After a restore, numbers of versions and rounds are used again](restore-reuses-numbers.md)
- [After a restore, one colluder could get an outlier's update](clipped-differently.md)
- [An aggregator could have honest sites convicted with a false file of shares](aggregator-frames-holders.md)
- [An aggregator could use up a replica's memory and open files](aggregator-fills-memory.md)
- [An aggregator that lied could record refusals that never happened](false-refusals.md)
- [An aggregator that lied could spoil or poison a round's sum](spoiled-sum.md)
- [An aggregator's false report could stop every replica](aggregator-reports-lies.md)
- [An aggregator's false projections could bench an honest site](false-projections.md)
- [An archive that hung stopped all studies, and a slow one could not be restored from](slow-archive.md)
- [An empty node kept a survivor's cluster id, and the restored cluster never formed](empty-node-keeps-a-survivors-id.md)
- [An old process that outlasted a restart of all the replicas could lose versions](forgotten-process.md)
- [An upload whose sender hung up got no audit line](refusal-after-hang-up.md)
- [Another cluster's log got in under the right cluster id](folder-of-two-clusters.md)
- [Each new leader started a round's deadlines again](deadlines-restart.md)
- [FedAdam and FedYogi started unlike the paper that we cite](fedadam-start.md)
- [Growing from three replicas to five could split the log](growth-splits-the-log.md)
- [Honest sites could be clipped beyond what the charter asks for](unfair-clipping.md)
- [In a retry, a later upload could take the place of one that had a receipt](receipt-displaced.md)
- [In some studies a saved step was further than 1e-3 from the true mean](inexact-steps.md)
- [A tensor whose step was tiny beside its limit could be more than 1e-3 off](tiny-steps.md)
- [Interrupting a patient inside a PyTorch checkpoint could spoil all later gradients](interruption-leaves-a-hook.md)
- [Local tensors survived a restore, and lost digits](local-tensors.md)
- [One census gave a node each hospital's exact count](census-counts.md)
- [One failing site made a small study retry for ever, and `status` named nobody](retry-livelock.md)
- [One flipped bit in the archive lost a version](archive-has-one-copy.md)
- [One hostile site could have a scaled, wrong step saved](scaled-sums.md)
- [One hung trainer could hold a round far longer than ten time boxes](hung-trainer.md)
- [One long call into native code outlasted a patient's time limit](long-native-calls.md)
- [One lost old version blocked every backup, and one rotten file a whole restore](lost-version-blocks-backup.md)
- [One lost old version blocked every replacement of a replica](lost-version-blocks-replacement.md)
- [One lost old version kept the later ones out of the archive](lost-version-blocks-archive.md)
- [One replica on the wrong data folder erased saved versions on all replicas](wrong-folder.md)
- [One request could stop every replica, again at each restart](command-stops-replicas.md)
- [One site could nearly stop a study by exporting the audit log](exports-stall-study.md)
- [One site's false metrics could end a study](false-metrics.md)
- [One slow patient could switch off the gradients of all the others](interruption-stops-gradients.md)
- [One sum could be one site's update](one-site-sum.md)
- [One sum showed every update that has few distinct values](few-values.md)
- [Pooled figures could be wrong, and nothing said so](pooled-figures.md)
- [Removed nodes could form a second cluster](removed-nodes-vote-again.md)
- [Replicas whose logs were missing erased their audit logs and reported ready](missing-logs.md)
- [Replicas whose logs were missing followed one that lagged](missing-logs-follow-a-laggard.md)
- [Saved models predicted only NaN, because a running variance was negative](negative-variance.md)
- [Silent sockets from one address delayed every new connection](silent-sockets.md)
- [Sites and readers may not be told that a restore changed history](restore-unnoticed.md)
- [The dashboard and `report` can show false figures](false-figures.md)
- [The documented archive folder was read-only for the node's service](archive-folder-read-only.md)
- [The documented key rotation fails after a restore](restore-rotation-fails.md)
- [The epsilon for patients was false by default](patient-epsilon.md)
- [The hidden values of a masked array were counted](masked-arrays.md)
- [The kit of a spare node or an aggregator could delete versions and stop every replica](kits-without-a-vote.md)
- [The retry of an aborted sum showed a site's new record](retry-shows-new-records.md)
- [The retry rule exposed a site by itself, at its deadline or on a conviction](retry-exemptions.md)
- [The retry rule forgot aborted sums, so a restore could expose a site](retry-forgets-aborted-sums.md)
- [The simulator passes a version with a boosted update](simulator-passes-a-boost.md)
- [After a node's failure, the next round could have too few holders](small-committee.md)
- [A refused tie made a study with noise save only noise](refused-tie-sends-noise.md)
- [`doctor` could not start a trainer without one of its patients](doctor-cannot-remove-a-patient.md)
- [Tied weights drifted apart until the study stopped](tied-weights.md)
- [Tied weights drifted apart if the first model had them as separate copies](ties-without-a-note.md)
- [Tied weights drifted apart if one was transposed or had another number format](transposed-ties.md)
- [Two processes with one node id could lose saved versions](two-processes-one-id.md)
- [Two replicas that had lost their logs could still follow one that lagged](lost-logs-unnoticed.md)
- [A replica whose peers were all replaced while it caught up could not start again](replica-without-addresses.md)
- [A restored cluster told the sites that a used model was free](restored-cluster-frees-a-model.md)
- [Two studies from one model gave a hospital's exact update](two-studies.md)
- [Updates that were accepted could be lost](accepted-updates-lost.md)
- [Waivers exempted more sites, and for longer, than a study needed](waivers-too-wide.md)
- [One node's witness could let another vote on an old disk](witness-of-another-node.md)
- [Among four or six replicas, an old disk could rely on a witness that was void](unconfirmed-witness.md)
- [A replica that crashed beside a lost disk could wait for peers that needed it](crashes-beside-a-lost-disk.md)
- [An honest site whose proof was slow could miss a round](slow-proof-suspends.md)
- [On an overloaded machine, a site sent its upload again although a healthy node had it](upload-sent-again-under-load.md)
- [A leader that is partly cut off held a round up](sick-leader-holds-a-round.md)
- [Two late followers of five excused each other](late-nodes-excuse-each-other.md)
- [A leader that too few could call kept the lead](leader-nobody-can-call.md)
- [One bad link between two followers stopped a study](copies-over-a-bad-link.md)
- [With one replica gone, a restart of another stopped all studies](restart-with-one-gone.md)
- [`--trust-disk` and the runbook's steps lost versions that could be kept](runbook-loses-versions.md)
- [`cluster restore` refuses a folder whose `log` is a new volume](restore-refuses-new-volume.md)
- [`inf` in `[settings]` reached trainers as `None`](unsendable-settings.md)
- [`study amend` claimed success, and left a stopped study finished](amend-stopped.md)
- [A series stalled unless its runs were started in order](series-stalls.md)
- [An agent hung when nobody read its log](agent-blocks-on-its-log.md)
- [Three steps of the documented deployment failed](deployment-fails.md)
- [`study restore` could leave a study waiting for a waiver that nobody had expected](going-back-needs-a-waiver.md)
- [`task.submit(None)` counted as an update of zeros](submit-none.md)
- [`wardround dev` could leave its processes behind](dev-leaves-processes.md)
- [`wardround dev` deleted a file that was written during a run under a name like its own](dev-deletes-look-alikes.md)
- [`wardround dev` deleted the user's own folders](dev-deletes-files.md)

## Bugs of release 0.3.0 that are fixed

- [A first model got false ties, and one shard passed for a whole model](false-ties.md)
- [Under `torchrun` an update was counted in a later version, and under other launchers a script trained alone](launchers.md)
- [Unequal weights kept a hospital out for good, and nothing said so](unequal-weights.md)
- [An honest heavy site could be left out of a version](heavy-site-sits-out.md)
- [A step of a float64 tensor is inexact or lost if it is too small for float32](steps-below-float32.md)
- [A patched agent could exceed its bound unseen](hidden-boost.md)
- [A forger could hide that a sum clipped honest sites](forged-cut.md)
- [After a lost sum that clipped a site, one hostile site could make a study wait for the root](fixed-bounds-wait.md)
- [A study with too much optimizer state never saved, and said nothing](files-too-large.md)
- [Logs that were damaged in both their files could not always be mended](logs-damaged-in-different-records.md)
- [`mend-logs` could take a snapshot from a history that a forced start gave up](mending-across-a-forced-start.md)
- [A revoked site's overtaken upload was told to try again, and was not refused](overtaken-upload-gets-no-refusal.md)
- [A proxy that could not be read was bypassed](proxy-bypassed.md)
- [Renewing a membership reset the hospital's network settings](renewal-resets-settings.md)
- [A study waited for an operator if its quorum needed a suspect that lost its state](suspect-without-state.md)
- [Colluding sites could stop a study with noise, and spend its budget](colluders-stop-noised-study.md)
- [A patched agent could hide poison in its noise](poison-in-noise.md)
- [With noise, a site that chose its rounds steered the model by more than its clip](chosen-rounds.md)
- [With noise, a holder that the round needed could choose the side](side-refused.md)
- [A study whose newest version had no sound copy waited, and `status` did not say why](lost-model-unexplained.md)
- [A start with most volumes unmounted can give up saved versions](unmounted-volumes.md)
- [The time that a site took to mask showed how much of the model it left unmoved](masking-time.md)
- [The finest plan had an agent hold many times its model](plan-fills-memory.md)
- [Full links and crowds of handshakes cause needless elections](needless-elections.md)
- [A node that froze just after its sites had returned had them left out](frozen-after-its-return.md)
- [Long queues between the replicas pause the log](queues-pause-the-log.md)
- [Cut links can make three replicas of five late, and the study then stands still](three-late-replicas.md)

## Bugs of release 0.4.0 that are fixed

Independent tests of commit `93843a8` found most of these. Some came with the fix for another, and were in no release.

- [A FLARE script was started after the last round, and overwrote its own results](flare-starts-once-more.md)
- [On a busy machine, the last round's dropouts missed the committee, and the next dropouts cost a round](dropouts-miss-the-committee.md)
- [A FLARE site that only scores never had a figure](flare-scoring-site.md)
- [A Flower client with batch normalization withdrew from every round](numbered-counter.md)
- [A FLARE site without `val_loss` pooled its `loss` with the others' `val_loss`](flare-mixes-losses.md)
- [A Flower site pooled its training accuracy with the others' validation accuracy](flower-training-metric.md)
- [A `[sums]` table let two studies start from one model](sums-hide-the-same-model.md)
- [A backup could be replaced by a worse one](backup-gets-worse.md)
- [A bit that flips in a node's memory could change a round's metrics](unchecked-flips.md)
- [A blurred AUROC was far outside its stated error, and reached targets falsely](blurred-areas.md)
- [A continued regression gave a fit for a column that predicts the outcome perfectly](continued-separation.md)
- [A crash could leave a stale tail beside a snapshot](stale-tail-beside-a-snapshot.md)
- [A cut-off node told agents that a running study had ended](stale-end-of-study.md)
- [A damaged line break brought back a budget's higher limit](budget-drops-its-last-line.md)
- [A deleted version stayed on the disks, or was still served](deleted-version-stays.md)
- [A dictionary's columns were matched by position, though their indexes differed](columns-in-other-orders.md)
- [A fall of the cap on weights could show one site's update beside the last version](cap-shows-a-site.md)
- [A flood's last requests were not counted if their node stopped](refusals-lost-at-a-stop.md)
- [A folder that was migrated from stale reports could become the cluster](lone-migrated-folder.md)
- [A forest over flags stalled with `changing_sites`](forest-with-flags.md)
- [A forest that a second study continued was wrong](continued-forest.md)
- [A harmless comparison made the package forget that a script had read `time_left`](time-left-forgotten.md)
- [A hospital that upgraded one round late made a worse version the best](upgrade-forgets-the-best.md)
- [A late recall named a file that no replica had](late-recall.md)
- [A late update that named no round was counted in the next one](unnamed-late-update.md)
- [A list in `[settings]` crashed every Flower `client_fn`](flower-list-settings.md)
- [A lost sum that a study came back to was taken for a mere retry](return-taken-for-a-retry.md)
- [A metric named `provenance` hid the figures' provenance](metric-named-provenance.md)
- [A migrated study kept the faults of its first model](old-first-models.md)
- [A misplaced policy was ignored, and a study with "policy" in its name disabled the kit](misplaced-policy.md)
- [A misspelled safeguard below `[settings]` was signed as a trainer's setting](misspelled-safeguard.md)
- [A model that was loaded and saved lost its ties](loaded-model-loses-ties.md)
- [A node that is started on a backup destroys it](node-on-a-backup.md)
- [A noted tie counted twice in the clip](tie-counts-twice.md)
- [A punctual site was left out of a round in which nodes kept failing](punctual-site-left-out.md)
- [A rate in percent, or a flag with other codes, put one patient into the log](coded-flags.md)
- [A rebooted agent of a series went back to ended runs](series-forgets-ended-runs.md)
- [A repeated step had another blur, which showed where one site had moved](blur-changes.md)
- [A replica that cannot catch up kept the lead](full-replica-leads.md)
- [A restarted trainer's update had the weight of the process before it](stale-weight.md)
- [A restore into two replicas never started](restore-into-two.md)
- [A study that used up the inodes stopped every replica](inodes-used-up.md)
- [Nodes served members whom their own kits listed as revoked](revoked-only-in-the-kits.md)
- [A forced start brought back a rule for deleting that the root had ended](forced-start-revives-a-rule.md)
- [A revocation in one kit lapsed, or locked an operator out in silence](revocations-in-one-kit.md)
- [A log that lagged erased a conviction from the kits](kits-forget-a-conviction.md)
- [A new cluster did not form if one founder lost power before another had a log](founder-without-a-log.md)
- [A restore reset local tensors, and kept ones filled a quota](local-tensors-and-room.md)
- [A round can start without the room for its uploads](room-for-uploads.md)
- [A rule for deleting took versions that the root wanted](rule-deletes-wanted-versions.md)
- [A safeguard typed below `[settings]` was signed and had no effect](key-below-settings.md)
- [A second alliance's admission replaced a kit's root key](accept-replaces-the-root.md)
- [A service that waited for a withdrawn study fed its records into another](restart-takes-another-study.md)
- [A setting could erase `ACCEPTED RISK` from the screen](setting-erases-the-terms.md)
- [A shown site that only scores withdrew from every round](scoring-site-withdraws.md)
- [A silent archive held a backup for three minutes a version](silent-archive-holds-a-backup.md)
- [A site deleted the local tensors of the best version, and of any that the study went back to](local-tensors-deleted.md)
- [A site missed the round that waited for its hours](hours-lose-invitation.md)
- [A site that a waiver named was not invited again after a lopsided round](waived-site-never-returns.md)
- [A site that had lost SCAFFOLD's control showed in a repeated step](scaffold-lost-control-shows.md)
- [A site that left a study kept its upload, with the secrets that unmask it](secrets-after-leaving.md)
- [A site that only scores had every round with named sums aborted](scoring-site-disagrees.md)
- [A site that only scores stopped SCAFFOLD at every other site](scoring-site-in-algorithms.md)
- [A site that was broken from the start spoiled the first version](first-round-unclipped.md)
- [A site whose samples changed after each task kept withdrawing](changing-samples.md)
- [A slip in its value let a safeguard below `[settings]` be signed](slip-hides-a-misplaced-key.md)
- [A small constant column made Table 1 refuse its result](small-constant-column.md)
- [A small site's only record was logged exactly](lone-record.md)
- [A step of zeros made the retry rule forget the sums on a model](step-of-zeros.md)
- [A study could start outside its signed time box](start-outside-the-time-box.md)
- [A study that continued a forest could give its columns another order](continued-columns.md)
- [A study that continued another's named sums gave one site's part](sums-of-two-studies.md)
- [A study that the backup lacked opened a second sum with no waiver](restarted-study-no-waiver.md)
- [A study that went on after its scoring round waited for the root](scoring-round-binds-training.md)
- [A sum of release 0.4.0 let two later sums differ by one site that began to move](idle-count-across-the-upgrade.md)
- [A sum that one site alone moved was opened, if it moved only integers](lone-integer-mover.md)
- [A third sum under a waiver left two other sites' updates](waiver-uncovers-two-others.md)
- [A tie with one frozen or local name stopped the learning](tie-across-kinds.md)
- [A tie without a note stopped the learning if one of its names was frozen or local](split-tie-without-a-note.md)
- [A torn line in the kit's list of state folders swallowed the next one](torn-list-of-state-folders.md)
- [A trainer's own random generator gave every patient the same numbers](patients-share-random-numbers.md)
- [A void permission to delete came back when the study stopped again](void-deletion-returns.md)
- [A waiver exposed its sites in one more step than it had said](waiver-outlasts-its-steps.md)
- [A waiver for one revoked newcomer showed another site's update](waiver-keeps-a-cap.md)
- [A waiver for one site exposed another that had stopped moving](idle-site-under-a-waiver.md)
- [A waiver in one census showed another site's sums beside a second census](waiver-between-censuses.md)
- [A wide table grew wrong trees](wide-forests.md)
- [A wrong `--out` replaced the root key, and a failed download destroyed the model behind a link](out-replaces-keys.md)
- [After a rejected model, a study that needs all its sites idled before each round](bench-idles-every-round.md)
- [After a restore, a paused study did not give the number for its waiver](paused-study-hides-its-waiver.md)
- [After a restore, a series' agents stayed with a later run](series-stays-with-a-later-run.md)
- [After a restore, a study of named sums left a slightly late site out for good](restore-skips-the-gathering.md)
- [After a way back is undone, a study of sums kept the sites of another sum](kept-sites-of-another-sum.md)
- [After an outage, a site's upload overtook its work note](offer-overtakes-the-note.md)
- [After going back, a forest's study could finish without all its trees](forest-ends-short.md)
- [After going back, a study with named sums asked for a waiver that could not help it](waiver-omits-a-kept-site.md)
- [After going back, the best version could be the untrained model](best-is-the-untrained-model.md)
- [After most machines are put back whole, `mend-logs` could join two histories](restored-machines-reuse-ids.md)
- [After one missed round, the largest hospital was never counted again](heavy-site-never-returns.md)
- [After the upgrade, a rule deleted a version that had reached its target under 0.4.0](upgrade-forgets-a-target.md)
- [After the upgrade, the retry of a sum that 0.4.0 had lost waited for the root](old-sum-has-no-notes.md)
- [An Arrow table's missing values were counted as a category](arrow-nulls.md)
- [An absent shown site made a worse version the best](shown-site-spoils-the-best.md)
- [An admission displaced another hospital, and old admissions undid renewals](admissions-displace-members.md)
- [An agent asked for a deleted version for ever](deleted-download.md)
- [An agent read its kit's whole history four times in every round](agent-rereads-its-history.md)
- [An agent that was upgraded before the nodes locked its hospital out](early-agent.md)
- [An amendment during the scoring round renewed no patience](amendment-renews-no-patience.md)
- [An elastic net on sparse records counted as having few values](elastic-net-blurred.md)
- [An export could replace a table of records](export-replaces-records.md)
- [An exported folder loaded rounded, or not at all](exported-folders.md)
- [An idle site had every retry aborted, and `status` named no way on](idle-wait-unexplained.md)
- [An operator's act made a version that no node had](version-that-nobody-has.md)
- [An optimizer among a study's common keys spoiled a forest](optimizer-reaches-a-forest.md)
- [An unchanged study of release 0.2.0 could be neither started nor amended](old-first-model-refused.md)
- [An update in half precision could be read from one sum](update-on-its-own-grid.md)
- [Another learning rate between two sums on one model showed the clipped site's update](other-training-shows-the-clipped.md)
- [Approvals were matched by the shape of their names](approvals-by-name.md)
- [Approving a series ended the approval of another study](series-ends-another-approval.md)
- [Approving the series `covid` ended the approvals that release 0.4.0 stored for `covid-19` and `covid-20`](old-studies-look-like-runs.md)
- [Changed samples, or idle sites, left one site's update as the difference of two sums](terms-differ.md)
- [Cox regression diverged on a strong risk factor](newton-overshoots.md)
- [Damaged frozen tensors reached a restarted trainer](damaged-frozen-part.md)
- [Damaged local tensors were used, and the sound copy was then deleted](damaged-local-tensors.md)
- [Evaluations of one model still gave a new patient's loss](new-patient-in-figures.md)
- [Every round was aborted, and no wait shown, once too few of the waived sites moved](waived-sites-too-idle.md)
- [Extending an ended run split a series' hospitals between two runs](extended-run-splits-a-series.md)
- [FLARE scripts failed in every second round, grew, or were killed while they loaded](flare-process.md)
- [FedAdam with a low `beta2` missed its precision fiftyfold](adaptive-divisor.md)
- [Finished studies stayed in every snapshot, and slowed the later ones](finished-studies-fill-snapshots.md)
- [Flower's lists became one number, and a function's privacy mod ran](flower-lists-and-mods.md)
- [Forests had wrong leaves, lost columns and no gains](forest-accuracy.md)
- [Frozen tensors were stored again and again](frozen-tensors-stored-again.md)
- [Going back across an upgrade showed one site's update](old-sums-unweighed.md)
- [Going back after a scoring round gave one site's loss](scored-model-made-again.md)
- [Going back lost the bound on outliers](restore-loses-clipping.md)
- [Going back past the sites for which the cap fell kept their cap](cap-of-an-undone-step.md)
- [Idle or absent sites stalled a study, or flattened its weights for good](idle-sites-flatten-weights.md)
- [If a repeated step remade another study's model, every round was invited and refused](step-remakes-a-taken-model.md)
- [Intact replicas elected nobody](intact-replicas-elect-nobody.md)
- [Missing values were used as numbers](missing-values.md)
- [Named columns broke an exported forest, and Table 1 refused a structured array](algorithm-inputs.md)
- [Named columns were pooled by position](column-order.md)
- [Once the best version was lost, a version beat an earlier one that its own sites preferred](lost-best-ranks-two-scales.md)
- [One backup by root stopped the service's backups](backup-by-root.md)
- [One damaged optimizer state made a whole backup useless](optimizer-state-spoils-backup.md)
- [One missing store of the archive kept every node from starting](missing-archive-stops-nodes.md)
- [One real-valued figure in a hundred was blurred as a count](real-figures-blurred.md)
- [One study's lost model took every study down](one-lost-model-stops-all.md)
- [One study's lost newest version stopped every backup](lost-version-stops-backups.md)
- [Pooling shards rounded a mean, and one hospital's count showed](shards-rounded-means.md)
- [Ranks that disagreed were counted](ranks-differ.md)
- [Ranks that start inside a round hung if their loaders' workers asked `task.cancelled`](workers-of-ranks-hang.md)
- [Ranks that were started inside a round stopped at different batches](ranks-inside-a-round.md)
- [Refusals were logged under a study that they did not concern](refusals-in-the-wrong-study.md)
- [Renewed kits guarded nothing until the next audit line](renewed-kits-guard-nothing.md)
- [Rounding spoiled regressions with many columns or odd units](regression-rounding.md)
- [Running agents ignored a restored cluster's changes of nodes](agents-lose-restored-cluster.md)
- [SCAFFOLD asked for a step of zeros for good](scaffold-repeats-zeros.md)
- [SCAFFOLD kept the last gradient of a site that had left](scaffold-keeps-a-leaver.md)
- [SCAFFOLD saved a version made from noise while the sites' packages differed](scaffold-mixed-packages.md)
- [SCAFFOLD stopped after a restore, and once it had converged](scaffold-stops.md)
- [SCAFFOLD with `sharded=True` spoiled its first version](scaffold-with-shards.md)
- [SCAFFOLD's ranks overwrote the control that was counted](scaffold-ranks-overwrite.md)
- [SCAFFOLD's restart threw a converged model off if other sites missed a round](scaffold-restart-with-absences.md)
- [Setting a limit on a full disk damaged the budget](full-disk-damages-a-budget.md)
- [Several commands said what was not so, or panicked on a full disk](commands-say-untruths.md)
- [Shown sites undercut a hospital's `least_quorum`](shown-sites-undercut-the-quorum.md)
- [Small entries filled the disks through the log](log-outgrows-its-bound.md)
- [Sums from a child of rank 0 cost the first round after a start](child-before-the-ranks.md)
- [Table 1 with a shown site never passed version 1](shown-site-in-table-one.md)
- [Table 1's quartiles were wrong](table-one.md)
- [The Python package destroyed earlier files](python-overwrites.md)
- [The advice of `status` could lose saved versions](advice-to-trust-an-old-disk.md)
- [The agents of a series missed a restore](series-misses-a-restore.md)
- [The cap changed for sites that then failed, and showed another site's update](cap-changed-in-vain.md)
- [The example in R sent an infinite loss as text](infinite-loss-in-r.md)
- [The exports crashed on a shown site's hidden figure](export-crashes.md)
- [The only run left of a series from release 0.4.0 stayed approved when a shorter series replaced it](last-old-run-stays-approved.md)
- [The running means of named variances were stepped by the server's optimizer](unnamed-running-means.md)
- [The site's service stopped every trainer with several ranks](service-stops-ranks.md)
- [The trainer in R reported a false AUROC for labels of 0 and 1](r-labels.md)
- [Three rules for a failed write, and none for quotas or inodes](three-rules-for-a-failed-write.md)
- [Three small faults of a restore](small-faults-of-a-restore.md)
- [Two SCAFFOLD studies with one folder deleted each other's controls](scaffold-shared-folder.md)
- [Two agents of one hospital worked for one study, which then saved nothing](two-agents-in-one-study.md)
- [Two alerts fired for healthy studies, and the dashboard called a stalled one healthy](monitors-mislead.md)
- [Two clean restarts left farewells that waited for each other](farewells-wait-for-each-other.md)
- [Two refused requests were told one audit line, which counted only one](false-proof-counted-once.md)
- [Two runs of a series gave one hospital's named sums](series-sums-subtract.md)
- [Two studies that started at once passed the rule on one model](two-starts-at-once.md)
- [Two tensors that move alike showed which rows a hospital had blurred](twins-show-the-blur.md)
- [Under a keep rule, restoring an old backup could reset a site's local tensors](old-backup-lacks-local-tensors.md)
- [Under a rule for deleting, a backup lost versions that it listed](backup-loses-held-versions.md)
- [Under plain averaging, an ordinary vector was held at zero](vector-held-at-zero.md)
- [Undoing a way back forgot the best version, and a rule then deleted it](undone-return-forgets-the-best.md)
- [Whole bytes were called damaged, and a bad sector was never mended](whole-bytes-called-damaged.md)
- [With named sums, going back to version 0 dropped three sites for good](kept-sites-after-restore.md)
- [With named sums, the waiver that `status` asked for did not end the wait](waiver-does-not-help.md)
- [With noise, `dev` and `simulate` succeeded although every trainer always failed](trial-of-noise-alone.md)
- [With noise, a script was killed before its ten seconds were up](no-time-to-exit.md)
- [With several ranks and named sums, the scoring round never succeeded](ranks-stall-the-scoring.md)
- [Withdrawing and then stopping the agent left the round's secrets](withdrawal-leaves-secrets.md)
- [Without a locale, the trainer in R added its steps to the wrong tensors](r-locale.md)
- [Work that could not succeed neither stopped nor showed](work-fails-unseen.md)
- [`--uploads-made` charged one run's count to every run of a series](series-charged-for-every-run.md)
- [`audit export --site` left out the waiver that names the site](export-omits-a-sites-waiver.md)
- [`audit verify` rejected an honest log in which a scoring round's set was opened again](scored-set-fails-the-audit.md)
- [`audit verify` took the weight of an absent site on trust](cap-weights-unproven.md)
- [`dev` overwrote the last run's history and best model](dev-loses-the-best.md)
- [`doctor` passed a trainer that withdraws from every round](doctor-misses-whole-numbers.md)
- [`doctor` ran the trainer unconfined, and passed what the agent refuses](doctor-misses.md)
- [`doctor` told a renewed hospital that its membership had ended](doctor-denies-a-renewal.md)
- [`model get --like` wrote a PEFT network as its base](like-a-base-without-adapters.md)
- [`newton` refused a Hessian from finite differences, or did not converge with it](finite-differences.md)
- [`ssh` failed as a confined launcher](ssh-as-a-launcher.md)
- [`ssh` inside a confined launcher's script refused the system's included configuration files](ssh-inside-a-script.md)
- [`status` did not say that a node still ran the old release](status-hides-an-old-node.md)
- [`study restore` accepted a way back that later needed a waiver of every site's protection](restore-warns-too-late.md)
- [`task.add` lost the batches of threads and child processes](lost-batches.md)

## Bugs of release 0.5.0 that are fixed

- [A hospital's idle agent could take another agent's run](series-agents-swap-runs.md)
- [A lost folder, or a later study, silently reset a site's local tensors](local-tensors-start-afresh.md)
- [While the cap on weights may not fall, an idle site can have every round aborted](idle-site.md)
- [Among more than twelve very unequal sites, the search can miss a safe retry](retry-search-misses.md)
- [A small study waits for the root where going on would expose a site](retry-waits-for-root.md)
- [The waiver that ends a wait for a missing site shows that site's update](waiver-shows-update.md)
- [After a forced start, sites that missed a lost sum with idle sites can join a second one](unaware-sites-free-a-model.md)
- [With a low quorum or very unequal weights, sites refuse the last version of a study that was stopped in mid-round](stop-blocks-next-study.md)
- [Some caps on weights never rise again](cap-stays-low.md)
- [Scores stood beside the wrong version, and two commands said what was untrue](figures-beside-the-wrong-version.md)
- [`report` raised a false alarm of tampering](unsigned-log-looks-cut.md)
- [A FLARE script's training loss counts as the model's loss until its first validation](flare-loss-before-validation.md)
- [A metric's array that was broadcast by mistake counts as that many records](arrays-taken-for-records.md)
- [Equal shards that are not declared undercount a site](equal-shards.md)
- [The adapters changed how a script trains](adapters-change-training.md)
- [A refusal blamed the wrong cause where no fit exists, and a missing derivative counted as zero](no-fit.md)
- [In half precision, or where steps nearly cancel, a step is not within `precision`](format-noise.md)
- [Tied weights that start as a constant, and have no note, can drift apart, or use up the clip](ties-unnoticed.md)
- [A running variance whose mean is below zero is saved as zero](variance-floor.md)
- [`model get --like` can write a folder that loads at random, if a module with its own head wraps the network](like-a-wrapped-network.md)
- [A running variance that the study does not name is blurred](blurred-variance.md)
- [One site of twelve reversed the step under the default clip](one-site-reverses-the-step.md)
- [The scripts that showed the known bugs of 0.5.0, run again](../known-bugs-rerun.md)
- [A model in half precision lost most of its training](half-formats-lose-training.md)
- [A server optimizer spoiled buffers, and infinite constants had no way through](optimizer-spoils-buffers.md)
- [A site's absence can choose the best version](best-of-other-sites.md)
- [A version whose mistakes are all at one or two sites cannot be the best](best-is-hidden.md)
- [One site's false figure can pick the best version, and end the training](false-figure-picks-the-best.md)
- [A target takes no notice of a scoring round or of going back, and settings lose their order](small-faults-of-the-clients.md)
- [A blurred loss can be further off than its stated error](blurred-loss.md)
- [Blurred counts and rates had no stated error](blurred-counts.md)
- [A restart resets the schedule of a FLARE script that is launched once, and a Flower client's kept state](restart-resets-a-clients-state.md)
- [Signing took tensors for running statistics by their places or a part of their names](guessed-statistics.md)
- [A needed site that rebooted before its upload cost everyone's training](reboot-costs-the-round.md)
- [A site that spoiled one sum of a large model was not named](spoiler-passes-for-a-wrap.md)
- [A restore from before the first round forgets the weights of a study that needs all its sites](restore-forgets-weights.md)
- [A newcomer can be put beside sites that an earlier sum has shown](newcomer-beside-exposed-sites.md)
- [An honest site that rebooted before each of two honest wraps was suspended](reboot-before-a-wrap.md)
- [An extremely small step of a large tensor is saved outside its precision](unresolved-steps.md)
- [A study stalls on a needed site whose few values cannot be blurred](few-values-stall.md)
- [A step misses its precision if the mean nearly cancels the server's momentum](cancelled-momentum.md), which ends in a promise that can be kept
- [A retry in which another site is the idle one shows the nodes two sites' updates](idle-sites-swap.md)
- [Five ways in which milestones failed](milestones-miss-cases.md)
- [A revision does not name a site that was its newcomers' mate in a later study](teams-of-another-study.md)
- [Once all nodes have restarted, `status` forgets why an agent has exited](cause-is-forgotten.md)
- [Signed code could change the records that it was given](signed-code-changes-records.md)
- [Many tensors took agents and nodes past their bounds on memory](many-tensors.md)

## Limits that are outside the promises

[The threat model](../../docs/threat-model.md#faults-outside-the-promises) lists these, and [the judgement of the known issues](../known-issues-of-0.6.0.md) says why.

- [Versions and the log are lost if every copy of them is](every-copy-lost.md)
- [After `--trust-disk`, a silent replica that comes back can vouch for an old disk](forced-start-leaves-a-proof.md)
- [A replica that is resumed with its memory skips the recovery gate](resumed-with-memory.md)
- [Old copies of a whole former cluster can run again](copies-of-removed-nodes.md)
- [A replica that lies can destroy the log](lying-replica.md)
- [If two replicas restart while the third is down, a wrong clock on one misdates audit lines](two-clocks-disagree.md)
- [A lying coordinator can save a model that is not the mean](false-mean.md)
- [With noise, a needed site that loses its state in two spoiled rounds needs an operator](state-lost-twice.md)
- [A member could add about 40 MB of audit lines a day](member-fills-the-log.md)

## Bugs that are open

[The README](../../README.md#known-issues) sorts these by the harm that they do.

- [A confined trainer keeps the network, its user's other rights and copies of the kit](trainer-keeps-rights.md)
- [A contested tensor names the honest site whose update differs](contested-tensor.md)
- [A copy of a state folder and its kit gives the round's update](state-folder-shows-update.md)
- [A crafted model makes a patient's record readable from the sum](crafted-models.md)
- [A false median switches the signed clipping off](false-median.md)
- [A hostile site can choose the side of the versions that count it](side-spoiled.md)
- [A hostile trainer could reach some of what its confinement is to hide](trainer-escapes.md)
- [A hung trainer holds a round for more than ten time boxes if no other site can take its place](more-than-ten-boxes.md)
- [A large model's round is repeated where release 0.3.0 saved it](needless-repeats.md)
- [A launcher that relays through pipes carries the unmasked update](launchers-carry-updates.md)
- [A missing site holds a round for a day, or a study of named sums for good](required-site-missing.md)
- [A named sum can show a single patient](sums-show-patients.md)
- [A needed holder that withholds its shares is not shut out](unnamed-holders.md)
- [A node that is cut off shows its status to revoked members](revoked-staff.md)
- [A node that is only somewhat slow does not step aside](slow-node-stays.md)
- [A node that restarts and is elected waits up to 44 s for a dropout](restarted-leader-waits.md)
- [With a wrong clock, a leader that is cut off can give a model to a site that was just revoked](invitation-trusts-the-clock.md)
- [A node's memory grows with every version](memory-grows.md)
- [A party that has reached only a thief since a rotation of the key still trusts the thief](thief-after-rotation.md)
- [A restore with a fresh kit forgets the revocations and convictions after its backup](restore-forgets-revocations.md)
- [A round can be lost for want of holders while a quorum is online](too-few-holders.md)
- [A site that claims many records holds a round for ten boxes](claimed-records-stretch.md)
- [A site that is restored from a copy forgets what it has sent and spent](restored-site-forgets.md)
- [A site that is revoked after the opening is still counted](revoked-after-the-opening.md)
- [A site that was cut short, or had lost its local tensors, showed in a repeated step](one-site-trains-otherwise.md)
- [A spoiler can go unnamed, or return](spoiler-unnamed.md)
- [A sum that is only just balanced is still nearly its heaviest site's update](heavy-site-shows.md)
- [A version can be the update of one site whose step dwarfs all the others](large-update-shows.md)
- [A withdrawal can tell a lying coordinator whether a patient is at a named site](telling-withdrawal.md)
- [An agent that stops for lack of time shows a bound on its number of patients](refusal-shows-patient-count.md)
- [An aggregator can spoil one round of each study](aggregator-spoils-a-round.md)
- [An aggregator that forges an invitation can stop the sites that poll it](aggregator-holds-its-sites.md)
- [An honest neighbour of two silent sites is benched](honest-neighbour-benched.md)
- [An upgrade stops every node, and cannot be undone](no-rolling-upgrade.md)
- [At a coarse `precision`, a light site can send more than its share](rounding-room.md)
- [Benching does not find two poisoners](two-poisoners.md)
- [Colluders cost one round each](colluders-cost-rounds.md)
- [During validation, a replica's disk holds a sum that may never be saved](unsaved-sum-on-disk.md)
- [If all updates grow after a lost sum that clipped a site, the study waits for the root](grown-updates-wait.md)
- [One hostile site can have rounds repeated, or make uploads far longer](repeats-on-purpose.md)
- [Poison of an ordinary size is counted](ordinary-poison.md)
- [Rare stalls of a majority that runs](rare-stalls-of-replicas.md)
- [Small counts can still follow from figures that are shown](other-counts-show.md)
- [The monitoring port names the studies, and an export shows other studies' pace](studies-show-to-outsiders.md)
- [The retry of an aborted sum can show how a site's records have changed](retry-shows-records.md)
- [The time at which a site comes online is outside its epsilon](outside-epsilon.md)
- [A failed check shows that some site's update is far larger than the sum](failed-check-shows-sizes.md)
- [Two attempts at a round show the nodes one site's size class](size-classes.md)
- [Two evaluations of nearly the same model can show one hospital's figures](figures-of-one-model.md)
- [Two studies from nearly the same model show a hospital's update](nearly-equal-models.md)
- [Updates with few values can still be read in some cases](blur-leaves-traces.md)
- [With exact metrics, a hidden count can sometimes be worked out](hidden-count-follows.md)
- [With named sums, one site can have every round aborted](one-site-disagrees.md)
- [With noise, an agent passes its bound on memory](noise-needs-memory.md)
- [With one replica of three gone, another that loses power waits for an operator](power-loss-with-one-gone.md)
- [Without noise, a value that only one site moved shows in the sum, and so does an update that was rounded to a fine grid](values-show-in-sum.md)
- [Without noise, sums over different sets of sites can be subtracted](sums-subtract.md)
