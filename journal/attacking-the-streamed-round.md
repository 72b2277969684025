# Attacking the streamed round

A reviewer who wrote none of it attacked the two sides of a noised upload, the inquest after a wrap, the round of few commits and the new files. The reviewer read the code before the journal.
The runs on real processes had three replicas. Their agent was patched to refuse a side or to mask a row twice, and both programs printed the bytes to search for. Those patches were not kept.

## What broke

| Finding | Seen on |
|---|---|
| [With named sums, one trainer has every round aborted](bugs/one-site-disagrees.md) | Real processes: 9 rounds of 9. It is fixed for studies with `changing_sites` |
| The audit log named sites whose update was zero, under an honest coordinator | Real processes: 3 sites of 5 |
| [A holder that the round needs chooses the side](bugs/side-refused.md) | Real processes: 8 versions of 8 |
| [Queues of two seconds pause the log](bugs/queues-pause-the-log.md) | Real replicas on a delayed network |

The second came with [a fix for the idle site's stall](bugs/idle-site.md), which had such sites withdraw as `no_change`. That revealed and stored their whole update, which release 0.3.0 never did, so the fix was undone.
No unit or bound widened the leak: a site whose values moved by the least float32 stayed under six lying plans, and a study with noise ignored the flag. But a crafted model could have made it a test for one patient, even against a trainer that clips its update. We did not build such a model.

Two claims about disks hold only after a round has ended, as in release 0.3.0.

- While `--validate` ran, each replica's log had the masked sum and the released share that we searched for, and the leader had the candidate version. So one disk then yields an unsaved sum. Two seconds after the abort, no file had any of them. A backup made during the validation had none.
- By reading, a site's state folder has both its masked upload and its secrets in mid-round. With noise, the two sides now give its update without any noise.

## What held

| Attack | Result |
|---|---|
| An inquest asks about the side that was not opened, or about none | The site's state machine refuses, since the holders signed the side. This is now a test. |
| Both sides by a split committee, a second seal or a reboot | The authors' tests pass. We read the offsets of the minus side and the report seeds, and found no further way. |
| An inquest under six lying plans, with updates of 0, 1e-4 and −1 | Every answer is true, and each plan's answers are equally long. This is now a test. |
| The time of those answers, in words of 15 bits | The medians of 300 were 18.0, 17.7 and 18.2 ms, on a busy machine. That would not show a difference of a few percent, nor one in encoding the row, which is done once. |
| A real site spoils every round from the fourth on, and signs only its edges | It was left out after each, and no honest site was convicted. It cost three rounds in five versions: two passed for wraps, and it was excused two versions after each. |
| The leader of a quick study is killed 21 times | All 146 versions were the mean of their accepted updates. No round was aborted, no acceptance was voided, and no upload was accepted twice. We did not compare the sites' receipts with the log, provoke refusals or cut the power. |
| A site's kit asks for a step's slices, or has a version made | It is refused as `forbidden`, with a line's number. The deterministic simulation's outsiders did not try these two routes. |
| One deal in two contexts through a key that was sent ahead | By reading only: that key masks nothing, stays in memory, and is taken once. |
| A trainer changes its update after the check | By reading only: the agent copies the update from the socket, and shares no memory with the trainer. |

## The changed tests

We compared the entries under "Changed tests" with the diff. For the cache's test and most of the intake's old unit tests, we did not read the old code. The replacements are as strict or stricter, but for these.

| Test | Verdict |
|---|---|
| `queues_that_grow_to_two_seconds_cause_no_election` | It lost its demand for a commit after it failed. That demand is back, as an expected failure. |
| The two tests of a peer's word in `sickness::rule` | They are weaker, as their entry says: two followers of five that cannot hear the leader no longer step aside. The rule now sees just what it sees of two slow disks, so no unit test can demand it. Such nodes are not ready, and the architecture page now states the limit. No simulation plays this case on purpose. |
| `a_site_that_chooses_its_rounds_gains_nothing_from_its_noise` | It is looser: about 0.7 clips a round at the old test's noise, in place of 0.1. The old limit would have failed a perfect fix one time in three, and the new one is a third of the attack's gain, so we accept it. It missed the holder that refuses a side. |
| `a_busy_study_pushes_out_only_its_own_files` | Nothing replaces its claim of fairness between studies. That guarded only speed. |
| `a_node_that_cannot_write_shares_stops_as_for_any_other_failed_write` | It invites 61 sites in place of 4, since smaller studies write no such file. Its assertions are the same. |
| `test_system_calls.py`, and the simulation's check of a batch's copies | Both pass over sums that are in the log. That is sound, since the entry that accepts an upload must still be synced on a majority. |
| The simulation hides the leader from some sites, and `before_keys` may strike before a deal | Both keep old faults striking. But hostile sites always offer their uploads first, so neither simulator attacks the upload without an offer. |
| The test of binding lists `leader` and `model` as harmless | They are. But the state machine does read `leader`, and then draws its next share key. So that test no longer watches the keys that go ahead. |
