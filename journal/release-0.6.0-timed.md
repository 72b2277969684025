# Release 0.6.0, timed

*New* is the release's product code, `ec287600`, and *old* is release 0.5.0, `0ce5907`. Each was played by its own simulator, with `wardround sim FILE --report report.json`. They took turns three times, with no warm-up, on 32 virtual AMD EPYC cores without AVX-512 IFMA.
Every run exited with 0, saved all its versions, and had empty `violations` and `not_run`. Every step was checked. Each cell has its runs in order, and the median decides a target.

The host had other tenants. Our cores waited for it 210, 4 and 10 s in the old turns, and 134, 30 and 14 s in the new ones, so the first pair is the noisiest.

## What was cut, and what ran side by side

- The new build played all 30 versions of `every_gradient`, with its two faults. The old one played 11, without them.
- `consortium` had three versions and no fault. So had `short_rounds` and `satellites` in the new build, and they had two in the old. The goals also name version 5, which was not played.
- **`short_rounds` and `satellites` ran side by side,** 12 s apart in the new build and 16 s in the old. Only the new `satellites` had `--teams`.
- The bits at 0.001 are from four versions of `every_gradient` at that `precision`. In the new build they ran beside version 1 of `short_rounds`.
- The load of 100 sites is `flat_out` with a quorum of 90 and one normal tensor of 1M parameters. A tenth of the sites vanish after sharing their keys, and there are no teams.
- Flower 1.42 played `bench/flower_secagg.py --sites 100 --drop 0.1 --workers 12` beside the old `short_rounds` and `satellites`. It mostly uses one core.
- `many_large_uploads --teams` ran only in the new build, since the old one has no teams. All else ran alone.

## The runs

| Figure | Old | New |
|---|---|---|
| **`every_gradient`**: beyond training in the median version, s | | 1.051, 1.037, 0.972 |
| The same in the first 11 versions | 2.31, 1.83, 1.97 | 1.03, 1.00, 0.96 |
| Beyond training in version 1, s | 3.67, 2.84, 3.06 | 1.88, 2.08, 1.83 |
| In the version with the leader's death | | 2.03, 2.17, 2.17 |
| In that with a site's restart, which aborts an attempt | | 2.28, 2.39, 2.33 |
| Trainings repeated | | 0 |
| Bits up at 0.02, in version 1 and in the median | 32.3 and 18.0 | 12.5 and 13.5 |
| **At 0.001**: bits up in versions 1, 2 and 3 | 32.3, 25.0 and 23.0 | 16.5, 17.5 and 17.5 |
| **`short_rounds`**: beyond training in version 1, s | 12.7, 11.9, 15.5 | 9.25, 9.25, 9.39 |
| In version 2 | 6.41, 5.55, 7.15 | 4.31, 3.45, 3.98 |
| In version 3 | | 4.22, 4.18, 4.28 |
| From the close to the save in version 2, s | 1.36, 1.25, 2.61 | 1.62, 0.88, 1.18 |
| Bits up at 0.1, in versions 1 and 2 | 32.2 and 17.9 | 10.2 and 11.2 |
| **`satellites`**: beyond training in version 1, s | 13.6, 13.3, 13.4 | 8.26, 10.07, 8.19 |
| In version 2 | 8.01, 7.97, 7.91 | 6.12, 6.07, 6.08 |
| In version 3 | | 5.58, 5.53, 5.58 |
| Bits up in versions 1, 2 and 3 | 33.1 and 20.9 | 12.7, 15.7 and 13.7 |
| Records counted | All | All |
| **`consortium`**: version 1, s | 52.2, 48.8, 48.4 | 40.6, 40.2, 40.4 |
| Version 2 | 33.6, 32.8, 32.6 | 27.4, 27.3, 27.4 |
| Version 3 | 33.8, 31.3, 32.1 | 27.4, 27.4, 27.5 |
| A site's CPU time for each invitation, as reported, s | 34.5, 29.5, 30.4 | 6.03, 5.91, 5.76 |
| The same for each version | 34.5, 29.5, 30.4 | 8.04, 7.88, 7.68 |
| Of that, proofs | 27.0, 23.5, 24.3 | 2.87, 2.85, 2.79 |
| Bits up and down in version 3 | 23.1 and 9.7 | 17.1 and 10.5 |
| The nodes' writes, GB | 31.5, 32.3, 31.3 | 21.8, 21.9, 21.6 |
| A node's peak memory, MB | 770, 752, 740 | 776, 788, 794 |
| A simulated site's peak memory, MB | 1,090, 1,091, 1,091 | 1,103, 1,108, 1,107 |
| **`many_large_uploads --teams`**: written for 5,826 MB uploaded, MB | | 2,771, 2,773, 2,773 |
| Version 2, s | | 5.88, 5.42, 5.81 |
| **100 sites and 1M parameters**: version 1, s | 3.18, 2.51, 2.80 | 3.72, 3.22, 2.90 |
| Version 2 | 2.45, 1.93, 2.23 | 2.66, 2.32, 2.09 |
| Version 3 | 2.33, 1.95, 1.99 | 2.33, 2.15, 1.92 |

