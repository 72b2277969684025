# A site that spoils one sum of a large model is not named

**This bug is open.** Release 0.3.0 opened an inquest into every sum of noise.

**How it shows.** [A review of the changed tests](changed-tests.md#a-second-review) found that every test of narrow words has its cheat go on cheating. A site that sends noise in one round, and is honest in the retry, costs that round and is neither convicted nor suspended.
The log blames a wrap. Nothing wrong is saved, but the frozen promise D35 says that whoever spoils a sum is convicted or suspended.

**The cause.** An honest sum that wraps differs from its commitments too, and sites [answer no question about a row that could have wrapped](../docs/proofs.md#blame). So the round is repeated in words that cannot wrap, and only a failure there has a culprit.

**What limits it.** Each wrap keeps the words that wide for twice as many versions as the last, so a cheat buys ever fewer rounds. A model of up to 100,000 values, or one with differential privacy, cannot wrap.

**The planned fix.** There is none yet.

**The test.** `a_site_that_spoils_one_sum_of_narrow_words_is_convicted_or_suspended` in [`inquest/cheats.rs`](../testing/dst/tests/inquest/cheats.rs).
