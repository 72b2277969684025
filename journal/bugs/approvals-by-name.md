# Approvals were matched by the shape of their names

**Who found it.** Independent tests of the commands (T2, T3, T18) and of the clients (C2).

**How it showed.**

- With a pilot `sweep` and a series `sweep`, `approve --withdraw sweep` succeeded, and the hospital trained on in `sweep-1`.
- After withdrawing from `sepsis`, the restarted agent worked for the separate study `sepsis-2`, with the first study's trainer and records.
- A series of three runs was signed again with two and a higher quorum. Run 3 of the old charter stayed approved, and gave a sum of three sites.
- `approve --show` called a series unapproved while its second run was approved.

**The cause.** An approval held only a digest. Any `NAME-<number>` counted as a run of the series `NAME`, unless a study had exactly that name, and approving only ever added files.

**The fix.** An approval whose name could be a run's has a second line, which names the charter's series or says that it has none. A withdrawal covers both the study and the series of a name, lists what stays approved, and needs no other file of the kit. Approving a series first removes its other runs. If a study and a series share a name, the state folder decides which an agent means, and with a new folder the agent refuses to guess.

Approvals of release 0.4.0 have no such line, and the kit has no charters from which to add it. They are still judged by name, except that `sepsis-2` beside `sepsis` is no run unless `sepsis-1` is there too. Withdrawing everything that might be a run was the simpler rule, but it would have stopped a separate running study. So that a wrong guess feeds no study, the agent of a series also checks each invitation's charter for the series' name, and never takes the state folder of a single study.

`approve` now also judges the privacy budget against all runs of a series, where it had counted one.

**The tests.** [`test_consent.py`](../../python/tests/test_consent.py), with approvals of both releases.

**The cost.** Release 0.4.0 cannot read the new approval of a run. With approvals of 0.4.0, withdrawing from `sepsis` also withdraws from separate studies `sepsis-1` and `sepsis-2` if the former exists, and says so.
