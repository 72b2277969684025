# The journal

A file for each key decision: the problem, the options with their numbers, why one won, and the wrong guesses.
Each tells how things stood when it was written. [The documents](../docs/README.md) describe the system as it is.
Older entries use words that we have since replaced. [One word for one thing](words.md) has the table.

## The protocol

- [Sizing the ring](ring.md)
- [Expanding masks](masks.md)
- [Key-homomorphic masks: measured, and not built](key-homomorphic-masks.md)
- [Shares and their encryption](shares.md)
- [Binding all that a site is told](binding.md)
- [Many studies on one cluster](studies.md)
- [Only holders see the whole cohort](linear-cohort.md)
- [The encoding: one word for each parameter, and no calibration round](encoding.md)
- [One promise for the saved step](one-promise.md)
- [Lowering the cap on weights, so that unequal hospitals are all counted](weight-cap.md)
- [Honest outliers](outliers.md)
- [One bound on the whole update](one-bound.md)
- [Does the format's noise harm a model that is tuned in bfloat16?](format-noise.md)
- [Blurring a tensor with few values](blurring.md)
- [Forecasting each tensor's unit and width](forecast.md), which turned pieces replaced
- [The encoding of large tensors: turned pieces and exact samples](turning.md)
- [Putting the one encoding to work](one-encoding.md)
- [Adding and masking words without unpacking them](packed-words.md)
- [Attacking the encoding](attacking-the-encoding.md)
- [Attacking the proofs, the encoding and the chunk store](attacking-the-new-crates.md)
- [Attacking the proven uploads](attacking-the-proven-uploads.md)
- [Attacking the hidden side, aggregators, shown sites and blurring](attacking-sides-and-aggregators.md)
- [Attacking the streamed round](attacking-the-streamed-round.md)
- [Attacking the rules for sending an update again](attacking-sending-again.md)
- [Attacking the privacy of proven uploads, as a lying coordinator](attacking-the-proofs-privacy.md)
- [Attacking ring rows](attacking-ring-rows.md)
- [Trying turned pieces, shared memory and mandates from outside](trying-turning-and-mandates.md)
- [Clipping a retry alike, whatever a forger reports](clip-mark.md)
- [Hospitals that differ: measuring the result, and showing it](unusual-hospitals.md)
- [Limits on one site's update](limits.md)
- [Versions that one site holds back](held-back.md)
- [Sites are counted in fixed teams](teams.md)
- [What teams cost, on real processes](price-of-teams.md)
- [Teams that a study has lost sight of](lost-teams.md)
  - [A newcomer can be put beside sites that an earlier sum has shown](bugs/newcomer-beside-exposed-sites.md)
  - [A restore from before the first round forgets the weights of a study that needs all its sites](bugs/restore-forgets-weights.md)
- [A team's uploads wait for each other at the nodes](parking.md)
- [Long uploads stay in memory, and share their sums](upload-memory.md)
- [Teams take turns, and are added up in memory](accumulators.md)
- [What an uploaded byte costs, and who owns it](upload-path.md)
- [Deciding the retry rule](retry-rule.md)
- [Opening the size histograms before the updates](votes-first.md)
- [The inquest](inquest.md)
- [Showing which hospital fails, and why](failures-by-hospital.md)
- [Proving every upload](proven-uploads.md)
- [The body of a proven upload](upload-body.md)
- [Blame for a spoiled sum](blame.md)
- [A site that spoiled one sum of a large model was not named](bugs/spoiler-passes-for-a-wrap.md)
- [An honest site that rebooted before each of two honest wraps was suspended](bugs/reboot-before-a-wrap.md)
- [Proofs in the ledger, and what the migration does with the old inquest](proofs-in-the-ledger.md)
- [Differential privacy that the sites enforce](privacy.md)
- [A crafted model that makes a trainer late](late-trainers.md)
- [Any metric, and counts that cannot be solved for](metrics.md)
- [Choosing a model, and validating it at one hospital](choosing-a-model.md)
- [Hiding small counts, and what they follow from](small-counts.md)
- [What the root signs, and what a hospital approves](charter.md)
- [A charter that can grow, beside the old ones](charter-that-grows.md)
- [A hospital controls and sees what leaves it](hospital-control.md)
- [One gate for every sum that is opened](one-gate.md)
- [Letting the cap on weights rise again](raising-the-cap.md)
- [The gate is gone](removing-the-gate.md)
- [Scaling an update that the time box cut short: built, and not kept](cut-short.md)
- [Revisions in place of waivers and permits](revisions.md)
- [Solving all opened sums, and the four leaks that this found](solving.md)

## The coordinator

- [The replicated log: storage, elections and proposals](replica.md)
- [Pre-votes that cross](crossing-pre-votes.md)
- [The recovery gate](recovery-gate.md)
- [Only an operator founds a cluster](founding.md)
- [A node's promise to keep bytes holds only until it restarts](lives.md)
- [Keeping accepted uploads](keeping-uploads.md)
- [Verifying at the node, and telling its faults from a site's](proven-intake.md)
- [Storing the batches before the seal](storing-before-the-seal.md)
- [Deadlines live in the leader's memory](deadlines.md)
- [When a round is given up](giving-up.md)
- [Outages, required sites and busy disks](missing-sites.md)
- [A training belongs to a version, and an upload to an attempt](sending-again.md)
- [How a site that has restarted gets back into a round](getting-back-in.md)
- [Taking out each of the leader's heuristics](heuristics.md)
- [What a frozen node costs](frozen-nodes.md)
- [A node that half works steps aside](sick-nodes.md)
- [A review of sick nodes, and ten planted bugs](sick-nodes-review.md)
- [Counting the rules on sick nodes](sickness-rules.md)
- [A node's own load is no sickness](own-load.md)
- [A dead node's sites move at once, so its dropouts are not awaited](hang-ups.md)
- [Shorter polls, so that silent sites hold a round for seconds](short-polls.md)
- [Keeping the cohort open](open-cohort.md)
- [When a round closes](closing-rule.md)
- [Where the time of a short round goes](late-rounds.md)
- [The audit log: whole through compaction, and checkable offline](audit-log.md)
- [The transport](transport.md)
- [Floods and bad input](floods.md)
- [What a node may spend](node-bounds.md)
- [One setting for a slow network, and fewer timers in the node](timing.md)
- [The parts of a node](node-parts.md)
- [The parts of a study, and the size of the product](study-parts.md)
- [Two numbers that looked alike](index-types.md)
- [One store of chunks](chunk-store.md)
- [Stepping in ranges](stepping-in-ranges.md)
- [A model of 1.3 billion parameters](billion.md)
- [The chunk store under real power cuts](real-power-cuts.md)
- [Uploads and batches as chunks](streamed-uploads.md)
- [Aggregators take uploads](aggregators-take-uploads.md)
- [Aggregators take whole teams](aggregators-take-whole-teams.md)
- [A small study beside a large one](beside-a-large-study.md)
- [Full disks, and deleting versions](full-disks.md)
- [A whole pretrained model as an example](vit-example.md)
- [A returning replica votes before it has copied what it missed](returning-replica.md)
- [A replica with a thin link steps aside](thin-link.md)
- [One list of reasons to keep a version](reasons-to-keep.md)
- [The step from format 8 to format 9](format-9.md)
- [The step to format 10, with a frozen 0.5.0](format-10.md)

## The site

- [The site agent](site-agent.md)
- [One lasting agent for all studies](one-agent.md)
- [Signed code, and approving with one command](signed-code.md)
- [A mandate for a study lead](mandates.md)
- [A round waits for a trainer's turn](waiting-for-a-turn.md)
- [Proving at the site, while the words are sent](proving-at-the-site.md)
- [A hospital's memory and processor time, with a large model](site-memory.md)
- [One way to fail over, and which of the agent's heuristics are needed](failover.md)
- [Cancelling a trainer that does not cooperate](trainer-process.md)
- [Every rank runs the loop, and a trainer can answer through pipes](ranks-and-pipes.md)
- [Hugging Face folders in and out, and frozen tensors of any type](models-as-people-have-them.md)
- [Balancers, proxies and firewalls](hospital-networks.md)
- [Spending the time box on training](time-box.md)
- [The true deadline](true-deadline.md)
- [Fewer bytes for thin links](compact-steps.md)
- [Frozen tensors, and tensors that stay at a site](frozen-and-local.md)
- [Named sums, and getting equal values back exactly](named-sums.md)
- [Timing the algorithms, and growing 200 trees](timing-the-algorithms.md)
- [The sepsis example's model and settings](sepsis-model.md)
- [Poison in the sepsis example](poison.md)
- [Trying a trainer in one command, in a notebook and under a debugger](trying-a-trainer.md)
- [Running Flower's and NVIDIA FLARE's clients unchanged](other-frameworks.md)
- [A wheel for older Linux](wheel.md)
- [Containers](containers.md)

## Running a study

- [Admitting, renewing and watching 400 hospitals](many-hospitals.md)
- [Credentials](credentials.md)
- [The replicas agree on the time](clocks.md)
- [Revoking a node, and rotating the cluster key](key-rotation.md)
- [Changing the nodes of a running cluster](changing-nodes.md)
- [Backups and the archive](backups.md)
- [A backup that follows the cluster](following-backups.md)
- [A release that can be upgraded](upgrades.md)
- [Migrating the folders of 0.2.0 and 0.3.0](migration.md)
- [Attacking the migration and the forced starts](attacking-the-migration.md)
- [One format in the running code](one-format.md)
- [The dashboard, and what monitoring is made from](dashboard.md)
- [The sites vote on the best version](votes-for-the-best.md)

## Speed

- [Where the time goes at full size](where-the-time-goes.md)
- [The prover against its roofline](proof-speed.md)
- [Ring rows: a lattice hash under the commitments](ring-rows.md)
- [Ring rows in the protocol, and the end of wrap repair](ring-rows-in-the-protocol.md)
- [The first version's figures](first-version.md)
- [The targets up to release 0.3.0, met and missed](targets.md)
- [Figures from before release 0.4.0](earlier-figures.md)
- [The benchmark, run by run](benchmark-runs.md)
- [The baseline for 0.4.0](baseline.md)
- [What proven uploads cost](cost-of-proofs.md)
- [What streaming and fewer commits gained](streamed-rounds-timed.md)
- [What a large round waits for](tuning-large-rounds.md)
- [The passes over a large model](passes-over-the-model.md)
- [A site's way from the save to the trainer, and back](the-sites-passes.md)
- [The nodes' way to a saved version](nodes-passes.md)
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
- [A commit takes one round trip, and still two syncs](commit-path.md)
- [A small round commits five times](few-commits.md)
- [Quick studies of 100 sites](quick-hundred.md)
- [Snapshots are spaced out by their size](snapshot-pace.md)
- [Finished studies lie on a shelf](shelf.md)
- [Tiny rounds: where the time goes](tiny-rounds.md)
- [Three changes that did not speed up a small round](small-rounds-again.md)

## Testing

- [Folders that show the architecture, and the checks that keep them](layout.md)
- [The simulator: making a fault hit its moment](simulator.md)
- [Random worlds and long studies](long-runs.md)
- [The soak test](soak.md)
- [Restarts and the slowest versions](slowest-versions.md)
- [Scenarios keep their meaning under teams and signed weights](scenarios-keep-their-meaning.md)
- [The first deterministic simulation modelled the shells, and kept the cryptography real](deterministic-simulation.md)
- [The deterministic simulation runs the real node and the real agent](simulating-the-real-node.md)
- [Closing the blind spots of the tests](blind-spots.md)
- [Model checking the recovery gate](model-checking.md)
- [The promise checker](promise-checker.md)
- [Simulating cheats against proven uploads](simulating-proven-uploads.md)
- [Losing a disk while a majority is down](lost-disks.md)
- [Testing privacy](privacy-tests.md)
- [What the attacks on privacy measured](measured-leaks.md)
- [Attacking the noise: an independent review of differential privacy](attacking-the-noise.md)
- [Attacking metrics, frozen tensors and a hospital's controls](attacking-the-newest-features.md)
- [The last attack on privacy before the first release](last-attack.md)
- [Checking that each test of an attack can fail](removing-fixes.md)
- [Where `make test` spends its time](test-time.md)
- [Folders that show the owners](owners-folders.md)
- [Following the guides](following-the-guides.md)
- [Making the documents a manual](manual.md)
- [Trials and readings by newcomers](newcomers.md)
- [The final check](final-check.md)
- [The second review](second-review.md)
- [Fault tests that were changed](changed-tests.md)
- [Fourteen independent checks of the promises, on real processes](promise-check.md)
- [Bugs](bugs/first-bugs.md)
- [What release 0.3.0 changed](release-0.3.0.md)
- [What the fixes of release 0.3.0 cost](cost-of-the-fixes.md)
- [Rerunning the cases that lost data](reruns-of-lost-data.md)
- [Tests that had been loosened, and failures that had no cause](loosened-and-unexplained.md)
- [Who used up the open files in a long partition](open-files.md)
- [Two failures of the test suite on an overloaded machine](overloaded-suite.md)
- [Seeded tests that vary what the operator does](operators-in-the-tests.md)
- [Independent tests of the fixes after release 0.4.0](testing-the-fixes.md)
- [The locked dependencies and published advisories](advisories.md)
- [Sweeps, searches and the runbook, after the fixes to release 0.4.0](sweeps-after-the-fixes.md)
- [A second sweep, and stricter checks](second-sweep-after-the-fixes.md)
- [The tests that failed, flickered or had been loosened in release 0.4.0](weak-tests-of-0.4.0.md)

## Bugs

[The bugs have an index of their own](bugs/README.md).
