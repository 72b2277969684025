# SCAFFOLD stopped after a restore, and once it had converged

**Who found it.** Five independent tests (O18, E5, U12, P7, U7).

**How it showed.** After either kind of restore, every trainer raised `FileNotFoundError` for good. At the optimum, every round was aborted.

**The causes.** Each site kept only two controls, named by a step that can recur. At the optimum, rounding moves only one or two sites' weights, and such a sum stays closed.

**The fix for restores.** Keeping all controls would take a model's size in each round, and would not help after a lost disk. So a site that lacks its control says so in its note, and all begin afresh together. It adds noise to that round's unused total, which could otherwise show one site's part.
A note now names a round, and the file has a checksum. A hash of the control would have been simpler, but would let a reader test guesses. Controls are rounded to the sum's unit beforehand, so that rounding cannot add up. Two sites with one number are refused.

**The fix for convergence.** No threshold on the gradient would do, since rounding sets in at a size that depends on the trainer's learning rate. So the sums carry the round's number, and after two aborted rounds all sites cancel their gradient for one version. A round in which nobody moves is saved.
A study of 0.4.0 lacks that sum, and gets only the first fix.

**The tests** are in `test_algorithm_studies.py`.

**The cost.** Two aborted rounds in a row, for any reason, can make the next version a step of nothing. Running studies begin their controls afresh once at the upgrade.
