# A site that is restored from a copy forgets what it has sent and spent

**This bug is open.**

**How it shows.** Independent reviews found it (V7, K10, K24). The fixes for [restored state folders](restored-masks.md) and [restored kits](restored-kit.md) leave three cases, each of which needs a lying coordinator.

- A machine is put back to a snapshot with its memory, from the middle of a round, and is shown the same round again. It masks a second update with the same masks, which shows the difference of the two.
- A holder's state folder is put back to before it confirmed a set. It confirms a second one, and so counts as a colluder. Enough such holders release both of a site's secrets.
- A kit is put back to an old copy, and the coordinator hides the audit lines of its earlier uploads. The site spends its privacy budget again.

**The cause.** A site's only record of what it has done is on its own machine.

**What is fixed** (K41, K113). Such a machine could also be made to deal its secrets to a second committee. One committee then released its self seed and the other its mask key, which bared its whole upload. The dealt secrets now depend on the committee's digest, so the second committee gets unrelated ones. We had thought that this would change the protocol, but no other party sees how a site derives its secrets. It costs one hash.

**Why no fix is possible for the rest.** After the restore, the site holds exactly what it held before it acted, and the coordinator says exactly what it said then. It had to act the first time, and nothing of its own survives to tell the two apart. Holders must go on after a reboot, or every reboot would count against the round's threshold. So never restore a site's machine or state folder from a copy made in the middle of a round. After restoring a kit, enter its true spending with `approve --uploads-made`.

**The tests.** `a_site_that_is_restored_with_its_memory_cannot_be_made_to_bare_its_upload` in [`hostile/noise.rs`](../../crates/core/site-machine/tests/hostile/noise.rs) shows the fix. The expected failures are `holders_that_are_restored_to_before_they_confirmed_bare_no_victim` in [`hostile/main.rs`](../../crates/core/site-machine/tests/hostile/main.rs), and `a_kit_that_is_restored_between_two_studies_does_not_spend_its_budget_again` in [`agent/privacy.rs`](../../crates/apps/site/tests/agent/privacy.rs).
