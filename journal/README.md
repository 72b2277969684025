# The journal

There is a file for each key decision: the problem, the options with their numbers, why one won, and the wrong guesses.
Each tells how things stood when it was written, so its details may have changed even where its decision holds. [The manual](../docs/README.md) and [the specifications](../spec/README.md) describe the system as it is.
Older entries use words that we have since replaced. [One word for one thing](words.md) has the table.

- [Decisions that still hold](#decisions-that-still-hold)
- [Decisions that were replaced](#decisions-that-were-replaced), and [ideas that we did not keep](#ideas-that-we-did-not-keep)
- [Speed](#speed), [reviews](#reviews-and-attacks) and [checks](#checks)
- [The bugs](bugs/README.md), which have an index of their own

## Decisions that still hold

### Masks and shares

- [Sizing the ring](ring.md)
- [Expanding masks](masks.md)
- [Shares and their encryption](shares.md)
- [Binding all that a site is told](binding.md)
- [Only holders see the whole cohort](linear-cohort.md)
- [Two numbers that looked alike](index-types.md)

### The encoding and clipping

- [One bound on the whole update](one-bound.md)
- [Putting the one encoding to work](one-encoding.md)
- [The encoding of large tensors: turned pieces and exact samples](turning.md)
- [Plans that are fitted to the cohort, and a round that only measures](absent-giants.md)
- [Adding and masking words without unpacking them](packed-words.md)
- [Does the format's noise harm a model that is tuned in bfloat16?](format-noise.md)
- [Blurring a tensor with few values](blurring.md)
- [Limits on one site's update](limits.md)
- [Clipping a retry alike, whatever a forger reports](clip-mark.md)
- [Opening the size histograms before the updates](votes-first.md)
- [Hospitals that differ: measuring the result, and showing it](unusual-hospitals.md)

### Proofs and blame

- [Proving every upload](proven-uploads.md)
- [Ring rows: a lattice hash under the commitments](ring-rows.md)
- [Ring rows in the protocol, and the end of wrap repair](ring-rows-in-the-protocol.md)
- [The body of a proven upload](upload-body.md)
- [Blame for a spoiled sum](blame.md)
- [Proofs in the ledger, and what the migration does with the old inquest](proofs-in-the-ledger.md)
- [Proving at the site, while the words are sent](proving-at-the-site.md)
- [Verifying at the node, and telling its faults from a site's](proven-intake.md)
- [The prover against its roofline](proof-speed.md)

### What may be opened

- [Sites are counted in fixed teams](teams.md)
- [The gate is gone](removing-the-gate.md)
- [Teams that a study has lost sight of](lost-teams.md)
- [Revisions in place of waivers and permits](revisions.md)
- [Differential privacy that the sites enforce](privacy.md)
- [A crafted model that makes a trainer late](late-trainers.md)
- [Any metric, and counts that cannot be solved for](metrics.md)
- [Hiding small counts, and what they follow from](small-counts.md)
- [Named sums, and getting equal values back exactly](named-sums.md)

### Studies and their terms

- [What the root signs, and what a hospital approves](charter.md)
- [A charter that can grow, beside the old ones](charter-that-grows.md)
- [Many studies on one cluster](studies.md)
- [Signed code, and approving with one command](signed-code.md)
- [A mandate for a study lead](mandates.md)
- [Frozen tensors, and tensors that stay at a site](frozen-and-local.md)
- [Choosing a model, and validating it at one hospital](choosing-a-model.md)
- [The sites vote on the best version](votes-for-the-best.md)
- [Versions that one site holds back](held-back.md)

### Whom a round invites, and how long it waits

- [Deadlines live in the leader's memory](deadlines.md)
- [When a round closes](closing-rule.md)
- [Keeping the cohort open](open-cohort.md)
- [When a round is given up](giving-up.md)
- [Outages, required sites and busy disks](missing-sites.md)
- [A training belongs to a version, and an upload to an attempt](sending-again.md)
- [How a site that has restarted gets back into a round](getting-back-in.md)
- [Taking out each of the leader's heuristics](heuristics.md)
- [A dead node's sites move at once, so its dropouts are not awaited](hang-ups.md)
- [Shorter polls, so that silent sites hold a round for seconds](short-polls.md)
- [The true deadline](true-deadline.md)
- [Spending the time box on training](time-box.md)
- [A round waits for a trainer's turn](waiting-for-a-turn.md)

### The log, and which disk may vote

- [The replicated log: storage, elections and proposals](replica.md)
- [Pre-votes that cross](crossing-pre-votes.md)
- [The recovery gate](recovery-gate.md)
- [A returning replica votes before it has copied what it missed](returning-replica.md)
- [Only an operator founds a cluster](founding.md)
- [A node's promise to keep bytes holds only until it restarts](lives.md)
- [A commit takes one round trip, and still two syncs](commit-path.md)
- [A small round commits five times](few-commits.md)
- [Snapshots are spaced out by their size](snapshot-pace.md)
- [Finished studies lie on a shelf](shelf.md)
- [The replicas agree on the time](clocks.md)

### The way of an upload

- [Keeping accepted uploads](keeping-uploads.md)
- [Storing the batches before the seal](storing-before-the-seal.md)
- [Uploads and batches as chunks](streamed-uploads.md)
- [What an uploaded byte costs, and who owns it](upload-path.md)
- [A team's uploads wait for each other at the nodes](parking.md)
- [Long uploads stay in memory, and share their sums](upload-memory.md)
- [Teams take turns, and are added up in memory](accumulators.md)
- [Aggregators take uploads](aggregators-take-uploads.md)
- [Aggregators take whole teams](aggregators-take-whole-teams.md)
- [The transport](transport.md)
- [Floods and bad input](floods.md)
- [What a node may spend](node-bounds.md)

### Storing models

- [One store of chunks](chunk-store.md)
- [Stepping in ranges](stepping-in-ranges.md)
- [Full disks, and deleting versions](full-disks.md)
- [One list of reasons to keep a version](reasons-to-keep.md)
- [Backups and the archive](backups.md)
- [A backup that follows the cluster](following-backups.md)

### When a node steps aside

- [What a frozen node costs](frozen-nodes.md)
- [A node that half works steps aside](sick-nodes.md)
- [Counting the rules on sick nodes](sickness-rules.md)
- [A node's own load is no sickness](own-load.md)
- [A replica with a thin link steps aside](thin-link.md)
- [One setting for a slow network, and fewer timers in the node](timing.md)

### The site and its trainer

- [A hospital controls and sees what leaves it](hospital-control.md)
- [The site agent](site-agent.md)
- [One lasting agent for all studies](one-agent.md)
- [A hospital's memory and processor time, with a large model](site-memory.md)
- [One way to fail over, and which of the agent's heuristics are needed](failover.md)
- [Cancelling a trainer that does not cooperate](trainer-process.md)
- [Every rank runs the loop, and a trainer can answer through pipes](ranks-and-pipes.md)
- [Hugging Face folders in and out, and frozen tensors of any type](models-as-people-have-them.md)
- [Balancers, proxies and firewalls](hospital-networks.md)
- [Trying a trainer in one command, in a notebook and under a debugger](trying-a-trainer.md)
- [Running Flower's and NVIDIA FLARE's clients unchanged](other-frameworks.md)

### Running an alliance

- [Credentials](credentials.md)
- [Admitting, renewing and watching 400 hospitals](many-hospitals.md)
- [Revoking a node, and rotating the cluster key](key-rotation.md)
- [Changing the nodes of a running cluster](changing-nodes.md)
- [The audit log: whole through compaction, and checkable offline](audit-log.md)
- [A model card from the verified log](model-card.md)
- [The dashboard, and what monitoring is made from](dashboard.md)
- [Showing which hospital fails, and why](failures-by-hospital.md)
- [A wheel for older Linux](wheel.md)
- [Containers](containers.md)

### Old releases' data

- [The step to format 10, with a frozen 0.5.0](format-10.md)
- [The step from format 8 to format 9](format-9.md)
- [One format in the running code](one-format.md)
- [Migrating the folders of 0.2.0 and 0.3.0](migration.md)

### The examples

- [The sepsis example's model and settings](sepsis-model.md)
- [Poison in the sepsis example](poison.md)
- [A whole pretrained model as an example](vit-example.md)

### The code, the tests and the documents

- [Folders that show the architecture, and the checks that keep them](layout.md)
- [Folders that show the owners](owners-folders.md)
- [The parts of a node](node-parts.md)
- [The parts of a study, and the size of the product](study-parts.md)
- [One word for one thing](words.md)
- [Making the documents a manual](manual.md)
- [Following the guides](following-the-guides.md)
- [Where `make test` spends its time](test-time.md)
- [The simulator: making a fault hit its moment](simulator.md)
- [The deterministic simulation runs the real node and the real agent](simulating-the-real-node.md)
- [Simulating cheats against proven uploads](simulating-proven-uploads.md)
- [Scenarios keep their meaning under teams and signed weights](scenarios-keep-their-meaning.md)
- [Model checking the recovery gate](model-checking.md)
- [The promise checker](promise-checker.md)
- [Testing privacy](privacy-tests.md)
- [Closing the blind spots of the tests](blind-spots.md)
- [Losing a disk while a majority is down](lost-disks.md)
- [Seeded tests that vary what the operator does](operators-in-the-tests.md)

## Decisions that were replaced

| The earlier entry | What holds now |
|---|---|
| [The encoding: one word for each parameter, and no calibration round](encoding.md) | [One bound on the whole update](one-bound.md) |
| [One promise for the saved step](one-promise.md) | [One bound on the whole update](one-bound.md) |
| [Honest outliers](outliers.md) | [One bound on the whole update](one-bound.md) |
| [Forecasting each tensor's unit and width](forecast.md) | [The encoding of large tensors: turned pieces and exact samples](turning.md) |
| [Fewer bytes for thin links](compact-steps.md) | [Putting the one encoding to work](one-encoding.md) |
| [The inquest](inquest.md) | [Proving every upload](proven-uploads.md); [Blame for a spoiled sum](blame.md) |
| [Deciding the retry rule](retry-rule.md) | [Sites are counted in fixed teams](teams.md); [The gate is gone](removing-the-gate.md) |
| [One gate for every sum that is opened](one-gate.md) | [Sites are counted in fixed teams](teams.md); [The gate is gone](removing-the-gate.md) |
| [Lowering the cap on weights, so that unequal hospitals are all counted](weight-cap.md) | [Revisions in place of waivers and permits](revisions.md); [The gate is gone](removing-the-gate.md) |
| [Letting the cap on weights rise again](raising-the-cap.md) | [Revisions in place of waivers and permits](revisions.md); [The gate is gone](removing-the-gate.md) |
| [A release that can be upgraded](upgrades.md) | [One format in the running code](one-format.md) |
| [The first deterministic simulation modelled the shells, and kept the cryptography real](deterministic-simulation.md) | [The deterministic simulation runs the real node and the real agent](simulating-the-real-node.md) |

## Ideas that we did not keep

- [Key-homomorphic masks: measured, and not built](key-homomorphic-masks.md)
- [Scaling an update that the time box cut short: built, and not kept](cut-short.md)
- [Three changes that did not speed up a small round](small-rounds-again.md)

## Speed

These entries have the measurements of their day, and the tuning that followed. [The page on performance](../docs/performance.md) has the current figures.

- [Where the time goes at full size](where-the-time-goes.md)
- [The first version's figures](first-version.md)
- [The targets up to release 0.3.0, met and missed](targets.md)
- [Figures of release 0.4.0 and before](earlier-figures.md)
- [The benchmark, run by run](benchmark-runs.md)
- [The baseline for 0.4.0](baseline.md)
- [What proven uploads cost](cost-of-proofs.md)
- [What streaming and fewer commits gained](streamed-rounds-timed.md)
- [What a large round waits for](tuning-large-rounds.md)
- [The passes over a large model](passes-over-the-model.md)
- [A site's way from the save to the trainer, and back](the-sites-passes.md)
- [The nodes' way to a saved version](nodes-passes.md)
- [The last waits of a large round on one machine](large-rounds.md)
- [Release 0.6.0, timed, and its targets](release-0.6.0-timed.md)
- [Release 0.4.0, timed](release-0.4.0-timed.md)
- [Hundreds of sites on one machine, with streaming](many-sites-timed.md)
- [Runs on separate machines, one by one](fleet-runs.md)
- [Bottlenecks on one machine](bottlenecks.md)
- [What a round costs the nodes at real speed](real-speed-cost.md)
- [The cost of large uploads, a second attempt](large-uploads.md)
- [More nodes, more bytes a second](scale-out.md)
- [A cheaper round for small models](cheaper-rounds.md)
- [Thousands of sites: busy is not sick](thousands-of-sites.md)
- [Small rounds: an append-only log, fewer commits, and keys sent ahead](small-rounds.md)
- [Quick studies of 100 sites](quick-hundred.md)
- [Tiny rounds: where the time goes](tiny-rounds.md)
- [What teams cost, on real processes](price-of-teams.md)
- [Where the time of a short round goes](late-rounds.md)
- [A model of 1.3 billion parameters](billion.md)
- [A small study beside a large one](beside-a-large-study.md)
- [Timing the algorithms, and growing 200 trees](timing-the-algorithms.md)
- [What the fixes of release 0.3.0 cost](cost-of-the-fixes.md)
- [Restarts and the slowest versions](slowest-versions.md)

## Reviews and attacks

- [Attacking the encoding](attacking-the-encoding.md)
- [Attacking the proofs, the encoding and the chunk store](attacking-the-new-crates.md)
- [Attacking the proven uploads](attacking-the-proven-uploads.md)
- [Attacking the hidden side, aggregators, shown sites and blurring](attacking-sides-and-aggregators.md)
- [Attacking the streamed round](attacking-the-streamed-round.md)
- [Attacking the rules for sending an update again](attacking-sending-again.md)
- [Attacking the privacy of proven uploads, as a lying coordinator](attacking-the-proofs-privacy.md)
- [Attacking ring rows](attacking-ring-rows.md)
- [Trying turned pieces, shared memory and mandates from outside](trying-turning-and-mandates.md)
- [Solving all opened sums, and the four leaks that this found](solving.md)
- [A review of sick nodes, and ten planted bugs](sick-nodes-review.md)
- [Attacking the migration and the forced starts](attacking-the-migration.md)
- [What the attacks on privacy measured](measured-leaks.md)
- [Attacking the noise: an independent review of differential privacy](attacking-the-noise.md)
- [Attacking metrics, frozen tensors and a hospital's controls](attacking-the-newest-features.md)
- [The last attack on privacy before the first release](last-attack.md)
- [Trials and readings by newcomers](newcomers.md)
- [The second review](second-review.md)

## Checks

- [The chunk store under real power cuts](real-power-cuts.md)
- [Random worlds and long studies](long-runs.md)
- [The soak test](soak.md)
- [The last sweeps of release 0.6.0](last-sweeps-of-0.6.0.md)
- [Checking that each test of an attack can fail](removing-fixes.md)
- [The final check](final-check.md)
- [Fault tests that were changed](changed-tests.md)
- [Fifteen independent checks of the promises, on real processes](promise-check.md)
- [What release 0.3.0 changed](release-0.3.0.md)
- [Making release 0.6.0](release-0.6.0.md)
- [Rerunning the cases that lost data](reruns-of-lost-data.md)
- [Tests that had been loosened, and failures that had no cause](loosened-and-unexplained.md)
- [Who used up the open files in a long partition](open-files.md)
- [Two failures of the test suite on an overloaded machine](overloaded-suite.md)
- [Independent tests of the fixes after release 0.4.0](testing-the-fixes.md)
- [The locked dependencies and published advisories](advisories.md)
- [Sweeps, searches and the runbook, after the fixes to release 0.4.0](sweeps-after-the-fixes.md)
- [A second sweep, and stricter checks](second-sweep-after-the-fixes.md)
- [The tests that failed, flickered or had been loosened in release 0.4.0](weak-tests-of-0.4.0.md)
- [The scripts that showed the known bugs of 0.5.0, run again](known-bugs-rerun.md)
- [The known issues, judged again for release 0.6.0](known-issues-of-0.6.0.md)
