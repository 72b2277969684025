# A retry in which another site is the idle one shows the nodes two sites' updates

**This bug is open.** We found it while designing [the gate](one-gate.md).

**How it shows.** A sum with one idle site is opened and lost. In the retry by the same sites, that one trains and another is idle. The two sums differ by those two updates, which the nodes and an operator's `--validate` command see.
A slow trainer that is stopped earlier in one attempt than in the other is a case of the same kind, as is [a changed record](bug-retry-shows-records.md).

**The cause.** The nodes know only how many sites were idle. The gate takes equal counts for the same sites, because a study with an idle site would otherwise wait for the root after every lost sum.

**A fix left to try.** Each idle site could add a secret word of its own to its size report. Equal sums would then show that the same sites were idle, and not which. That changes the rows that are proven.

**The test.** `an_aborted_sum_is_not_opened_again_once_another_site_is_the_idle_one` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
