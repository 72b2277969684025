# The sepsis example's model and settings

The aim: AUROC of 0.80 on unseen patients with 100 sites, and within 0.015 of pooled training. A 64-unit network on
last-seen values and how often each was measured was known to reach 0.807 pooled and 0.79 federated, which leaves no
margin for the luck of a small test set.

**Features.** One set was tried, and kept: for each of 34 measures its last value, whether, how lately and how often it was
taken; six-hour and one-day trends of the vital signs; and the stay's context. They are scaled by fixed clinical figures,
so that sites need share no statistics. That makes 183 inputs to 64 hidden units.

**Settings** were chosen with a plain NumPy replay (a throwaway script around `network.gradients`), on PhysioNet 2019. Tenth 0 of
the patients (`records.tenth`) was left untouched, tenths 1 and 2 were the validation set, and the rest were dealt to 100
sites, of which 60 at random were counted in each round. One run each; batches of 128; FedProx's mu 0.01 unless shown.

| Server | Local rate | Decay | Steps | Round 20 | 40 | 60 | 80 | 100 |
|---|---|---|---|---|---|---|---|---|
| FedAvg | 0.1 | 1e-3 | 20 | 0.743 | 0.773 | 0.795 | 0.807 | 0.814 |
| FedAvgM 0.9 | 0.1 | 3e-3 | 20 | 0.818 | 0.821 | 0.825 | 0.823 | 0.824 |
| FedAvgM 0.9 | 0.1 | 1e-3 | 20 | 0.814 | 0.828 | 0.835 | 0.834 | 0.835 |
| FedAvgM 0.9 | 0.1 | 3e-4 | 20 | 0.811 | 0.828 | 0.835 | 0.835 | 0.838 |
| FedAvgM 0.9 | 0.2 | 5e-4 | 20 | 0.819 | 0.835 | 0.838 | 0.843 | 0.839 |
| FedAvgM 0.8 | 0.3 | 1e-3 | 20 | 0.824 | 0.835 | 0.836 | 0.839 | 0.838 |
| **FedAvgM 0.8** | **0.3** | **5e-4** | **20** | 0.825 | 0.835 | 0.837 | 0.840 | 0.839 |
| The same, mu 0 | 0.3 | 5e-4 | 20 | 0.825 | 0.836 | 0.838 | 0.840 | 0.839 |
| FedAvgM 0.8 | 0.2 | 5e-4 | 40 | 0.826 | 0.835 | 0.839 | 0.834 | 0.834 |
| FedAvgM 0.8 | 0.3 | 5e-4 | 50 | 0.833 | 0.830 | 0.831 | 0.829 | 0.827 |
| FedAdam 0.01 | 0.1 | 1e-3 | 20 | 0.789 | 0.822 | 0.832 | 0.833 | 0.835 |
| FedAdam 0.01 | 0.3 | 5e-4 | 20 | 0.816 | 0.834 | 0.836 | 0.838 | 0.839 |

Server momentum is what matters. More local steps help early and then hurt. FedProx makes no difference at 20 steps; it is
there for studies that train for longer. The chosen row is among the quickest to rise, and as good as any at the end.

Pooled training was tuned too, so that it is no straw man: six settings, of 1,000 steps a round, ended between 0.824 and
0.841. The best (rate 0.1 / (1 + round / 10), decay 3e-4) is the baseline in `experiment.py`.

## Through the real system

`experiment.py FOLDER OUT`: 100 sites, 80 versions, 385 sites killed, and the leader killed at version 40. The held-out tenth
was first scored here. Both runs that were made are shown; the documents use the second. The machine was very busy (load 100
to 450 on 32 cores), so the times say little.

| Run | wardround | Plain replay | Pooled | Alone | Updates counted of 6,400 invited | Aborts | Time |
|---|---|---|---|---|---|---|---|
| First, release build | 0.8453 | 0.8453 | 0.8466 | 0.7264 | 5,595 | 0 | 1,310 s |
| Second, debug build | 0.8454 | 0.8457 | 0.8466 | 0.7264 | 6,046 | 0 | 407 s |

- The first run found a stall. A site killed between its keys and its deal held the round for 20 s, as the leader gave extra
  time to every site that had sent keys: 25 of the 33 rounds from version 2 to 34 waited so. Extra time now goes only to a site
  that is online. The closing rule also changed between the runs.
- After 80 versions, single weights differ from the replay's by up to 0.013, which looked like an error in the encoding. It is
  training that amplifies rounding: the largest gap was 3e-8 after one version, 1e-7 after five and 8e-7 after ten.
- A hospital alone uses the pooled settings, untuned for so few records. Its median barely moves after version 15, so stopping
  early would not rescue it.
- Rounding was first seeded by a site's place on the ring, which is random, so no two runs could have matched bit for bit.
  It is now seeded by site and version, and a test compares a calm run's bytes with those of one whose leader dies.

**Under the defaults.** Until release 0.6.0 the experiment counted whoever delivered, with a quorum of 60 and no clip, and its runs scored 0.8453 to 0.8478. It now has teams, the default clip and a quorum of 40. The goal was to stay within 0.003 of 0.847.

| Run | wardround | Plain replay | Updates counted | Clipped | Aborts and repeats |
|---|---|---|---|---|---|
| First | 0.8449 | 0.8447 | 5,359 of 6,543 invited | 0 | 0 |
| Second | 0.8456 | Not run | 5,335 of 6,544 invited | 0 | 0 |

A killed site now takes its team out, so fewer updates count. The replay of the same sites scores the same, so neither the masks nor the clip cost anything. The wide network was not run again.

**20 million parameters.** `demo.py --size 20m --sites 8 --rounds 6 --data FOLDER`, with the leader killed: held-out AUROC
0.530 at version 0, 0.742 at 2 and 0.779 at 6, in 153 s. No agent's peak memory (`VmHWM`, read every 3 s) was above 174 MB.
The settings are those of the small model; this shows that the size works, not that it helps.
