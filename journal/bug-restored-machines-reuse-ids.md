# After most machines are put back whole, `mend-logs` can join two histories

**This bug is open** in one case. It is the rest of [an earlier one](bug-mending-across-a-forced-start.md) (K8).

**How it shows.** Most replicas are put back to old copies, and the cluster starts from them. New entries then get the ids of those that were given up. If logs are damaged later, and `mend-logs` is also given a folder from before, it can join the two.

**What was fixed.** The kits' milestones stop such a start until the operator writes `accept-loss`. That word now begins a new history, as `--trust-disk` does. `test_old_disks_that_an_operator_accepts_begin_a_history_of_their_own` shows it.

**What is left.** If the kits went back too and the machines have rebooted, nothing remembers the later entries, and the start looks like one after a power cut.

**What we considered.** Every start after a general power cut could begin a history. But a snapshot helps to mend only a log of its own history, so that would cost mendings after the very fault that damages logs. It would also let `--trust-disk` go back beyond each power cut. We have not built it.

**The test.** `entries_after_a_return_to_an_old_disk_get_ids_that_no_given_up_entry_has` is expected to fail.
