# Many tensors take agents and nodes past their bounds on memory

**This bug is open.**

**How it shows.** An independent stress test found it (H1). With a million parameters in 250,000 tensors, an agent took 855 MiB against a bound of 197, and a node 1,937 against 998. The same parameters in 250 tensors took 63 and 88 MiB. With 120,000 tensors, we measured about 250 MB and 620 MiB after two versions.

**The cause.** Nothing budgets what a tensor costs, which is about 3 kB at an agent and 7 kB at a node. By reading, a node parses the model's header anew in each round, and the forecast has a list for each tensor. It has not been profiled.

**What a fix would take.** The header could be parsed once for each study and shared, and the forecast's history could be one flat array. That was not tried.

**The tests.** `test_with_many_tensors_an_agent_keeps_to_200_mb_and_6_bytes_for_each_parameter` and `test_with_many_tensors_a_node_keeps_to_its_memory_for_a_study_and_its_downloads` in [`test_open_memory.py`](../python/tests/test_open_memory.py).
