# One study's lost newest version stopped every backup

**Who found it.** An independent test of the operator's tools (S2).

**How it showed.** No node had the newest version of one study, or its optimizer's state. `cluster backup` then wrote no ledger, while the other studies trained on. `status` and the runbook advised restoring the last backup, which took a sound study from version 6 to version 1.

**The cause.** Backups and restores still assumed that no node serves without every newest version, which [is no longer so](one-lost-model-stops-all.md).

**The fix.** A newest version or a state counts like any other lost file. It never makes an earlier backup worse, a new folder gets all else, and `--skip-damaged-versions` restores that. The advice is now to take the one study back with `study restore`.

**The tests.** The last two in [`test_lost_newest_version.py`](../../python/tests/test_lost_newest_version.py). The second runs the runbook's commands as they are printed.

**The cost.** A study that is restored without its newest version gets no waiver until that file is put back, so go back before the backup if you can.
