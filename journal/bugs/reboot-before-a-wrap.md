# An honest site that rebooted before each of two honest wraps was suspended

**This bug is fixed,** since [a wrap has no inquest any more](../ring-rows-in-the-protocol.md). The rest of this entry describes release 0.5.0, which excused a site the first time.

**How it showed.** An independent review listed it from reading (K81). One site's values overflow their words, which opens an inquest. Another had rebooted since its upload, and sat out two versions although nobody cheated.

**The cause.** An answer about a row that can wrap needs the update's high bits, which never reach the disk. So the site signs only its edges, and looks like a cheat that pleads a reboot.

**The fix.** From format 9 on, each site is excused the first time, and the audit log says so. We had thought that this would let a spoiler plead a reboot in every round. But the rounds after a wrap have words that cannot wrap, so the suspension covered only rounds in which that plea is of no use.
A cheat is still suspended within the promised two lost rounds. An excused site stays in the inquest, so a neighbour that signs a false edge with it is still convicted.

**The cost.** A cheat that spoils one round, pleads a reboot and never cheats again is now logged as excused, and not as suspended. We played one cheat among twelve sites for 30 versions. It pleads a reboot at every inquest.

| The cheat spoils | Rounds lost before | Now |
|---|--:|--:|
| Every round that counts it | 5 | 4, of which the first two come in a row |
| Only rounds whose words can wrap | 5 | 5 |

**Why the second time stays.** The nodes see the same of that site as of a cheat that has spoiled two rounds, and such a cheat must be suspended. So only the site could end it, by answering.
Storing the high bits of only the values that wrapped would let the file's size and the time of the upload tell on the update. Storing all of them would, at the consortium's safe widths, add up to 13 bits to the 23 that each site writes for each value in every round. We did not build that.

**The tests.** `sites_that_reboot_or_are_away_after_each_of_three_failed_checks_are_not_suspended` in [`inquest/narrow_words.rs`](../../testing/dst/tests/inquest/narrow_words.rs) shows the fix.
