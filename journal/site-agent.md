# The site agent

All timings are from a 32-core machine on which other builds kept the load between 125 and 205. CPU times are therefore on the high side.

## What a site remembers

**The problem.** A reboot must never lead to a second committee, a second masked update or a second confirmed set. That takes five durable
writes a round (keys, committee, upload, seal, erasure), four of them on the round's critical path.

No phase asks for a write. `Site::step` compares its memory before and after, and puts `Persist` first if they differ, so a new phase cannot forget it.
Sitting out a round and ending it are the same act: the secrets are erased, and the round's number stays.

The first version renamed a new file into place. A throwaway script timed both ways, with 24 processes writing 100 times each on one ext4 disk:

| Median of one write, two runs | ms |
|---|---|
| new file, `fdatasync`, rename, `fsync` of the folder | 3.92, 5.03 |
| overwrite a page, `fdatasync` | 0.58, 0.82 |

Five renames would be a fifth of the 100 ms that a small round may take. The quickest choice, two slots used in turn, was dropped on paper: a flipped
bit in the newer slot looks like a torn write, and falling back to the older one undoes a pledge. We write both copies every time, for two syncs.

Working this through showed a flaw in the first version. A site killed between a write and its sync would read that write from the kernel's cache at its
next start, and act on it without writing again. It was saved only by a sync that the receipts happened to make. Every start now syncs first.

**Not defended:** a state folder restored from a backup of the round under way. The site would mask a second update alike, and cannot tell.
Keeping the masked bytes on disk, so that a rebooted site need not withdraw, was left out: it costs 80 MB of writes at every site in every round. It was added later, when short outages were found to cost whole rounds.

## Telling a dead node from a slow one

**The problem.** A paused node should cost 2 to 3 s. But leaving a node forfeits the bytes staged there, and on an overloaded machine every node looks dead.

- The long poll is the detector. Its slack starts at 1 s and grows with each miss. With the slack fixed at 1 s,
  `a_machine_on_which_everything_is_slow_still_uploads_once` fails.
- An upload waits for a silent node as long again as it has spent there, and then probes it. That is the ski-rental rule: never much worse than twice the better choice.
- Before starting over elsewhere, an upload turns back once to the node that has its bytes, if other nodes failed too. Without that, an outage of the
  site's own link ends at a random node, and `an_upload_resumes_after_the_sites_own_link_was_down_however_long` fails.
- Back-off is a 32nd of the time that the trouble has lasted (a quarter after a refusal, and at first always: see [bugs.md](bugs/first-bugs.md)), from 20 ms to 10 s. Doubling would add up to a whole election's length to each election.
- Sites rank nodes by a hash and return to their first choice, or each failure would leave the load more uneven.

These rules were later removed one at a time, and the backoff was replaced by a library's: see [failover.md](failover.md).

The tests run in virtual time, so their limits are exact. Removing the sync from the memory's write fails six of them.

## The budget: 0.6 CPU-seconds a round and 300 MB

`PYTHONPATH=python python bench/site_budget.py --rounds 4`: 49 real agents, 20M parameters, 48 neighbours each. Start-up is included, the trainer is not.

| | CPU-s a round | of which in the kernel | peak MB |
|---|---|---|---|
| a fresh buffer for each download | 0.698 (3 rounds), 0.722, 0.646 | 0.281, 0.284, 0.187 | 170 |
| the last version's buffer used again | 0.582, 0.547 | 0.142, 0.116 | 171 |

The load changed between runs and other changes landed, so not all of that gain is the buffer's. Before it, `perf` gave the masks 41%, BLAKE3 5%,
encoding 5% and TLS 2%. The update's buffer is still fresh in each round. A holder among 300 sites checks about six times as many signatures as these did,
which this does not measure, so the margin at full size is thin.

## Receipts

The last acceptances are what closes a round, so `Closed` can overtake their receipts. An upload whose every byte has left is therefore given ten more
seconds for its answer, during which it sends nothing new. With 8 real agents over 40 rounds, a paused node and a killed agent, each of the three sites
that we looked at had exactly as many receipts as the log had acceptances.

A fork, a shortened log or a changed version stops the site, and `evidence.json` keeps it stopped. Any other lie costs only its round: the site
cannot tell a hostile coordinator from a buggy one, and is safe either way.
