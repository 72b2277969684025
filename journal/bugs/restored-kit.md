# A restored kit got its privacy budget back

**How it showed** (finding K24). A hospital's kit was put back to an old copy, between two studies or together with its state folder. The agent then spent the same budget again.

**The cause.** Only the kit and the current study's state folder counted the uploads.

**The fix.** An agent whose study has a budget reads the audit log at each start, and pays for no upload until it has. It counts the site's accepted uploads in every study with noise, and raises the kit's counts to those.
A line counts only if it has the site's own signature, under a key that the root certified, so a coordinator cannot use a budget up with false lines. A study that the kit has never heard of is charged to its only data set. If it has several, the agent stops and asks which.

**The test.** `test_a_restored_kit_takes_its_spending_from_the_audit_log`, in `make pytest/true_epsilon`.

**The cost.** Each start of such an agent downloads the site's view of the whole audit log, and may miss a round meanwhile.

**What remains.** The log lacks uploads that were never accepted, and a coordinator that lies can hide lines. Nothing of the site's own survives to tell it.

**The independent attack** restored a kit in mid-study with a node down, and gave a site a new key and an empty kit. Both were charged in full. But a node that was behind and had no majority served its old log, and the site then spent its whole budget a second time, although nobody lied.
The agent now asks for the unsigned log, which a node gives to a site only after a majority has confirmed that it is current. The cost is that a site's `audit export --unsigned` needs a majority too.
The test is `test_a_restored_kit_does_not_take_its_spending_from_a_node_that_is_behind`.

A second review read that change, and found no way past it: a download that breaks off is no answer, and the next node must reach a majority too.
