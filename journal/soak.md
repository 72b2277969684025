# The soak test

## The problem

A study must run for weeks without an operator. Each fault had a test of its own, but nothing played them together, hundreds of times, on nodes that serve several studies.
`wardround sim scenarios/soak.toml` does that on real processes, and checks every saved step.

## The design

We extended the simulator, which already ran several studies and checked their steps. It gained a disk that fills, the cost of each kind of fault, and three expectations: no operator, no finished training lost to a node, and no growth.

- **Ten small studies save 1,000 versions each,** with 0.2 s of training. Eight invite 6 of 20 hospitals, and two need all of their five. A study of 20M parameters saves 20 versions beside them. More would take over 10 GB.
- **The leader dies at every tenth upload peak** of the first study, for a second. The other studies are then at any point of their rounds. Nothing waits for the cluster to be healthy again.
- **Between two deaths, one hospital of the 20 loses power** for half a second, with all its agents.
- **One follower has 100 MB free** for 90 s, while leaders go on dying. **One hospital uploads random words** from version 203 on, until it is convicted.

A fault's cost is the most that it delayed a version of any small study, beyond that study's median. The older `stalled_s` ends at the first sign of progress in one study, so it would miss a study that hangs.
The rule for lost trainings blames the nodes for every loss that nothing else explains.

## What it found

**A full follower stopped itself just when it was needed.** A node checked its room before it took an upload or a model, but not before it took a peer's copy of a batch. A full node steps aside, and so usually gets no copies.
With the leader dead, it was the only peer left. The copy filled its disk, the failed write stopped it, and every study lost its majority. One full run broke off at this point without its logs being kept, and a shorter scenario then showed the cause.

One check now comes before every chunk of a model, an upload, a batch or a scratch file, and a disk that is only full no longer stops the node there. A long object must leave 64 MiB free and a short one 32 MiB, so small studies keep some room.
`scenarios/full_follower.toml` failed before that change, and is in `make test`. The soak test itself is not, since even its short form takes over a minute.

**Two of our own measures were wrong at first.** The saboteur's training for a second study, which that study rightly refused, was blamed on a node. And the simulated disk counted a file's holes as used room.
