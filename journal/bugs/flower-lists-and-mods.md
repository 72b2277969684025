# Flower's lists became one number, and a function's privacy mod ran

**Who found it.** An independent test of the libraries' behaviour (X9).

**How it showed.** Recalls that Flower pools as `[0.85, 0.65]` were logged as 0.467. An app with `fixedclipping_mod` on its function trained without noise.

**The cause.** `task.report` takes a list for one value of each record. The adapter looked only at the app's own mods.

**The fix.** Both adapters leave out a list that is given for a mean or a sum, and say so. Raising an error was tried first, but it stopped an unchanged client's training over a figure. The adapter also finds the mods that Flower has wrapped around each function.

**The tests** are `test_a_flower_metric_that_is_a_list_is_not_averaged_into_one_number` and `test_a_flower_app_that_cannot_work_is_refused_at_the_start`.

**The cost** is none.
