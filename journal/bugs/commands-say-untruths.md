# Several commands said what was not so, or panicked on a full disk

**Who found it.** Independent tests of the commands (T13, T18), of a record of clients (P8) and with typed files (E10).

**How it showed.**

- With two studies running, `roster list --offline` described the newer without saying so.
- `roster reinstate` reported success for a site that stayed revoked, and `study abort-round` for a round that had not begun.
- After `metrics` had shown version 8, `status` with the same kit showed version 2 from a node that was cut off.
- `--samples 18,250,4,100` was read as four hospitals without a word, and a `roster.json` from Windows gave "expected value at line 1 column 1".
- Any command panicked if its standard output was a full disk.

**The cause.** Each printed a fixed sentence or a default, and looked at no outcome. The printing macros ignored only a closed pipe.

**The fix.** `roster list` takes `--study`, needs it for `--offline` while several studies run, and like `study list` warns without a majority. The two orders look at the current state first. `metrics` records the newest version that it shows. `study sign` says how many hospitals it has read. A byte-order mark is skipped, and other encodings are refused by name. Our own printing macros note a failure, and the command ends with it as an error.

**The tests.** [`test_true_answers.py`](../../python/tests/test_true_answers.py), and the last test of [`test_wrong_names.py`](../../python/tests/test_wrong_names.py).

**The cost.** These commands make one more request. A script that runs `roster list --offline` beside several studies must name one.
