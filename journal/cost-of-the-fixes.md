# What the fixes of release 0.3.0 cost

Each bug's entry has its own cost. This page adds them up.

## Speed

Very short rounds take up to half as long again, and longer ones showed no cost beyond the spread between runs. These are three runs of `wardround sim scenarios/NAME.toml --report r.json` for each commit, in turn, with release builds on an otherwise idle machine with 32 cores. The figure is the report's `wall_s`: the median, and then the range.

| Scenario | `e623c12` (0.2.0) | With the fixes | Timed at |
|---|---|---|---|
| `small_rounds`: 60 rounds of 24 sites | 7.4 s (7.4 to 7.7) | 11.0 s (8.9 to 11.7) | `26647c3` |
| The same, on the last code | 8.2 s (8.1 to 9.5) | 9.6 s (7.3 to 12.5) | `cde4e62` |
| `fanout_tenth`: 3 rounds of 300 sites | 29.5 s (28.6 to 30.2) | 28.5 s (28.5 to 31.5) | `26647c3` |
| The same, on the last code | 28.1 s (27.9 to 30.2) | 29.1 s (28.8 to 29.2) | `cde4e62` |
| `flat_out`: 3 rounds with 20 million parameters | 40.0 s (39.6 to 78.3) | 40.5 s (39.4 to 44.3) | `7344d90` |

At `7344d90`, `small_rounds` was still as fast as in 0.2.0. The log's second file and the inquest's tighter proof came after that, and we did not time them apart. The first two scenarios together took a third more processor time at `26647c3`, and 18% more at `cde4e62`. The runs of one commit differ by more than that gap.

No run broke a promise. None of them has aggregators, differential privacy or a restart, where the fixes add work. A disk that syncs more slowly than that machine's may also show these costs:

