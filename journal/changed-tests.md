# Fault tests that were changed

A failing fault test is answered by fixing the system. Where the test itself was wrong, someone who did not write the change
checks that its replacement is as strict. These are the verdicts.

## The first check

| Change | As strict? |
|---|---|
| `286a47a`, bad shares | Yes. Each moved test now asks for a conviction too. The terms no longer prove themselves, so flipping each byte has no meaning: the dealer's signature covers them, and the root, size, threshold, commitment and key each have a test. |
| `ee6f994`, two tests of hiding behind a neighbour | The tests were wrong: on a ring the absent site need not be a neighbour. But every small test lost its ring with them. Only those two have the complete graph now. |
| `7b2bad0` and `ee6f994`, a boost that swamps the mean | **No.** The tests were wrong: the first's boost hides in the sum, and the second's quorum leaves no safe retry. But they stopped asking for one lost round, and for progress. Both are asked again, the latter after `allow-retry`. |
| `dst/src/check/mean.rs` | Nearly. `e294d56` scaled the tolerance by an outlier's unclipped size, up to 100 times the usual. `4275257` takes the largest value that is really averaged, which is wider than at first only in a round with an outlier. |
| `d653ebb`, the crowds | **No:** half the versions under attack, and honest range proofs taken on trust. They are measurements that `make test` does not run; the small tests check every proof. |
| `1334739`, shared stripping | No, and `f80a0dc` put the test back. |
| `d115395`, two tests of fixed voters | Yes. `members.rs` shows that a wrong list commits nothing, and that a learner joins. |
| `three_grow_to_five_past_a_frozen_leader_and_shrink_again` | Yes for nodes and sites. The auditor's kit is used once on the way, a limit that [operations](../docs/operations.md#addresses) states. |
| `d82ebf3`, `7100c4a`, five ledger tests | Yes. They pin waits and counts that were changed on purpose, as exactly as before. |
| `26fed52`, the test firewall; the doctor's unknown name | Yes. The connection is now really held open, and the doctor must name the exact finding. |
| `abc3e19`, `a090cf5`, the simulator | Yes. One labels uploads rightly, and one fires an event that was missed. No rule changed. |
