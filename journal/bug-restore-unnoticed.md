# Sites and readers may not be told that a restore changed history

**This bug is open.**

**How it shows.** An independent review found three cases after `cluster restore`. A running site that saw a lost version does not stop until it is invited, and no round starts if another site has stopped and the quorum is gone (C4). A site that was away until the version numbers had caught up never stops, and is counted again without its hospital's consent (P9). A reader that asks only then is given other hashes for the versions that it has seen (C5).

C4 is also why the test of restoring in `alliance` fails now and then. [The earlier guess](bugs.md), that round numbers repeat in it, was wrong.

**The cause.** A site notices a restore only through a receipt or an invitation, and it accepts any higher version. A reader's kit remembers only a number.

**The planned fix.** When the round number jumps, the agent asks whether its last receipt's line and its last version's hash are still there. A reader's kit remembers the hash too, and compares it.

**The test.** [`test_open_restores.py`](../python/tests/test_open_restores.py) has one for each case. Their site is given models and never uploads, so that no check of a receipt can stop it by chance. They pass with a trial of the fixes.
