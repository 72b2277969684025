# After going back, a forest's study can finish without all its trees

**This bug is open.** An independent test of the clients found it (Z11).

**How it shows.** A study of five trees went back from version 18 to version 10, and finished with two. Those two trees are right.

**The cause.** `trees.terms` signs hardly more rounds than the trees need, and the versions that going back has undone still count against them.

**What is left to try.** [The export now warns](bug-algorithm-inputs.md) that the study needs more `rounds`, which is no fix. The study could end when the forest is complete, or not count undone rounds. Neither has been tried.

**The test** is `test_a_finished_forest_has_all_its_trees_after_going_back` in [`test_open_clients.py`](../python/tests/test_open_clients.py), which is expected to fail. It passes if the study does not go back.
