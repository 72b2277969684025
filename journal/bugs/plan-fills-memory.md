# The finest plan had an agent hold many times its model

**This bug is fixed.**

**How it shows.** [An independent review](../attacking-the-proofs-privacy.md) found it. A site must take every plan within public limits, or its refusals would tell on its update. These are the bytes of its words for each value, among 300 sites of weight 60,000.

| The model's format | A first round | The finest plan |
|---|---|---|
| bfloat16 or float32 | 4 | 46 |
| float64, with 20M values | 4 | 270 |

So 300M float32 values take 14 GB in place of 1.2 GB, and the only limit is 2^32 words, which is 34 GB. An agent without that memory is killed. We worked the sizes out from real layouts, and did not run an agent out of memory.
A lying coordinator can send that plan at any time. An honest one sends it only after repeated coarse sums in a model that is largely idle, which [a hostile site can bring about](repeats-on-purpose.md).

**The cause.** An agent masked its whole upload into one buffer before it sent any of it.

**The fix.** The agent masks 8 MiB at a time, writes that to the file that keeps the upload, and sends it from there. If its disk lacks room, it keeps only the hash, and masks each piece again as it sends it. It also cuts an inquest's slice without the hash tree, which took a sixteenth of the words.
Checking the allocation would not have done, since Linux grants memory that it lacks.

**The test.** `no_plan_has_a_site_hold_words_of_more_than_three_times_its_model` in [the site machine's `word_memory.rs`](../../crates/core/site-machine/tests/word_memory.rs). It used to compare the length of the words with the model's. The words are as long as before, so it now holds the process's peak memory to the same limit, under the same plan.
