# A cut-off node told agents that a running study had ended

**This bug is fixed.** Release 0.4.0 has it. An independent check of real clients' records found it (P4).

**How it showed.** A study finished, one follower was cut off, and the operator raised `rounds`. Five of 18 restarted agents reached that follower, logged "the study has ended" and exited with 0.

**The cause.** A node answered polls from its own ledger, which is fine for news that stays true. But an amendment can undo the end of a study.

**The fix.** Before it tells of the end, a node has a majority confirm that its ledger is current, and looks again.
We checked the other news that ends an agent. Refusals are logged first, "you are ahead of the cluster" already passed such a barrier, and a study's name is never freed.

**The cost.** An agent hears of the end only while the cluster has a majority, and one round trip later.

**The test.** `test_a_node_that_is_cut_off_tells_no_agent_that_a_reopened_study_has_ended`.
