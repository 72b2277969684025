# Setting a limit on a full disk damaged the budget

**Who found it.** An independent test of [an earlier fix](budget-drops-its-last-line.md) (Q9).

**How it showed.** `wardround budget --epsilon` failed for lack of room. From then on the record counted as damaged, and the advice was to move it away, with all that it said was spent.

**The cause.** The disk took a part of the line. Since the earlier fix, part of a limit is never dropped, because it may be what is left of a lower one.

**The fix.** A write that fails cuts the file back to its whole lines, while it still holds the lock. That needs no room.

**The test.** `test_a_limit_that_does_not_fit_on_the_disk_leaves_the_budget_as_it_was` in [`test_consent.py`](../../python/tests/test_consent.py).

**The cost.** None. A power cut within that one write still counts as damage.
