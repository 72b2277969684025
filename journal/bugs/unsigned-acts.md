# A node could act in an operator's name or withdraw a site, and the audit log still verified

**How it showed.** Findings S1 and K15 of an independent review. A test revoked a site with a stolen node's kit. The line named an operator who had done nothing, and `audit verify` passed.

**The cause.** Operators and withdrawing sites proved themselves only in the handshake with one node. The log and the audit lines held that node's word.

**The fix.** From format 7 on, an operator signs an *order* for each act, and a site signs its withdrawal. The entry carries the signature, and [every replica checks it](../../crates/core/ledger/src/ledger/signatures.rs).
The first audit line of the act has it too, and [the verifier](../../crates/io/audit/src/verify/authors.rs) requires each line that names an operator to say what that operator signed.

An order cannot be used again. It has a random id, and the ledger keeps the ids of all operations. It also names the log's *origin*, which is the root hash at the moment when the cluster was founded, restored or raised to format 7.
So it is void in another cluster, and after a restore, which forgets the later ids. We chose that over an expiry time, which would make every command depend on the clock of the operator's machine.

A node can still hold an order back and propose it later, once, if the operator gave up before any other node took it.
An order to archive names the study and the last version, but not the archive's location, which is the nodes' own setting.

**The tests.** `cargo test --workspace --test ledger proofs::`, `cargo test --workspace --test verify ledger::`, and `not_even_a_replica_can_act_as_an_operator_or_withdraw_a_site` in the `alliance` tests.

**The cost.** It changes the protocol and the format. Each act takes one more request, to fetch the origin, and two signature checks on each node. A withdrawal takes one check. The ledger grows by about ten bytes for each operation, and an act's first audit line by about 600.
A cluster in format 6 has none of this protection until `wardround cluster finish-upgrade`.

**The independent attack.** It read the ledger's and the verifier's rules for a replay under another id, after a restore and across a raise of the format, and found none. On real nodes, the log still verified after a restore, and after additions that revocations had cancelled.
