# Bugs

Each that a fault test, a simulation or a review found: what found it, its cause, and the fix.

## A round waited five minutes for a site that had already withdrawn

- **Found by** deterministic simulation: 5 of the first 600 seeds, such as 330, 535 and 566, made no progress after the storm.
- **Cause.** The ledger dropped the withdrawal of a site whose upload stood accepted, such as one that had just lost its state. When that batch was later voided, the
  site counted as online and owing, and would never send again.
- **Fix.** The ledger keeps such a withdrawal, and writes its line if the batch is voided. Test: `nobody_waits_for_a_site_that_withdrew_while_its_lost_batch_still_stood`.

## A site that sat a round out and then rebooted never said so

- **Found by** deterministic simulation: seed 580, with the same stall.
- **Cause.** The site stored that it had left the round before it sent its withdrawal. A crash between the two lost the message, and after the boot the site asked only
  for later rounds.
- **Fix.** The withdrawal is stored too, and sent again after a boot. Test: `a_site_that_reboots_after_sitting_out_says_so_again`.

## A batch that was turned down could be accepted later, with nobody keeping it

- **Found by** reading, while modelling the nodes for the simulation. 12,000 seeds before the fix did not reach it: it takes a voiding between a proposal and its duplicate.
- **Cause.** Nodes drop a sum once its maker makes another. But the ledger judged a duplicate proposal afresh, and accepted it if the obstacle had gone meanwhile. Its sites
  were then accepted with no copy of their bytes, and a seal would have ended in `batch_lost`.
- **Fix.** The ledger judges each serial of a maker once. Test: `a_batch_that_was_turned_down_stays_so_when_the_obstacle_is_gone`.

## A site sent its upload again although the dead leader had accepted it

- **Found by** random faults (`wardround sim --random 1`, version 11): `accepted_uploads_resent` was 3 after a single leader's death. No count was wrong.
- **Cause.** The leader committed a batch and died before its followers or the batch's sites heard so. The sites offered to a follower, whose ledger did not have the
  acceptance yet, and were told to send from the start.
- **Fix.** A node waits for a read barrier before it answers the offer of a site that has lately polled another node. Other offers pay nothing.
  `scenarios/leader_deaths.toml` resent 8 uploads in 3 of its 40 deaths before, and none after (one run each, on a busy machine).
