# A member could add about 40 MB of audit lines a day

**Who found it.** An independent review listed it from reading (K78).

**How it showed.** A member that kept making forbidden requests added two lines a second, which is over 170,000 a day. Every node keeps them for good.

**The cause.** A caller hears a refusal only once it is logged, so a member's pace is high enough that honest sites get their verdicts at once. That pace had no end.

**The fix.** At each node, a member has a credit of 4,096 lines for its requests, and as many for its messages. Once one is spent, it has a stranger's pace of 288 lines a day. Each round that the cluster begins gives 16 lines back, because an honest site can be refused in every round. So a flood makes the log grow with the rounds, as it does anyway. A fixed daily allowance would have made such a site wait in a quick study.

**The tests.** `a_day_of_forbidden_requests_by_a_member_adds_few_lines` and the test after it, in [`src/refusals/mod.rs`](../crates/apps/coordinator/src/refusals/mod.rs).

**The cost.** A member that has spent its credit may get no verdict on a refused request until the next round, or for some minutes. Each request still costs processor time until the member is revoked, and a node's restart renews the credit.

No node can avoid that time, since it must decrypt and read a request to learn that it is forbidden.
