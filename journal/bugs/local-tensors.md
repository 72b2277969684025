# Local tensors survived a restore, and lost digits

**How it showed.** An independent review found both. After `study restore`, the shared weights went back to version 1, but a local tensor kept its diverged value of 1,004 (A5). A local 123456789012 came back as 123456790529, and 1e-9 as 0 (A13).

**The causes.** A restored version gets a new, higher number, and a site loaded its newest file of local tensors up to that number. Local tensors went from the trainer to the agent as float32 differences.

**The fix.** The invitation lists each time that the study went back, by `study restore` or to a backup, and from which version. A site loads its newest file that the round's version descends from, or else the first model's values. The list is bound into the masks, like the rest of the invitation.
The Python package now sends the bytes of the local tensors, and refuses a value that their type cannot hold.

**The tests.** The first five in [`test_special_tensors.py`](../../python/tests/test_special_tensors.py), and `a_version_descends_from_no_training_that_a_return_has_undone`.

**The cost.** The list needs format 7, and has only the restores made since. The trainer has a new message, `local`. One that does not send it, such as the package of 0.2.0, still works and still loses digits.

**An independent review** restored one backup three times on real processes, and no trainer was given a tensor from a lost history. A site keeps two files, so one that has trained twice since the backup starts again from the first model's values, as [the guide](../../docs/guides/models.md#tensors-that-stay-at-a-site) says. The tests fail with each part of the fix switched off.
