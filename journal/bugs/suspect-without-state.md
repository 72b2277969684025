# A study waited for an operator if its quorum needed a suspect that lost its state

**How it showed.** An independent review found it (H9, K34), with `wardround sim --any 1033`. A site that lost its state folder or its masked upload while an inquest into sabotage asked about it could never answer. If the quorum needed that site, the study waited for `roster reinstate`.

**The cause.** A suspect was not invited until it had answered, and the answer needs secrets that only its state folder held.

**Why we thought that no fix was possible.** An honest site without its state sends the same messages as a saboteur that deleted its own. Any rule that invites the first again also invites the second. In release 0.3.0 that saboteur could go on to [poison that the sum hides](hidden-boost.md), and a wrong model must not be saved.

**The fix.** The two still look alike, but with proven uploads a saboteur that returns can only spoil a round. So [a debt lapses](../blame.md#silence) after 16 versions, and a study that needs a debtor invites it unless it owes two inquests.

**The cost.** A silent saboteur spoils one round after 16 versions, one after 32 more, and so on, until an operator revokes it. With differential privacy each of those spends budget.

**What remains.** A site that loses its state in two spoiled rounds close together still needs an operator, if the quorum cannot do without it.

**The tests.** `a_study_that_needs_every_site_goes_on_with_one_that_lost_its_state`, and the others in [`silence.rs`](../../testing/dst/tests/inquest/silence.rs).
