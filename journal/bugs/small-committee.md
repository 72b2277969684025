# After a node's failure, the next round could have too few holders

**How it showed.** `cold_restarts.toml` lost one to three of its rounds in each of seven runs, as `too_few_confirmations`. It came with [the fix for punctual sites](punctual-site-left-out.md).

**The cause.** A round in which a node fails now waits some seconds longer. Sites whose links were down meanwhile then counted as offline, where they used to linger as online. They returned as the next round began,
and nobody waits for an offline site's keys. So 10 of 16 sites became holders, and the next six dropouts could leave fewer than the threshold.

**The fix.** While there is room for holders, the leader waits up to a second for the keys of offline sites that were in the last round's cohort and did not upload.

**The tests.** `the_committee_gives_the_last_rounds_dropouts_a_second_to_reconnect` in [the ledger's `waits.rs`](../../crates/core/ledger/tests/ledger/waits.rs), and the scenario, which is unchanged. In eight runs it had 16 holders in every round, and lost none.

**The cost.** In a study of under 128 sites, the set-up that follows a dropout can take a second longer. Sites train meanwhile.

**An independent review** ran the scenario with its own seed and two fresh ones, and no round was lost. It read the fix, and found that a hostile site can add no more than that second to a round.
A leader that is elected between a round's close and the next round does not know the dropouts, and does not wait for them.
