# Without a locale, the trainer in R added its steps to the wrong tensors

**Who found it.** An independent test of the clients (ZC9).

**How it showed.** A tensor was named `âge`, and one agent had no `LANG`, as under cron. Steps of 0.1, 0.2 and 0.3 were saved as 0.167, 0.169 and 0.267.

**The cause.** The example read JSON in the machine's locale. The name became `<c3><a2>ge`, which sorts first.

**The fix.** It reads the header and each task as UTF-8. That costs nothing, but a script that was copied from the example needs its `from_json` too.

**The test.** `test_the_example_in_r_orders_and_freezes_tensors_alike_in_any_locale` in [`test_pipes.py`](../../python/tests/test_pipes.py).
