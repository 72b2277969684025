# One request could stop every replica, again at each restart

**How it showed.** An independent review sent `MoveNode` and `ChangeNodes` with an address of 3 MiB of control characters (findings S2 and C3). All three replicas
exited with "audit line 31 is too long or holds a newline", and did so again at each start. Only a backup helped. By reading, a site with more than 3,575 neighbours
could do the same with a padded answer to an inquest, since its conviction holds that answer in hexadecimal (S5).

**The cause.** A request was limited by its own encoding, and its audit line is JSON, which can be six times as long. The store refused the line only after the entry was
committed, and a committed entry cannot be skipped.

**The fix.** `Command::check_limits` is asked in `Log::propose`, through which every command passes, and by the leader for what an aggregator proposes. It rejects:

- any command whose JSON, with its signed order, would not fit in an audit line. This is the default, so it covers new kinds of command too;
- an address of over 1,024 bytes, or with a control character;
- a format that this release cannot read;
- settings that no study file could have given, such as a time box of over a week. Only the command line had checked those.

A false answer that is too long to be evidence is refused as `wrong_size`. Its site then still owes the answer and is not invited, as if it had stayed silent.

We did not try each command on a copy of the ledger first. The ledger can change between that trial and the entry, and an operator could use that: a change of nodes is
turned down while another is under way, and taken a moment later. The limits depend on the command alone. We also left the ledger's own rules and the size of a line as they were,
so stored logs keep their effect and earlier verifiers can still read every line.

A rotation of the cluster key still stops a node whose kit cannot open it. We do not count that as a bug. Only the root can make a rotation, the log refuses one that leaves out a node, and each sound kit can open its copy.
So it takes a damaged kit, and a node without the key could not sign what the others do. Its error says to issue it a new kit.
`a_node_whose_kit_cannot_open_a_rotation_holds_up_nobody_and_returns_with_a_new_kit` shows that the study goes on meanwhile, and that a new kit brings the node back with its data.

**The tests.** `an_operator_cannot_stop_the_nodes_with_a_long_address` sends the review's two requests to real nodes, which died without the fix.
`cargo test --workspace --test decoders commands` makes every kind of command from its type, and puts it through the real ledger and audit store: with each number at an extreme, and
with each list or text that lengthens an audit line as long as the limits allow. It also checks that the lines of a move and of a conviction would stop a node without the limits.

**The cost.** Decisions and other rare commands are written as JSON once more, into a counter. In a cohort with over about 3,500 neighbours for each site, a liar is kept out but not convicted.

**The independent attack.** Against real nodes, it ordered nodes with an id above 2^63 and with addresses that do not parse or that hold quotes and line separators. It revoked the nodes 0 and 2^64 - 1, and paused at the last possible version.
It restarted nodes after these, since they store such values in their kits. No node stopped, the study went on, and the log verified.
