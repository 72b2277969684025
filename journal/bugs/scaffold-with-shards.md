# SCAFFOLD with `sharded=True` spoiled its first version

**Who found it.** An independent test of the clients (ZB6).

**How it showed.** Version 1 was saved with one site's note doubled, and that site withdrew from every later round.

**The cause.** The ranks' sums are added up, but each rank adds the whole site's control and note.

**The fix.** `correction` refuses such a task before it adds anything, and says to pass `sharded=False`. It cannot know whether a rank's gradient is that of its shard or of the site.

**The test** is `test_scaffold_refuses_shards_before_it_spoils_a_version`.

**The cost.** None, since this never worked.
