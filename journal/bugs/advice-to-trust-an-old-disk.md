# The advice of `status` could lose saved versions

**This bug is fixed.** Release 0.4.0 has it. An independent test of the commands found it (T8).

**How it showed.** Node 2 lagged, node 3 had been put back from a copy, and node 1 was cut off. `status` advised `--trust-disk` for nodes 2 and 3 if "a majority runs on disks that were neither wiped nor restored". Nodes 1 and 2 met that condition, and the study went from version 5 back to 2.

**The cause.** The condition was about any majority. It must be about the majority that goes on.

**The fix.** `status` names the very disks that must be intact, and says that an old one loses versions. It offers the option only if the replicas that answer and have their logs are a majority. Before, it also advised it beside an empty replica and a silent one, where even an intact disk may lag. A node now tells which replicas there are.

**The test.** `trusting_a_disk_is_advised_only_for_an_intact_majority_and_with_its_risk`.
