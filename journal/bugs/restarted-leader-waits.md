# A node that restarts and is elected waits up to 44 s for a dropout

**This bug is open.** It costs time, and no training or result.

**How it shows.** A site drops out without a word, and then its node crashes, restarts at once and wins the election. With a time box of 100 s, the round was sealed 15 s after the crash. It takes about 6 s if that node stays down. With long boxes the wait can reach 44 s.

**The cause.** A node learns who is online from polls, and from its peers' reports of current polls. One that has just started has seen none, so it takes nobody for offline until it has served for [two holds and 4 s](../short-polls.md#giving-the-time-back).

**The planned fix.** Its peers kept running, and could tell it when they last saw each site. We have not built that.

**The test** is `a_round_waits_only_seconds_for_a_dropout_whose_node_has_restarted` in [`scripted.rs`](../../testing/dst/tests/seeds/scripted.rs). It has the script and limit of the test that found the bug. Its one seed no longer elects that node, so it plays twelve, of which two do. That test had been [changed to keep the node down](../changed-tests.md#two-scripts-whose-seeds-had-drifted), so both cases now have one.
