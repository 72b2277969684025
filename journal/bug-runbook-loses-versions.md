# `--trust-disk` and the runbook's steps lost versions that could be kept

**How it showed.** An independent review found five cases (R6, P3). Four are fixed here, and [the fifth is open](bug-empty-folder-beside-old-disk.md).

| Case | What happened, and why | The fix |
|---|---|---|
| `--trust-disk` on an empty folder | The gate did not look at whether there was a log. The node voted for a replica that lagged, and saved versions were withdrawn. | The node refuses to start. Merely ignoring the option would not do, since it would count again once part of a log had arrived. |
| Two replicas have damaged logs | The gate took the best log that it heard of, even when a majority had lost theirs. They followed the one that lagged, with no operator involved. | A probe's answer says whether the log was damaged. A node with no log stops if it is one of a majority with none, and any of those was damaged. The operator's word is to move the damaged folders away, so there is no new option. |
| One bit is wrong in a log's last record | The mark of what is durable lagged by one record, so this passed for a torn write. With `--trust-disk`, a confirmed entry was lost. | The mark is written straight after each sync, and when the file is opened. |
| Two of three disks are lost | The runbook said to restore a backup, although the surviving disk may hold every version. | It [tries the surviving disk first](../docs/runbook.md#when-most-disks-are-lost). |

**The tests.** [`test_open_disks.py`](../python/tests/test_open_disks.py) has one for each case, and that of the runbook runs its commands as they are printed.
`cargo test --workspace --test cluster recovery` has the empty disk, and a damaged log beside a wiped one. The store's test of torn writes has the last record.

**The cost.** An answer to a probe has one more byte. Two damaged logs of three now need an operator, even if the third is current. The mark takes as many writes and syncs as before.

**What stays.** The mark is not synced by itself, which would double the syncs of every commit. So if the power fails before the kernel has written it, and that same last record is also damaged, it still passes for a torn write. The gate then treats the disk as any old one, unless it is given `--trust-disk`.
A log that is missing, and not damaged, counts as an empty folder that an operator chose. The node then [sets aside](../docs/runbook.md#a-node-has-set-data-aside) what the cluster has forgotten.
