# An aggregator could use up a replica's memory and open files

**How it showed.** An independent attack on [the fix for kits without a vote](kits-without-a-vote.md) found three ways past its quotas.

- Four files of shares, of 200 MB each, took 804 MB of a replica before they were turned down. A node may have 4,096 connections.
- A server in the aggregator's place answered a replica's routine call with 1,000 MB, and the replica read it all.
- A replica began a standby copy, which is an open file, for any upload that an aggregator named, without looking at its signature.

**The cause.** The quotas limited what a replica kept, and not what it read. Answers had no limit at all, and standby copies had one only in bytes.

**The fix.** A replica reads a file of shares only up to the aggregator's quota for the round. It holds at most eight of one aggregator's long proposals, files or batches at once, and the rest wait unread.
A peer's answer may have 16 MiB, unless a file or a page of the audit log was asked for. An aggregator's standby copy must be of a signed upload that the round would take, and a node keeps one copy for each site and study.
Since [a later fix](spoiled-sum.md), a replica takes no batch or standby copy from an aggregator at all.


**The tests.** The three tests of memory and open files in `cargo test --workspace --test alliance aggregator::`.

**The cost.** One signature check for each piece of a standby copy that an aggregator sends.
The length of a model that a replica asks an aggregator for [was limited later](long-model-from-aggregator.md).
