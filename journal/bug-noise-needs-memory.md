# With noise, an agent passes its bound on memory

**This bug is open.**

**How it shows.** An independent review listed it from reading (K75). The bound is 200 MB and 6 bytes for each parameter. With differential privacy, an agent took 123 MB for 4 million parameters. With 20 million it had passed its bound of 320 MB when we stopped it.

**The cause.** We did not profile it. By reading, the agent holds its noise from before the round's rotation is known, and then rotates the whole noised update in memory.

**What a fix would take.** The noise and the rotation would have to work through a scratch file under a key that is never stored, as the nodes' unmasking does. That was not built.

**The test.** `test_with_noise_an_agent_needs_6_more_bytes_for_each_further_parameter` in [`test_open_memory.py`](../python/tests/test_open_memory.py). It compares two small models, because the large one took three minutes.
