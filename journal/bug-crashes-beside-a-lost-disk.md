# Repeated crashes beside a lost disk can make the cluster wait for an operator

**This bug is open.** It came with [the fix for an empty folder beside an old disk](bug-empty-folder-beside-old-disk.md), which mended a loss of versions.

**How it shows.** The last sweeps of the deterministic simulation found it, in seeds 9105206 and 9303351. The cluster had four replicas. One lost its disk while others crashed, some of them more than once.
The rest had intact disks and all four ran again, but they elected no leader. Nothing is lost. It is the wait of [the runbook's table](../docs/runbook.md#when-restarted-replicas-wait-for-an-operator) for one replica gone and two recovering, although no machine lost power.

**The cause.** A lost log counts as silence, so the others must prove their disks to a majority that has proved its own. A replica's witness vouches for it only once it has caught up, or if it started with a proof.
So a replica that crashes again before then has no proof. We read this from the nodes' last states and from the code, and did not trace every start.

**What was considered.** A witness could also keep the floor of a replica that is still recovering. That is a new rule of the recovery gate, which the model checker would have to cover. It has not been tried, since a mistake there loses versions and this bug does not.

**The test.** `seed_9303351_goes_on_after_repeated_crashes_beside_a_lost_disk` in [the `seeds` suite](../testing/dst/tests/seeds/main.rs). A change to the nodes may move that seed off this path, and a sweep must then find another.