- **Since then** a site may upload at a node that it does not poll, so a node now waits for the barrier whenever it is about to ask for bytes. Before either fix, 14 of
  1,400 random faults on idle machines resent 22 uploads; [the runs](../fleet-runs.md#random-faults-each-run-on-one-machine) have the count after.

## The simulator's frozen nodes died when the shell that started it exited

- **Found by** `wardround sim --random 6 --replicas 5`, started in the background: all five nodes ended with SIGHUP during a `pause`.
- **Cause.** In the simulator, not the system. The nodes shared the runner's process group, and a group that is orphaned while a member is stopped is hung up on.
- **Fix.** Each child has a process group of its own. A 12 s pause whose shell exits meanwhile failed before and passes now, as does the unchanged seed.
## A refusal of a lapsed credential named the wrong round

- **Found by** the promise checker, on `scenarios/outsiders.toml`: an offer for round 2 was refused as `certificate_expired` in a line for round 3.
- **Cause.** The credential was checked before the request was read, so the line took whichever round was current.
- **Fix.** A site's request is read first. One that a flood forces into a line without its round is counted, but gets no verdict. Test:
  `outsiders_lapsed_credentials_and_visible_garbage_are_refused_and_cost_no_round`.

## Four refusals were counted as one

- **Found by** the promise checker, on the same scenario with seeds 1 and 2.
- **Cause.** All the requests that waited for one staged upload were told of the ledger's line for it, whose count is 1.
- **Fix.** Each gets a line, as any refusal does. The same test covers it, in the runs where requests overlap.

## Unread downloads could fill a node's memory

- **Found by** reading for unbounded sizes, as were the other gaps in bold in `floods.md`. The test then failed our first fix on two cores.
- **Cause.** Each response held its whole model, and checking an old version read it whole.
- **Fix.** Both go a piece at a time. Test: `downloads_of_old_versions_that_are_never_read_hold_little_memory`.

## A repeated entry undid a resume, or counted a refusal twice

- **Found by** the ledger's tests of repeats, which had to exempt both.
- **Cause.** A node that hears nothing proposes again, and a frozen one may do so much later. Every other command can tell from the state that it is a repeat.
- **Fix.** Both carry a random id, and the ledger remembers the latest outcomes. The tests in `repeats.rs` now exempt nothing.

## Behind a load balancer, a site stayed at a cut-off node and sent its upload twice over

- **Found by** `python/tests/test_networks.py`.
- **Cause.** With one address in the kit, the next node was the same pooled connection, and a new connection was any node.
- **Fix.** Each link keeps to one node by its certificate. See [hospital-networks.md](../hospital-networks.md).

## An offer waited 30 s on a connection that a firewall had dropped

Found by the same tests. `--longest-poll` limited polls, but not the time that a connection lay in the pool. It now limits both.
## Public rounding offsets let a lying coordinator read one site's signs

- **Found by** an independent review of the protocol and its code, which ran the attack: with a coarse calibration and one heavy colluder, it guessed 87% of a victim's
  signs on 0.6% of the coordinates among 15 honest sites, and 60 to 72% among 185.
- **Cause.** The offsets were an arithmetic sequence from a public seed. At a coarse scale a site's word is non-zero only where its own offset is near a half.
- **Fix.** They are now an AES stream, keyed by the update's own sums of squares. A secret seed alone would not do, since the sequence's stride shows in the spectrum of the sum.
  A key from the site's identity would make two runs differ in their last bits. What remains: someone who guesses a site's whole update exactly can confirm the guess.
  Test: `where_a_site_rounds_up_cannot_be_told_from_its_seed`.

## One site could end a study, or block it

- **Found by** the same review.
- **Cause.** Evaluation words can be forged, and a reached target was final. And in a study that invites everyone, a site that stayed out of every retry left only sets that
  isolate it, though smaller sets were safe.
- **Fix.** `study amend` lets a finished study go on. The conductor tries a safe subset of the sites that did upload. Tests: `a_study_that_ended_early_goes_on_when_it_is_amended`,
  `one_site_that_stays_out_of_every_retry_cannot_block_the_study`.

## Smaller findings of that review

- A study after the first had no spot checks: a version's number was compared with the count of rounds. Test: `a_later_study_has_its_spot_checks_too`.
- An answer to an inquest that was refused as too slow was never sent again, so an honest site stayed suspended.
- A caller that hung up after a hash mismatch left its slot dead for the rest of the round.

## A refusal could be logged twice

- **Found by** the same review.
- **Cause.** A batch or a site's message that was proposed again during a failover was judged again, with a new line. And with no failure at all, a batch that lost the race with
  the seal got a line from the ledger for each upload, while its node, which had seen the seal, refused the same requests with lines of its own.
- **Fix.** A message carries its request's id, and the ledger remembers the refusal. A batch writes no refusal at all: the node records one for each request that it turns away.
  Tests, in `repeats.rs`: `a_refused_message_has_one_line_however_often_it_is_proposed_and_another_request_has_its_own`, `a_late_batch_adds_no_line_to_the_one_with_which_its_node_refuses_each_request`.

## A frozen leader's stall was paid for twice

- **Found by** random faults: 2 of 44 pauses of the leader stalled a round for over 3 s, both at `invited`. Pausing it there twelve times gave up to 3.3 s.
- **Cause.** The frozen node's sites take 2 s to move. The new leader then waited for the last two sites' keys for as long again as keys had been coming.
- **Fix.** That wait is at most 300 ms. Test: `keys_that_a_frozen_node_held_up_do_not_double_the_wait_for_the_rest`.

## The simulator recorded an upload under the round before

- **Found by** random faults (`--random 2100`, one run in 89): `verdicts.really_sent` and `receipts.valid`. The system was right: the log, the receipt and the site's offer agree.
- **Cause.** The simulator labelled an upload with its site's latest offer. A site that had left a frozen node asked after round 20's receipt between its offer and its upload for round 21.
- **Fix.** Offers are kept by round. No rule of the checker changed.

## The simulator missed an event at `after_upload`

- **Found by** random faults: seeds 132 and 2601 each ended with a site event in `not_run`.
- **Cause,** by reading: a picked site that sent its last byte but was too late for a receipt reached neither its moment nor the close's sweep of stragglers.
- **Fix.** Such a site is hit when the version is saved.

## Clocks that disagreed made a fleet's record look wrong

- **Found by** the first two runs on separate machines: `versions.saved_first` and `holders.confirmed_first`, the latter by 6 and 8 ms.
- **Cause.** Those rules compare times taken on different machines, whose clocks were spread over 70 ms.
- **Fix.** The clocks are set to within about a millisecond before a run. The rules are unchanged, and no later run broke them.
## Sites were stranded when the nodes that they knew left in quick succession

- **Found by** `three_grow_to_five_past_a_frozen_leader_and_shrink_again`, whose study stalled once the last founder was killed.
- **Cause.** A site asked for new addresses once a minute, or when it left a node. One whose own node went last had not asked yet.
- **Fix.** The news names the lineup's revision, and the site asks as soon as that grows.
- **The test** gained one step: it uses the auditor's kit once while a founder lives, since a kit that sleeps through the loss of every node that it knows cannot learn the new ones. The sites get no such help.

## `cluster add` reported success before the node had joined

- **Found by** `a_wrong_address_is_corrected_and_a_node_that_never_comes_is_cancelled`.
- **Cause.** It waited while the pending change equalled its own, and `cluster move` had corrected the address in it.
- **Fix.** It compares the nodes' ids. The test is unchanged.

## `cluster wait` called a node ready that had just been killed

- **Found by** `a_replica_whose_disk_and_kit_predate_a_change_finds_the_new_voters`. It stopped a second replica while the first was still starting, and the study stalled.
- **Cause.** The answer came from gossip, which keeps a dead node's last report for up to a second.
- **Fix.** The answering node asks each peer afresh. The test is unchanged.

## A seeded log's folder stayed locked for a moment

- **Found by** `one_seeded_voter_brings_its_snapshot_to_a_new_cluster`, on a busy machine.
- **Cause.** `seed` returned before the store's writer thread had closed the file.
- **Fix.** It waits for that thread. The test is unchanged.

## Scratch files filled two disks of three, and stopped the study

- **Found by** `flat_out.toml` on three separate nodes with 8 GB disks. Both stopped with "the disk is full" in round 3, after a second round of 62 s.
- **Cause.** Nothing bounded scratch but the cohort's size: 90 sites a node at 80 MB. We infer that nodes busy with downloads took their sites' links for slow, and gave every waiting site a file at once.
- **Fix.** A file is given only if the disk can hold all that is promised, with 1 GiB and four models to spare; and files are given in growing waves. Tests: in `intake/scratch.rs`.
## `study restore` could make the retry rule forget a sum

- **Found by** review.
- **Cause.** The command reads from the audit log which sets were opened on the model, and the ledger took that list in place of its own. A set that was opened while the command ran was in neither.
- **Fix.** The ledger keeps its own sets if the model is the newest, and the command asks for the next version's number before it reads the log, so a version saved meanwhile overtakes it.
  `retry_rule_remembers_a_set_that_a_restore_of_the_same_model_had_not_heard_of` shows the first.
## A held-back upload cost a small study five minutes

- **Found by** `--any` 23, 54, 66, 70, 119, 124 and 140, as stalls.
- **Cause.** A round that needed a site which was online and sent nothing waited at least 300 s, whatever the study's pace.
- **Fix.** The wait follows the study: see [deadlines](../deadlines.md). Test: `trainers_that_are_online_get_thirty_times_their_training_and_twice_that_after_each_failure`.

## Retries in small studies went round in circles

- **Found by** `--any` 13, 16, 87 and 144, as stalls, and 308, where the study stopped for the operator.
- **Cause.** After the retry rule had struck, the leader invited exactly the opened set. With a dropout in every attempt that set failed for want of keys, which did not count as its turn, so it was invited for ever.
  And if one of its sites was offline at that one turn, it was never invited again.
- **Fix.** See [the retry rule](../retry-rule.md). Test: `once_the_opened_set_has_failed_the_next_try_has_sites_to_spare_and_favours_new_ones`.

## A majority that failed after every seal stopped the study for good

- **Found by** `--any` 76 and 115, and two scenarios written by hand, now `scenarios/every_attempt.toml`.
- **Cause.** Batches lived only in memory, so each attempt ended in `batch_lost`.
- **Fix.** That version's retries keep them on disk too: see [keeping uploads](../keeping-uploads.md).

## The simulator, on worlds that it had not met

- `colluders = 0` did not start, since a study withstands at least one (`--any` 4, 7, 10 and others). It is played with one.
- `wait_all_sites_online` waited 120 s for sites whose links broke every two seconds to be online all at once (`--any 25`). It ends when no more have come for 15 s.
- An event `among = "giants"` was in `not_run` because another event or a sender had taken the giants (`--any 137`). It now picks first.
- After a stall, `one_log.append_only` named a line that was written after the export (`--any 76`). The runner stops reading the log before it exports. No rule of the checker changed.

## On a crowded machine, slow sites missed the cohort and their round aborted

- **Found by** `shared_stripping.toml`, whose quorum has nothing to spare once a third of its sites drop. It failed once under load; three copies on two cores then aborted 8 rounds between them.
- **Cause.** With a third of the sites to spare at that moment, the leader waited only 0.4 s for those that had not answered, in rounds that took 12 s or more. And it did not wait at all for
  sites that had dropped out of the round before, since they counted as offline.
- **Fix.** It also waits a quarter of a usual round, up to 30 s; the ledger keeps that length, so a new leader knows it too. That alone still left 5 aborts. It now expects a site that answered in the last round as well, which left 4. The record then showed
  why those sites were late: they were backing off, for up to three eighths of their outage. With that share at a 32nd, the same three copies aborted none.
- For a while the test was loosened to excuse such aborts. That was a mistake, and it asks for none again.


## A batch that was damaged on disk would have gone into the mean

- **Found by** review.
- **Cause.** The batches that a retry keeps on disk were read back unchecked. Damage to low bits passes every check of the sum, and a short file would have stopped the node at unmasking.
- **Fix.** The file's name holds its hash, and a file that does not match is dropped. `a_batch_that_was_damaged_on_disk_is_not_kept` shows it.
- **Fix.** It also waits a quarter of a usual round, up to 30 s; the ledger keeps that length, so a new leader knows it too. That alone still left 5 aborts. It now expects a site that answered in the last round as well, which left 4. The record then showed why those sites were late: they were backing off, for up to
  three eighths of their outage. That share is now a 32nd.

## A light site's large update was clipped

- **Found by** `--any 331`. Two of its three sites are giants, so the third's witness is 1,200 times theirs, and the step missed the plain mean by more than 1e-3.
- **Cause.** Every site had the same norm bound, however little it weighed.
- **Fix.** [A bound limits a site's pull on the mean](../outliers.md). A site that really outweighs the rest is still clipped, unless the study sets `clip_outliers = false`.

## A wiped site that owed an inquest could stall a small study

- **Found by** deterministic simulation: 46 of 100,000 seeds, the first of them 2756.
- **Cause.** An honest outlier opened an inquest, a counted site had lost its state and could never answer, and the quorum needed that site.
- **Fix.** Once the study has stood still, the leader takes back as few such sites as the quorum needs, by an `excused` line. Only inquests that honest sites can bring about let a site off.
  The first form of the fix dropped the site from every inquest; an independent review showed two ways for a saboteur to escape by that. `dst/tests/inquest/excuses.rs` has a test of each.
  A pause counted as standing still, so a resumed study could excuse a site at once; `a_pause_is_no_standstill_and_excuses_nobody` shows that it no longer does.

## A site sent its upload to a second node while the first was about to have it accepted

- **Found by** random faults, once in 825, as a resend.
- **Cause.** A site leaves a node that has been out of touch for 1.5 s. When the cluster came back, the next node's barrier could return just before the first node's batch was logged, and it asked for the bytes.
- **Fix.** Nodes tell each other which whole uploads they have. A node that is offered one of those waits up to 2 s for its verdict before it asks.
  In `scenarios/waiting_uploads.toml`, 22 and 36 uploads that were whole at a healthy node were sent again in two runs before, and none after:
  `an_upload_that_waits_whole_at_a_healthy_node_is_not_sent_to_another`. A frozen node tells nobody, so its uploads are still sent again, and it may wake in time to have them accepted first.

## `cluster archive` blamed the operator for a node that had just died

- **Found by** the first run of `scenarios/upkeep.toml`.
- **Cause.** Every running node must find the files in the archive. One that did not answer, and was still thought to be alive, counted as one that did not find them, which ended the command with "give all the same --archive".
- **Fix.** Only a node's own answer is a verdict. Silence is trouble, and the command tries again. The scenario is unchanged.

## The simulator gave a restarted node the founders' addresses again

- **Found by** `scenarios/upkeep.toml` with seed 2: the last founder lost its disk after the other two had been replaced, and never started again.
- **Cause.** In the simulator. The node had stored the new replicas in its kit, as it should, and the simulator overwrote that list at each start.
- **Fix.** It changes only the addresses of the nodes that the kit lists. The scenario and the checker are unchanged.

## A node's memory grew to 3 GB under faults

- **Found by** `fifty_rounds.toml`.
- **Cause.** In a shorter run, mostly the allocator, which kept freed blocks. Extra batches after a failure also came on top of a full staging, and peers read whole files for a node that caught up.
- **Fix.** [One budget, and a limit on the allocator](../node-bounds.md#memory). The budget's tests are in `budget.rs`; only a full-size run shows the allocator's part.

## Downloads and handshakes could starve the log

- **Found by** 3,000 sites on three small machines, with 18 elections.
- **Cause.** Nothing limited them, and they shared a runtime and a link with heartbeats.
- **Fix.** [Threads apart, and a rate for downloads](../node-bounds.md#heartbeats). Tests: in `throttle.rs` and `turns.rs`, and `nodes_sites_and_strangers_are_served_on_threads_apart`.

## A replica that caught up opened hundreds of files

- **Found by** `whole_study.toml`.
- **Cause.** Each fetch asked all peers, and hung up on the slower.
- **Fix.** [It asks one at a time](../node-bounds.md#open-files): `a_peer_is_asked_only_if_those_before_it_fail_or_are_frozen`.

## A lying node could make a site fetch 4 GiB

- **Found by** review.
- **Cause.** Only the node said how large the model was.
- **Fix.** The root signs that into the charter: `a_model_must_have_the_size_that_the_root_signed`.
## A node rested for two seconds after an outage, with whole uploads waiting

- **Found by** `wardround sim --random 7004`: three uploads were sent again after a lost majority, although the next node waited for their verdict.
- **Cause.** A node rests after a batch for as long as the batch took, and that one had waited out the outage. The next node gave up on it after as long, and asked for the bytes without a last look.
- **Fix.** The rest is the shorter of the last two batches' times, and the wait ends on a look. Test: `a_batch_that_an_election_held_up_earns_no_longer_rest_than_the_one_before`.
  [The other costs of a frozen node](../frozen-nodes.md) were found by measuring.
## Garbage in a study's first round was saved as a step of noise

- **Found by** `--any 10224`, with an error of 2.7e3, and by a `boosted_update` from round 1 in a world written by hand.
- **Cause.** Before the first calibration the bounds are empty, so the inquest cleared the sender. The retry was guarded, and a guarded round repairs and saves what it could have had convicted.
- **Fix.** Such a failure guards one round and allows no repair. Test: `a_corrupted_word_before_any_bound_is_learned_is_never_saved`.

## The round after a repaired one had no site to spare

- **Found by** the same two runs, which invited 20 sites in place of 47 and 32. One of those rounds waited 20 s and aborted.
- **Cause.** The ledger struck from an invitation all who owed an answer to an inquest into sabotage, though they had two more rounds to give it.
- **Fix.** It strikes only the suspended. Test: `the_round_after_a_repaired_one_has_all_its_sites_while_they_owe_their_answers`.

## Slow proofs left a round short of sites

- **Found by** every kind of garbage at once, on a machine at load 300. No proof came for 5 s, so 62 honest sites were suspended, and a round of 55 could not reach its quorum of 50.
- **Fix.** When going on would leave under half the usual margin, the leader waits for answers as long as for any site that it needs. It has no test of its own.

## A study that had excused a bare quorum would abort for ever

- **Found by** reading, after `--any 178 --set spot_check_rate=1` had invited exactly its quorum.
- **Cause.** Sites were excused only while fewer than a quorum were free, and with any dropout a bare quorum fails.
- **Fix.** A second failure for want of sites takes back half the usual margin, and a third all of it. Test: `sites_that_owe_a_spot_check_are_taken_back_when_a_bare_quorum_keeps_failing`.

## Retries invited the site that had just failed them

- **Found by** a world with 30 sites, 24 invited, a quorum of 24 and one `one_byte_per_second`. It saved one version of four in 200 s, and now all four in 67 s.
- **Cause.** Invitations went by turns alone, and each such failure doubles the next wait.
- **Fix.** A retry prefers the sites that have let no attempt at its version down. Test: `a_retry_does_without_a_site_that_withdrew_or_never_uploaded`.

## After a restart of every node, the cohort formed without the sites that had yet to reconnect

- **Found by** a single node that was killed at every moment: a cohort of 10 out of 16, with a quorum of 10.
- **Cause.** A node that has just started has seen nobody, and nobody waits for offline sites.
- **Fix.** For its first 2 s it takes the round's sites to be online. `scenarios/cold_restarts.toml` went from 3 aborts and 85 s to none and 21 s.

## The simulator left events unplayed by the luck of the draw

- **Found by** worlds written by hand, and `--any` 10164 and 10237.
- **Cause.** A delay was dropped if its site was too slow to reach its moment. A small `fraction` picked nobody, and a large one left nobody for a `count`. And a sender of bad shares whose
  event had a late moment was not on record when it was convicted, so it was called honest.
- **Fix.** See [the simulator](../../testing/sim/README.md#events). `scenarios/near_misses.toml` has all four.

## After a cold start, the wait for deals still ran out before the sites were back

- **Found by** `a_coordinator_that_has_just_started_waits_for_its_sites_to_reconnect`, on a busy machine; then in 2 of 30 runs of its scenario side by side.
- **Cause.** The missing sites counted as online, but with a few deals to spare the leader waits only 0.4 s for online sites. The cohort was formed without two or three, and the round lacked uploads.
- **Fix.** A leader that has just started and finds a round gathering keys or deals decides nothing until the sites have had their 2 s. The test is unchanged. 60 runs then had no abort, on a less busy machine.

## Going home took an upload from a healthy node

- **Found by** [the final check](../final-check.md): after a partition, one upload was sent twice. It was counted once.
- **Cause.** A site moves its poll back to its home node once that answers again. A request at the node that it left took this for a failed poll.
- **Fix.** Such a request now probes its node first.

## Three findings of the last review

- **A retry invited again a site that had sent no keys.** With the quorum equal to the invited, that failed the next round too. It now counts as having let the attempt down.
- **The download throttle could stay on for good** if the routes to all peers became 200 ms longer. A peer's quickest answer is now slowly forgotten.
- **Running out of file handles struck a sound model off a node's index.** With one replica, that version was unavailable until a restart. Such an error now fails only its request. This one has no test.
## The simulator left a counted site's flipped bit out of the true mean

- **Found by** `--any 1133`, with an error of 2.5e-2, and traced by a review.
- **Cause.** Nothing was recorded of the flipped word, so its sender did not enter with what it really encoded. The check was wrong, not the system.
- **Fix.** The flip is recorded, and enters [only where no coordinator could have told](../../testing/sim/README.md#garbage). Entering it always would have excused the noise that `--any 10224` once saved.
  All nine runs of 1133 then passed: five saved both flips, with errors below 3e-7, and four aborted that round. 10224 still passes, with its sender convicted.
  Test: `a_flip_is_still_a_violation_under_bounds_or_a_guard_beyond_the_limit_or_as_noise`, which fails if any of the three conditions is taken out.

## A delayed upload that was never delivered passed as run

- **Found by** [the second check](../changed-tests.md#the-second-check) of changed tests: the delayed site in `near_misses.toml` sent no upload at all, and the run exited 0.
- **Cause.** Since `bf5619a`, a delay that began after the close got only a note.
- **Fix.** It is in `not_run` again. The scenario keeps its events and its seed, and now exits 1.
  Test: `events_are_played_however_few_their_sites_but_a_delay_that_the_close_overtakes_is_not_run`.

## Some garbage ignored its event's moment without a word

- **Found by** the same check.
- **Cause.** Bad trainers and senders of bad shares act through the agent's own messages, so `at` has no effect on them.
- **Fix.** The report's `notes` and [the simulator's page](../../testing/sim/README.md#garbage) say so. Test: `a_moment_that_has_no_effect_is_noted`.

## A random world had an event with nobody to hit

- **Found by** `--any 10491`, which ends with the event in `not_run`.
- **Cause.** The generator drew slow training for a region, and cannot know who will be invited. None of its free sites was.
- **Not fixed.** The report is right, and the seed is [listed](../long-runs.md#random-worlds-that-cannot-pass) and left as it is.

## A lying coordinator could read one site's update

- **Found by** an independent review, with working exploits.
- **Cause.** The masks were not bound to the whole invitation, nor a deal to its dealer's key. An inquest's residue was pledged before it was checked.
- **Fix.** See [binding.md](../binding.md). Tests: `it_tells_all_sites_but_a_victim_not_to_train`, and `old_key.rs` and `inquest.rs` in `crates/core/site-machine/tests/hostile`.

## A leader that restarted at once stalled a round for over 3 s

- **Found by** 3 of 125 deaths in `--random` 30004, 30005 and 30038.
- **Cause.** It was elected again, and then waited the 2 s that sites need after a cold start, although they had moved to the other nodes.
- **Fix.** Nodes tell each other whether they have served for those 2 s, and the leader waits only if none has. We first asked for a majority of such nodes. That still stalled 5 of 129 deaths for 2.0 to 2.4 s,
  and in the two that we traced, another replica had died a second before.
- **Now,** on 8-core VMs, `scenarios/leader_restarts.toml` with seeds 1 to 4 stalls for 1.0 s at the median and 1.6 s at most, in 172 deaths. `leader_deaths.toml` with seeds 1 and 2 stalls for 1.0 s and 1.2 s, in 80.

## One request for keys took 5 s

- **Found by** `flat_out.toml` on twelve nodes. That site's polls were prompt. The cohort formed without it, and a round with no site to spare aborted.
- **Seen again** in six rounds of that scenario, with twelve nodes on ten small VMs and the sites on six hosts. Of 1,800 requests with keys, the median took 0.2 to 0.6 s by round, two took 2.25 s and one took 4.1 s.
- **Cause, as far as we can tell:** lost packets, and not the node. The same node had answered all its 33 other sites' keys within 0.8 s, through the same log. A site sends its keys, a poll and its request for the model at the same instant,
  so one of them often needs a new connection, just as 300 downloads fill the links. Each host had sent 300 to 600 connection requests again since it started, and TCP waits a second or more before each. We did not capture the packets of that request.
- **What changed.** The delay remains, and no longer costs a round. A site that misses the committee [can still deal](../../spec/scheduling.md), and the cohort waits for it. All six rounds were saved with the 270 sites that the quorum needs.
  That run broke `versions.saved_first`, which compares times from different machines; [their clocks were up to 79 ms apart](../sick-nodes.md#the-healthy-case).

## A boost in round 1 led to a repaired step

- **Seen.** `wardround sim --any 41383`, one of 500 fresh worlds, saved a step that was off by 99%.
- **Cause.** The new encoding lets round 1's words fill the ring, so that very small first updates are accurate. Its inquest therefore cannot convict a site that boosts its update.
  That lost round made the next ones guarded, and a guarded round saved the same site's next boost, cut down to size, although its inquest then convicted the site.
  The rule assumed that every unexplained round had had an inquest that could convict.
- **Fix.** A sum is repaired only if some unexplained round's inquest had tight bounds. Otherwise the guarded round is aborted, and its inquest convicts. This can cost one more round for each guard.
  Test: `a_boost_that_the_first_inquest_could_not_prove_is_convicted_and_never_saved`, which failed first.
- **What remains.** The leader reads whether repair is allowed when it starts to unmask. If an earlier inquest convicts a site during that, one leader may still save a repaired step where another would abort.
  The replicas agree either way. Fixing the choice in the log, when the sum is opened, would remove the difference.
- **This mend was not enough.** The world failed again, and [sums are now never scaled](scaled-sums.md).

## The simulator had no old disk for a site that was enrolled later

- **Seen.** `--any 41479` stopped with "there is no disk from it". A first fix, for `--any 40266`, changed nothing, as an independent check pointed out.
- **Cause and fix.** Disks are copied aside when a round begins, and a site that was enrolled afterwards had no copy. It now gets an empty one.

## A wait that safety did not need

- **Found by** [the model checker](../../crates/io/replica/src/recovery/model/README.md): a replica of five waited for an operator if it restarted twice, only one peer knew of its first start, and two others were then lost.
  We first added that case to the runbook and to the checked property. An independent check judged this a weakening, and was right.
- **Cause.** Peers kept one number for each replica's latest start. A start that ended before enough peers knew of it could have a higher number than the next, and so hide it.
  The running replica then had to announce itself again, and too few were left to hear it.
- **Fix.** The numbers of such starts are kept beside the announced one, and hide nothing. The second announcement is gone, and the case is out of the property and the runbook again.
- **The checker's other wait is needed.** A restarted replica has heard of an entry that only a lost peer holds, and cannot tell whether it helped to commit it. `wardround status` now names that wait,
  and the wait for peers' lists of models. Test: `a_voter_whose_floor_only_a_lost_peer_holds_says_whom_it_waits_for`.

## Accepted bytes were refused as a duplicate

- **Found by** `--any 41014` on a very busy machine, as `verdicts.one_verdict`. A site sent two different updates to all nodes, and then every node was killed.
- **Cause.** A node decides on a refusal first, and queues it for its audit line afterwards. Node 2 refused six offers of the second update while the first stood accepted. Before their line was written (165),
  the first was voided (157) and node 4 had the second accepted (164). The same can happen with no fault, at a node that was offered the other update first. Nothing was counted twice.
- **Fix.** Once the line is written, the node asks its ledger again, and answers 503 if those bytes are now accepted. The next offer gets the receipt. The line stays, as for any refusal that ends in a 503.
  Test: `bytes_that_are_accepted_while_their_refusal_waits_for_its_line_are_not_refused`, which failed before the fix. It takes the way with no fault. No test forces the way through a voiding.
- **That was not enough.** A later review got both verdicts with neither a race nor a voiding: one node refused the second update because it had staged the first, and another node then accepted it.
- **Second fix.** Only the log refuses a duplicate, and it holds a site to the first bytes that it accepted, even if they are voided. A node that expects one of two updates tells the other to wait.
  The second look is gone, and [the promise](../../spec/promises.md) now says exactly which refusals are final. The test above is replaced by
  `of_two_updates_that_a_site_signs_one_is_never_refused_and_the_other_never_accepted`, and `bytes_that_were_refused_as_a_duplicate_stay_refused_when_the_other_upload_is_voided` takes the way through a voiding.

## The deterministic simulation held an old exposure against a repeated set

- **Found by** seed 65 of a build that was never committed, as `RetryRule`. Five sites were opened. The deadline exempted a revoked one, and the other four were opened. A wrong clock restarted the deadline,
  which ends exemptions, and the same four were opened again.
- **Cause.** The check was wrong, not the system. The rule (`docs/protocol.md` at `0ce5907`) always allows an opened set again, since it reveals nothing new. With nobody exempt, the check
  assumed that the earlier sets isolate nobody, which is untrue once an exemption has ended.
- **Fix.** It always asks what the newest set adds, as the promise checker does. Test: `a_site_that_was_isolated_while_exempt_excuses_no_other`. The seed was not replayed with the new check.
- An independent check [accepted the change](../changed-tests.md#an-exemption-that-has-ended).
- **Seen in the same run.** A clock that jumped by 34 hours ended the deadline of 60 s only 12.5 s after its last restart. [The threat model](../../docs/threat-model.md) already lists that limit.

## A replica that had missed two replacements never started

Seed 1002831 at `bd2f33c`, like 2013421, 2040302 and 2073030, replaced both peers that a replica's kit listed while that replica was down with an old disk. The replica heard of the new nodes, but its recovery gate asked only
the voters in its kit and in the logs that it had seen, and waited for ever. The study went on without it. The gate now also asks the replicas that the node has heard of. It still goes by their logs.

## An offer that was held across the seal was told to wait

In seed 1012975 at `bd2f33c`, a node held an offer for a moment, and the round was sealed meanwhile. The node answered "wait" where it owed the refusal `late`. The site's next offer would have got that refusal,
so nothing was miscounted. A node now judges an offer again before it tells the site to wait, and the seed passes with that change. We first blamed the wait for memory alone, and mending only that changed nothing.

## Shares of a round that a node skipped stayed on its disk

Eleven of 35,000 seeds at `24eace8`, such as 3003049, ended with files of encrypted shares on a node. We think that the node took copies while its ledger lagged, and then skipped their round by a snapshot,
so that it saw no round end. It now looks for such files whenever any study moves on.

## A removed node that had restarted told no site where the others were

- **Found by** seed 3013721 at `24eace8`. All three nodes were replaced within 11 s, while one site's wrong clock kept it away. That site never heard that its studies had ended.
- **Cause.** We took this for [the stated limit](../../docs/operations.md#addresses) for a kit that sleeps through the loss of every node, and blamed the check. But the removed nodes were still running, and the site asked them every few seconds.
  They had restarted, and a removed node applies no log. So each had an empty list of sites, and turned the site away as not enrolled.
- **Fix.** A removed node also gives the addresses to a site that it does not know, if the root signed its membership and that has not ended. A revoked site can so learn the addresses, which need no trust. The script `missed-replacements` plays it.

## A late verdict gave a receipt for a voided upload

- **Found by** seed 4070432 at `0821c1c`. A site logged a receipt 3.4 s after its acceptance was voided, and never sent its upload again.
- **Cause.** The leader's answer to a follower's batch was 3.4 s late. Meanwhile the batch was voided, and the site heard so and offered its upload again. The follower still had the bytes staged, so the new request waited for their verdict, and got the old one.
- **Fix.** A verdict only wakes the request, and the receipt is read from the ledger. The script `late-verdict` plays it.

## A sweep that never ended

Seeds 3050000 to 3055000 at `24eace8` did not finish on one machine, and the sweep printed nothing until its end. We ran them again at that commit on two 8-core VMs, in six minutes, and no seed hung. So that machine was slow. At `266be391`, all 5,000 pass.
A seed that spun was already ended by a limit on its CPU time, but one that waited for ever was not. A sweep now ends any seed after ten minutes and names it, and it prints each failure at once.

## A wiped replica made a saved model look lost

- **Found by** seed 4000668 at `0821c1c`. A replica was revoked and voted out, which left two, and one of those lacked version 0.
- **Our first guess was wrong.** We thought that a revocation did not wait for the models to be copied. It does wait, but it passes over a file that is lost already, so that rot cannot keep a cluster from changing.
- **Cause.** A file counted as lost if a majority of the replicas answered and none had it. Here that majority was the leader, which had not fetched the file yet, and the revoked replica, whose disk had just been wiped.
  The call to the one replica that had the file failed. A plain removal had the same fault, and a thief could have brought it about by lying.
- **Fix.** A replica's list of files now says whether it has copied its peers' files since it started, and only such lists can show that a file is lost. A revoked replica is not asked at all.
  So it can neither hide a file nor hold up its own removal with a slow answer. The others still stop hearing it after ten seconds, whether or not the copying is done.
- **Test.** The script `revoked-without-its-model` failed in 6 of 16 seeds before the fix.

## The sweeps up to `0821c1c`

We ran 60,000 seeds at `bd2f33c`, 35,000 at `24eace8` and 15,400 at `0821c1c`. A further 5,000 at `24eace8` did not finish on the slowest machine. The failures of the first two sweeps are above.
The last sweep had no leftover shares, and two failures, seeds 4000668 and 4070432, which are mended above too.

## Replicas whose logs were all damaged formed a new cluster

- **Found by** [the third check of the promises](../promise-check.md#the-third-check), while it tried itself on a planted bug that leaves the log unsynced. A disk that ignores fsync would do the same in a power cut.
- **Cause.** A replica sets a damaged log aside and starts empty, to be refilled by its peers. When all three did so, they looked just like a new cluster. They said that they were ready, and wrote a new audit log over the old one.
  No promise covers the loss of every log. But the nodes destroyed what was left, and forgot every revocation.
- **Fix.** A replica that has set its log aside stops if no peer has a log either, as a single replica already did.
- **Test.** `voters_whose_logs_are_all_damaged_found_no_new_cluster` failed before the fix.

## A round whose shares were on no disk went on for the abort timeout

- **Found by** seed 5060326 at `5587f9c2`. A site whose upload was voided neither sent it again nor withdrew within 15 s.
- **Cause.** Replicas and aggregators had lost their disks, and one file of encrypted shares was on no node. So every poll of a holder that had restarted failed, and that site heard nothing.
  The leader would have aborted the round at the abort timeout, which is 15 s there and five minutes with rounds of ten minutes. It waited that long even though every node had answered that it lacked the file.
- **Fix.** A search among the peers now ends in "not found" only if every peer says so, and the leader then gives the file up after 3 s. If any peer is silent, the abort timeout still applies.
  We did not shorten the wait for all cases, because a leader that is slow to load the files of thousands of sites would then throw their training away.
- **Test.** The script `lost-shares` now requires the abort within 8 s. It failed in 6 of 6 seeds before the fix, and passes 40 of 40.

## The simulator's operator kept an expired certificate

- **Found by** `--any 90075` at `5587f9c2`. The clock of the only replica was 25 hours behind when the study ended. Once it was set right, the operator could fetch neither models nor the audit log.
- **Cause.** The simulator was wrong, not the system. The operator had been given a certificate that was dated by the wrong clock. Real commands renew theirs when they are refused,
  but the simulator asks each node directly at the end, and had already stopped the task that renews.
- **Fix.** It now renews there too. No check changed. No test forces this path, which needs the operator to renew in the moment before the nodes replace their own certificates. The world passed one run after the fix.

## Two old disks brought the cluster of four back

- **Found by** seed 6068168 at `7dc2ca0e`, as `Agreement`: committed entries were overwritten. Four replicas grew to five while one of the four was cut off. Two others then came back on copies of their disks from before the change, which five replicas must survive.
- **Cause.** Those two and the laggard all knew of four voters. The recovery gate took it that four voters lose at most one disk, so each was content with hearing the other two, and they elected a leader without the one replica that remembered.
  The assumption [was written down](../changing-nodes.md#the-gate-when-the-disks-voters-are-old), but nobody had seen that ordinary growth breaks it. The model checker has no changes of membership.
- **Fix.** The gate allows for two lost disks among four voters, as among five. Nothing changes for three or five. The price is that four replicas with one gone now wait if two others restart at once, as five always did.
  We also thought of holding the change open until all four have stored it. But one dead replica would then block every later change, its own removal included.
- **Test.** `two_old_disks_from_before_the_fifth_voter_do_not_help_to_forget_a_command` runs real Raft. Before the fix, the three committed.
- **What remains.** If one of three replicas misses both steps to five, and both others go back to copies from the time of three, those three are exactly the old cluster, and no gate can tell.
  No seed has done that, but a review did. [The fifth replica now waits](growth-splits-the-log.md).

## The deterministic simulation forgot to restart an agent

- **Found by** seeds 6072483 and 6007392 at `7dc2ca0e`. In the first, two sites never heard that their second study had ended.
- **Cause.** The simulation was wrong, not the system. Two agents stopped at their hospital's privacy limit in the last step of the storm. Healing then ended their wait for a restart before their machines had been halted, so they were never started again.
- **Fix.** Healing first halts such machines. No check changed. Both seeds then run as before up to the end of the storm, and pass.

## An offer that was held across an abort got no verdict

- **Found by** seed 7001195 at `ca712ec3`, as `Verdicts`. A round was aborted while a node made room for an offer, and the node answered 503 where it owed the refusal `late`. Nothing was miscounted.
- **Cause.** [An earlier fix](#an-offer-that-was-held-across-the-seal-was-told-to-wait) judged an offer again only before the answer "wait". Making room can also fail because the round is gone.
- **Fix.** The node judges the offer again in both cases. With only that change the seed runs as before up to that offer, and then logs the refusal. No script forces this moment.

## Three tests that failed just before the release

`make test` passed at `ca712ec3`, and three tests failed in the next run, at `de51fc51`. No test was changed for them.

- **A restarted agent lost its round** (`test_upgrade.py`). It wrote the record of its upload first and the upload itself afterwards, and was stopped between the two. It may then neither send the lost bytes nor mask others, so it withdrew.
  The upload is now kept first. The agent's main loop waits for that write, as it does for the record. No test aims a fault at this moment, and we did not time the change.
- **A folder was still locked after its owner had let go** (the store's tests). Another test of that program starts child processes, and each shares the lock file until it runs its own program. We inferred that cause.
  A folder is now unlocked explicitly.
- **Not mended: a site did not stop after a restore** (`a_backup_is_restored_and_sites_that_saw_more_stop_until_their_hospitals_accept_it`). The test then passed 72 of 72 runs alone, so the cause comes from reading.
  A node tells a site that the cluster is behind it only at the end of a held poll, and only by the round's number. If the restored cluster has begun a round of that number by then, the site takes its invitation for an old one and ignores it.
  It uploads nothing, and stops at the next invitation. But none comes while the other sites have stopped. Round numbers that never repeat after a restore would close this.
  That guess was wrong, and [the real cause](restore-unnoticed.md) has since been mended.

After the two mends, at `051d3c1`, seeds 8000000 to 8001199 passed. So did a short run of the independent check, with nine faults of nodes and 177 versions (`python bench/promises/run.py local DIR --seed 31 --faults 8`).

## `cold_restarts.toml` loses a round on a machine that is ten times overloaded

- **Found by** `a_coordinator_that_has_just_started_waits_for_its_sites_to_reconnect`, once, at a load of over 200 on 32 cores. At a load of about 400, the scenario lost a round in 1 of 8 runs of release 0.2.0, and in 1 of 8 of the code of 0.3.0.
- **Cause,** in the one run that we kept. Three sites were starved of processor time, and sent their keys after the committee had been chosen. That left 13 holders, of which 8 had to confirm. All six of the scenario's dropouts then fell on holders, so the round was aborted, as it must be.
- **Not changed.** The abort is right, and the test passes under the load that `make test` makes by itself.

## One node's word could convict a dealer or a holder

- **Found by** a review of which evidence the replicas verify again.
- **Cause.** The ledger took the leader's evidence of a wrong secret as it came. It did the same with one node's finding that a released share was forged. A flipped bit in either would have shut an honest site out, in an audit line that does not verify.
- **Fix.** Every replica verifies both before it convicts. Tests: `a_leader_that_miscomputes_a_secret_convicts_no_dealer` and `a_node_that_takes_a_true_share_for_a_wrong_one_convicts_no_holder`, which both failed before.
