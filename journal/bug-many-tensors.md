# Many tensors take agents and nodes past their bounds on memory

**This bug is open.**

**How it shows.** An independent stress test found it (H1). With a million parameters in 250,000 tensors, an agent took 855 MiB against a bound of 197, and a node 1,937 against 998. The same parameters in 250 tensors took 63 and 88 MiB.

**The cause.** Nothing budgets what a tensor costs. In a profile of the heap, a leader held 3.3 kB for each tensor at its peak, and an agent 1.9 kB. The largest part was the library's parser of the header, with 830 bytes. Several copies of the list of tensors came next, with 90 to 200 bytes each. The process takes about twice its live memory, since the freed blocks are small and lie in several heaps.

**What was tried.** The header is now parsed one entry at a time, and copies of a layout share one list. That halves the memory, and we kept it. These are the peaks in MiB after three versions with 120,000 tensors, in one run each of a test build.

| | Before | After | The bound |
|---|---|---|---|
| The agents | 314 to 383 | 190 to 205 | 193 |
| The nodes | 326 to 763 | 271 to 369 | 248 |

The rest is spread over some twenty lists, with 30 to 100 bytes for each tensor. A bound that ignores the number of tensors needs all of them on disk, or a limit of about 50,000 tensors, which would refuse studies that run today.

**The tests.** `test_with_many_tensors_an_agent_keeps_to_200_mb_and_6_bytes_for_each_parameter` and `test_with_many_tensors_a_node_keeps_to_its_memory_for_a_study_and_its_downloads` in [`test_open_memory.py`](../python/tests/test_open_memory.py).
