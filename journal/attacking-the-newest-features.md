# Attacking metrics, frozen tensors and a hospital's controls

An independent review spent under half an hour on three new features: [metrics](metrics.md), [frozen and local tensors](frozen-and-local.md), and [the policy, the export and the confinement](hospital-control.md).
Two attacks got past the confinement, and were mended at once. Of four others, three were [mended later](#mended-later). Each is kept as a test.

## Mended: `make pytest/escapes`

Both worked under the namespace and under Landlock alone, with `confinement = "required"` and `network = false`. The author's 17 attempts all reach for the secrets directly. These two have something outside the confinement do it.

**The trainer had the agent's memory written to a file.** A process may change the resource limits of any other of its user, and Landlock has no rule for that. The trainer raised the agent's limit on core dumps,
set its limit on processor time to one second, and kept it busy with messages. The kernel then left a `core` of 2.3 MB in the working folder, which held the 32 bytes of the site's private key.
Our systemd unit was safe, since it has `LimitCORE=0`. The guide's plain `wardround site` was not.

| Mend | Verdict |
|---|---|
| **Every `wardround` command sets its hard limit on core dumps to 0** | Chosen. No trainer can raise a hard limit, and `report` and `doctor` hold the key too. Trainers inherit the limit, as they did in the service. It does not bind a crash collector that ignores the limit. |
| Mark the agent as not dumpable | It would cover collectors too. But it also closes the agent's `/proc` to its own user, and the helper that confines is started through `/proc`. Not built. |
| Deny the trainer `prlimit` on other processes | It needs seccomp for every trainer, and a crash from another cause would still leave the key in the working folder. Not built. |

Two first tries failed: neither a limit of zero seconds nor a limit of zero bytes of memory ended an idle agent.

**The trainer typed into the administrator's terminal.** With `TIOCSTI` it queued `cat a/identity.key`, which the shell would run, unconfined, when the agent ends. That also gets round `network = false`.
Linux allows this before 6.2, and later unless it is switched off. A confined trainer now gives up its controlling terminal, and can still print there. A new session would have done the same, but would take the trainer out of the process group that is killed with the agent.

## What the review left open

Only the attack on the blur is still in `make pytest/known_leaks`.

| Attack | Result | Why it was not mended then |
|---|---|---|
| A site that belongs to no study searches the hashes in its export | From three guessed study names and five hospitals, it got another study's name, a round's time and its counted sites in about a second. After a restore, a line that it is shown names every study and its version. | A salt for each line, and a restore's line for each study, change the log's format. |
| One known count undoes the blur | A metric's secret draw is the same for every count. A first model that raises an alarm for all 10,000 records gave it away. Of 48 later counts, 44 to 47 then came out exactly, against 0 to 6 as sent, in seven runs. | A draw that depends on the count would let a count that wobbles be averaged, which is what the blur is there to stop. The choice needed measuring, and has [since been made](metrics.md#a-draw-for-each-band-of-counts). |
| The trainer leaves a process behind | It started a session of its own, outlived the agent, and read the `memory` of the next agent's state folder. | It takes a namespace for process ids, or a control group. The service has the latter. |
| A coordinator that lies changes a frozen tensor (`crates/apps/site/tests/agent/tensors.rs`) | The agent takes the difference for damage to its own copy, fetches the whole model, trains and uploads. | It takes a digest of the fixed bytes in the charter. That is worth adding: with a frozen base, it would leave a liar only the adapter to craft. |

The attack on the blur needs one hospital's blurred figures. The test gets them by having the other sites report 0. An observer would have to solve many rounds for each, so the counts must each hold still for that long.

## Mended later

### Frozen tensors

The charter's `fixed_part` is the hash of the start of the model's file, which holds the header and the frozen and local tensors. The agent checks it in every version before it trains, and withdraws if it differs.
Each run of a series has its own, since runs may start from different weights. The check hashes the frozen bytes once more in each round, off the agent's main thread.
We could have compared each version with the copy on the site's disk and left the charter alone, but a site that joins late has no true copy to compare with.

### Withheld audit lines: `make pytest/withheld_lines`

| Where a line's salt could come from | Verdict |
|---|---|
| A random number in the log entry | The leader would draw it, and every entry would grow. Lines that a restore writes have no entry. |
| A keyed hash of the line's `seq`, under the cluster key | Our first thought, and wrong. A restore uses numbers again, so a site that was shown line 900 of the lost log would know the salt of the new line 900. |
| **A keyed hash of the whole line, under the cluster key** | Chosen. All replicas write the same bytes, nothing is stored, and a verifier needs no key. A line grows by 42 bytes. |

`cluster_restored` simply lost its list of versions, which the `saved` lines above it already give.

While mending this we found a shorter way to the same names. A site that polled for a charter which did not exist was told the name and digest of every study, to help a hospital that had approved the wrong one. It is now told only of those that admit it.
A member can still ask for a study by a name that it guesses, and tell "unknown" from "not yours". Each right guess leaves a `refused` line.

### A process that outlives the agent: `make pytest/escapes`

The agent kills its trainer's process group, and `setsid` leaves that group.

| Mend | Verdict |
|---|---|
| A control group | An ordinary user has none to write to, unless systemd delegates one. |
| A parent that adopts orphans and kills them | It races with a process that keeps forking, and before Linux 6.12 the trainer can kill it first. |
| **A namespace of process ids** | Chosen where namespaces are allowed. The kernel ends all its processes together, and the trainer can no longer name or signal any outside. It costs two idle processes. |
| **A seccomp filter that makes `setsid` and `setpgid` do nothing** | Chosen where there is only Landlock. Before Linux 6.12 a trainer can still kill the watchdog, which the threat model says. The calls report success, because Python raises an error when `start_new_session` fails. |

## The warning about few distinct values

The warning now skips tensors whose names contain `running_mean`, `running_var`, `moving_mean` or `moving_variance`. On real processes, an update of pure signs in a `running_mean` of 2,000 values drew no warning.
We would keep the narrowing. The names are signed, so a coordinator cannot use it. A trainer that quantizes does so in its weights too, and the false alarm on every ResNet would have used up the only warning.
It is wrong only if the running statistics are all that is averaged, or all that is quantized. The threat model did not mention it, and now does.

## What held

- **No wrong model was saved.** Three rounds on a model that interleaves averaged, frozen and local tensors of four number formats, one of them empty, gave the expected means. Frozen and local tensors kept their bytes, and each site's local values moved on.
- The trainer inherits no open file but its socket and the log.
- A site outside a study is refused that study's status and model. `wardround metrics --study` shows it nothing either. Its error, about a missing field, came from any withheld line, and is mended.
- By reading alone, we found no way round the policy's rules on charters, the signed layout, or the random words that cover a metric. A coordinator can delay a round that a site has joined, and so make it train after its hours.

**Not attacked:** an agent under a user other than root, kernels other than this machine's, GPU trainers, and local tensors under crafted models.
