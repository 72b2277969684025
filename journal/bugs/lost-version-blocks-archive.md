# One lost old version kept the later ones out of the archive

**How it showed.** An independent review damaged an old version's file on every node. `cluster archive` then stopped at that version, each time. Nothing more was lost, but the nodes' disks went on filling.

**The cause.** The ledger recorded one number for each study, below which every version was archived. So it could not leave one out.

**The fix.** The command names the file, and goes on once that has been put back from a backup. For a version that no backup has, the operator adds `--except N`. That is a signed order, which the audit log records as `kept_on_nodes` and `audit verify` checks.
Archiving then passes over the version, and it stays among the files that the replicas must keep. So nothing is given up: a copy that was only unreadable for a while is not deleted, and one that turns up later is spread and served again.

We rejected passing over a version just because no replica lists it. A replica also strikes off a file that it cannot read, perhaps only for its permissions, and the operator should hear of that while a backup may still have the file.

**The tests** are the last two of [`test_lost_versions.py`](../../python/tests/test_lost_versions.py), and `a_version_that_archiving_passes_over_stays_among_the_files_of_the_replicas` in [the ledger's `upkeep.rs`](../../crates/core/ledger/tests/ledger/upkeep.rs).

**The cost.** Format 7 gains a field of the ledger, an operator's act and an audit line. The order cannot be taken back, so a version that turns up again keeps its room on the replicas. Until then, `cluster backup` goes on reporting that it lacks the version.

**An independent review** found that the order could put a sound copy out of reach. A study that has gone back has the same bytes as two versions. If the earlier one was archived and the later one was damaged on every node, the command advised `--except`, and neither version could be fetched or backed up.
A node now turns to the archive if no node gives bytes that the archive has, both for a download and for archiving. `test_the_archive_stands_in_for_a_damaged_version_that_repeats_an_archived_one` failed before.

Repeated orders, an unknown version, a site's kit, a backup and its restore, the refill of an empty replica and `audit verify` all held. `test_no_node_deletes_a_sound_version_that_archiving_passes_over` fails if the version is left out of the replicas' files.

**A second review** found no way for archiving to delete a last copy, with the nodes' copies damaged, or one store's or both. But the archive did not stand in while the repeated version was the study's newest. Neither version could then be fetched, and the study stood still without saying why.
The archive is now the last source of [every file that a node fetches](../../crates/apps/coordinator/src/store/files/mod.rs), if the ledger says that it has it, so the replicas also get their copies back. The test is `test_a_study_that_has_just_gone_back_goes_on_from_the_archive_if_its_model_is_damaged`.

**A third review** gave the stores flipped, swapped, lengthened, missing and hung copies, and none was served or trained on, archiving mended them, and a hung archive held up no round that did not need it, though it delayed the refill of a replica by 60 s.
With no sound copy anywhere, [`status` did not yet say why the study waits](lost-model-unexplained.md).
