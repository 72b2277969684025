# A lost folder, or a later study, silently reset a site's local tensors

**How it showed.** A site whose state folder was deleted after version 3 logged one warning, trained from the first model's values, and was counted. And a study with a local bias reached an AUROC of 0.884, while a scoring study of its last version logged 0.711. Every site had used the first model's bias.

**The cause** was the same in both. A missing file looked like a site that had never trained, and the agent could not tell the two apart.

## Telling a loss from a fresh start

| Option | Verdict |
|---|---|
| The kit records what the site has trained | A read-only kit records nothing, and a machine's old copy has an old kit. Three fixes had [guessed along this line](series-agents-swap-runs.md). |
| Demand the file of the round's own version | A site that missed a round has none, and is right to use an older one. |
| The ledger's one `last_version` for each site | It was there already. But after going back it names a training that was undone, so a site would need a file that it must not use, and not need the one that it must. |
| **A bit for each site and version, in studies with local tensors** | Chosen. The ledger names the last counted version among the round's ancestors. For 400 sites and 3,000 versions that is 150 KB. Ranges of versions would take about eight times that, since sites are invited by turns. |

The number differs for each site, so it travels beside the invitation, whose digest is the same for all. It can only make a site withdraw, and never chooses the tensors.

The agent writes an empty file that names what it lacks, and `enrol accept-loss` renames it. So the command needs no lock and no restart, cannot be given in advance, and covers no later loss.

With differential privacy, a site whose trainer fails is counted with zeros, and used to store nothing. It would then have withdrawn in the next round, which would have shown the failure. So such a site stores its unchanged tensors before every training. A damaged file now makes it withdraw before the trainer runs, where it used to spend its budget on zeros.

A site that scores the best version again for its vote is told the same of that version. If it lacks those tensors it abstains, and still trains.

## Carrying them over

| Option | Verdict |
|---|---|
| A key `local_from`, and otherwise a warning | The default would stay wrong. |
| The cluster recognizes the version by its values | It cannot help in another cluster, as after `wardround dev`, and no hospital would have agreed that one study's tensors reach another's trainer. We kept it as the net for files without a note. |
| `model get` writes the study and the version into the file | It is exact, but the file would no longer have the version's hash. |
| **Signing notes the study in the first model's header, which every version shares** | Chosen. A later charter names that study by default, `approve` shows it, and the cluster finds the version by its values. |

The note lists the whole chain of studies, since a site may have been counted in the first and never in the second. The invitation binds the versions, and a site checks the studies' names against its charter. The agent copies the tensors into the new study's folder as `local-0.safetensors`.

The same script now gives 0.878 in the scoring study, against 0.880 for the version before in the training study. Release 0.5.0 gave 0.711 again.

**A wrong turn.** The first search for the earlier folder matched only the charter's digest. Where several hospitals' folders lie side by side, as in a trial, it could have taken another's tensors. It now matches the site and the root too.

## Other state between rounds

SCAFFOLD's controls lie in the trainer's own folder. The model names the control that each site should have, and all sites begin afresh if one lacks it, so a loss gives no wrong result. What a script keeps in memory is lost at any restart, as the manual says. An agent that stops idle trainers tells them so by a variable.

## What is left

- Earlier releases stored only each site's count of versions and its last one. If such a study goes back to before that one, the loss is noticed only for sites that were in every version.
- A version from an earlier release has no note, so another cluster takes it for a plain model.
- A copy of the folder may hold the right version's file from an attempt that was aborted. That was trained from the same model and the same tensors, so it is taken.

**The tests** are in [`test_local_tensors.py`](../../python/tests/test_local_tensors.py).
