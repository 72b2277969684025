# Three steps of the documented deployment failed

**How it showed.** An independent review followed the guides under systemd. It also found [the read-only archive folder](archive-folder-read-only.md).

| Finding | What happened | The cause | The fix |
|---|---|---|---|
| O4 | After a second study was approved, the site's service exited at its next start. | The unit gives no `--study`. | The agent takes the study whose charter its state folder names. That also holds after the folder has been moved. |
| O7 | After root had run `doctor` or `enrol accept`, the service could not read its kit. | A new file belonged to whoever wrote it. | Each file that root makes in a kit gets the folder's owner. That includes the budget, and the records of versions seen. |
| O12 | HAProxy did not start if one node's name did not resolve. | Its configuration had no `init-addr`. | It has `init-addr libc,none`, and `resolvers`, so that the node can return. |

**A wrong first try.** With `resolvers` alone, a trial against a made-up DNS server showed that 30 s without DNS took every node out. The `hold` lines keep the last addresses.
HAProxy's own look-ups do not read `/etc/hosts`, so a node must now be given by its name in DNS, or by its address.

**The tests.** [`test_deployment.py`](../../python/tests/test_deployment.py) has one for each. That of O7 runs only as root.
No test had started the real units. Now `make services-test` [does](../../python/tests/under_systemd.py). It needs root and namespaces, so it is not part of `make test`.

**An independent review** ran `make services-test`, which passed, and found three faults around the fix of O7. Each has a test in `test_deployment.py`, which failed before its fix.

- A kit's owner could plant a link, and have root's `wardround budget` overwrite any file. Root now refuses a link to another user's file.
- `doctor --state`, run as root, left a new state folder that the service could not use. It now removes the folders that it made.
- `alliance create`, run as root, gave the root key to whoever had made the folder. A new root's files now stay with their writer.

It found no fault in the fixes of O4 and O12, which it read and whose tests it ran.

A second review ran an agent, `doctor` and `report` as root on another user's kit. All worked, the kit's files kept their owner, and `doctor` left no folder behind.

**The cost.** The proxy's file needs the nodes' names in DNS, or their addresses.
