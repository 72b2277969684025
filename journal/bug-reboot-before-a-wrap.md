# An honest site that reboots before an honest wrap is suspended

**This bug is open.**

**How it shows.** An independent review listed it from reading (K81). One site's values overflow their words, which opens an inquest. Another has rebooted since its upload, and sits out two versions although nobody cheated. A study that needs it does not wait.

**The cause.** An answer about a row that can wrap needs the update's high bits. They never reach the disk, because under a lying coordinator's plan they are nearly the whole update. So the site looks like a cheat that pleads a reboot.

**What a fix would take.** We weighed the two small fixes on paper, and took neither. Storing the high bits stores an unmasked update. Excusing a reboot lets a spoiler plead one in every round, which `a_spoiler_that_pleads_a_reboot_or_keeps_silent_is_suspended` forbids.

**The test.** `an_honest_site_that_reboots_before_an_honest_wrap_is_not_suspended` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
