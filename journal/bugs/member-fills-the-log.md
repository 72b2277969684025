# A member could add about 40 MB of audit lines a day

**This bug is fixed for the audit log.** The processor time is a limit [outside the promises](../../docs/threat-model.md#faults-outside-the-promises).

**Who found it.** An independent review listed it from reading (K78).

**How it showed.** A member that kept making forbidden requests added two lines a second, which is over 170,000 a day. Every node keeps them for good.

**The cause.** A caller hears a refusal only once it is logged, so a member's pace is high enough that honest sites get their verdicts at once. That pace had no end.

**The fix.** At each node, a member has a credit of 4,096 lines for its requests, and as many for its messages. Once one is spent, it has a stranger's pace of 288 lines a day. Each round that the cluster begins gives 16 lines back, because an honest site can be refused in every round. So a flood makes the log grow with the rounds, as it does anyway. A fixed daily allowance would have made such a site wait in a quick study.

**The tests.** `a_day_of_forbidden_requests_by_a_member_adds_few_lines` and the test after it, in [`src/refusals/mod.rs`](../../crates/apps/coordinator/src/api/refusals/mod.rs).

**The cost.** A member that has spent its credit may get no verdict on a refused request until the next round, or for some minutes. Each request still costs processor time until the member is revoked, and a node's restart renews the credit.

**What is left.** We measured a node's processor time while one enrolled site called it in a loop, for ten seconds each, in a test build:

| The caller | Requests | The node's time |
|---|---|---|
| None | 0 | 0.37 s |
| Waits for each refusal, on one connection | 20 | 0.49 s |
| Hangs up after each forbidden request, and connects again | 2,052 | 2.47 s |
| Asks for the status, which it may, on one connection | 78,147 | 4.99 s |

The second row shows that slowing the answers already works for a caller that waits. The third shows that no delay or ban of a member can close the rest. A node learns who calls only at the end of the handshake, and has then done that work. Before it, the caller looks like an honest site behind the same proxy, which the node must serve. The last row shows that a member gains nothing by being refused.

`test_a_members_flood_of_forbidden_requests_costs_no_round` in [`test_outsiders.py`](../../python/tests/test_outsiders.py) shows what holds, for one caller on one thread.
