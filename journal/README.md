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
- [Honest outliers](outliers.md)
- [One bound on the whole update](one-bound.md)
- [Attacking the encoding](attacking-the-encoding.md)
- [Clipping a retry alike, whatever a forger reports](clip-mark.md)
- [Hospitals that differ: measuring the result, and showing it](unusual-hospitals.md)
- [Limits on one site's update](limits.md)
- [Versions that one site holds back](held-back.md)
- [Deciding the retry rule](retry-rule.md)
- [Opening the size histograms before the updates](votes-first.md)
- [The inquest](inquest.md)
- [Differential privacy that the sites enforce](privacy.md)
- [A crafted model that makes a trainer late](late-trainers.md)
- [Any metric, and counts that cannot be solved for](metrics.md)
- [What the root signs, and what a hospital approves](charter.md)
- [A hospital controls and sees what leaves it](hospital-control.md)

## The coordinator

- [The replicated log: storage, elections and proposals](replica.md)
- [Pre-votes that cross](crossing-pre-votes.md)
- [The recovery gate](recovery-gate.md)
- [A node's promise to keep bytes holds only until it restarts](lives.md)
- [Keeping accepted uploads](keeping-uploads.md)
- [Storing the batches before the seal](storing-before-the-seal.md)
- [Deadlines live in the leader's memory](deadlines.md)
- [When a round is given up](giving-up.md)
- [Taking out each of the leader's heuristics](heuristics.md)
- [What a frozen node costs](frozen-nodes.md)
- [A node that half works steps aside](sick-nodes.md)
- [A review of sick nodes, and ten planted bugs](sick-nodes-review.md)
- [Keeping the cohort open](open-cohort.md)
- [When a round closes](closing-rule.md)
- [Where the time of a short round goes](late-rounds.md)
- [The audit log: whole through compaction, and checkable offline](audit-log.md)
- [The transport](transport.md)
- [Floods and bad input](floods.md)
- [What a node may spend](node-bounds.md)
- [One setting for a slow network, and fewer timers in the node](timing.md)
- [The parts of a node](node-parts.md)
- [Two numbers that looked alike](index-types.md)

## The site

- [The site agent](site-agent.md)
- [One way to fail over, and which of the agent's heuristics are needed](failover.md)
- [Cancelling a trainer that does not cooperate](trainer-process.md)
- [Balancers, proxies and firewalls](hospital-networks.md)
- [Spending the time box on training](time-box.md)
- [Fewer bytes for thin links](compact-steps.md)
- [Frozen tensors, and tensors that stay at a site](frozen-and-local.md)
- [The sepsis example's model and settings](sepsis-model.md)
- [Poison in the sepsis example](poison.md)
- [Trying a trainer in one command, in a notebook and under a debugger](trying-a-trainer.md)
- [Running Flower's and NVIDIA FLARE's clients unchanged](other-frameworks.md)
- [A wheel for older Linux](wheel.md)

## Running a study

- [Credentials](credentials.md)
- [The replicas agree on the time](clocks.md)
- [Revoking a node, and rotating the cluster key](key-rotation.md)
- [Changing the nodes of a running cluster](changing-nodes.md)
- [Backups and the archive](backups.md)
- [A release that can be upgraded](upgrades.md)
- [The dashboard, and what monitoring is made from](dashboard.md)

## Speed

- [The first version's figures](first-version.md)
- [The benchmark, run by run](benchmark-runs.md)
- [Runs on separate machines, one by one](fleet-runs.md)
- [Bottlenecks on one machine](bottlenecks.md)
- [What a round costs the nodes at real speed](real-speed-cost.md)
- [The cost of large uploads, a second attempt](large-uploads.md)
- [More nodes, more bytes a second](scale-out.md)
- [A cheaper round for small models](cheaper-rounds.md)
- [Thousands of sites: busy is not sick](thousands-of-sites.md)
- [Small rounds: an append-only log, fewer commits, and keys sent ahead](small-rounds.md)

## Testing

- [Folders that show the architecture, and the checks that keep them](layout.md)
- [The simulator: making a fault hit its moment](simulator.md)
- [Random worlds and long studies](long-runs.md)
- [The first deterministic simulation modelled the shells, and kept the cryptography real](deterministic-simulation.md)
- [The deterministic simulation runs the real node and the real agent](simulating-the-real-node.md)
- [Closing the blind spots of the tests](blind-spots.md)
- [Model checking the recovery gate](model-checking.md)
- [The promise checker](promise-checker.md)
- [Losing a disk while a majority is down](lost-disks.md)
- [Testing privacy](privacy-tests.md)
- [Attacking the noise: an independent review of differential privacy](attacking-the-noise.md)
- [Attacking metrics, frozen tensors and a hospital's controls](attacking-the-newest-features.md)
- [The last attack on privacy before the first release](last-attack.md)
- [Checking that each test of an attack can fail](removing-fixes.md)
- [Where `make test` spends its time](test-time.md)
- [Following the guides](following-the-guides.md)
- [Trials and readings by newcomers](newcomers.md)
- [The final check](final-check.md)
- [The second review](second-review.md)
- [Fault tests that were changed](changed-tests.md)
- [Three independent checks of the promises, on real processes](promise-check.md)
- [Bugs](bugs.md)
