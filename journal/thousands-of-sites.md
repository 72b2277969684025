# Thousands of sites: busy is not sick

## The problem

With 3,000 invited sites (`fanout.toml`), the nodes took more CPU time and wrote more than at `875819e`, where the targets were a third and a fifth. With 10,000 sites, busy leaders stepped aside as if they were sick.
On one 8-core machine, 3,000 sites caused elections, and 10,000 saved nothing.

**The target for 10,000 sites on separate machines is now met. Those for CPU time and disk writes are missed, and one overloaded machine still has elections.** [The figures](#the-figures) are at the end.

## Where the time went

We profiled the three nodes with `perf`, while they shared one 8-core VM with all the sites. They took 144 s.

| Threads | Share | What they did |
|---|---|---|
| Sites' requests | 48% | Polls and their heartbeats, encoding the answers, TLS, and the allocator. No function had a tenth of it |
| Handshakes | 17% | Mostly for sites that had given up on a slow node and gone to the next |
| Applying the log | 12% | Mostly signatures, on every replica and under the ledger's lock |
| The node's own tasks | 10% | The leader's scheduler, batches and files of shares |
| Unmasking | 6% | A Diffie-Hellman for each edge between an absent site and a counted one |
| Calls between nodes | 6% | Entries, and a barrier for each offer |

The record of the run said more than the profile. Sites had abandoned 35,000 polls, 6,700 keys, 3,900 deals and 7,300 speed tests, and each abandoned request closes its connection.
A site left a node that was one second late. But all sites answer each step at the same moment, so with thousands of them a healthy node is that late. The handshakes then made every node later still.

## One allowance for a crowd

| Option | Verdict |
|---|---|
| Declare a longer round trip | It worked before, but it also makes every election ten times as long |
| HTTP/2, on which an abandoned request keeps its connection | Not built. It changes the path of large uploads too, and the abandoned work would still be repeated |
| The node tells its sites how busy it is | Not built. The leader must know how long a site may stay with a frozen node, and would have to guess what that node had said |
| **Everyone derives one time from the quorum** | Chosen. Sites and nodes know the quorum already, so no message changes, and a small study is not affected |

That *queueing time* is a round trip for every 200 sites. [The guide](../docs/operations.md#large-studies) lists its three uses: a site's patience, the rule for sick nodes, and the gathering of requests.
The price is that with a quorum of 6,700, a site leaves a frozen node after up to 8 s in place of 2.5 s, and a sick node steps aside about 3 s later.

## Work that is no longer done

- **Signatures are checked once.** The node that receives a site's keys, deal or offer checks them, and the entry says so. The replicas check again only if the first check failed or the site's key has changed, so every refusal is still their own.
  An upload's signature had been checked seven times. Holders and neighbours check these signatures for themselves, so privacy never rested on the nodes' checks.
- **One barrier serves all the callers that came before it.** A burst of barriers could also take all the open connections between two nodes, and leave a heartbeat to wait for a new one.
- **A node skips the handshake of a caller that has hung up**, and remembers the certificates that it has checked.
- **A speed test that was broken off is not repeated** in the next round.
- **Unmasking decodes each key once**, and encodes the results for one absent site together. The curve's share of it fell from 3.9 s to 2.9 s.

## What failed, and what we guessed wrong

- **Letting the leader look less often made rounds 60% longer.** A look at 10,000 sites is costly, so we let the scheduler rest for up to 0.2 s after one. The run then took 1.74 times the ideal.
  At that size an upload is worth a wait of 11 ms, so a round closes at the first pause of that length, and looks that were 0.2 s apart never saw one. A rest now ends when the scheduler's next wait does. No test shows this; only that run did.
- **mimalloc lost again.** On the overloaded VM it took the nodes from 130 s to 115 s, in one run each, and their peak memory from 2.3 GB to 2.7 GB. With a quarter of the sites, so that the cores were not full, it gained nothing: 29.5 and 31.6 s, against 27.7 and 32.8 s.
- **Raising the priority of the threads for Raft and for handshakes did not stop the elections** on one machine. Its one run of `fanout.toml` had one, and 10,000 sites still aborted their first round. It also needs privileges.
  Its code is in `63e55341`, and "threads: leave the priority of threads alone again" removes it.
- **We expected the gathering of requests to remove most of the cost of the log.** With a quarter of the sites, the nodes went from 32.8 s to 30.6 s, together with the changes to barriers, handshakes and unmasking. That is within the noise.
- **We expected the encoding of answers to matter most**, since the nodes send 2.9 GB of them. The encoder was 4% of the time, so we left it.
- **These VMs' speed changes with their neighbours.** `875819e` took 182 s of the nodes' CPU time in one run, and 64 s on another VM half an hour later. Only runs that alternate on one machine can be compared, so the single runs above are weak evidence.

## What the disk's target would take

A round writes 230 to 280 MB. Of that, 122 MB are the encrypted shares on two disks, and we take most of the rest to be the log on three, where the released shares alone are at least 45 MB. The target is 56 MB.

| Option | Would save in a round | Why we did not build it |
|---|---|---|
| Derive the shares of `t - 1` holders from the key that the dealer agrees with each, and encrypt only the other 49 | 52 MB | It changes how shares are dealt and how a complaint is judged, so it needs a review of its own, and the target would still be missed |
| Keep the released shares beside the log, on two disks | 15 MB or more | Another kind of file, for less than a tenth of the writes |
| A smaller committee | In proportion | It tolerates fewer dropouts among the holders |
| Keep shares in memory only | 122 MB | A power cut would lose a round that survives it today |

## The figures

### Three thousand sites

`wardround sim scenarios/fanout.toml --report r.json`, three runs each, in turn, on one 8-core VM that ran nothing else. The sites fill all its cores, so the times are longer than on 32.
The new build had the changes above, as they landed in `37b43d4d`, and the new log file in place of `redb`.

| | `875819e` | Now | Ratio of the medians | Target |
|---|---|---|---|---|
| The nodes' CPU time | 188, 138, 148 s | 128, 108, 105 s | **0.73** | 0.33 |
| The nodes' disk writes | 859, 866, 873 MB | 843, 779, 790 MB | **0.91** | 0.2 |
| Time | 130, 106, 109 s | 95, 87, 86 s | 0.80 | |
| Sites counted in a round | 2,603 to 2,664 | 2,531 to 2,595 | | |
| A node's peak memory | 1.4 to 1.5 GB | 1.7 to 1.9 GB | | |
| Elections | Not reported | 0, 0, **1** | | 0 |

An upload is now twice as long as at `875819e`, and a round has a further pass of shares.
On a faster VM, the new build took 47 and 48 s of CPU time and wrote 700 MB, with two elections and none. `875819e` took 64 s and wrote 928 MB between those runs. We lost that VM before the third.

### Ten thousand sites on separate machines

`ten_thousand.toml`, played with `bench/leader_dies.py` on three 8-core nodes and eight 8-core hosts, whose packets were delayed by 80 ms. The leader was killed in round 2 with 2,596 uploads in, and restarted 10 s later.
This is one run, of these changes before they were merged with the new log file.

| | `bd2f33c` | Now | Target |
|---|---|---|---|
| Time over the ideal | 1.16 | 1.07 (218 s against 204) | 1.25 |
| Other elections | 2 | 0, and no node stepped aside | 0 |
| From the close to the saved version | 6.6 to 7.4 s | 4.8 to 5.6 s | |
| A node's peak memory | 4.2 GB | 3.7 GB | |

There was no violation and no aborted round. The next leader served 1.1 s after the kill. Rounds counted 6,701 to 6,711 sites, where the quorum is 6,700. The run that took 1.74 times the ideal had no other election either.

### What is still wrong on one overloaded machine

- **Elections.** With 3,000 sites on the nodes' own eight cores, two of six runs had one or two. Over a thousand threads can be waiting for a core then. Raft's log shows that at the start of each round, heartbeats take more than 0.1 s for seconds on end,
  and that a follower then stands for election. We think that an election follows when both followers do so at once. A timeout that grows when a node's own threads run late might mend it, and is not built.
- **Ten thousand sites** (`many_links.toml` with 10,000 sites and a quorum of 6,700) saved one version in nine minutes. Four rounds were aborted for too few deals, and there were four elections. A node's new connections to its peers waited for up to 82 s,
  since they queue with the sites' handshakes. A port of their own for the nodes would avoid that queue.
