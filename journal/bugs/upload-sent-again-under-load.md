# On an overloaded machine, a site sent its upload again although a healthy node had it

**How it showed.** `an_upload_that_waits_whole_at_a_healthy_node_is_not_sent_to_another` [failed now and then](../loosened-and-unexplained.md#an-upload-that-was-sent-again) on a starved machine. Each upload was still counted once.

**The causes.** A node that is offered an upload does not ask for its bytes while a peer reports that it has them all. That rule gave way in two cases in which the peer was healthy.

1. The node waited for the peer's verdict for only 2 s, in case the peer could not reach the leader. A slow cluster takes longer.
2. The node blamed its own pause on the peer. After a freeze it went by reports from before the freeze, which lacked the upload. And the second that a peer has for its report ran on while the node itself did not run.

**The fix** is in [`upload.rs`](../../crates/apps/coordinator/src/api/upload.rs) and [`gossip.rs`](../../crates/apps/coordinator/src/peers/gossip.rs).

1. The wait ends when the peer has the upload accepted, falls silent, [steps aside](../sick-nodes.md) or [has not been ready for 2 s](sick-leader-holds-a-round.md). The deadline that remains is the 20 s for which any node may let a whole upload wait.
2. A node answers no offer while its report of a replica is more than 1.5 s old. It first gets a new one, or passes that replica over. It counts a peer's silence in steps of one round trip, so a pause of its own counts as one step.

**The tests.** The scripts `slow-batch` and `slow-batch-after-a-pause` of [the deterministic simulation](../../testing/dst/README.md#scripted-runs), in [`scripted.rs`](../../testing/dst/tests/seeds/scripted.rs).
Without the fix, each sent the upload again in 12 seeds of 12. With the first part alone, the second script did so in 3 of 24. The counting in steps has no test of its own. The test on real processes is unchanged.

We could not make the scenario itself fail again. Before the fix it sent nothing again in 17 runs on a fraction of one core, so runs on real processes do not show that it fails less often now. The causes come from the two earlier failures and from the scripts.

**What stays.** A node that gives no report for a second, while its peer runs, cannot be told from a frozen one, and its uploads are sent again. So a machine that stops one process for that long can still fail the test on real processes.

**The cost.** An upload that is whole at a node which hears the leader but cannot commit moves on when that node steps aside, which takes about 3 s, and no longer after 2 s. After a node's pause, its first offers wait for one report.

**An independent review** looked for an upload or a round that now hangs, and found none. On real processes it froze one, two and all three nodes, let one run only in short bursts, and cut or throttled the calls to one, four times each.
No round was aborted, and two more versions were saved within 2 s of each fault's end. It did not bring about a node that reports an upload for all of the 20 s without stepping aside.

## A healthy node stepped aside for its peers' pauses

The test on real processes failed once more on an overloaded machine, and that run's folder was not kept. We played the scenario 13 times with debug logs, at loads of 60 to 280 on 32 cores, and found two things.

**The healthy node was blamed for the freeze.** It found itself late for about 0.8 s as its peers fell silent, since their last reports were prompt. It did so for another second after they woke, since its last call had taken 3 s and theirs had not. So each freeze earned it up to 2 s of the 3 s after which a node steps aside, and a short round forgave only half of that.
In one of three runs that we read for this, it did step aside. Peers do not wait for the uploads of such a node. That fits the failure, which came in the seventh round and whose second upload was accepted within 50 ms, but we cannot prove that it was the cause.

A node that has been paused for over a second now does not count as working for the next two. Its peer then sees no majority without itself, which clears its lateness. The script `frozen-majority` made the healthy node step aside in 8 seeds of 8 without this, and in none with it.
We did not clear a node's lateness whenever it hears nobody, because a node whose own link flaps would then never step aside. Only the paused node knows which of the two happened.

**The log stood still.** One run, which shared one core with two others and with the machine's load, sent ten uploads again. The healthy node had become the leader, and [took no proposal for six seconds](queues-pause-the-log.md) because its heartbeats were slow. That is fixed. Its calls to its peers then got no answer for nine seconds, and it is right that uploads leave such a node. So a machine that is starved as badly can still fail the test, which is unchanged.
