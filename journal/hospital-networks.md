# Balancers, proxies and firewalls

**Problem.** A site was written for a list of nodes that it dials itself. A hospital may allow one address, through a proxy, behind a firewall that
loses idle connections. We wrote `python/tests/test_networks.py` first, with real Squid 5 and HAProxy 2.6 in round robin, and ran it against the agent
as it was. Three sites, all in the quorum; a debug build on a busy machine, so the times are rough.

| Test | Before | After |
|---|---|---|
| Squid; Squid and then HAProxy | passes | passes |
| HAProxy, connections break after each 1 MB, 24 MB to upload | **48.9 MB sent** | under the test's 36 MB |
| HAProxy, each node killed in turn | 7.7 s | 7.2 s |
| HAProxy, each node frozen in turn | 28 s | 21 s |
| HAProxy, each node cut off from its peers in turn | **not finished after 240 s** | 12 s |
| A firewall drops idle connections silently; `--longest-poll` set to fit | **75 s: an offer stalled for 30 s in each round** | 24 s, of which 20 are training |

`pytest python/tests/test_networks.py --durations=0`

**Wrong guess.** We expected plain uploads to fail behind a balancer, since an offer and its bytes are two requests. They did not: the second takes the
connection that the first has just freed. What failed was everything after a fault. A broken upload went on at whichever node came next, so each node
collected its own copy. And with one address, "try the next node" meant the same pooled connection to the same cut-off node.

## One address

None but the last of these was built.

| Option | Why not |
|---|---|
| `balance source` | A proxy with several outbound addresses breaks it, and a site cannot leave its node unless the balancer's health check agrees. |
| Route on a server name for each node | It needs a balancer that reads TLS, configured for each node, and proxies may refuse a name that differs from the `CONNECT`. |
| Forward an upload to the node that has its start | It doubles traffic between nodes, and does nothing for a cut-off node. |
| **Lanes** (`net::lanes`) | Chosen. |

The handshake already proves which node answered. So the one address becomes three links, each of which keeps to a node of its own and dials again when it
meets another. The agent's rules for leaving a node and resuming an upload did not change, and the balancer needs no setting. The price is one dial for
each node, on average, per new connection. A sticky balancer still works, but then its health check is the only way off a bad node.

With 60 Python sites, 500,000 parameters and 12 versions, each node killed and restarted in turn (release build, load average near 100, one run each),
no round aborted under any policy:

| No balancer | `roundrobin` | `leastconn` | `source` |
|---|---|---|---|
| 10.3 s | 9.8 s | 11.9 s | 15.8 s |

## Idle connections

TCP keep-alives every 15 s satisfy a packet filter, but not a box that counts only payload, which is what the test's firewall does. Two things broke.
Connections were reused after up to 45 s in the pool, whatever `--longest-poll` said; now one limit holds for both. And a hospital had to know its
firewall's limit; now two polls in a row that die in silence, each followed by a prompt answer, halve it (`client::failover::silence`).

**Still open.** A site learns only from polls. If rounds are so short that polls last under the firewall's limit, and that is under 20 s, an offer can
still meet a dropped connection and wait 30 s, until `--longest-poll` is set.

## A wrong proxy password

Squid answers a wrong password with 407, which our HTTP library reports. Tinyproxy answers with 401, which the library reports as it does a forbidden port, so `doctor` advised opening the port.
When the library gives no status, `doctor` now sends one `CONNECT` itself and reads the status line. That also tells a dead node behind the proxy (5xx) from a forbidden port (403). The test runs a real Tinyproxy.
