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
