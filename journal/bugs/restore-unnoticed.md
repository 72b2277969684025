# Sites and readers may not be told that a restore changed history

**How it shows.** An independent review found three cases after `cluster restore`. A running site that saw a lost version does not stop until it is invited, and no round starts if another site has stopped and the quorum is gone (C4). A site that was away until the version numbers had caught up never stops, and is counted again without its hospital's consent (P9). A reader that asks only then is given other hashes for the versions that it has seen (C5).

C4 is also why the test of restoring in `alliance` fails now and then. [The earlier guess](first-bugs.md), that round numbers repeat in it, was wrong.

**The cause.** A site notices a restore only through a receipt or an invitation, and it accepts any higher version. A reader's kit remembers only a number.

**The fix.** When the round number jumps, the agent asks whether its last receipt's line and its last version's hash are still there ([`history.rs`](../../crates/apps/site/src/agent/history.rs)). It acts on nothing else until it has both answers, so it cannot train on the new history meanwhile.
A reader's kit remembers the newest model that it was shown, with its hash, and `model list` and `model get` fail if that is gone ([`shown_model.rs`](../../crates/apps/wardround/src/shown_model.rs)).

**The tests.** [`test_restores.py`](../../python/tests/test_restores.py) has one for each case. Their site is given models and never uploads, so that no check of a receipt can stop it by chance. `test_a_site_stops_over_a_lost_receipt_alone_and_a_site_that_lost_nothing_goes_on` covers the receipt.

**The cost.** A site makes two small requests after a restore, or after an absence of 1,000 rounds. The `model` commands make up to two more, and keep one more file in the kit. A read-only kit keeps no record, so it is warned at every use that the study has been restored.

**An independent review** ran the first case twice on real processes. Every site that had seen a lost version stopped, also the two that had been away, and the reader was told. That held too with the clocks set back between two restores. Each of the three checks has a test that fails without it.
A reader with a read-only kit was told nothing. The warning is new, and `test_a_reader_whose_kit_is_read_only_is_told_of_the_restore` tests it.
