# A stranger could grow the audit log without limit

**How it showed.** An independent review found it (K12). One caller with no credential added 6 lines a second. That is 127 MB a day on every replica, and the log is never shortened. A full disk stops a node, and equal disks fill together.
A revoked member could do the same, so revoking a member that floods did not end its flood.

**The cause.** Each node recorded every caller's refusals at a pace of two lines a second, for as long as they came. That pace suits a member, whom an operator can stop.

**The fix.** At each node, all strangers together get a burst of 64 lines and then one in five minutes. A member that is revoked, or whose membership has ended, gets 1,024 and then the same pace.
That is about 70 kB a day for each node that is flooded. Pausing gains a caller nothing, which it would if the waits only grew while a flood lasts.

Every refusal still has its line before its caller hears of it. A request that comes when no line is due within 10 s is not served and is given no verdict: it gets HTTP 503 at once, as it would without a majority.
It is counted all the same, in the `count` of the next line, so the auditor and the alert `ManyRefusals` still see the flood's size. Only the count since the last line is lost if the node stops.

**The tests.** `test_a_stranger_that_keeps_calling_soon_stops_adding_audit_lines` in [`test_outsiders.py`](../../python/tests/test_outsiders.py), and `a_day_of_requests_by_a_caller_that_is_shut_out_adds_few_lines` in [`refusals.rs`](../../crates/apps/coordinator/src/api/refusals/mod.rs).

**The cost.** During a flood, most strangers hear "try again" and not `unknown_credential`, and their requests are logged up to five minutes late. A former member that names many rounds takes up to nine lines at once, and then waits nine times as long.

**An independent review** called 39 paths of a real node with three methods, as a stranger, a revoked reader and a revoked site. Each refusal had a reason with the slow pace, and the stranger added 65 lines.
But a site that the root has admitted, and that was never enrolled, had a member's pace, and `roster revoke` does not know its name. It now has a former member's pace, and the unit test covers that.
