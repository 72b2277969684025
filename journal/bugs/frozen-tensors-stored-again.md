# Frozen tensors were stored again and again

**These bugs are fixed.** Release 0.4.0 has them. Independent tests of the storage (L3, L4, L5) and of the operator's tools (O14) found them.

An object in the chunk store shares chunks with one other, its *origin*, which holds all of its own.

| How it showed | The cause | The fix |
|---|---|---|
| With `train = false`, every version was written whole, and the disks filled (L5). | Such a version has the very bytes of its origin, and an origin may be replaced only by a whole file. | The origin's file stays, and any chunk that has rotted in it is repaired. Where a file must still become whole, the room is checked. |
| A refilled replica needed five times the room of its peers (L3, O14). | A new file was compared with the three newest origins of its length, and files came in the order of their hashes. | Sixteen sampled chunk hashes rank all origins. Files that begin alike wait for one that brings many new chunks. |
| A study that froze more than the one before stored those tensors with every version (L4). | Its first model shared a part with the earlier study's, so it could not be an origin. | Before its first version is made, that model is stored whole. A fetched file becomes an origin if another file is much more like it than any origin is. |

Fetching study by study would not have done, since a replica may have to refill before there is a leader to say which file is whose. For the same reason a node that is sent a first model cannot know its frozen part, so that is settled later.

**The cost.** A follow-up study's first round copies its model once. A refill may keep one partly shared copy for such a study, and fetches alike files that are over an eighth new one at a time. Versions that 0.4.0 stored too large stay so.

**The tests.** The last three in [`sharing.rs`](../../crates/io/chunks/tests/chunks/sharing.rs).
