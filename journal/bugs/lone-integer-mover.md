# A sum that one site alone moved was opened, if it moved only integers

**Who found it.** An independent test of the round (W8).

**How it showed.** One site of six added to an integer tensor, and the others submitted the model unchanged. The version was that site's whole update.

**The cause.** Integers have no part in an update's norm, so the site reported class 0 and the sum passed for zeros.

**The fix.** Any move is at least class 1. That alone would have opened another leak, since a site that has only counted its batches would then hide one that trained. So class 1 does not count as a move beside a higher class, and a median in class 1 is measured anew.

**The tests.** [`movers.rs`](../../crates/core/encoding/tests/encoder/movers.rs).

**The cost.** None that we know of. An integer tensor that only one of several training sites moves [still shows](values-show-in-sum.md).
