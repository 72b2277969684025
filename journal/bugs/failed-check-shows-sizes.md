# A failed check shows that some site's update is far larger than the sum

**This bug is open.** It came with [ring rows](../ring-rows-in-the-protocol.md), and [an outside test](../trying-turning-and-mandates.md#the-steps) found it.

**How it shows.** Two honest sites whose updates cancel to a thousandth make a round repeat as `failed_check`, although their sum fits its words. The version is then saved rightly. The log has shown that some site's part of a piece was far above the sum, but not whose.
A lying coordinator chooses the units, and so the piece and the size that each attempt asks about.

**The cause.** A site masks its true integers, but commits to them held within two bits more than the words have. If one is beyond that, the sum and the commitments disagree.

**Why it is not mended.** Masking the held integers would make that site's words constant, and [the sum would show the other sites alone](../turning.md#three-faults-that-we-avoided-or-fixed). Committing to the true ones needs a wider commitment for every upload. We have tried neither.

**The test** is `test_failed_checks.py`.
