# The only run left of a series from release 0.4.0 stayed approved when a shorter series replaced it

**Who found it.** It was the known cost of [leaving a single old approval alone](series-ends-another-approval.md) (Q8).

**How it showed.** A hospital had withdrawn from `sepsis-1` and `sepsis-2` of an old series of three. It approved a new series `sepsis` with two runs. An agent would still train for `sepsis-3`.

**The cause.** An approval of release 0.4.0 holds only a digest, so `approve` cannot tell whether it is a run's.

**The fix.** `approve` no longer has to know. It marks such an approval as one for a study in no series. The agent sees the charter with its invitation, and if that is a run after all, it removes the approval and stops before it joins the round. We had planned to have `approve` refuse until the hospital said which it was, but that would have stopped scripts that follow the old manual.

**The test** is `test_such_an_approval_ends_only_if_its_charter_turns_out_to_be_a_run_of_the_old_series` in [`test_consent.py`](../../python/tests/test_consent.py).

**The cost.** The kit lists the old run until an agent is invited to it.
