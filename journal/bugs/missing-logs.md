# Replicas whose logs were missing erased their audit logs and reported ready

## How it showed

An independent review (K5) removed the folder `log` on all three replicas, as a bad mount or a careless clean-up would. Each audit log went from 35 lines to none, and an empty cluster formed.

## The cause

[An earlier fix](first-bugs.md#replicas-whose-logs-were-all-damaged-formed-a-new-cluster) kept a replica from founding a cluster if it had set a damaged log aside. A missing log leaves no such file, so the replicas looked like a new cluster.

## The fix

When the recovery gate finds that no replica has a log, it asks the node before it founds a cluster (`Machine::may_start`). A node whose folder holds audit lines or models stops, and says what to do.
Replicas with empty folders do not found a cluster without it, because they have heard its [cluster id](wrong-folder.md). One missing log is still copied from the peers.

## The test

`replicas_whose_logs_are_all_missing_keep_their_audit_logs_and_found_no_cluster`, in `cargo test --workspace --test alliance folders::`, failed before the fix.

## The independent attack

In ten runs of the review's case, no audit line or model was lost and no cluster formed. The attack found no way round the check.

## The cost

Such a cluster now waits for an operator. The first replica to notice stops, and the others may wait for it until it is started again.
