# A node that froze just after its sites had returned had them left out

**This bug is fixed.** Release 0.3.0 has it.

**How it showed.** [The promise check](../promise-check.md) restarted a follower, and froze it 16 s later. Two punctual sites of ten were left out of the round, after 25 s of a box of 400 s.

**The cause.** A site goes back to its first node once that answers a probe, but its open poll stays where it is. Its next poll then went to the frozen node, and waited there for a whole hold of 20 s. The leader allows that much only to the sites in a silent node's last report. These were in none, so they went offline after 4 s.

By reading, we found a second way. A node goes on naming a site for up to one hold after the site has left. If it did so after the frozen node's last report, the leader forgot that report.

**The fix.** A site's first poll after going back lasts at most a second. And the leader remembers both of two nodes that name a site in turn.
We did not give every site the longer time after a node's failure, because each true dropout would then delay that round by up to 44 s.

**The tests.** The episode `frozen-after-its-return` broke its promise without the fix, and kept it with the fix, once each. The second way has only a unit test in [`presence.rs`](../../crates/apps/coordinator/src/peers/presence.rs), which was not run without the fix.
