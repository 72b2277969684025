# Waivers exempted more sites, and for longer, than a study needed

**How it showed.** An independent attack on [the retry rule](retry-exemptions.md) found two cases.

- After several opened sums, `status` often asked the root to exempt every site, where one or two were enough. Among 348 random cases of eight sites and three sums in which two exemptions would do, it asked for seven or more in 152.
- A waiver that had been used in format 6 outlived `cluster finish-upgrade`. After a later restore, two sums could differ by just its site with no new waiver.

**The cause.** The rule only worked out what it takes to repeat the last opened set, and otherwise named everybody. And only a save in format 7 ended a waiver.

**The fix.** The rule tries the other opened sets too, and asks for the shortest list that is enough. Raising the format ends the waivers of all steps before the present one, in the ledger and in `audit verify`.

**The tests.** `the_rule_does_not_ask_to_exempt_every_site_if_one_is_enough_to_repeat_an_earlier_set` in `--test retry`, and `a_waiver_that_was_used_in_format_6_does_not_serve_again_once_the_format_is_raised` in `--test ledger`.

**The cost, and what is left.** A study that waits tries up to eight lists for each `status`. The list is still not always the shortest possible: 56 of those 348 cases remain.
The root may sign a shorter one, which can never expose a site that it does not name.

**The independent attack.** It drew 7,406 random cases in which the rule allowed no set, with earlier waivers and restores. In each, the waiver that was asked for named some site, and was enough to go on.
