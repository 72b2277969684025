# `--trust-disk` and the runbook's steps lost versions that could be kept

**How it showed.** An independent review found five cases (R6, P3). Four are fixed here, and [the fifth has its own entry](empty-folder-beside-old-disk.md).

| Case | What happened, and why | The fix |
|---|---|---|
| `--trust-disk` on an empty folder | The gate did not look at whether there was a log. The node voted for a replica that lagged, and saved versions were withdrawn. | The node refuses to start. Merely ignoring the option would not do, since it would count again once part of a log had arrived. |
| Two replicas have damaged logs | The gate took the best log that it heard of, even when a majority had lost theirs. They followed the one that lagged, with no operator involved. | A probe's answer says whether the log was damaged. A node with no log stops if it is one of a majority with none, and any of those was damaged. The operator's word is to move the damaged folders away, so there is no new option. |
| One bit is wrong in a log's last record | The mark of what is durable lagged by one record, so this passed for a torn write. With `--trust-disk`, a confirmed entry was lost. | The mark is written straight after each sync, and when the file is opened. |
| Two of three disks are lost | The runbook said to restore a backup, although the surviving disk may hold every version. | It [tries the surviving disk first](../../docs/runbook.md#when-most-disks-are-lost). |

**The tests.** [`test_disks.py`](../../python/tests/test_disks.py) has one for each case, and that of the runbook runs its commands as they are printed.
`cargo test --workspace --test cluster recovery` has the empty disk, and a damaged log beside a wiped one. The store's test of torn writes has the last record.

**The cost.** An answer to a probe has one more byte. Two damaged logs of three now need an operator, even if the third is current.

**The independent attack.** It ran the review's five cases again. `empty`, `two-damaged` and `last-record` no longer show, `step-1` is the fifth, and `step-4` shows that the runbook's new steps keep every version.
It broke the fix with [logs that are missing, or refilled only in part](missing-logs-follow-a-laggard.md), and with [a power cut](power-cut-hides-damage.md). Both are mended.
