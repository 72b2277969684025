# The transport

**The problem.** One port must carry 80 MB bodies at full speed, take thousands of sites dialling at once after a failover, and let
strangers far enough in to be audited without letting them crowd out members.

Figures are three runs each of `cargo run --release -p wardround-net --example throughput`, with both ends in one process on loopback.
Other builds were running (load 8 to 25 on 32 cores), so small differences mean nothing.

**HTTP/1.1, not HTTP/2.** Chosen without a trial: hyper's HTTP/2 windows default to 1 MiB, about 10 MB/s at 100 ms, and an upload would share
a connection with heartbeats. A connection for each concurrent request leaves flow control to TCP.

| One connection, GB/s | Up | Down |
|---|---|---|
| rustls reading the socket directly | 1.44, 1.07, 1.05 | 1.16, 0.99, 1.09 |
| a 128 KiB buffer under rustls | 1.26, 1.54, 1.67 | 1.42, 1.68, 1.55 |
| the buffer for members only (as shipped) | 1.30, 1.32, 1.47 | 1.04, 1.50, 1.12 |
| the same, pinned to two cores | 1.88, 2.02, 1.65 | 2.03, 2.02, 1.97 |

The buffer is on the server's reading side only, so the "down" column shows the noise, and it is as large as the gain. We kept the buffer
because it saves system calls at a cost of three lines, but this table does not prove it.

**Three pools**: unfinished handshakes, strangers, members. A full pool evicts the oldest connection of whoever holds the most, because
refusing the newcomer would let silent sockets lock the door. Eviction alone has the opposite fault: an honest crowd evicts itself.
So a handshake has a grace period, during which newcomers wait in the kernel's backlog.

| 4,000 sites dial at once | 32 cores | 2 cores (`taskset`) |
|---|---|---|
| 1,024 places, no grace | | connections reset, 3 runs of 3 |
| 1,024 places, 0.5 s | 0.36 to 0.51 s | connections reset, 3 runs of 3 |
| up to 4,096 places (1,875 under this machine's file limit), 2 s | 0.39 to 0.49 s | 2.04 to 2.13 s |

Our first guess, half a second, looked fine until it ran on two cores. The larger pool is affordable because the read buffer now comes after the
handshake. What remains: a flood that holds more than about 2,000 new silent connections a second fills the backlog, and members' new connections
then wait in it. Established ones are untouched. [That was mended later](bugs/silent-sockets.md) for a flood from a few addresses.

**Lingering.** A node refuses an upload without reading it. Closing then resets the connection, and the sender may see "broken pipe"
instead of the verdict, and retry. So the server drains up to 32 MiB, for up to 5 s. The test of this passed *without* the drain until we
ran it on two threads; it now fails without it.