- [Each write to the log takes a second sync](bugs/power-cut-hides-damage.md), and [a node's start waits for a few syncs at its peers](bugs/forgotten-process.md).
- [Each replica keeps its log twice](bugs/logs-damaged-in-different-records.md). That takes no further sync for a write, but one for a purge, and more than twice the bytes.
- [Every batch is written before its receipts](bugs/accepted-updates-lost.md). With 100 sites, that tripled the bytes and the syncs for batches. At full size it is about 9 GB a round, in place of 0.5 GB.

[The inquest's tighter proof](bugs/hidden-boost.md#fixed-the-inquests-slack) takes a site 3.3 s in place of 2.0 s for each answer, and a node up to about 6 ms more for every upload.

With `clip_norm = "median"` or a number, [a large model's uploads are up to twice as long](bugs/hidden-boost.md#fixed-a-packed-model-that-is-clipped). At full size that is 160 MB in place of 80 MB. The default is not affected.

[Aggregators take no uploads any more](bugs/spoiled-sum.md), so a cluster that has them loses most of their gain. With nine of them, that gain was a factor of 2.6 in a full-size round with no training time.

## Availability

Where going on could lose or reveal something, the system now waits.

| What happens | What it costs |
|---|---|
| [A sum is opened and aborted](bugs/retry-exemptions.md), or [a study goes back](bugs/repeated-step-shows-records.md), with fewer than three sites to spare | The study may wait for a missing site, or for the root's waiver |
| [A replica crashes in a purge of its log](bugs/logs-damaged-in-different-records.md), and the new file is damaged before its next start | A refill from a peer, since the other file could be an old one |
| [A site sends garbage that no inquest can prove](bugs/scaled-sums.md) | About 5 to 10 rounds, or a wait for the operator if too few sites can sit out |
| [A site loses its masked upload and reboots](bugs/unchecked-question.md) before an inquest asks about it | It is suspended until an operator reinstates it, or the quorum needs it |
| [An inquest into a saved round convicts a site](bugs/spoiled-version-built-on.md) | The study waits until an operator restores an earlier version or resumes |
| [A study with noise is signed](bugs/colluders-stop-noised-study.md) whose words were nearly as large as an inquest allows | Up to 5% more noise |
| [A site's samples change between an aborted sum and its retry](bugs/retry-shows-new-records.md), with fewer than three sites to spare | The study waits for the root's waiver |
| [A study goes back from a run whose updates collapsed](bugs/clipped-differently.md) | That run's bounds may clip the steps that are repeated, or hold them up until the root signs a waiver |
| [A study would train on another's model](bugs/two-studies.md) | It needs new weights, or a charter that accepts the risk |
| [A study follows one that was stopped in mid-round](bugs/restored-cluster-frees-a-model.md) | The same |
| [Under three sites move, or one has nine tenths of the weight](bugs/one-site-sum.md) | That round. A heavy site costs four rounds for each version and is then left out, or stops a study whose quorum needs it |
| [An online site does not give the proof that it owes](bugs/slow-proof-suspends.md) | One time box, or up to 30 s if that is longer, once for each inquest, and up to 30 s more for each late answer. It was 5 s |
| [A heavy site is left out of a cohort](bugs/heavy-site-sits-out.md) | It has trained in vain. If the sites that balance it deal and then do not deliver, that round is lost. If the others are no quorum, or five attempts have failed, the set-up waits up to half a box for an online site |
| [One site has nine tenths of the weight once the second heaviest is set aside, or could have among those that moved](bugs/one-site-sum.md) | That round. A study of three sites needs the heaviest to weigh under nine times the lightest, which a lower `max_samples` ensures |
| [An update has few distinct values](bugs/few-values.md) | That site's part in the round, unless the charter accepts the risk |
| [A counted site is revoked](bugs/revoked-site-counted.md) between the seal and the opening | That round |
| [A further agent starts with a new state folder](bugs/trainer-escapes.md) | It waits for the tasks of the kit's other trainers, which are then restarted. A folder under `hide` costs neither |
| [A kernel cannot confine the trainer](bugs/trainer-escapes.md) | The agent does not start until the hospital sets `confinement = "if_possible"` |
| [A trainer has no network](bugs/trainer-escapes.md), on a kernel without version 9 of Landlock | It cannot use PyTorch's data workers, unless the hospital sets `local_services` |
| [An agent restarts before it has masked](bugs/restored-masks.md) | Its part in that round, and the round if the quorum needs it |
| [An agent with a privacy budget starts](bugs/restored-kit.md) | It reads the audit log before it uploads, which needs a majority of the replicas |
| [A read-only kit is used](bugs/read-only-kit.md) while no majority of the replicas runs | `status`, `study list` and the `model` commands fail |
| [A model is asked for](bugs/revoked-reader.md) while no majority of the replicas runs | No node sends it, and an operator must copy it from a disk. Otherwise each download begins up to two round trips later |
| [A stranger or a former member keeps calling](bugs/stranger-flood.md) | It gets HTTP 503 in place of a refusal, and is counted in the audit log minutes later |
| [Over 8,192 connections come at once from one address](bugs/silent-sockets.md), or fewer with a low limit on open files | Some are closed and must dial again |
| [A site's disk hangs](bugs/slow-site-disk.md) | One round waits for it as for a hung trainer |
| [A trainer hangs at every start](bugs/slow-trainer-start.md) | It is tried less and less often, and in the end once an hour |
| [A node fails](bugs/punctual-site-left-out.md) in a round that has late sites | That round waits up to 74 s longer with a box of ten minutes, or 148 s if failures keep coming |
| [A site drops out of a small study's round](bugs/small-committee.md) and stays away | The next set-up takes up to a second longer, or [three if the committee needs it](bugs/dropouts-miss-the-committee.md) |
| [A transfer between nodes takes over 30 s](bugs/slow-links.md) | It is also made to one more peer |
| [A replica is on the wrong data folder](bugs/wrong-folder.md), or [two of three have lost their logs](bugs/missing-logs-follow-a-laggard.md) | They stay out until an operator acts |
| [A site whose receipt was voided](bugs/receipt-displaced.md) stays online and does not send again | The round waits for it as for an upload that has begun |
| [Every node that had a batch is silent](bugs/accepted-updates-lost.md) before the seal | The round waits at least 30 s for one of them, and not 3 s |
| [A version reaches the study's target](bugs/false-metrics.md) | The study pauses until an operator stops or resumes it |
| [A site has no records for a metric](bugs/lone-metric.md) | A small study usually loses that figure, and no target on it is reached |
| [The scores lie too close together for their bins](bugs/pooled-figures.md) | That round's AUROC and AUPRC. The finer bins add 16 kB to every upload |
| [One replica of three loses its disk while another loses power](bugs/empty-folder-beside-old-disk.md) | The other needs `--trust-disk` |
| [One replica of four is gone, and a second loses power while a third crashes](bugs/unconfirmed-witness.md) | The cluster needs `--trust-disk` |
| [An upload is whole at a node that hears the leader but cannot commit](bugs/upload-sent-again-under-load.md) | It moves on when that node steps aside, after about 3 s, and at the latest after 20 s. It was 2 s |
| [A leader's calls to most replicas have waited for 5 s](bugs/leader-nobody-can-call.md) | It hands over to a prompt peer, even if the cause is only a full link |
| [The link to one peer carries reports but no transfers](bugs/copies-over-a-bad-link.md) | After 3 s, a copy that is under way on it is made a second time, to another peer |
| [The cluster grows to five replicas](bugs/growth-splits-the-log.md) | The other four must be running |
| [No replica can run its `--validate` command](bugs/broken-validation-rejects.md) | The round waits |
| [A sum that clipped a site is lost, and more than `colluders` sites then exceed its bounds](bugs/unfair-clipping.md) | Rounds are repeated until the updates fit, or the root signs a waiver |
| [A site sends a false overflow mark](bugs/unfair-clipping.md) | A round, and some versions with two words, as for a true overflow |
| [One word is too coarse](bugs/inexact-steps.md) for an outlier's tensor or for a tiny `tau` | A round, and some versions with two words |
| [Two words are too coarse](bugs/tiny-steps.md) for a tensor's step | A round, and more words for that tensor while its step is so small |
| The quorum needs [a site that takes more than ten time boxes](bugs/hung-trainer.md) | The study loses a few rounds at its start |
| A retry needs [a site that is over ten times as slow as its quorum](bugs/more-than-ten-boxes.md) | One round, however short the time box |
| [A large, slow site](bugs/hung-trainer.md) keeps missing versions | It is awaited in full only now and then |
| [The `--validate` command is killed twice](bugs/model-kills-validation.md) on one node in one round | The model is rejected, even if the kills were chance |
| [The `--validate` command needs more than six minutes](bugs/first-validation-hangs.md) | Its first run on each replica is broken off, and the lead moves |
| [A node whose `--validate` command has hung](bugs/first-validation-hangs.md) is elected | The lead moves once more |
| [No majority can be reached](bugs/revoked-staff.md) | `audit export` fails for staff too. The log can be read on a node's disk |
| [A site's noise would spoil its update](bugs/inexact-steps.md) | The study saves nothing until it is signed again with other settings |
| [The trainers tie weights that the first model has as two, and the server's learning rate may be high](bugs/ties-without-a-note.md) | The sites withdraw until the study is signed again with the tie noted, or with a lower rate |

## Compatibility

- A study with [a very wide `max_abs_update` or a `tau` below 1e-6](bugs/inexact-steps.md) is not signed. Nor is one whose optimizer or noise makes it matter [which vectors are variances](bugs/vector-like-a-variance.md), until `running_variances` says.
- Release 0.3.0 does not talk to the nodes, agents or commands of 0.2.0, so this upgrade is not a rolling one. It reads all that 0.2.0 stored.
- After `cluster restore`, [the numbers of versions and rounds have 16 digits](bugs/restore-reuses-numbers.md) and a gap. Trainers must take schedules and seeds from `task.step`. A cluster that is restored from a backup of 0.2.0 must go over to format 7 before its studies go on.
- Most fixes to the ledger need format 7, and so `wardround cluster finish-upgrade`.
- A site or a reader that [names an unknown study](bugs/study-names.md) is refused as `not_in_study`, and the line of such a refusal does not say which name was asked for.
- With the patient as the unit, [a trainer must limit each patient's time](bugs/patient-epsilon.md) and say so.
- With the patient as the unit, [each patient gets a process of its own](bugs/long-native-calls.md). That takes 2 to 40 ms for each, and rules out GPUs, JAX and TensorFlow.
- An upgraded cluster [shows no AUROC or AUPRC](bugs/pooled-figures.md) until its format is raised.
- A charter with `accepted_risks` needs format 7. An agent that withdraws for a cause that 0.2.0 lacked raises its state folder to format 2, which 0.2.0 does not open.
- [Each agent hashes the values of every model that it trains on](bugs/two-studies.md), and adds a line to a file in its kit. `study start` reads one model of each other study, and no longer prints `same_model_as`.
- `cluster archive` needs [a second store](bugs/archive-has-one-copy.md), and so twice the space. Backups grow by the archive's size, a download of an archived version reads it twice, and the leader reads both stores once a week.
- [With Landlock alone](bugs/trainer-escapes.md), a trainer's `chmod` does nothing, its files are private to its user, and a thread can pin only itself to a core. The site's service no longer sees records under `/var/lib` unless its unit names them.
  A trainer there cannot take leases on files, a `wardround` process cleans up after it in place of a shell, and only root can attach a debugger to its agent.
- [A trainer's standard output](bugs/agent-blocks-on-its-log.md) drops lines while its pipe is not read.
- [The proxy's file](bugs/deployment-fails.md) needs the nodes' names in DNS, or their addresses.
- `answer_deadline_s` is still read, and has no effect.
- After a restart of all replicas, an open round's age is [no longer taken from an aggregator](bugs/aggregator-reports-lies.md).
