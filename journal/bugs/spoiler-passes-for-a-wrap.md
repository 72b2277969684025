# A site that spoiled one sum of a large model was not named

**This bug was fixed in releases 0.4.0 and 0.5.0.** We have since [taken that fix out](../ring-rows-in-the-protocol.md), and the case is part of [an open one](spoiler-unnamed.md).

**How it showed.** [A review of the changed tests](../changed-tests.md#a-second-review) found that every test of narrow words had its cheat go on cheating. A site that sent noise in one round, and was honest in the retry, was neither convicted nor suspended.
The log blamed a wrap. Nothing wrong was saved, but the frozen promise D35 says that whoever spoils a sum is convicted or suspended.

**The cause.** An honest sum that wraps differs from its commitments too, and sites answered no question about a row that could have wrapped.

**The fix.** Every wrap now has [an inquest](../../spec/proofs.md#blame), with no strikes and no blame for a node. An answer only shows that a site's words equal its integers and masks modulo the width, which is true whether or not the sum wrapped.

We had thought that a wider limit on the carries would be enough. But a site's masked words lose the high bits of a value that exceeds the width, and an answer needs those.

| Where the high bits come from | Result |
|---|---|
| The disk, encrypted, for the rows that overflow (commit `a0e36d13`) | Taken back. The time of an answer showed how many rows overflow, under widths that a lying coordinator chooses. The state folder alone gave those bits, which can be nearly the whole update. They took up to nine bytes a value. |
| The disk, for every row, keyed from the pairwise seeds too | Not built. It would more than triple the file, for an event in under 1% of rounds, and the disk would still yield the update. |
| Nowhere: a site answers if its values fit | Not built. Each answer would tell the coordinator that they fit. |
| **The update, which stays in memory until the round ends** | Chosen. The site encodes the one row again with the code that masked it, keeps that row's high bits in case it is asked again, and lets the update go. |

The price is that the agent holds its update and base version until the round ends, where it dropped them after the proof. Its peak is the same.

## A site that has rebooted

It has lost its update, so it signs only its edges whenever its *public* bound exceeds the row's words. A cheat can do the same, so both must be suspended, and the suspension must be light.

- It lasts 2 versions. A site that does not even sign its edges owes them for 16, since a cheat could be hiding behind it.
- It neither doubles nor counts towards a later one. The first attempt had an honest site sit out 16 versions, and then 32.
- It makes no site a suspect, the next round does not wait for an answer that cannot come, and a study that needs the site takes it back at once.

A cheat gains little by that. The words stay safe for twice as many versions after each wrap, and a sum that it spoils meanwhile has an inquest of the full weight.

**What is left.** An inquest examines one row. A cheat that spoils another row of a sum that honest sites wrapped is not named, but that round was lost anyway.

## Changed tests

The tests are in `inquest/wraps.rs` and [`inquest/cheats.rs`](../../testing/dst/tests/inquest/cheats.rs).

| Old test | Its replacement | Why |
|---|---|---|
| `a_site_refuses_a_narrow_row_whether_or_not_its_values_fit` | `a_site_without_its_update_refuses_…`, and `an_answer_about_a_narrow_row_holds_and_is_as_long_…` | A site with its update now answers. Both still demand that a reply shows nothing of the values. |
| `a_site_gives_no_answer_about_a_row_that_could_have_wrapped` | `a_false_question_about_a_narrow_row_is_refused_…`, and `neither_a_sites_disk_nor_its_reply_shows_…` | The same, through the site's state machine. |
| `garbage_in_narrow_words_costs_two_rounds_…`, and the larger model of `one_corrupted_word_in_the_first_round_…` | They demand one lost round. | Stricter. |
| The ledger's `a_sum_that_wrapped_or_was_too_coarse_…` and `words_that_hide_behind_a_wrap_…` | Their sites now answer the wrap's inquest. | Nobody may be suspended afterwards, as before. |

**A second reader** found the changes in `cheats.rs` stricter. [An earlier review](../attacking-the-streamed-round.md#the-changed-tests) covers the rest.
