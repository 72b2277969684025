# Many tensors took agents and nodes past their bounds on memory

**How it showed.** An independent stress test found it (H1). With a million parameters in 250,000 tensors, an agent took 855 MiB against a bound of 197, and a node 1,937 against 998. The same parameters in 250 tensors took 63 and 88 MiB.

**The cause.** Nothing budgets what a tensor costs. In a profile of the heap, a leader held 3.3 kB for each tensor at its peak, and an agent 1.9 kB. The largest part was the library's parser of the header, with 830 bytes. Several copies of the list of tensors came next, with 90 to 200 bytes each. The process takes about twice its live memory, since the freed blocks are small and lie in several heaps.

**What was tried.** The header is now parsed one entry at a time, and copies of a layout share one list. That halves the memory, and we kept it. These are the peaks in MiB after three versions with 120,000 tensors, in one run each of a test build.

| | Before | After | The bound |
|---|---|---|---|
| The agents | 314 to 383 | 190 to 205 | 193 |
| The nodes | 326 to 763 | 271 to 369 | 248 |

**A second attempt** began with a new profile, of 30,000 tensors. At its peak the leader held 1.3 kB for each, and an agent about 1 kB. The largest part was two or three parsed copies of the header. So we had each process parse a header only once, and share it among all views of the model. We also tried a single heap in the allocator. These are the peaks in MiB after one version with 250,000 tensors, in one run each:

| | Before | One shared header | One heap instead | The bound |
|---|---|---|---|---|
| The agents | 238 to 267 | 238 to 266 | 202 to 217 | 196 |
| The followers | 310 to 333 | 263 to 264 | 242 to 300 | 248 |
| The leader | 522 | 386 | 441 | 248 |

Even both gains added together would leave the leader above its bound. One needs a global cache in a crate that has no state, and the other makes all threads share a lock, so we kept neither.

The rest is spread over some twenty lists, with 20 to 120 bytes for each tensor. Halving them all would pass the test, and would not keep the promise. A header may have 100 MB, or about 1.5 million tensors, for each of which an agent would have under 100 bytes.
So a bound that ignores the number of tensors needs all those lists on disk, or a limit of about 50,000 tensors, which would refuse studies that run today.

**A node now keeps one parsed header** for all versions of a study, [for the sake of time](../nodes-passes.md#the-other-paths). With 40,000 tensors its peak fell from 264 to 223 MB in one run each. That does not bound it.

**The fix is a limit.** Signing refuses a model of over 50,000 tensors, frozen ones included. The models that we have tried have a few hundred. With 50,000 tensors whose names had about 48 bytes, three versions took the agents to 128 to 146 MiB and the nodes to 115 to 182, in one run of a release build.
Stating a cost for each tensor would have refused nothing, but every hospital would have had to count tensors. A study that an earlier release signed with more goes on, and needs about 1 kB for each further tensor at an agent, and 2 kB at a node. Names that are far longer than these take more too.

**The tests.** `a_model_of_over_50_000_tensors_is_not_signed_even_if_most_are_frozen`, and at the limit `test_with_many_tensors_an_agent_keeps_to_200_mb_and_6_bytes_for_each_parameter` and `test_with_many_tensors_a_node_keeps_to_its_memory_for_a_study_and_its_downloads` in [`test_open_memory.py`](../../python/tests/test_open_memory.py).
