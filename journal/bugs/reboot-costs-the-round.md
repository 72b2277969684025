# A needed site that rebooted before its upload cost everyone's training

**The fix** is that [a further attempt sends the same updates](../sending-again.md), so only the site that has restarted trains again. The rest of this entry is from before that.

**How it showed.** An independent review listed it from reading (K60). One of three sites reboots after it has dealt, with its state folder whole. It withdraws, the round is aborted, and all three train again.

**The cause.** A site [may not mask with secrets from its disk](restored-masks.md), since it cannot tell a reboot from a restored copy.

**What we tried.** We built three ways to mask again, on the real masks of ten sites but outside the agent. The coordinator holds an earlier upload of that site, as it may after a restore. We counted the words of one row in which it gets the exact difference of the two updates.

| The second upload has | Words shown, of 128 |
|---|--:|
| The same masks | 128 |
| One more mask, which the site itself takes off after the seal | 128 |
| A fresh self mask in place of the old one | 0 |
| The same, if the coordinator also gets the old self seed | 128 |

So only a fresh self seed will do, and the holders must then keep the old one back. That changes the seal, the holders' checks and the evidence, and we did not build it.

**What it would gain.** On real processes with 20 s of training, we killed one required agent after 15 s and started it again.

| Sites | From its restart to the saved version | Trainings begun | With a fresh seed, at best |
|--:|--:|--:|---|
| 3 | 20.8 s | 6 | 20 s and 4 |
| 5 | 20.7 s | 10 | 20 s and 6 |
| 12 | 20.6 s | 24 | 20 s and 13 |

The site's update is never stored, so it must train again under any design, and the others train beside it. A fix would save their work, but under a second of the study's time unless they are slower than that site. We would not change the seal for that without a cryptographer's review. [The design of the waits](../missing-sites.md#every-site-is-required) has two more options.

**The tests.** `a_needed_site_that_reboots_before_its_upload_costs_no_other_site_its_training` in [`inquest/troubles.rs`](../../testing/dst/tests/inquest/troubles.rs), and [`test_restarts.py`](../../python/tests/test_restarts.py) on real processes.
