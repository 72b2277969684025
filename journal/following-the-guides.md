# Following the guides

**Problem.** Documents rot, and a guide that was only ever read on one machine hides what must be carried between several. So each `sh` block names its
machine in its first line, and `python/tests/test_guides.py` types the blocks in order, in a folder for each machine, carrying only the files that the
text says to carry. It fails if a block is left over. Blocks that need root or systemd are marked `console`, and nothing runs them.

## Once on separate networks

We ran the same blocks with the wheel (`make wheel`, 12 MB) in a fresh environment, and each machine in a Linux network namespace of its own. These are
**not separate machines**: they share a kernel, a disk and a clock. The root's had no link at all. The guides' host names and ports were used as written.
Two hospitals dialled the nodes, and the third had only `deploy/haproxy.cfg` on port 443. All three were in the quorum, with the guide's Python trainer.

Then, in a study with no end, we followed [operations.md](../docs/operations.md). The machine's load average was about 400.

| Step | Done at version |
|---|---|
| Node 3 killed, and its folder deleted | 8 |
| `cluster replace 3 4` | 24 |
| HAProxy restarted with node 4 in its list | 29 |
| Nodes 1, 2 and 4 restarted in turn with SIGTERM; the last two were leading | 36, 45, 53 |

61 rounds made 61 versions, and none aborted. All 183 accepted updates were counted, and none was refused. The longest wait between versions was 0.7 s.
The three exports were identical, and bore out every site's receipts. The hospitals' kits learned node 4's address by themselves, and the balancer's kit
kept its one. The model has three parameters, so this shows the procedure, and not how long a real replica takes to copy its models.

## Again, on eight VMs

At `1a0e861`, with the same commands: three replicas, a fourth machine for the replacement, and four hospitals with Python trainers and a model of a million parameters. The quorum was all four.
The kits were made on a ninth machine, and there was no balancer. Node 3 was killed and its folder deleted; `cluster replace 3 4` took 1.5 s; then nodes 1, 2 and 4 were restarted in turn.
48 rounds made 48 versions, none aborted, all 192 accepted updates were counted, and the three exports were identical.
