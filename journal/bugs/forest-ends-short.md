# After going back, a forest's study could finish without all its trees

**Who found it.** An independent test of the clients (Z11).

**How it showed.** A study of five trees went back from version 18 to version 10, and finished with two. Those two trees are right.

**The cause.** `trees.terms` signed hardly more rounds than the trees need, and the versions that going back had undone still counted against them. Table 1 had only four spare rounds.

**The fix.** In a study with named sums, the ledger no longer counts the versions that were undone, or the copies that going back and a restore make. The study still ends at the signed `max_rounds`, which hospitals have approved. So the terms of the trees and of Table 1 now sign four times their `rounds`.

The ledger could instead have raised `rounds` by an amendment, but the next amendment from the study's file would have lowered it again. Ending the study when the forest is complete would need the coordinator to understand the model.

A study that release 0.4.0 signed has no such room, and nor has one that has undone three whole forests. Its charter forbids more versions, and [the export says how many trees it has](algorithm-inputs.md).

**The tests** are `test_a_finished_forest_has_all_its_trees_after_going_back` and `a_study_of_sums_makes_up_for_undone_versions_as_far_as_its_charter_allows`.

**The cost.** Hospitals approve more versions than such a study usually makes.
