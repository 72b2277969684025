# A flood's last requests are not counted if their node stops

**This bug is open.**

**How it shows.** An independent review listed it from reading (K84). A stranger makes 100 requests. The first 65 get audit lines, and the rest wait five minutes for one that counts them all. The node is killed and restarted, and the log never counts those 35. Their caller was told only to try again.

**The cause.** The count that waits is kept in memory, so that a flood cannot make the node write.

**What a fix would take.** A node could log the waiting counts when it is asked to stop, which would not cover a crash. Covering that takes a synced write for each request, which would give every stranger a way to load the disk. Neither was built.

**The test.** `test_every_request_of_a_strangers_flood_is_counted_although_the_node_is_restarted` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py).
