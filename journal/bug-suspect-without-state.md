# A study waits for an operator if its quorum needs a suspect that lost its state

**This bug is open.** It cannot be fixed.

**How it shows.** An independent review found it (H9, K34), with `wardround sim --any 1033`. A site that loses its state folder or its masked upload while an inquest into sabotage asks about it can never answer. If the quorum needs that site, the study waits for `roster reinstate`.

**The cause.** A suspect is not invited until it has answered, and the answer needs secrets that only its state folder held.

**Why no fix is possible.** [We promise](../docs/promises.md) that whoever spoils a sum is convicted or suspended, and that nobody is excused from an inquest into sabotage. Take two runs in which a sum is spoiled, and every site but one proves its update sound.

1. That site is honest, and has lost its state. The sum was spoiled by others, whose lie was too small to prove, or by a fault in that site's own machine.
2. That site spoiled the sum, and then deleted its state.

In both runs the site has the same kit and no state, and runs the same agent from then on. So it sends the same messages, and the masks hide which upload was bad. Any rule that invites the first site again, after whatever delay, also invites the second. That breaks both promises, and gives every saboteur a way to avoid its conviction. Only someone who can ask the hospital can tell the two apart.

**What we considered.** The review proposed to excuse the suspect after a deadline, and put the cost at one round for each deadline. The cost is higher than that.
An inquest into an understated sum is about a version that was *saved*, so the saboteur would spoil one more version with each deadline. After garbage, it could go on to [poison that the sum hides](bug-hidden-boost.md). And with differential privacy, each lost round spends every honest site's budget.
Excusing each site only once bounds that harm, but a saboteur still gets back in. A round may be delayed, and a wrong model must not be saved, so the study waits.

**What was changed.** `status` used to say only "between rounds" during this wait. It now says that the quorum needs a suspect, and that `roster reinstate` ends the wait. That needs an operator, and not the offline root. The wait arises only if the study has no other site to take the suspect's place.

**The tests.** `a_suspect_that_the_quorum_needs_is_excused_once_the_deadline_for_its_answer_has_passed` in [the inquest's `open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs) is expected to fail. [`excuses.rs`](../testing/dst/tests/inquest/excuses.rs) tests the promise, and that reinstating the site ends the wait.
