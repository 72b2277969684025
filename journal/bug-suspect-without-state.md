# A study waits for an operator if its quorum needs a suspect that lost its state

**This bug is open.**

**How it shows.** An independent review found it (H9, K34), with `wardround sim --any 1033`. A site that loses its state folder while an inquest into sabotage asks about it can never answer. If the quorum needs that site, the study waits for `roster reinstate`.

**The cause.** Such a site looks like a saboteur that keeps silent, and those are never excused.

**The planned fix.** Excuse a suspect after `answer_deadline_s`, if no quorum exists without it. That key has no effect at present. A silent saboteur then costs one round for each deadline.

**The test.** `a_suspect_that_the_quorum_needs_is_excused_once_the_deadline_for_its_answer_has_passed` in [the inquest's `open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
