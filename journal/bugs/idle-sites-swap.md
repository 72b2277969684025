# A retry in which another site is the idle one shows the nodes two sites' updates

**This bug is fixed** by [fixed teams](../teams.md). A sum with idle sites is opened only once they are known by name, and another site that falls idle withdraws. A study that accepts `changing_sites` has given up more than this. We found it while designing [the gate](../one-gate.md).

**How it shows.** A sum with one idle site is opened and lost. In the retry by the same sites, that one trains and another is idle. The two sums differ by those two updates, which the nodes and an operator's `--validate` command see.
A site that is idle because its time ran out says so, and [that retry stays closed](one-site-trains-otherwise.md). So it takes two trainers that each choose differently in two attempts on the same model.

**The cause.** The nodes know only how many sites were idle. The gate takes equal counts for the same sites, because a study with an idle site would otherwise wait for the root after every lost sum.

**What was tried.**

- We removed that trust, which closes the leak. But an honest study of seven sites, one of them always idle, then needs a waiver for all its sites after every lost sum. In 1,500 seeded histories, the share that needs a waiver with names rose from 81% to 89% among five sites, and from 41% to 48% among twelve.
  Those histories never swap idle sites within a step, so all the new waits were needless. One hostile site could also hold such a study unnamed.
- [A fingerprint of each site's update](retry-shows-records.md#a-fingerprint-from-each-site) closes the leak only if every trainer repeats every bit. Otherwise it names the idle site.

**A fix left to try.** Each idle site could add a secret word of its own to its size report. Equal sums would then show that the same sites were idle, and not which. That changes the layout and the proof of every upload, and has not been built.

**The test.** `an_aborted_sum_is_not_opened_again_once_another_site_is_the_idle_one` in [the ledger's `teams.rs`](../../crates/core/ledger/tests/ledger/teams.rs).
