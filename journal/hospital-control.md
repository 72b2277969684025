# A hospital controls and sees what leaves it

Reviews found that a hospital had no rules of its own, no readable account of what it had sent, and no access to the audit log. Its trainer could also read `identity.key` and the round's secrets,
and with differential privacy it could have rewritten the budget. [The hospital's guide](../docs/guides/hospital.md) describes the result.

## Confining the trainer

The plan was Landlock alone. But Landlock lists what is allowed, and a rule for a folder holds for everything below it. "All but the kit" therefore means a rule for each neighbour of the kit, and of each folder above it,
and none for those folders themselves. A trainer then cannot make a file in any of them. The guide puts the kit in the working folder, so `open("checkpoint.pt", "w")` would fail.

[A prying trainer](../python/tests/prying_trainer.py) makes 17 attempts on its agent's secrets during a real round. `make pytest/confinement` runs it under each method:

| Method | Attempts that succeed | Can make a file beside the kit | Needs |
|---|---|---|---|
| None | All, unless the system itself forbids tracing a parent | Yes | |
| Landlock alone | 0 | No | Linux 5.19 |
| A mount namespace with empty folders over the hidden ones | 0 | Yes | User namespaces, which Ubuntu 24.04, Docker and our systemd unit forbid |

Neither is available everywhere, so both are kept. The agent tries the namespace first, and adds Landlock to it for its rules on tracing, signals and mounts. Each is tried in a process of its own,
because a system may allow `unshare` and then refuse `mount`, and there is no way back from that.

- **A cover moves with its folder.** The agent finds its budget by path, so a trainer could rename the folder above the kit and put an unspent budget in its place. Mounting each such folder on itself would stop that,
  but `os.replace` from `/tmp` into it would then fail as a move between disks. So the mount goes on a second path to the folder, which lies below the cover. The agent also resolves symbolic links once, before the trainer starts.
- **The network is denied with seccomp**, and not with Landlock, which on most kernels has no rule for UDP. The filter refuses every socket but Unix ones, and io_uring. The price is that loopback goes too.
- **A helper command** does the work, and not a hook between `fork` and `exec`, where little is safe to call in a program with threads.
- **`wardround dev` turns confinement off where only Landlock is available**, since its kits are worthless and lie below the working folder.

## Refusing without looking like a saboteur

| Outside its hours the agent could | But |
|---|---|
| Stop polling | It would not hear of an inquest, and would be suspended or a suspect until the evening. |
| Join and withdraw | It would be invited to every round, and take a place that another site could fill. Rounds that then lack a quorum cost the others their privacy budget. |
| **Poll, and ask to count as offline** | It takes one more field in the poll. |

We chose the last by reasoning, and built neither of the others. A refused charter is treated alike: the site publishes no key, and exits only when no inquest can ask about its uploads.
The policy is judged against the charter's least quorum, and not against an invitation's, so an operator cannot probe for a hospital's limit.

## The audit log of one's own studies

All studies share one Merkle tree. A tree for each study would have changed every receipt and checkpoint. Inclusion proofs for the shown lines would not show that none is missing, and cost about twenty hashes a line.
So a node replaces each other line by its leaf hash, and the verifier checks the same checkpoints as an auditor. The leaves had no salt at first, and [got one after an attack](attacking-the-newest-features.md).

The larger cost is that a site now learns the counted set of every round, and it already has the versions. So [any hospital in a study](measured-leaks.md#several-sums) can now estimate updates as an operator can.
Checking that one was counted with a quorum of real hospitals needs exactly those lines.

The record of bytes sent is kept by a wrapper around the agent's links, so it counts repeats and broken uploads, and the agent itself is unchanged.

## The key exchange

Only X25519MLKEM768 is offered or accepted. Python's `ssl` on OpenSSL 3.0 can no longer connect, so the tests that speak plain HTTPS now use pyOpenSSL.

We had not foreseen that HAProxy's health check was a TLS client too. It marked every node as down, and `test_networks.py` hung. The check now sends an empty ClientHello and expects the alert, which a frozen node does not send.
