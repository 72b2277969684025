# What release 0.3.0 changed

This was that release's entry in the changelog, which now has only a summary.

**This release does not work beside 0.2.0.** It turns away the nodes, agents and commands of 0.2.0, because they have flaws that can lose a saved model or reveal a hospital's update.
It reads all that 0.2.0 stored. Upgrade all nodes at once and then every agent, and run `wardround cluster finish-upgrade`. Until that command, the cluster lacks many of the fixes below.
With the patient as the unit, trainers must be upgraded too. In JSON, a study's status has lost the key `retry_wait.deadline`, and `study start` the key `same_model_as`.
It has protocol 7 and formats 6 and 7. [Known issues](../README.md#known-issues) lists the bugs that are still open, and [the journal](cost-of-the-fixes.md) what the fixes cost.

### New

- The commands `cluster mend-logs` and `cluster confirm-destroyed`.
- The options `node --second-archive`, `plan --clip-norm`, `cluster archive --except`, `cluster restore --skip-damaged-versions`, `study restore --waiver` and `study sign-waiver --same-sites`.
- The study file's keys `accepted_risks` and `running_variances`, the policy's key `local_services`, and `task.step` in Python.
- The audit lines `founded`, `kept_on_nodes`, `node_destroyed`, `spoiled`, `target_reached`, `understated` and `versions_lost`. [The page on the audit log](../spec/audit.md#lines) explains them.

### Fixed: lost data

- Logs that were [damaged in different records](bugs/logs-damaged-in-different-records.md) lost versions. Each replica now keeps its log in two files, and repairs one from the other when it starts. If both have lost the same record, the new command `wardround cluster mend-logs` takes it from the other replicas, or an earlier or later snapshot of theirs in its place.
- One replica on the data folder of another cluster, or on its own from before a restore, could erase saved versions on all replicas. Each founding and each restore now draws a cluster id, and a node on the wrong folder says so and stays out. Models and audit lines that a cluster has forgotten are set aside, and not deleted.
- A data folder with [a part of another cluster's](bugs/folder-of-two-clusters.md) is refused.
- A new volume [counts as an empty folder](bugs/new-volume-not-empty.md), although it holds `lost+found`.
- `cluster backup` could replace a backup with that of an empty cluster. It now refuses unless the cluster goes on from the backup that is in the folder.
- Replicas whose logs were all missing erased their audit logs and formed an empty cluster. They now stop, and say what to do.
- Replicas whose [logs are missing](bugs/missing-logs-follow-a-laggard.md) no longer follow one that may lag, and `--trust-disk` refuses a lost log until it has caught up.
- `--trust-disk` refuses an empty or damaged log. Replicas whose damaged logs leave no majority stop, where they used to follow one that might lag. Damage to a log's last record no longer passes for a torn write. After the loss of most disks, the runbook tries a surviving one before a backup.
- Two processes with one node id could lose saved versions, or stall the cluster. The earlier process now stops, and says why.
- [An old process of a node that was moved](bugs/forgotten-process.md) could lose saved versions, if it came back after all the replicas had restarted. Nodes now keep each other's starts in `log/incarnations`.
- [Two replicas that had lost their logs](bugs/lost-logs-unnoticed.md) could still follow one that lagged, if their audit logs were gone too or one had begun to refill. They now stop.
- [Damage to a log's last record](bugs/power-cut-hides-damage.md) is noticed after a power cut too. Each write to the log now takes two syncs.
- [A replica that was started empty beside an old disk](bugs/empty-folder-beside-old-disk.md) could lose saved versions. It now counts as gone until it has caught up. So if one replica of three loses its disk while another loses power, the other needs `--trust-disk`.
- On an overloaded cluster, a site could [send its upload again](bugs/upload-sent-again-under-load.md) although a healthy node had all of it. The other nodes now wait for that node's verdict.
- Growing from three replicas to five can no longer split the log. The fifth waits until the other four run, and is refused while a removed node could bring an earlier cluster back. `wardround cluster confirm-destroyed` says that it cannot.
- After a growth to five replicas, [a replaced founder and old copies of the two others](bugs/replaced-founder-comes-back.md) could go on from their old log. A node's kit now records the growth, and they wait.
- A removed node notes that in its kit, and never votes again, even on an old or empty data folder.
- `wardround dev` [deletes only the files that it recorded making](bugs/dev-deletes-files.md), and overwrites no model of yours. It keeps the last run's results as `NAME.earlier.*`. Delete a trial folder of 0.2.0 by hand.
- [An accepted update](bugs/accepted-updates-lost.md) now outlasts a restart of all nodes, and the loss of one replica and every aggregator. Each batch is written to a majority of the replicas' disks before its receipts, so the nodes write much more.
- In a retry, [a later upload no longer takes the place of one that had a receipt](bugs/receipt-displaced.md).
- A refused request [gets its audit line although its sender has hung up](bugs/refusal-after-hang-up.md).
- [One flipped bit in the archive](bugs/archive-has-one-copy.md) lost a version. `cluster archive` now needs a second store, `node --second-archive`, and a lost copy is made again from the other. Backups hold archived versions.

### Fixed: wrong answers

- An inquest let a site pass with six times its bound. [It now proves the update's length](bugs/hidden-boost.md), so twice the bound fails, except at a light site (a few hundred records at full size), or in a packed model under the default `clip_norm`. Answering takes a site about two thirds longer.
  With `clip_norm = "median"` or a number, **a model of over a million parameters now has uploads of up to twice the size**, since its tensors must share one scale. The status gives the reason `clipping`, and `plan` has the new option `--clip-norm`.
- `plan` and `approve` state [the room for poison](bugs/poison-in-noise.md) for each format. Their one figure was too high for format 7 and too low for format 6.
- [One damaged old version](bugs/lost-version-blocks-backup.md) no longer prevents a backup or a restore. `cluster restore` has the new option `--skip-damaged-versions`.
- After `cluster restore`, [no number of a version or a round is used again](bugs/restore-reuses-numbers.md). The new ones have 16 digits, so a trainer should take its schedule from the new `task.step`.
- [Every site and reader that saw a lost version is told](bugs/restore-unnoticed.md) of a restore, and [the dashboard and `report`](bugs/false-figures.md) show true figures after one. `report` fails if it cannot fetch the audit log.
- Local tensors now go back with `study restore`, and keep all their digits.
- Tied weights drifted apart. `save_model` now notes them, and every version keeps them equal. If [the first model lacks the note](bugs/ties-without-a-note.md) and the optimizer could drive them apart, the trainer withdraws and names them.
- One hostile site could have a wrong step saved, because a strict round scaled a sum that was too large. [No sum is scaled now](bugs/scaled-sums.md). The study searches for the site, or waits for an operator and names the suspects.
- The update of a site that had just been revoked or convicted was counted, and could make the quorum. [It is now taken out](bugs/revoked-site-counted.md) unless its sum has been opened, and `roster revoke` says which version has it.
- [A running variance is never negative](bugs/negative-variance.md), and keeps its small elements in a packed model. That holds under every optimizer, with noise, and for Flower's numbered tensors.
- [A late update from a trainer's thread or child process](bugs/late-answer.md) is no longer counted in the next round. Upgrade the Python package at each site to get this.
- A node that lacks `--validate` saves no model once any replica has had that option. To stop checking, give every node `--validate true`.
- [`task.submit(None)`](bugs/submit-none.md) makes the site withdraw with a reason. It used to count as an update of zeros.
- [The values that a masked array hides](bugs/masked-arrays.md) are left out of metrics and scores.
- [A second `task.evaluate`, or a second `task.report` of one name](bugs/second-report.md), raises an error. It used to replace the first in silence.
- [`inf`, `nan`, dates and times in `[settings]`](bugs/unsendable-settings.md) are refused. Trainers used to get something else in their place.
- [Pooled figures](bugs/pooled-figures.md) name their version and their sites. An AUROC or AUPRC states its error, and is withheld if that is above 0.01, or 0.02 for the AUPRC. Very large sites, and tiny, large or negative losses, count in full. The AUPRC of tied scores is now scikit-learn's.
- **A target now pauses a study,** since [one site's false metrics could end it](bugs/false-metrics.md). `status` names [the version that reached the target](bugs/target-missed.md), `dev` delivers that one, and `model get` warns if it gives another. A target loss between 0 and 1e-6 is refused.
- An aggregator that lied could [poison a round's sum](bugs/spoiled-sum.md), [bench an honest site](bugs/false-projections.md) and [log refusals that never happened](bugs/false-refusals.md). **Aggregators now take no uploads and refuse nobody.** They still answer polls and serve models, but only more replicas make a cluster take uploads faster.
- [`study amend` no longer claims success](bugs/amend-stopped.md) when it leaves a stopped study finished.
- [A read-only kit](bugs/read-only-kit.md) no longer shows an older version as the newest. Its commands need a majority of the replicas.
- A version whose update convicts its sender is [marked as spoiled](bugs/spoiled-version-built-on.md) in the audit log, in `status`, and by `model list` and `model get`. The study then waits for `study restore` or `study resume`.
- `wardround sim` [reports a saved boost](bugs/simulator-passes-a-boost.md) that the audit log does not mark. It also ends the waits that need an operator or a waiver.
- A backup from the middle of a round [no longer understates epsilon](bugs/restore-understates-epsilon.md) once it is restored, and the audit log goes on verifying.
- [A step that would be inexact](bugs/inexact-steps.md) is now exact, or is refused with the setting to change. That covers float64 models near convergence, a tiny `tau`, a very wide `max_abs_update`, counts in a floating-point tensor, and a half-precision file whose trainer takes far finer steps.
- [A tensor whose step is tiny beside its `max_abs_update`](bugs/tiny-steps.md) could be saved inexactly, or stop the study. It now gets more words, after one repeated round.
- [A round that would clip more sites than the charter allows](bugs/unfair-clipping.md) is not saved, and an outlier must again be four times as large as all but `colluders` sites.
- FedAdam and FedYogi [start their second moment at the square of `tau`](bugs/fedadam-start.md), as their paper does.
- Where a first model does not show [which vectors are running variances](bugs/vector-like-a-variance.md) and it matters, signing asks for the new key `running_variances`.

### Fixed: privacy and security

- The last digits of a feature's sum no longer give a node [each hospital's count](bugs/census-counts.md).
- The retry rule no longer exposes a site by itself. [No deadline and no conviction](bugs/retry-exemptions.md) ends a site's protection, so `answer_deadline_s` has no effect. A study with fewer than three sites to spare may wait for the root's waiver instead, and `status` gives the command.
- After `study restore`, the retry rule [remembers aborted sums](bugs/retry-forgets-aborted-sums.md), and [does not open a saved set again](bugs/repeated-step-shows-records.md), which showed a new patient's record. A study with fewer than three sites to spare now needs a waiver after a restore.
- The retry of an aborted sum [could show a site's new record](bugs/retry-shows-new-records.md). If a site's weight has changed, the retry must now differ in three sites.
- After `study restore`, [one colluder could get an outlier's update](bugs/clipped-differently.md). Repeated steps are now always clipped as they were the first time.
- `study sign-waiver --same-sites` lets a small study [repeat its steps after a restore](bugs/repeated-step-shows-records.md) without exempting any site.
- [Two studies from one model](bugs/two-studies.md) gave the update of a hospital that was in only one. The cluster and the sites now refuse that, unless both have noise or the study file has `accepted_risks = ["same_model"]`. The sites also refuse [the last version of a study that was stopped in mid-round](bugs/stop-blocks-next-study.md).
- A round in which [only one or two sites moved, or one has nine tenths of the weight without the second heaviest's](bugs/one-site-sum.md), is aborted unopened. A site with no samples withdraws. By default at most a third of the quorum may collude.
- A site withdraws [an update with few distinct values](bugs/few-values.md), such as signs, unless the study file has `accepted_risks = ["few_values"]`.
- A site whose state folder was restored from a backup could use its masks twice, which showed the difference of two updates. An agent that restarts before it has masked now withdraws from that round.
- [One long call into native code](bugs/long-native-calls.md), a crash or [an interruption](bugs/interruption-stops-gradients.md) in one patient's gradient could spoil the other patients' part, which made epsilon untrue. Each patient now gets a fork of the trainer. So `seconds_each` must allow for that, and `submit_gradients` works only on the CPU, with NumPy or PyTorch.
- The epsilon for patients was false unless a script limited each patient's time. `submit_gradients` now requires `seconds_each`, which covers the clipping too, and an agent stops unless all patients fit into `least_training_s`. Trainers in other languages must send `time_limited`.
- A node could read [a metric that only one hospital has records for](bugs/lone-metric.md). A site with no records now counts as silent, so small studies often lose such a figure.
- A kit that was restored from an old copy got its privacy budget back. An agent now takes its spending from the audit log at each start.
- The kit of a node that never joined, or of an aggregator, could [delete versions and stop every replica](bugs/kits-without-a-vote.md). Nodes now hear only present members, and check what an aggregator passes on. An aggregator sends operators' acts and answers to inquests on to a replica with a 503.
- An aggregator could [have honest sites convicted](bugs/aggregator-frames-holders.md), and [use up a replica's memory and open files](bugs/aggregator-fills-memory.md).
- A replica [reads no more from an aggregator](bugs/long-model-from-aggregator.md) than the length of the model that it asked for.
- An aggregator's [false report](bugs/aggregator-reports-lies.md) could stop every replica.
- Any node could [act in an operator's name or withdraw a site](bugs/unsigned-acts.md), and `audit verify` did not notice. In format 7, operators sign their acts and sites their withdrawals.
- A replica that was restarting [gave a revoked node new models](bugs/revoked-node-after-restart.md).
- A node that was cut off [gave models to a revoked reader or site](bugs/revoked-reader.md). Downloads now need a majority, and the runbook says how to take a model from a lone survivor.
- It also [gave its audit log to revoked staff](bugs/revoked-staff.md). `audit export` now needs a majority.
- A site or a reader could learn [the names of studies that it is not in](bugs/study-names.md).
- A stranger or a revoked member could [slowly fill the disks with audit lines](bugs/stranger-flood.md), and [silent sockets](bugs/silent-sockets.md) from one address delayed every new connection.
- A site that has lost its masked upload [answers no inquest about it](bugs/unchecked-question.md). Its answer could tell a lying coordinator one bit about its update.
- [A hostile trainer](bugs/trainer-escapes.md) could reach other studies' state folders, a node's key on the same machine, and local services. Confinement is now required by default. `network = false` also closes other programs' Unix sockets, unless `local_services = true`. A trainer starts again after an earlier study's state folder has been deleted. Install the site's new service file.

### Fixed: stalls

- A study goes on although [a link between two followers drops large packets](bugs/copies-over-a-bad-link.md), [too few replicas can call the leader](bugs/leader-nobody-can-call.md), or [two followers of five have the same bad links](bugs/late-nodes-excuse-each-other.md).
- If [the first run of a `--validate` command hangs](bugs/first-validation-hangs.md), another replica takes the lead after six minutes. A model that [kills the command twice](bugs/model-kills-validation.md) is rejected.
- [`study restore` refuses](bugs/going-back-needs-a-waiver.md) to go back to a step of which a site has left, unless the waiver comes with it. `status` says when [the quorum needs a suspect](bugs/suspect-without-state.md).
- [A node's failure no longer costs a punctual site its round](bugs/punctual-site-left-out.md). The round is lengthened by the time that the site lost.
- A site no longer loses its round to [a slow disk](bugs/slow-site-disk.md), and after a reboot it [finishes its round without waiting for its trainer](bugs/reboot-waits-for-trainer.md). [A trainer that starts more slowly than before](bugs/slow-trainer-start.md) gets more time.
- [A hung trainer](bugs/hung-trainer.md) holds a round for ten time boxes, [with exceptions](bugs/more-than-ten-boxes.md), and no longer for days. A large site that was awaited in vain is not awaited in every round.
- [A new leader continues the waits](bugs/deadlines-restart.md) of the last one, so frequent elections no longer keep a doomed round open.
- A replica that [waited for a snapshot's audit lines](bugs/snapshot-blocks-vote.md) could not help to elect a new leader. It now fetches them first.
- [A site's service survives](bugs/deployment-fails.md) the approval of a second study, and a command that root runs on its kit. HAProxy starts although one node's name does not resolve. Give it names from DNS or addresses, since it no longer keeps names from `/etc/hosts`.
- Agents take [the runs of a series](bugs/series-stalls.md) in the order in which they are started.
- An agent and its trainer [go on while nobody reads their log](bugs/agent-blocks-on-its-log.md).
- [The documented key rotation after a restore](bugs/restore-rotation-fails.md) works, and `cluster restore` [accepts a new volume for `log`](bugs/restore-refuses-new-volume.md).
- `wardround dev` left its nodes and agents running after SIGHUP or SIGKILL.
- With one replica gone, [a restart of another](bugs/restart-with-one-gone.md) stopped all studies until an operator stepped in. A crash of the process or a clean reboot now needs no operator, though [a loss of power still does](bugs/power-loss-with-one-gone.md). Install the new `wardround-node.service`, which gives the node a folder under `/run`.
- No request from an operator or a site can stop the replicas any more. A node's address may have 1,024 bytes, and a command whose audit line would be too long is rejected before it is logged.
- One site, even a revoked one, can no longer take gigabytes of a node's memory, or nearly stop a study by exporting the audit log again and again.
- One failing site no longer makes [a small study retry for ever](bugs/retry-livelock.md) while a safe set of healthy sites exists, and `status` names the sites that keep failing.
- [A search for garbage that needs a failing site](bugs/search-needs-failing-site.md) names its suspects, and `status` [asks for shorter waivers](bugs/waivers-too-wide.md).
- A retry [waits for the sites at work](bugs/retry-leaves-out-punctual-sites.md), and leaves out only as many as the retry rule requires.
- A `--validate` command that is broken on the leader, killed, or stopped with its node no longer rejects a model or stops the study. A failure counts as a rejection only if the command then passes the newest saved version, **so it must pass version 0 too**. Otherwise another replica takes the lead, or the round waits and `status` says so.
- The node's systemd unit no longer breaks PyTorch in a `--validate` command.
- A round [waits up to a time box for an online site's proof](bugs/slow-proof-suspends.md), or up to 30 s if the box is shorter, before it goes without that site.
- [A heavy site is counted](bugs/heavy-site-sits-out.md) as soon as the sites that balance it have returned, unless six attempts have failed by then.
- A replica starts again although [all its peers were replaced](bugs/replica-without-addresses.md) while it crashed.
- [An old version of which every copy is damaged](bugs/lost-version-blocks-replacement.md) no longer blocks `cluster replace`. `cluster archive --except N` [passes over it](bugs/lost-version-blocks-archive.md), with the new audit line `kept_on_nodes`.
- [A slow link](bugs/slow-links.md) no longer stops a round, `study start` or a backup for good. A transfer is given up only when it stops moving.
- Colluding sites can no longer [share random words out in an inquest](bugs/colluders-stop-noised-study.md) of a study with differential privacy, unless its model is large. Sign the study again to get this.
- [An archive that hangs](bugs/slow-archive.md) no longer stops the studies, and a slow one can be written to and restored from.
- The node's systemd unit lets it write to [the documented archive folders](bugs/archive-folder-read-only.md).
