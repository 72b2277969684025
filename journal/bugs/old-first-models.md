# A migrated study kept the faults of its first model

**Who found it.** Our own list of known bugs (K22). It affected only studies that releases 0.2.0 and 0.3.0 began.

**How it showed.** Release 0.2.0 wrote no note of [numbered variances](negative-variance.md). We began a study with that release under FedAvgM, and migrated it. Its variance went from 1 to 0.10, -0.80 and -0.90.
Release 0.3.0 could note [false ties](false-ties.md), and each step then overwrote one layer's training with another's.

**The cause.** Both notes are in the header, which the charter signs and every site checks, so neither can be changed.

**The fix for the variances.** For a charter of those releases whose model has no notes, the nodes find the variances by the order and the shapes of the numbered tensors. An element that the optimizer would take below zero then gets the sites' mean. The same study now has 0.10, 0.011 and 0.0011.
They count only as possible variances. Known ones have no momentum, which would change the layout of the optimizer's stored state, and a wrong guess would [hold a trained vector at zero](vector-held-at-zero.md).

**The fix for the ties.** A false tie does harm when a trainer moves the two tensors differently. The Python package has refused that since 0.4.0, and the agent now does for any trainer, naming both tensors. It allows zeros for a copy, since a trainer need not fill that in. It does not check in a study with noise, where a site may not withdraw and one patient could otherwise void a whole update. There a trainer in another language still loses its training of the copy.
What the old release has overwritten stays so. Sign a new study from a first model that this release has saved.

**The tests** are `a_numbered_variance_of_a_study_that_began_without_notes_stays_above_zero`, `without_notes_the_variances_are_found_in_the_lists_of_pytorch_and_keras` and `test_the_agent_refuses_a_false_tie_even_if_its_trainer_does_not`.

**The cost.** In such a study, the last of four trained vectors of one shape in a row crosses zero only when the sites' mean does.
