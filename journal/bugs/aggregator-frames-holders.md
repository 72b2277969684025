# An aggregator could have honest sites convicted with a false file of shares

**How it showed.** An independent attack on [the fix for kits without a vote](kits-without-a-vote.md) served one site with an aggregator's kit. It passed on that site's true deal, but stored the shares in a file
that named another *binding*, which is the digest that ties shares to their dealer and round. The holders got the true shares and released them. Honest holders were then convicted of forging them, and the log never passed `audit verify` again.

**The cause.** The leader compared each holder's message with the file of shares itself, but took the aggregator's word that the file held what the dealer had signed.

**The fix.** Before the leader logs a deal from an aggregator, it reads the file and checks the dealer's table as it would check a deal that a site had sent to it: the binding, the holders' keys, the threshold and the signed Merkle root.
If it has to fetch the file, that counts against the aggregator's quota for the round.

**The test.** `an_aggregator_cannot_have_honest_holders_convicted_with_a_false_file_of_shares`, in `cargo test --workspace --test alliance aggregator::`. It then sends the same deal with the true file, and sees the sum opened.

**The cost.** A deal that reaches an aggregator waits until the leader has its file. The leader used to fetch that file a moment later.

**The independent attack.** It only read this fix. It found no way past the check with a file or a deal of another round, since the binding names the round, and no cycle among the turns that could stop an honest aggregator.
