# Two attempts at a round show the nodes one site's size classes

**This bug is open.**

**How it shows.** An independent review recorded it (K32). A round is repeated after its size histograms were opened, and one site drops out in between. The difference between the two histograms is that site's report: the size of its update, and of each large tensor, to half an octave.

**The cause.** The retry rule counts only sums of updates, and the histograms are opened before those.

**The planned fix.** Apply the retry rule to every set that the holders have confirmed.

**The test.** `two_opened_sums_of_size_histograms_do_not_differ_by_one_site` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
