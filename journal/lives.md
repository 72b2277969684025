# A promise to keep bytes names the life in which it was made

**Problem.** Models and batches stay out of the log: the leader copies them, and then logs that it has. Between the two a keeper can restart with an empty disk, catch
up with a log that does not name the file yet, and count as healthy. The entry then commits, and the version is saved on one disk. Nothing showed this; it came
from asking what "a majority holds its bytes" means at the instant of commit.

**Options.**

- *Fetch in the background.* Needed anyway, but it only narrows the window.
- *Followers refuse to acknowledge the entry until they have the bytes.* Exact, but it puts an 80 MB fetch inside Raft's append path, and every later entry waits behind it.
- *Log each start.* A node draws a nonce, and logs it before it promises anything or serves anyone. Each promise carries the nonce, and the ledger counts only current ones.

The last was chosen. The log's order now decides: an entry before the node's `Join` is one that it catches up on, and an entry after it is turned down with `NotKept`,
so the leader copies again. It costs one entry for each start. It also tells the leader at once which batches died with a node, and gives the node its barrier before serving.

A counter would not do for the nonce, since it is rolled back with the disk. `Join` names the life that it replaces, so that a delayed duplicate cannot bring back an old one.
