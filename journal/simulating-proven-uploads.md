# Simulating cheats against proven uploads

With proofs, an upload is masked words and a signed trailer. The simulator had to forge both without putting any misbehaviour into the agent, and its checker had to hold runs to stricter promises.

## Forging an upload

The old simulator added the difference of two encodings to the agent's masked words. That cannot make a new proof, which needs the masks' seeds.
It now reads the agent's stored secrets, takes the masks off, changes what it likes, and masks and signs again (`site/forge.rs`).

| Question | Options | Choice |
|---|---|---|
| What does a boosted site prove? | Commit to the boost by combining two honest proofs' commitments, or ask the real prover and send a false proof if it refuses | The second. The first costs two proofs, and ends in a false proof all the same. Asking the prover is what tests the round's limits: if they were too loose, the boost would be proven, saved and reported |
| What is 1.1 times a bound? | 1.1 times the root of the statement's limit, or of the real bound | The real bound, plus one unit in each value for rounding. A boost that is measured against the statement would follow a wrong limit |
| How does a spike get its proof? | The honest prover | That was a wrong guess. It refuses any value beyond `max_abs_update`, which is not proven. So `Prover::prepare_for_any_values` exists |
| Where does a bit flip? | A stored file, a fail point, or a seam in the node | A seam, `Config.on_sum`. A flip in a file tests only its hash, and a release build has no fail points |

The words that the record keeps for `masks.applied` are now scaled to 32 bits. Read as plain `u32`, unmasked words of 23 or 64 bits would look random.

## What "within two lost rounds" counts

An inquest examines one row, so two cheats in different rows take three rounds. A round that exposes one cheat is therefore not held against the other.
The count begins again with each version, because a cheat that stops after one round looks like a wrap and is never named.

## What the runs found

`unusual_sites.toml` lost two rounds, where it had lost none. One hospital of twelve moves a head of 10,000 values 4,000 times as far as the others do. The first round was too coarse for the head without that hospital, and the next wrapped with it.
More headroom would not do, since the cheap headroom is 176. The smallest tensors now have 64 bits, up to 50,000 values together, which costs an upload at most about 260 kB. A larger head of this kind can still cost a repeat whenever its hospital has been away for eight versions.

These are from a release build, on a machine so busy that the times say nothing.

| Run | Result |
|---|---|
| `consortium.toml`, versions 3 to 5 | 23.05 bits up with the proof, and 9.7 to 9.8 down. The largest error was 8.0e-4 |
| The same at `precision = 0.1` | 16.27 up, and 4.3 down. The largest error was 0.074 |
| Its tensors cut to 2M values, with seven schedules of tenfold rises and falls, at both precisions | No round was repeated |
| `smoke`, `failover` and `unusual_sites` | No round was lost |
| `hostile` | Three rounds were lost, and four sites convicted |
| `small_consortium` | One round wrapped at its hundredfold rise, and two lacked a quorum, as they did before |
| `--any` 80000 to 80023 | No violation. One world drew a delay that could not be injected |
| 67 random worlds with cheats, flipped bits, kills and reboots, most with narrow words | No wrong step and no unjust conviction. One stalled, as is documented, because a value event took a tensor to its limit |

A small model pays most: 50,000 parameters take 95 bits each, of which 31 are the proof.

## Changed tests

| Old test | Replacement | Why |
|---|---|---|
| `the_simulator_does_not_pass_a_version_with_a_boosted_update`, which expected the boost to be saved and reported | `a_light_sites_boost_is_never_saved_with_or_without_honest_commitments`, and the checker's `a_version_with_a_boost_is_caught_…` | The boost is now refused. The world is the same but for a quorum of 12, since one of 16 cannot do without the convicted site |
| `a_boost_that_a_spot_check_finds_marks_its_version_…` | The same two | Spot checks and spoiled versions have gone. So have the verdict's excuse for a marked version, and the operator's resuming of it |
| The verdict's check that a convicted site had been given hidden garbage at some time | `blame.only_the_guilty` | It is stricter: the site must have cheated in that very round, and a spike is no cheat |
| `the_true_mean_takes_only_the_clipping_…` made its step with the old encoding | It clips by hand, with the same five assertions | The verdict no longer uses an encoding. It also no longer allows an outlier's tensors to be cut |
| Doctored `convicted` lines had no `round` | They have one | The checker reads it |
