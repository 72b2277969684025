# Two attempts at a round show the nodes one site's size class

**This bug is open.** With teams, the difference is the reports of a whole team, and nobody knows whose each is. The rest of this entry is from before teams, and holds for teams of one.

**How it shows.** An independent review recorded it (K32). A round is repeated after its size reports were opened, and one site drops out in between. The difference between the two sums is that site's report: the size of its update, to half an octave. Release 0.3.0 also showed the size of each large tensor, which is no longer reported.

**The cause.** The retry rule counts only sums of updates, and the reports are opened before those.

**What was tried.** The ledger noted every confirmed set for the retry rule, which takes about ten lines. It was not kept:

- In the test, ten sites with a quorum of five then saved no version. After the one dropout, round after round ended as `too_few_uploads`. We did not find out whether the scheduler or the test's rig is at fault.
- The ledger's search for stalls failed too. Its model knows only the sums of updates, and so do `audit verify`, both checkers and the simulator's root.
- Every study with `clip_norm = "median"` would be under the retry rule from its second attempt. So would the retry without a site that forged its reports, or that outweighs the others. With fewer than three sites to spare, each would wait for the root's waiver.

**Tried again with one proven report.** The ledger noted the set of every round that ended during its first pass, in four lines. This time there was no stall: the test passed, and so did the search for stalls.
But of 45 studies with 4 to 12 sites and every quorum that leaves a site to spare, 17 then waited for the root after one dropout. Those are all that have fewer than three sites to spare, which is most real ones.
The leak would also stay. A site's size changes little from one version to the next, so the reports of two *saved* versions show it as well, whenever that site is in only one of them. No retry rule covers those.

**Tried for studies with three sites to spare (K116).** Before building that, we measured what it could hide. We trained the sepsis example on the real records for 40 versions without masks, took each site's size class, and left each site out of each version in turn.

| Sites | Cases | Two saved versions' reports leave only the right class | The commonest class of one round is the right one |
|---|---|---|---|
| 5 | 195 | 68% | 76% |
| 12 | 468 | 31% | 61% |

So the nodes can mostly tell a site's class with no retry at all. The rule would leave two more hospitals out of each such retry and hide little, and we did not build it.

**The planned fix.** There is none. It would take reports that the nodes can judge without seeing their exact counts.

**The test.** `two_opened_sums_of_size_reports_do_not_differ_by_one_site` in [the ledger's `open_bugs.rs`](../../crates/core/ledger/tests/ledger/open_bugs.rs).
