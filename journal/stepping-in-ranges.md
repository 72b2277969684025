# Stepping in ranges

## The problem

In release 0.3.0 the leader gathered the whole unmasked sum, decoded it into a whole mean, and made the model, the optimizer's state and the compact step in memory. It then sent the model and the state to a peer, and relayed the model and the step to the rest.
A node needed six times the model in memory, and ten times with FedAdam. With 100M parameters on links of 100 Mbit/s, 137 s passed between the last share and the saved version.

## The design

1. The mean is cut into *strips*, about one for each row of the sum. Each replica takes a range of them. It adds, unmasks and checks their rows, 4 MiB at a time, and tells the leader only each piece's norm and peak.
2. The leader judges those figures, and sends every replica a *recipe*: how coarsely each tensor's step may be rounded.
3. Each replica fetches the *slices* of every range, which are pieces of the compact step and of the optimizer's new state. It writes each 2 MiB of the new model as soon as their last slice has come.
4. The leader saves once a majority has answered with the same hashes.

It takes two passes, because a tensor's step may use only the precision that its upload has left, and that follows from the whole tensor's norm. A piece of the step is one row's run of one tensor, so no block crosses from one range to another, and the files do not depend on who did which range.
The limit of 16 repaired rows was for each check, so three replicas could repair 48 where one could not. The leader now counts them over the whole sum.

## Options

We built the first of each. The others were rejected by arithmetic, and were not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Where do the checked rows wait for the recipe? | In memory while the budget has room, and otherwise in a file without a name, under AES-GCM and a key that is never stored | Unmasking twice doubles the partial sums between nodes. A draft in the chunk store is read 256 KiB at a time, and the rotation reads 2 KiB |
| How often is a range stepped? | Once for each replica that asks. Every replica then does one model's worth of decoding, and the majority's equal hashes show a flipped bit | Stepping once needs a buffer for the slowest reader, and a bit that flips there reaches every replica alike |
| How does the optimizer's state reach a majority? | Every replica gets all of it with the step, so it stays one file with one hash | Keeping each range on two of three replicas would halve that traffic. Backups, refills and changes of nodes would all need to know about ranges |
| Who does a sum with differential privacy? | One replica. The rotation shuffles all rows, and is undone a few blocks at a time through two scratch files | Sharing it takes two exchanges of 8 bytes a value between all replicas. A rotation within ranges would let a hostile site gather its noise in one range |
| Is the step durable? | No. It stays in memory if it has up to 192 MiB and the budget has room, and is otherwise a draft that is never finished | Two more syncs on each node and round, for a file that sites can do without |
| How does a small model travel? | Up to 4 MiB of slices go inside the order, in one round trip | Fetching them takes two |

## What went wrong

- **We thought that not rounding the mean to float32 could only help.** A test then took a running variance below zero. In the subnormal range, that rounding had hidden the sites' noise, and the allowance for it was relative to the weights alone. It now has a floor.
- **Two different flips in one row passed for a cheat.** The leader believed a bad row once two attempts had named it. The simulation happened to flip a bit of row 5 on two replicas in one round. A finding now also has the hash of the row's words, and both attempts must agree on that.
- **A new version shared chunks with the newest file of its length.** That could be an aborted round's candidate, which would then have stayed on the disk. It now shares only with its base.

## Measurements

Each is one run of `bench/large_models.sh`, on an otherwise idle machine of 32 cores whose one disk all nodes shared. The figures for release 0.3.0 are earlier ones, from another machine.

`consortium.toml` ran for three versions, without its leader's death. They took 50.9, 34.4 and 32.8 s. The largest node took 751 MB, where it had taken 3.8 GB. From the last byte to the saved version took 1.78, 1.48 and 1.45 s, where it had taken 9 to 13 s.

| Stage of version 3 | Ends after, s | Its floor, by arithmetic |
|---|--:|---|
| The last receipt | 0.24 | One proof, one commit and the way back |
| The last share is sent | 0.44 | Four round trips of 40 ms, and their commits |
| All ranges are unmasked | 0.79 | 105 MB of partial sums take 0.34 s from the seal, at 2.5 Gbit/s |
| The sum is judged | 0.92 | |
| The step is exchanged | 1.37 | 88 MB take 0.28 s |
| A majority has the files | 1.42 | |
| Saved | 1.45 | One round trip between replicas |

We made four changes for speed. Words are added up while the holders answer, files are written while the step arrives, a step stays in memory if it fits, and a draft's writers sleep instead of spinning. We did not time them one by one.
Direct writes were tried apart from the node: 400 MiB took 0.17 to 0.27 s with or without them, so we did not build them.

With FedAdam, four sites and 200M parameters, the largest node took 1,018 MB. The last byte was 5.6 and 17.6 s before the save. In the second round, 14 s of that passed between the exchange and the last sync, while another study shared the disk. We did not find the cause.

Two runs gave no result. `billion.toml` filled the machine's 78 GB of disk after 227 s, and later [ran on separate machines](billion.md). A study with differential privacy and 60M parameters had not ended when we stopped it after 85 s. With 30M parameters, on a busy machine, one saved its version, and its largest node took 917 MB.

## What is left

- Each study that is making a version at that moment takes about 150 MiB beyond the budget, for its pieces in flight.
- A replica that missed the order, and every aggregator, fetches the whole new version and not the step.
- A single replica has nobody to compare its files with, and nothing checks the undoing of a rotation.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `cache::a_busy_study_pushes_out_only_its_own_files` | `cache::it_keeps_the_newest_chunks_within_its_limit` | The cache of whole files is gone. A chunk that was pushed out costs one read |
| `large_models::optimizer_state_above_the_limit_is_refused_unless_enough_is_frozen` | `too_many_averaged_parameters_are_refused_unless_enough_is_frozen` | The state can no longer be too large. The other two tests there have the new limits |
| `proven::no_version_is_made_from_the_check_of_another_sum` | The same, through `Unmasking::judge` | The ledger no longer takes the step |
| The planted bugs `OneCopy` and `FileNotWritten` | The same bugs, in `lead::majority` and `unmask::make` | A round's version is no longer pushed to peers |

**A second reader** compared these with the diff. The last three are as strict: each limit is still tried on both sides, and the same promise must catch both planted bugs. The first drops a claim of fairness between studies, which guarded only speed.
