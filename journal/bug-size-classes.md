# Two attempts at a round show the nodes one site's size classes

**This bug is open.**

**How it shows.** An independent review recorded it (K32). A round is repeated after its size histograms were opened, and one site drops out in between. The difference between the two histograms is that site's report: the size of its update, and of each large tensor, to half an octave.

**The cause.** The retry rule counts only sums of updates, and the histograms are opened before those.

**What was tried.** The ledger noted every confirmed set for the retry rule, which takes about ten lines. It was not kept:

- In the test, ten sites with a quorum of five then saved no version. After the one dropout, round after round ended as `too_few_uploads`. We did not find out whether the scheduler or the test's rig is at fault.
- The ledger's search for stalls failed too. Its model knows only the sums of updates, and so do `audit verify`, both checkers and the simulator's root.
- Every study with `clip_norm = "median"` would be under the retry rule from its second attempt. So would the retry without a site that forged its reports, or that outweighs the others. With fewer than three sites to spare, each would wait for the root's waiver.

**The planned fix.** The same, once the verifier and the checkers count confirmed sets too, and that stall is understood.

**The test.** `two_opened_sums_of_size_histograms_do_not_differ_by_one_site` in `inquest/open_bugs.rs`.
