# If two replicas restart while the third is down, a wrong clock on one misdates audit lines

**This bug is fixed if the replica with the right clock has kept running.** If both have restarted, it is a limit [outside the promises](../../docs/threat-model.md#faults-outside-the-promises). It was known (K23), and an independent test of the core showed it (YC8).

**How it shows.** One replica of three started with its clock an hour ahead, while another was down. It was elected, and dated its lines an hour ahead until the third replica returned.

By reading, a clock that is ahead can also make a membership seem to have ended, and end the studies of [a mandate](../../docs/mandates.md) that seems to have expired. Nothing that they saved is lost.

**The cause.** A node starts from its own clock, and only [a majority](../clocks.md) can move its count. Two clocks that disagree are no majority.

**Why no whole fix is possible.** After both have restarted, they see the same whether one clock is an hour ahead, or the cluster was down for an hour and the other clock is behind. So any choice is wrong in one of those cases.
Taking the earlier clock would let a machine that has reset to 1970 mislead the sound one too. Waiting for the third replica would stop a majority from working.

**The fix for the other case.** A node's report now says whether its clock is *confirmed*: it keeps a time on which a majority has agreed since that node started. A node that has seen no such majority takes its count from a confirmed replica. A majority still overrules that replica, and a node that has once seen a majority does not heed it.
[`test_clocks.py`](../../python/tests/test_clocks.py) restarts a real replica an hour ahead, and ten minutes behind. Both misdated a line before the fix.

**The cost.** A report has one more byte, in protocol 9. A machine whose clocks both stood still, as in a paused virtual machine, still calls its clock confirmed. If no third replica answers, a sound replica that restarts beside it now takes its late time too.

**The test** of what holds is the last in [`clock.rs`](../../crates/core/identity/src/clock.rs).
