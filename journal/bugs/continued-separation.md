# A continued regression gave a fit for a column that predicts the outcome perfectly

**Who found it.** An independent test of the clients (ZD4).

**How it showed.** After 20 rounds, `result` asked for more. A second study went on from that version, and gave a coefficient of -39.3 with a standard error of 5e7.

**The cause.** Such a column is recognized by steps that stay long beside the first round's Hessian. In the second study, that had collapsed already.

**The fix.** `logistic` and `cox` take that diagonal at zero, wherever the study begins. `newton` cannot, since a model of one's own may not be defined there, so it still goes by its study's first model.

**The test** is `test_nor_does_it_in_a_study_that_continues_anothers_fit`, in [`test_drawn_regressions.py`](../../python/tests/test_drawn_regressions.py).

**The cost.** One more Hessian in such a study's first round.
