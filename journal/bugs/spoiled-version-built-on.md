# A version whose update later convicts its sender stays unmarked, and is built on

**How it showed.** An independent review found it (G3). A spot check convicts a site whose boosted update is in version 2. That version moved 176 weights the wrong way, and versions 3 to 5 were built on it. An operator had to match the audit lines by hand to learn that.

**The cause.** A conviction changed only the roster and the strict mode. A version had no place for a mark.

**The fix.** In format 7, a conviction in the inquest into a saved round marks that round's version as *spoiled* (`study/spoiled.rs`). Nothing is withdrawn.

- The audit log gets a `spoiled` line, and `audit verify` checks that it follows from a conviction.
- `status`, the dashboard, `model list` and `model get` show the mark on that version and on all that were built on it, restored copies included.
- No round starts on such a version. The operator restores an earlier one, or resumes the study, which keeps the mark. One `study resume` ends one wait, so ending an ordinary pause accepts nothing.

A round that is under way at the conviction may still end, and its version has the mark too. Aborting it could leave an opened sum behind, and so cost a waiver, for a study that the operator may well resume.

Only a conviction marks a version. A booster that is never asked, or keeps silent, [leaves no mark](hidden-boost.md).

**The tests.** `inquest/spoiled.rs`, and with real processes `a_boost_that_a_spot_check_finds_marks_its_version_and_stops_the_study_until_it_is_resumed` in [`sim.rs`](../../testing/sim/tests/sim.rs).

**The cost.** Each such conviction stops the study until an operator acts. No honest agent can be convicted, so a hostile trainer alone cannot cause that. `model get` makes two more small requests.

**The attack on the fix.** An independent review ran the tests in `inquest/spoiled.rs`, and only read how the mark meets restores, pauses and targets. It found no fault. With the wait switched off, four tests failed.
