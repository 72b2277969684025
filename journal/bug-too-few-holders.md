# A round can be lost for want of holders while a quorum is online

**This bug is open.**

**How it shows.** An independent review listed it from reading (K61). Six sites upload, a third vanish, and one more drops out. The three that are left are a quorum, but the round is aborted, since it needs four holders. If a tenth of the remaining sites drop out, that happens in 34% of such rounds at six sites, and by calculation in 69% at 3,000.

**The cause.** The threshold must be a majority of the holders, with room for the colluders. Above 1,000 sites, the committee is kept small to bound the nodes' memory for shares.

**What a fix would take.** Below 110 sites [no fix is possible](missing-sites.md#small-consortia-cannot-reach-one-in-a-thousand), since a lower threshold lets a lying coordinator open two sums. For large rounds, the nodes would have to keep the shares on disk alone. That was not built.

**The tests.** `a_sealed_round_is_saved_while_a_quorum_of_its_sites_is_online` and `a_round_of_3000_sites_mostly_keeps_its_holders_when_a_third_vanish_and_a_tenth_of_the_rest` in [`ledger/open_rounds.rs`](../crates/core/ledger/tests/ledger/open_rounds.rs). The loss of one region with over 40% of the sites has no test of its own.
