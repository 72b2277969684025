# After a restore, numbers of versions and rounds are used again

**This bug is open.**

**How it shows.** An independent review found it (P3, C4, K17). After `cluster restore`, the versions after the backup get the numbers of the lost ones, so one number names two models. If one backup is restored twice, round numbers repeat as well.

**The cause.** Version numbers go on from the backup's. Round numbers jump, but always by the same million.

**The planned fix.** Go on above all the numbers that may have been given out, and log those as lost. Make the jump differ between two restores of one backup. Until then, take a new backup at once after a restore, and name a model by its hash.

**The test.** `test_a_versions_number_never_names_a_second_model` and `test_no_round_number_is_used_twice_although_one_backup_is_restored_twice` in [`test_open_restores.py`](../python/tests/test_open_restores.py).
