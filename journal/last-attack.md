# The last attack on privacy before the first release

An independent review spent about 45 minutes on what had changed since the [earlier](attacking-the-encoding.md) [three](attacking-the-noise.md) [reviews](attacking-the-newest-features.md), and on combinations of features.
It found one hole, which is mended, and two claims that went too far, which are now stated as limits. It found no way to bare an update, or to get a new difference of two sums.

## Mended: a crafted header restarted the trainer

In a study without frozen tensors, the charter signed the model's length and its layout, as the agent's parser reads it. The trainer gets the file itself, and parses the header again.
The agent's parser takes `{"w":["F32",[10000],[0,40000]]}` for the signed layout, and the Python package raises an error on it. So a coordinator that lies could crash every Python trainer whenever it liked, and at no cost to the budget, since it aborts that round.

With the patient as the unit, that breaks epsilon. The restarted trainer loads its records again, which takes longer with one more patient. The coordinator times the next round so that the agent's cut-off falls between the two times. The site then sends its whole update, or zeros.
[An earlier review](attacking-the-noise.md#an-abort-made-a-punctual-trainer-late) had closed the same attack by way of an abort. We ran this one with a real agent and a real Python trainer that keeps all three rules.
The least training time was 2 s, and a sleep stood for the loading: 3 s, and 1.5 s more with the target.

| The site's update, in clips | Without the target | With it |
|---|---|---|
| After an honest model | 20 | 20 |
| After a crafted header, in every run | 20 | **0** |

Epsilon allows for a difference of 1. The attack needs a restart that outlasts about twice the least training time, less the training itself. The pause before a restart grows to 16 s with repeated crashes, which helps the attacker.

The header also holds the order in which a Flower client gets its tensors. By reading, a coordinator could have swapped two tensors of one shape, and so their signed limits.

| Mend | Verdict |
|---|---|
| Make the agent's parser as strict as Python's | Trainers in other languages have other parsers, and the order would still be free. |
| Put the header into the layout's hash | The runs of a series share that hash, and their first models may have different metadata. |
| **The charter's `fixed_part` always covers the header** | Chosen. No round changes the header, and the hash already covered it in a study with frozen tensors. |

The test is `a_model_of_the_signed_layout_with_another_header_never_reaches_the_trainer`, in `cargo test --workspace --test agent terms::`. A script that crashes on crafted *values* is still open to this attack, and the trainer's third rule now says so.

## Stated as limits

### Flushing does not stop every slow model

The documents and `approve` said that, with subnormal numbers flushed, an ordinary network takes the same time on any model. We timed 17 functions on 16 kinds of input, with the package's setting on, on a busy Xeon.

| In float32 | Slowest input | Slowdown |
|---|---|---|
| `torch.exp` | -95 | 136 times |
| `torch.sin`, `torch.sqrt` | infinity | 26 and 11 times |
| `torch.tanh`, `torch.erf` | 1e-30 and 1e-20 | 9 and 6 times |
| PyTorch's sigmoid, softmax, GELU, SiLU and ELU, and NumPy's `exp` and `tanh` | | at most 1.2 times |

NumPy's `exp` in float64 was 33 times slower. A whole gradient slows less: up to 1.8 times with one `tanh` layer, and 3 to 8 times with one `exp` layer, depending on the length of the stay.
`python examples/sepsis/private_slow_exp.py` gives such a trainer twice its usual time. In three of five runs the target displaced others worth 0.7 to 1.1 clips, on top of its own gradient, which may be one clip. In the other two, the crafted model left the trainer in time.
That is much less than subnormal numbers gave, but more than epsilon allows for. `seconds_each` closes it, and no constant suits every model, so the documents now tell every script to set it.

### With Landlock alone, a trainer can starve its watchdog

The *watchdog* is the process that kills all that the trainer started when the agent ends. Landlock has no rule about priorities. So a trainer gave the watchdog the lowest one, pinned it to one core, and kept that core busy with 12 processes.
Its helper then outlived a killed agent by 11.5 s in both runs, against 0.02 s. More processes should buy more time, in which the helper could read a later agent's new state folder.

A seccomp filter cannot tell the watchdog's id from that of one of the trainer's own threads. Namespaces, the service and containers are not affected, so we left it. `make pytest/escapes` has the first step as a test.

## What held

| Attack | How it was tried | Why it fails |
|---|---|---|
| Get a site clipped differently in two sums on one model, with forged reports, false clip marks, lost sums, strict rounds and restores in a random order | 200 searches with 1,258 opened sums, of which 397 clipped the victim. `cargo test --workspace --test encoding no_random` repeats 16. | A true mark cannot be cancelled, and without one no bound narrows. |
| Tell from the clip mark who was clipped | Read | The bits come from a key that no released share gives, and from a part of its stream that nothing else uses. An inquest proves only the low halves. |
| Stall with false clip marks | Read | A mark only takes causes of a repeat away. It does hold the bounds again after a restore, which the specification now says. |
| From the namespace, keep its first process alive, trace it, read its files, starve it, or remove a cover from a nested namespace | Run, as root and as another user | That process keeps privileges which the trainer lacks, and the covers are locked. |
| With Landlock alone, end the watchdog by its resource limits | Run | It needs no more memory or time than it has. |
| Slip an unsigned or misattributed message past signatures that are checked only once | Read | The check names the key, and an upload is welcome only under the key that dealt. The proof of possession refuses an invalid mask key. Sites check everything again. |
| Get round the retry rule or the window rule by a stage that the ledger ends by itself | Read | It never does so in a retry, and the seal checks both rules. |
| Make a site deal, upload, confirm or release twice after a power cut | Read | The speed work removed no write that comes before a message. |
| Downgrade the protocol or the format | Read | The header can only turn a caller away. It selects no behaviour yet, so this needs a new look with the second protocol. |
| `/peer/addresses`, and false addresses for the failover client | Read | Only a node in good standing may ask, and a node proves itself in the handshake. |
| Guess a withheld audit line | Read | The salt is a keyed hash of the whole line. |
| Change frozen tensors, in one study or between the runs of a series | Read | Each run has its own hash, which the root's signature covers. |
| Solve the blur's bands | Read | Every way that we found is one that the documents state. |

## Not attacked

We ran no attack on real nodes, so the new log file, the absorbing of uploads and the shared barriers had at most a reading. We did not try GPU trainers, older kernels, timing side channels, local tensors under crafted models, or stolen kits during a rolling upgrade.

## A second review, on real nodes

Two changes for speed had only been read: a node remembers the certificates that it has found genuine, and only the node that receives a site's message checks its signature.
Another independent review spent about 15 minutes attacking both, and the routes that give out addresses, on three real nodes. It found one hole, which is mended. The threat model said too little about a stolen node's kit, and now says more.

### Mended: a replaced cluster key could fill a node's memory

The table of certificates was bounded by their number, 32,768, and not by their size. A cluster key can sign a certificate of up to 64 KB, and the table keeps each about twice.
A certificate is remembered if it is genuine, whatever its holder's standing. So the attack still worked after the stolen node was revoked and the key was rotated, when the thief should be able to do nothing.

We did both, and then connected to one node with 3,000 certificates that differed in a serial number of 64,000 bytes. That took one caller 14 s.

| The node's resident memory | At first | After 3,000 certificates |
|---|---|---|
| Before the mend | 35 MB | 416 MB |
| After it | 35 MB | 37 MB |

At that rate a full table takes about 4 GB. Now a certificate of more than 1,024 bytes is checked each time and never remembered. One with the longest name is still shorter.
Refusing long certificates outright would have changed what nodes accept after the formats were frozen, and a table for each member would have been more code. The test is `a_padded_certificate_is_not_remembered`.
The thief can still empty the table with 32,768 short certificates, which costs each member one more check.

### What a node's kit can forge

The thief had a spare node's kit, which has no vote, and sent commands to the leader as a follower does. `cargo test --workspace --test alliance thief::` repeats the first five rows.

| Forgery | New with the change? | The log | The sites | `audit verify` |
|---|---|---|---|---|
| An upload | Yes. It is refused without `were_admitted`. | Accepts and seals it | Confirm nothing, so the round is aborted | Rejects the log |
| Keys, with an invalid key | Yes | Takes them | Withdraw, and say that the coordinator misbehaved | Passes |
| A deal, with an invalid key | Yes | Forms a cohort with it | The same | Passes |
| A conviction without evidence | No | Convicts the site | | Rejects the log |
| A revocation in an operator's name | No | Revokes the site | | **Passes** |
| A leader's decision of the highest possible term | No | Ignores every later decision, also once the thief is revoked | | |

No forged message was counted in a version, or led to a conviction by itself. After a forged upload the audit log gives only `too_few_confirmations` as the reason, and the accusation is in the sites' own logs.
The keys and the deal were wrong in more than their signatures, in order to see whether an unchecked key crashes a replica. It did not. The site machine's own tests cover each check alone.
A sum that was shorter than an upload did make one of a node's threads panic. That too needs a node's kit, and we left it.

We mended none of these. Nodes are trusted not to lie to each other, and the last three rows show that checking every signature on every replica again would not change that.

### What held

| Attack | Test |
|---|---|
| A remembered certificate on a new connection, after it expired, its site was revoked, or its cluster key was replaced | `--test alliance a_remembered` |
| A remembered certificate without its key, alone or at either end of a chain, from a member and from a stranger | `--lib a_certificate_that_the_server` |
| A site sends keys or an upload in another's name, or with another's signature | `--test alliance thief::` |
| `/peer/addresses` with a site's kit, a revoked site's, a revoked node's and a stranger's, also at a removed node that has restarted | `--test alliance addresses::` |
| A stranger asks a live or a removed node for the list of nodes | The same. A revoked node gets that list from any node, and a revoked site from a removed one. Both are by design, and now in the threat model. |

### Not tried

We did not try a site whose key is replaced between the check and the entry, a forged deal followed by an accomplice's complaint, forged standby copies, or a kit of an aggregator that had joined, which passes the same check as a spare's.
Nor did we try the restore after a forgery, or attack the skipping of handshakes, which came in the same commit as the table.
