# After most machines are put back whole, `mend-logs` could join two histories

**Who found it.** An independent review listed it as the rest of [an earlier one](mending-across-a-forced-start.md) (K8).

**How it shows.** Most replicas are put back to old copies, and the cluster starts from them. New entries then get the ids of those that were given up. If logs are damaged later, and `mend-logs` is also given a folder from before, it can join the two.

**What was fixed.** The kits' milestones stop such a start until the operator writes `accept-loss`. That word now begins a new history, as `--trust-disk` does. `test_old_disks_that_an_operator_accepts_begin_a_history_of_their_own` shows it.

If the kits went back too and the machines have rebooted, nothing remembers the later entries, and the start looks like one after a power cut. So such an *unproven start* now begins a history as well. It is one in which the node has no proof of its own disk, fewer than half of the replicas have caught up, and no log is lost. A node that hears that a peer has just begun one joins it.

We had feared two costs, and avoided both:

- A power cut that damages a log begins no history, since a log is lost then. So those logs are mended as before.
- An unproven history has the upper half of its million terms. Milestones tell it from a forced one by that, so `--trust-disk` cannot go back beyond a power cut.

**The cost.** The term is a large number after a general power cut. A log that missed such a start can no longer be mended from a later snapshot, but such logs are a minority. Copies that were all taken between an unproven start and its first entry still share its history.

**The tests** are `entries_after_a_return_to_an_old_disk_get_ids_that_no_given_up_entry_has`, `a_general_power_cut_begins_a_history_and_that_of_one_voter_does_not`, `a_trusted_disk_undoes_a_forced_start_across_a_power_cut_but_not_the_power_cut_itself` and, on real nodes, `test_machines_that_are_put_back_whole_begin_a_history_of_their_own`.
