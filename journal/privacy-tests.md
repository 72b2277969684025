# Testing privacy

**The problem.** A privacy test passes when it finds nothing, and so does one that cannot find anything. Each of the three has a control in which it must find a leak.

## A hostile coordinator

Single lies to single sites were already tested. They do not show that an attack *ends* there, so `crates/core/site-machine/tests/hostile` plays each against 40 state machines and a colluding holder, and then
counts the shares in hand. The control restores the holders from backups, and the victim is bared.

With 24 holders and `c = 1`, the best split of the holders gives one set 13 signatures and the other 12, which is one short.

## Pooling

`testing/dst` pooled each round's shares by themselves. A site that used one seed for a retry could give its self seed in one round and its mask key in the next, and no pool would hold both. Complaints and opened edges were not
pooled at all. It now checks that no secret serves two rounds and that no honest site discloses a key, and `--plant stale-secrets` is caught.

## Planted values

Searching for known bytes finds floats, but an encoded word depends on the calibration, the weights and the rounding. So each site's update is ±0.25 in a pattern of 64 signs, and the search reads only
sign bits, at strides of 2, 4 and 8 bytes and in decimal text. It would miss a copy that is compressed or written in hexadecimal.

Nodes stage slow uploads in files with no name, and hold the rest in memory, so searching their disks is not enough. A tap inside TLS sees all that reaches them. Besides the leaks that the test makes itself,
one line added to the agent, to log the encoded words at `debug`, was found in all six sites' logs.
