# One study's lost model took every study down

**This bug is fixed.** Release 0.4.0 has it. The runbook admitted it (K65), and an independent test of the operator's tools reached it in two ways (O7, O10).

**How it showed.** No node had a sound copy of one study's newest version. Each node that restarted then served nothing, so a rolling restart stopped all studies.

**The cause.** A starting node waited for the newest model of every study.

**The fix.** It waits only for a model that some replica offers, or while it hears no majority. Otherwise it serves, as a running node in that state always did, and goes on asking for the file. `status` names the file, and the metric `wardround_node_lacking_files` counts such files.

**The test.** `test_one_studys_lost_model_keeps_no_restarted_node_from_serving_another_study`.
