# With noise, an agent passes its bound on memory

**This bug is open.**

**How it shows.** An independent review listed it from reading (K75). The bound is 200 MB and 6 bytes for each parameter. With differential privacy, an agent took 123 MB for 4 million parameters. With 20 million it had passed its bound of 320 MB when we stopped it.

**The cause.** The agent needs 20 bytes for each further parameter. By reading, those are 4 for the update, 4 each for this round's noise and the next one's, and 8 for the rotation.

**What a fix would take.** The noise and the rotation would have to work through a scratch file under a key that is never stored, as the nodes' unmasking does.

**What we tried.** We modelled only the rotation's reads and writes, for 20 million values and without the cipher. In three runs on a busy machine they took 17 to 20 ns a value from the page cache, and 89 to 109 ns from its disk. An agent that is short of memory has no such cache.
That step's time can depend on the update, so the agent hides it within a fixed 200 ns a value, or a twentieth of the training time if that is longer. Shuffled reads from a disk half as fast would pass the first limit, and the time would then show. A longer limit would slow every large study. We did not build it, and the hospital's guide gives the larger need.

**The test.** `test_with_noise_an_agent_needs_6_more_bytes_for_each_further_parameter` in [`test_open_memory.py`](../../python/tests/test_open_memory.py). It compares two small models, because the large one took three minutes.
