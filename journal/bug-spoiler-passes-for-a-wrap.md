# A site that spoils one sum of a large model is not named

**This bug is open.** Release 0.3.0 opened an inquest into every sum of noise.

**How it shows.** [A review of the changed tests](changed-tests.md#a-second-review) found that every test of narrow words has its cheat go on cheating. A site that sends noise in one round, and is honest in the retry, costs that round and is neither convicted nor suspended.
The log blames a wrap. Nothing wrong is saved, but the frozen promise D35 says that whoever spoils a sum is convicted or suspended.

**The cause.** An honest sum that wraps differs from its commitments too, and sites [answer no question about a row that could have wrapped](../docs/proofs.md#blame). So the round is repeated in words that cannot wrap, and only a failure there has a culprit.

**What limits it.** Each wrap keeps the words that wide for twice as many versions as the last, so a cheat buys ever fewer rounds. A model of up to 100,000 values, or one with differential privacy, cannot wrap.

**What we tried.** Commit `a0e36d13` opens an inquest after every wrap, with no strikes and no blame for a node. An answer only shows that a site's words equal its integers and masks modulo the width, which is true whether or not the sum wrapped. That convicted the spoiler after one lost round, and its suites passed.

We had thought that a wider limit on the carries would be enough. But a site's masked words lose the high bits of a value that exceeds the width, so the site had to keep those to answer. A second reader then found, by reading, why the next commit takes it back:

- The time of an answer showed how many of a site's rows overflow, under widths that a lying coordinator chooses.
- The state folder alone gave those high bits, which under such a plan are nearly the whole update.
- They took up to nine bytes a value, for which no free space was checked.
- A site that had lost its upload sat out 16 versions after an honest wrap, and such suspensions doubled.

**The planned fix.** Start from that commit. Keep the high bits of every row in a fixed size or not at all, decrypt only the row that is asked about, key them from the pairwise seeds too, and count no honest wrap towards a longer suspension.

**The test.** `a_site_that_spoils_one_sum_of_narrow_words_is_convicted_or_suspended` in [`inquest/cheats.rs`](../testing/dst/tests/inquest/cheats.rs).
