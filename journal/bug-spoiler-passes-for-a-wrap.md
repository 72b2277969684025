# A site that spoiled one sum of a large model was not named

No release had this bug. Release 0.3.0 opened an inquest into every sum of noise.

**How it showed.** [A review of the changed tests](changed-tests.md#a-second-review) found that every test of narrow words had its cheat go on cheating. A site that sent noise in one round, and was honest in the retry, cost that round and was neither convicted nor suspended.
The log blamed a wrap. Nothing wrong was saved, but the frozen promise D35 says that whoever spoils a sum is convicted or suspended.

**The cause.** An honest sum that wraps differs from its commitments too, and sites answered no question about a row that could have wrapped. So only a second failure, in wider words, had a culprit.

**The fix.** [An answer](../docs/proofs.md#the-answer) shows that a site's words equal its integers and masks modulo `2^k`, which is true of an honest site however the sum wrapped. A `wrapped` repeat now opens an inquest as well.
The limit on the carries has room for the site's own wraps, from its public bound. It stays below 2^124, and a false word needs a carry of about 2^188 or more. If every answer holds, no node is blamed, and such an inquest gives no strikes.

**Our wrong guess.** We thought that the wider limit was enough. But a site keeps only its masked words, and those have lost the high bits of a value that does not fit. It could not have answered, which would have suspended it and told on its update.

| Where the high bits could come from | Verdict |
|---|---|
| Clamp each value to its word | It would turn a wrap, which is noticed, into a wrong step. |
| The table that repairs a sum | It finds two values at most. |
| Keep them for every narrow row | The file's length would tell nothing, but every large upload would write far more. |
| Keep them for the rows that have any | Chosen. They are noted as the prover reads the rows, and encrypted under the round's seed. An upload without any has the same file as before. |

We did not time the extra pass over each row.

**What it costs.** The retry first waits for the answers of online sites, as after any inquest. Inviting at once would have suspended them all, and a conviction in the middle of the retry would have cost that round too.
A counted site that is away is suspended until it answers. One that has lost its upload sits out 16 versions, even after an honest wrap.

**What is left.** An inquest examines one row. A cheat is not named if true words wrapped in the row that is examined, but that round was lost anyway. [A cheat can cause such a wrap itself](bug-repeats-on-purpose.md), with values that are within its bound.

**The tests.** `a_site_that_spoils_one_sum_of_narrow_words_is_convicted_or_suspended` in [`inquest/cheats.rs`](../testing/dst/tests/inquest/cheats.rs), and [`inquest/wraps.rs`](../testing/dst/tests/inquest/wraps.rs) for honest wraps.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `garbage_in_narrow_words_costs_two_rounds_…`, and the large model in `one_corrupted_word_in_the_first_round_…` | The same, with one lost round | They are stricter. |
| The `proofs` crate's `a_site_refuses_a_narrow_row_whether_or_not_its_values_fit` | `an_answer_about_a_narrow_row_holds_and_is_as_long_whether_or_not_the_values_fit` | The promise is still that a reply tells nothing of the values. |
| `a_site_gives_no_answer_about_a_row_that_could_have_wrapped` | `a_false_question_about_a_narrow_row_is_refused_whether_or_not_the_values_fit`, and `wraps.rs` | The same. |
| The ledger's `a_sum_that_wrapped_or_was_too_coarse_…` and `words_that_hide_behind_a_wrap_…` | The same, with answers after the wrap | The counted sites now owe them. |
