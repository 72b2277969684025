# Bugs

Each that a fault test, a simulation or a review found: what found it, its cause, and the fix.

## A round waited five minutes for a site that had already withdrawn

- **Found by** deterministic simulation: seeds 330, 535, 539 and 566 of the first 600 made no progress after the storm.
- **Cause.** The ledger dropped the withdrawal of a site whose upload stood accepted, such as one that had just lost its state. When that batch was later voided, the
  site counted as online and owing, and would never send again.
- **Fix.** The ledger keeps such a withdrawal, and writes its line if the batch is voided. Test: `nobody_waits_for_a_site_that_withdrew_while_its_lost_batch_still_stood`.

## A site that sat a round out and then rebooted never said so

- **Found by** deterministic simulation: seed 580, with the same stall.
- **Cause.** The site stored that it had left the round before it sent its withdrawal. A crash between the two lost the message, and after the boot the site asked only
  for later rounds.
- **Fix.** The withdrawal is stored too, and sent again after a boot. Test: `a_site_that_reboots_after_sitting_out_says_so_again`.

## A batch that was turned down could be accepted later, with nobody keeping it

- **Found by** reading, while modelling the nodes for the simulation. 17,600 seeds before the fix did not reach it: it takes a voiding between a proposal and its duplicate.
- **Cause.** Nodes drop a sum once its maker makes another. But the ledger judged a duplicate proposal afresh, and accepted it if the obstacle had gone meanwhile. Its sites
  were then accepted with no copy of their bytes, and a seal would have ended in `batch_lost`.
- **Fix.** The ledger judges each serial of a maker once. Test: `a_batch_that_was_turned_down_stays_so_when_the_obstacle_is_gone`.

## A site sent its upload again although the dead leader had accepted it

- **Found by** random faults (`wardround sim --random 1`, version 11): `accepted_uploads_resent` was 3 after a single leader's death. No count was wrong.
- **Cause.** The leader committed a batch and died before its followers or the batch's sites heard so. The sites offered to a follower, whose ledger did not have the
  acceptance yet, and were told to send from the start.
- **Fix.** A node waits for a read barrier before it answers the offer of a site that has lately polled another node. Other offers pay nothing.
  `scenarios/leader_deaths.toml` resent 8 uploads in 3 of its 40 deaths before, and none after (one run each, on a busy machine).

## The simulator's frozen nodes died when the shell that started it exited

- **Found by** `wardround sim --random 6 --replicas 5`, started in the background: all five nodes ended with SIGHUP during a `pause`.
- **Cause.** In the simulator, not the system. The nodes shared the runner's process group, and a group that is orphaned while a member is stopped is hung up on.
- **Fix.** Each child has a process group of its own. A 12 s pause whose shell exits meanwhile failed before and passes now, as does the unchanged seed.
