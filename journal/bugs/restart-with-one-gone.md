# With one replica gone, a restart of another stopped all studies

## How it showed

An independent review found it (R5, P6, K8). One replica of three is gone, and another merely restarts, after a crash of its process or a clean stop.
A majority then ran on intact disks, and elected no leader until an operator stepped in. That is likely in a study of weeks.

## The cause

A replica that starts could not tell whether its disk was an old copy, so it had to hear both others before it voted.

## The fix

A replica can now prove that its disk is current. It is then like a process that was only frozen: it needs a majority of replicas that have lost nothing, itself included, and has no floor ([`proof.rs`](../../crates/io/replica/src/recovery/claim.rs)).
Both kinds of proof name an incarnation and a hash of the node's id, its vote and its last entry. A witness covers the known incarnations too.

- **The witness** covers a crash. It is a file in the machine's memory, under `$RUNTIME_DIRECTORY` or `/dev/shm`, which must be a tmpfs. No backup or snapshot of a disk has it, and a loss of power erases it.
  Each write to the log notes its result there before it is confirmed. The witness makes no claim until the node has caught up.
- **The farewell** covers a reboot. On SIGTERM the node stops Raft, and gives the same note to exactly one peer, which keeps it in memory and shows it in its answers to probes.

Either is void once a later process of that node has run, as on another machine. That process had to name the earlier incarnation as replaced, which [the replicas keep on disk](forgotten-process.md).
The one start that can do so without meeting every majority is one that uses the farewell. So the witness records which peer has the farewell, and counts only together with that peer's answer.

No replica is voted out automatically.

## The tests

- `test_two_replicas_of_three_need_no_operator_after_one_of_them_restarts` in [`test_waiting.py`](../../python/tests/test_waiting.py) has a crash, a clean stop and a reboot, on real processes.
- `cargo test --workspace --test cluster proofs` has those on real Raft, and old disks with a witness or a farewell, which must wait.
- [The model checker](../../crates/io/replica/src/recovery/model/README.md) covers both proofs, with machines that a node leaves and comes back to. It catches four bugs that are planted in them.
- In the deterministic simulation, a node keeps its witness through a crash of the program, also if its disk is put back, and loses it in a power cut.

## What stays

- [A loss of power](power-loss-with-one-gone.md) still needs an operator if another replica is gone. So does a clean stop, if the peer that took the farewell is the one that is lost, or if both replicas reboot at once.
- After `--trust-disk`, [a proof can outlive the forced start](forced-start-leaves-a-proof.md).
- The machine's memory must never go back in time. The model checker showed that: its first model let a witness come back after a later process had used it, as a snapshot of a virtual machine *with its memory* would, and found a lost entry in eight steps.
  Such a snapshot could already bring back a running process, which passes no gate at all. Reboot a machine that is restored in that way before it reaches the network.

## The cost

Each write to the log also writes one page of memory twice. A clean stop takes two more round trips, or up to 6 s if no peer answers. Raft has one more message, and an answer to a probe carries up to one farewell for each replica.

## An independent review

It found three bugs: [another node's witness let an old disk vote](witness-of-another-node.md), [a probe spoiled a farewell](probe-spoils-farewell.md), and [a proof outlives a forced start](forced-start-leaves-a-proof.md). The first two are mended.

- The first case, on real processes, found a leader after each restart in ten runs of ten, and none with an old disk.
- [Random moves](../../crates/io/replica/tests/cluster/random_moves.rs) among machines, with crashes, farewells, old disks, cut links and changes of voters, forked no log in six runs on real Raft, with 120 moves each. In one run each, they caught three of the four planted bugs, and missed a farewell that is believed for any disk.
- Each of the four planted bugs now fails a test in `proofs.rs`. The test of a farewell that served another machine had passed with its bug planted, and [is mended](../changed-tests.md#the-tests-of-proofs-and-of-a-fifth-voter).
