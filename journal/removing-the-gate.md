# The gate is gone

Until release 0.5.0, one gate decided whether a sum could be opened beside the earlier sums on its model. It held [the retry rule](retry-rule.md), waivers, work notes and [a cap on weights that moved](raising-the-cap.md).

**It guarded the rare case and missed the common one.** It compared sums on one model. But the sums on two successive models differ by little more than a dropout's update too, and every hospital can read those.
Each fix added a way in which two terms might not cancel, and each way was a new wait for the root. The moving cap also changed the mean that a study computed: hospitals of 18,000, 4,000, 800, 600 and 400 samples counted for 800, 800, 800, 600 and 400.

Fixed teams now decide which sets of sites may be counted, in every round. The running code has none of the gate. Old logs are verified by a frozen copy of their own rules.

## What stays, and why

- **No lopsided sum is opened.** Holders check that themselves. The study waits before any training, and names a `max_samples` that would do.
- **One flag for each version** says whether a study has trained on it. It is set by the first accepted upload, because a site cannot know what became of that.
- **One clipping bound for a model** once a sum on it is open. [A revision](revisions.md) can free it.
- **The check for idle sites,** and **the root's signature after a restore** from a backup.

`study stop` now lets the round under way finish, so the last version has no uploads on it. That replaced the agents' attempt to prove that no sum had been opened.

## What it costs

With `changing_sites`, a retry may now differ from a lost sum by one site, which the nodes could then read. Such a study already shows that much to every hospital.
Nothing notices any more that one site's records or training differ between two sums on one model.
