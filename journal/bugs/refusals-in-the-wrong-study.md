# Refusals were logged under a study that they did not concern

**Who found it.** An independent test of privacy (V3).

**How it showed.** While one study ran, a member and an outsider each mistyped a study's name. The log said that the member was refused in that study as `not_in_study`. The outsider's export withheld its own refusal, and the study's sites read its name.

**The cause.** The ledger filed a refusal that named no study under the only study in use.

**The fix.** From format 9 on, it files such a line under no study, as it already did beside two studies. We considered keeping the guess for the study's own members, but the entry has only a name and no role, and the guess was wrong for them too.

**The tests.** `test_a_refusal_for_a_mistyped_study_is_filed_under_no_other`, in `make pytest/true_answers`. Two older tests had expected the guess, and now expect no study.

**The cost.** Such refusals have an empty `study` label in `wardround_refusals_total`, and the round 0.
