# A round can be lost for want of holders while a quorum is online

**This bug is open** below 110 sites and above 3,000. It is fixed in between.

**How it shows.** An independent review listed it from reading (K61). Six sites upload, a third vanish, and one more drops out. The three that are left are a quorum, but the round is aborted, since it needs four holders. If a tenth of the remaining sites drop out, that happens in 34% of such rounds at six sites, and by calculation in 69% at 10,000. In release 0.4.0 it was 69% at 3,000 too.

**The cause.** The threshold must be a majority of the holders, with room for the colluders. In a very large round, the committee is kept small to bound the nodes' memory for shares.

**What is fixed.** From format 9 on, a round may have 1,440,000 encrypted shares in place of 420,000. That is little more than a round of 10,000 sites always had. A round of 3,000 sites then has 464 holders, and loses under one such round in a thousand.

**The cost.** Rounds of up to 1,000 sites pay nothing. We played one round of 2,000 sites and a tiny model on real processes, once with each limit, in a debug build on four busy cores.

| | Before | Now |
|---|--:|--:|
| The round's time | 157 s | 162 s |
| The nodes' peak memory | 787 MB | 1,485 MB |
| The nodes' writes | 342 MB | 749 MB |
| A site's processor time | 0.15 s | 0.27 s |
| A site's traffic | 0.7 MB | 1.5 MB |

With 3,000 sites, those cores finished no round under either limit before we ended the runs. So that size rests on the calculation, and `fanout.toml` has not been timed again.

**What is left.** Below 110 sites [no fix is possible](../missing-sites.md#small-consortia-cannot-reach-one-in-a-thousand), since a lower threshold lets a lying coordinator open two sums. Above 3,000, the nodes would have to keep the shares on disk alone. That was not built.

**The tests.** `a_sealed_round_is_saved_while_a_quorum_of_its_sites_is_online` and `so_does_a_round_of_10_000_sites` in [`ledger/open_rounds.rs`](../../crates/core/ledger/tests/ledger/open_rounds.rs) are expected to fail, and the test between them shows the fix. The loss of one region with over 40% of the sites has no test of its own.
