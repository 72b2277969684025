# A replica that cannot catch up kept the lead

**This bug is fixed.** Release 0.4.0 has it. An independent test of the storage found it (L1).

**How it showed.** A replica restarted with a disk too full for the newest model, and later won an election. No version was saved for 90 s, beside two ready replicas.

**The cause.** The leader's work begins when a node has caught up, and a node that has not caught up is never judged sick.

**The fix.** A leader that has still not caught up after a second hands over to a peer that works.
The first idea was to withhold its permission to stand while a peer works. That can deadlock: with the third replica down, the restarted one may have the only log that can win, and it needs a leader to catch up. So it may win, brings its peer's log up to date, and then hands over.

**The cost.** One more election, if a restarted node wins one and then needs over a second to catch up.

**The test.** `test_a_replica_too_full_for_the_newest_model_hands_the_lead_over`, in which only the full replica can win.
