# With named sums, one site can have every round aborted

**This bug is open** in a study whose versions must all count the same sites. One site can hold such a study by staying away too, but is then named. With `changing_sites`, the site now withdraws.

**How it shows.** [An attack on the streamed round](attacking-the-streamed-round.md) found it. One trainer of six submitted only the signs of its update, through an unpatched agent. The quorum was three, and the study accepted `changing_sites`.
Nine rounds of nine were aborted as `sites_disagree`, each after its sum was opened. Nobody was named or sat out. Without named sums, that site would have withdrawn as `few_values`.

**The cause.** A site holds such a tensor back, and says so in one masked word. If that word's sum is not zero and the copies differ, the nodes abort. Nothing shows who set it.

**What might fix it.** After such an abort, the plan could ask sites to withdraw where they would hold a tensor back, and the nodes could then ignore the word. We have not built that.
It would not stop a patched agent from spoiling the copy of a tensor that all sites hold back.

**The test** is in [`test_open_copies.py`](../python/tests/test_open_copies.py).