The bits were the same in all three runs. With ten sites they are those that [the encoding](turning.md#bits-and-time-in-the-end) had before plans were fitted to the cohort.
Flower's round took 52.4, 46.2 and 46.9 s, of which the server's unmasking took 42.4, 37.1 and 37.6. With a machine for each site it would take 43.7, 38.3 and 38.7 s. Its average was right each time.

**The report's `cpu_s_per_round` flatters a short run.** It divides by invitations, and version 1 has two, because it begins with an attempt for samples. We therefore multiplied it by 4/3. `bench/targets.py` does not, and would call the goal met.
The figure includes the first download and the simulator's making of the update, so a long study pays less for a version. We did not measure how much less. [An earlier single run](slowest-versions.md#short-rounds-beside-release-050) gave 6.5 s, and we did not find out why that is lower.

**The load of 100 sites gained nothing.** Its model is too small for ring rows, and its first version is about 15% slower.

**The manual's floors** use the formulas in the scenarios' comments with the bits that were sent, which are more than those comments assume. Up and down, they are 0.27 and 0.06 s for `every_gradient`, whose bits down are still the assumed ones, 2.2 and 0.6 s for `short_rounds`, 4.0 and 0.4 s for `satellites`, and 9.3 and 5.7 s for `consortium`.
Its 3.7 to 7.0 GB for FLARE's server are from [the comparison before the last changes](where-the-time-goes.md#before-the-last-changes).

## The targets

These are all the numeric targets that we set for this release. A row without a link is from the runs above. **The others are from earlier commits of this release,** and from one run unless they give several figures or a range.

### Teams

| Target | Newest figure | Verdict |
|---|---|---|
| No hospital works out an update to a cosine of 0.9, in five scenes | [0.34 to 0.73](price-of-teams.md#what-a-hospital-can-work-out) | Met |
| No leak in 10,000 seeded histories, and leaks with teams of one | [None in 20,000](solving.md#the-third-run); 8 of 12 with teams of one, in the run before | Met |
| `scaled_rush` needs no operator, and teams take at most 5% longer | [2.8% in all](slowest-versions.md#scaled_rush-under-teams-at-full-size), and 5.9% in the version with the leader's death. Two versions counted 47% and 56% of the records | Met |
| A site that the time box cuts short stays below 0.9 | [0.992](cut-short.md); the cure was not kept | **Missed** |
| About 3,400 lines leave with the gate | About 4,000 | Met |

### Restarts

| Target | Newest figure | Verdict |
|---|---|---|
| A site's restart repeats only its own training | None in `every_gradient`; [only its own](slowest-versions.md#counting-what-is-thrown-away) in `restart`, and in `short_rounds` at a twentieth of its size | Met |
| The leader's death adds under 3 s, and repeats no training | 1.0 to 1.2 s in `every_gradient`; [2.2 s](slowest-versions.md#counting-what-is-thrown-away) in that small `short_rounds` | Met there, and not shown for large uploads |
| Consortia of 3 and 5 lose no healthy site's training | None lost when sending again was new; we know of no later run | Met |
| Five replicas at 2 Mbit/s keep half their control's pace | [46 to 55 s a round, beside 40 to 56](bugs/thin-links-stop-the-log.md) | Met |
| `satellites --teams` counts 99% of the records | All, in the three versions above and [in all six](slowest-versions.md#counting-what-is-thrown-away). One version on an overloaded machine counted 78% | Met |

### A round's time

| Target | Newest figure | Verdict |
|---|---|---|
| 4 sites and 100M: 0.25 of FLARE's time | [0.18 to 0.20](where-the-time-goes.md#on-one-machine), not in turn with 0.5.0 | Met |
| 9 sites and a tiny model: 0.10 of it | [0.16 to 0.17](where-the-time-goes.md#before-the-last-changes) | **Missed** |
| `flat_out`: 1.5 times the first version | [2.2 times in three runs](where-the-time-goes.md#on-one-machine), and 26.4 s or 2.5 times in the newest | **Missed** |
| `every_gradient`: 1 s beyond training | 1.05, 1.04, 0.97 | **Missed**, by 4% |
| `short_rounds`: 3.6 s beyond training | 3.5 to 4.3, with a median of 4.2 | **Missed** |
| `satellites`: 4.6 s beyond training | 5.5 to 6.1 | **Missed** |
| 18 and 12 bits up in the scenarios, in round 1 too | 17.5 and 11.2; 16.5 and 10.2 in round 1 | Met |
| 19.5 and 12.5 bits up on real updates | [18.8 and 12.2 for DistilGPT2, but 20.0 and 12.7 for T5](turning.md#bits-and-time-in-the-end) | **Missed** for T5 |
| `consortium`: 6 s of a site's CPU time | 7.7 to 8.0 s for each version | **Missed** |
| `consortium`: a version in 27 s | 27.3 to 27.5 | **Missed**, by 1.5% |
| An agent stays within its documented memory | [The bound](../docs/guides/hospital.md) had to rise from 6 to 12 bytes a parameter under FedAdam and FedYogi. Otherwise it is unchanged | **Missed** for those two |
| At 1 GB, the first round and `study start` are within twice their floors of 9 and 1 s | [19.5 and 2.1 s](where-the-time-goes.md#on-one-machine) | **Missed** |

### Many uploads and many studies

| Target | Newest figure | Verdict |
|---|---|---|
| `platform`: a tiny round adds 0.30 s in the median | [0.42 s, and 0.46 with the faults](tiny-rounds.md#measured-again-for-release-060) | **Missed** |
| It adds 1 s in the slowest 1%, outside the faults | [0.86 s](tiny-rounds.md#measured-again-for-release-060); like variants took up to 1.16 | Met, within the noise |
| Each first version comes within its training and 10 s | [23.7 s for the study of 6M, against 16](tiny-rounds.md#measured-again-for-release-060). The smaller ones met theirs | **Missed** |
| A hospital's restart costs no other a training | [None](tiny-rounds.md#measured-again-for-release-060) | Met |
| `many_large_uploads`: 0.5 bytes written for each uploaded, apart from the models | 0.20, or 0.48 with the models' 1,584 MB | Met |
| `sites300_100m`: a steady version in 80 s | [81.4 to 87.8 s](where-the-time-goes.md#100m-parameters-with-plans-fitted-to-the-cohort) | **Missed** |
| Under 8 GB of memory and of scratch space on a node | [5.2 and 5.6 GB](where-the-time-goes.md#100m-parameters-with-plans-fitted-to-the-cohort). A node that we starved on purpose took 8.1 GB of disk | Met |
| No healthy node steps aside | None in those two runs, but [one for 9 s in a third](where-the-time-goes.md#a-starved-node). Its fix was not run on separate machines | **Not shown** |

### Starting a study

| Target | Newest figure | Verdict |
|---|---|---|
| One command from the lead, at most one at each of six hospitals, and no restart | [One and one](signed-code.md) | Met |
| The first version comes within its training and 10 s of the last approval | [1.6 s](signed-code.md) for a small trainer. [The tutorial](mandates.md#measured) took 10.5 s with its training, and 15.8 s on four cores | Met, but not shown on four cores |
