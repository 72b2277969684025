# A site that had lost SCAFFOLD's control showed in a repeated step

**Who found it.** An independent test of the clients (ZC8).

**How it showed.** One hospital ran `doctor --study-file`, and the study then went back with `--same-sites`. The two steps differed by that site's change of gradient, at a cosine of 1.0000.

**The cause.** The trial's task deleted the running study's controls. A site without its control corrects its steps otherwise, and sent no [work note](one-site-trains-otherwise.md).

**The fix.** A task on a first version leaves the two oldest controls alone, and a site that lacks its control sends the note.

**The test.** `test_trials_leave_a_running_studys_control_alone_and_a_site_that_lacks_it_says_so` in [`test_scaffold_upgrade.py`](../../python/tests/test_scaffold_upgrade.py).

**The cost.** If only one or two sites lack their controls, a repeated step or a retry waits for a waiver that names them.
