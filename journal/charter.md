# What the root signs, and what a hospital approves

## The problem

An independent review of commit `875819e` showed three things.

- **An operator's kit was enough to isolate a site.** It set a tiny server learning rate and a large batch, saved a version, revoked the victim and saved another. The difference had a cosine of 0.97 with the victim's update.
- **A coordinator could give every site the same harmful settings**, such as one step on one record, or a time box of 1 ms. Binding the invitation into the masks does not help, because the masks still cancel.
- **A site took any charter that the root had ever signed.** With a pilot's charter (a quorum of 3) and two colluders, the review read a new site's exact update. A hospital was also never told a study's name or settings.

We wrote these as tests first, and saw each fail: all 40 sites joined under each of the three lies in `site-machine/tests/hostile/terms.rs`, `study amend` took the tiny learning rate (`wardround/tests/alliance/terms.rs`),
and a slow download left the trainer 15 s of a 60 s time box where the test asks for 40 (`site/tests/agent/terms.rs`).

## Which settings the root signs

For each setting we asked whether it gives an operator a way to isolate a site that it would not have otherwise. The operator can always revoke sites, so it can already choose who is counted, down to the quorum.

| Setting | Now | Why |
|---|---|---|
| `[settings]` | signed, with ranges | They decide what an update reveals. |
| `[optimizer]` | signed, with ranges | A tiny learning rate holds the model still, so that sites repeat their updates. |
| `expected_training_s` | at least the signed `least_training_s`, and once the study has begun, only within a signed range | A short time box silences the trainers that obey it. We first signed only the floor, and a change above it still isolated the slowest site: see below. |
| `rounds` | at most the signed `max_rounds` | Every further sum is one more equation about each site. A charter also starts only one study, or the limit would mean nothing. |
| `clip_outliers` | signed | Two sums that differ in how one site was clipped reveal that site. |
| `quorum` | at least the signed one, as before | |
| `invite`, `inclusion` | free | They affect who is counted, which revocation does more exactly. |
| `compact_steps` | free | It rounds a step by about 1e-4, which hides nothing. |
| `graph` | free | Sites accept only the ring that the charter implies, or the complete graph. |
| `spot_check_rate` | free | The operator can ask for a spot check in any round anyway. |
| `[target]` | free | It can only end a study sooner. |

Sites check the trainers' settings, the time box and the quorum in each invitation, and train on at most `max_rounds` versions for as long as they keep their state folder. They cannot check the optimizer or the clipping,
because they cannot check that a version is the mean at all. The ledger and `audit verify` enforce those, which stops an operator but not a coordinator that lies.

**What an operator can still learn.** We replayed the review's attack in NumPy, with the sepsis example's trainer and settings and 12 synthetic hospitals: one version with every site, and the next without the victim.
The table gives the cosine of the estimate with the victim's update, as the median and the largest over the 12 victims. The script was not kept.

| At version | A model held still, and a batch of 4,096 | The signed settings | One sum alone |
|---|---|---|---|
| 3 | 0.93, 1.00 | 0.57, 0.77 | 0.54, 0.80 |
| 10 | 0.87, 0.98 | 0.31, 0.66 | 0.21, 0.56 |
| 30 | 0.81, 0.98 | 0.26, 0.75 | 0.17, 0.72 |

We concluded that with these settings, revoking a site shows little more than one sum does. **That was wrong, because the replay left out `study restore`.** A second independent review used it on real processes.
A restore and then a shorter time box gave the slowest site's update with a cosine of 0.999999. Repeated restores, with the victim and the two lightest sites revoked to satisfy the retry rule, gave 0.92 on the sepsis example.

| Remedy | Verdict |
|---|---|
| Have the retry rule compare time boxes and weights as well as sets | It would close two levers, and leave the next one open. |
| Remove `study restore` | A study needs a way back from a poisoned version. |
| **The root signs each restore**, for one study, one source version and one newest version | Chosen. An operator alone can no longer get two steps from one model. |

We then ran both attacks without a restore, on consecutive versions, once each. With the review's logistic trainer, whose model barely moves in a step, they still gave 0.9997 (time box) and 0.9999 (revoking the victim alone), against 0.82 from one sum.
On the sepsis example, revoking gave 0.43, and 0.47 from seven steps on each side, against 0.24. The script was the review's with the restore taken out, and was not kept.
So the signature takes away the operator's way to hold a model still, but a recipe that moves the model slowly is open to the attack anyway. Only noise at the sites would bound that. The [threat model](measured-leaks.md#an-operator) says so.

Only numbers can be amendable. A list of allowed strings would be easy to add, but no study has needed one. The check compares the text of the settings, not parsed values, because JSON parsers disagree about repeated keys.

## The least training time

The agent used to keep a quarter of the time box for training, but the coordinator chose the box. The floor is now the charter's, and is counted from the moment at which the trainer takes the task. So neither a delayed download nor a trainer kept busy by an aborted round shortens it.

The default is a quarter of `expected_training_s`. That is the old floor, so with the default every trainer gets at least what it got before and nothing changes on a slow link.
This is an argument from the code. We did not time `time_boxed.toml` with other values. There, rural sites have [well under a second to spare](earlier-figures.md#slow-hospitals) in a box of 3 s, so we expect a larger floor to make them late.
`long_tail.toml` is not affected, because its trainers never stop early. `wardround sim --set least_training_s=N` tries another value.

A coordinator that delays the downloads of all sites but one can still make that site train up to four times as long as the others. A study with good links should sign a larger value.

## Approval

| Option | Why not |
|---|---|
| A least quorum in each site's membership | The root would still decide alone, and it covers one term of many. |
| `wardround site --charter FILE` | It pins as well, but leaves no separate act of consent, and no moment at which someone reads the terms. |
| Accept any approved charter | A hospital that once approved a pilot could be taken back to it. |
| **One file in the kit for each approved study, and one study for each agent** | Chosen. |

That made the rule "never an older charter" unnecessary, so we removed it. It had never stopped a newer, weaker charter.

An agent that is invited under another charter exits with an explanation. It could have stayed and sat the rounds out, but it would then count as online, take an invitation in every round, and fail quietly for weeks.
A lying coordinator can thus stop an agent, as it already could by saying that the site was revoked.
