# A member can add about 40 MB of audit lines a day

**This bug is open.**

**How it shows.** An independent review listed it from reading (K78). A member that keeps making forbidden requests adds two lines a second, which is over 170,000 a day. Every node keeps them for good, and each request costs processor time.

**The cause.** A caller hears a refusal only once it is logged, so a member's pace is high enough that honest sites get their verdicts at once.

**What a fix would take.** A daily allowance could slow a member to a stranger's pace once it is spent. An honest site in a quick study can also be refused in every round, and would then wait for its verdicts, so the allowance would have to grow with the rounds. That was not built. Revoke the member.

**The test.** `a_day_of_forbidden_requests_by_a_member_adds_few_lines` in [`src/refusals.rs`](../crates/apps/coordinator/src/refusals.rs).
