# With noise, a holder that the round needed could choose the side

It was what [the two sides](chosen-rounds.md) left of the bug that they fixed.

**How it showed.** One of three real sites ran a patched agent that confirmed no seal of the minus side. Five rounds of 13 were aborted as `too_few_confirmations`, all eight versions had the plus side, and nobody was convicted.
A site knows where its noise points, so it can as well keep whichever side suits it. By calculation, it then steers each version by 0.8 of its noise's deviation. Privacy was not affected.

**The cause.** Holders heard the side before they confirmed it. Hostile ones could refuse it whenever fewer than `t` honest holders answered. With `c` = 1, that is every round of three sites, and every round of four that has lost an honest one.
We first wrote that a holder must know the side to release its seeds. That was wrong.

| Option | Verdict |
|---|---|
| Never abort a sealed noised round for lack of holders | One honest site that loses its state would stop a study of three for good |
| Suspend the holders that let a sealed round down | It punishes every outage, and a cheat still gets two rounds |
| Keep the side for the retry | The site then knows the side before it uploads, and chooses its rounds again |
| Shares that anyone can verify, so that no side can be spoiled at all | It takes a proof and several group operations for each pair of dealer and holder. The words could still be spoiled on one side |
| **Oblivious transfer** | Built. The others failed on paper |

**The fix.** Each side has a public key, and the two add up to a point that is hashed from the context. The coordinator draws the secret of the side that it tossed, and so cannot know the other's. The seal has only the plus side's key, which is a uniform point either way.
A holder sends its shares of both seeds in one `LockedRelease`, each under a pad that is agreed with that side's key ([`hidden_side.rs`](../../crates/core/secagg/src/hidden_side.rs)). That costs it three multiplications, and twice the bytes in that message.
The side is hidden from sites whatever they can compute. That the other side stays closed now also rests on Diffie-Hellman in ristretto255, as the masks do already.

The coin is fair, so cheats gain only from a round that is lost *because of* its side. We went through the ways to lose one, or to learn the side early.

| A cheat tries | What happens |
|---|---|
| Refusing to confirm or release | It cannot tell the sides apart, so it loses rounds of both alike |
| Leaving out one side's share | A share is there for both sides or for neither |
| Sending one side's shares in a plain release | A noised round ignores those, whichever side they are of. The ledger's old answer to them would have shown the side, since it wanted only one side's |
| Locking wrong shares to one side | When that side comes up, the signed release and the side's key convict it. The release signs the seal's point, so no other key can frame an honest holder |
| Watching whether an accomplice is convicted for that | The conviction waits for the end of the round. Until then its release counts as answered either way |
| Dealing a wrong seed for one side | `wrong_secret`, when that side comes up. A ciphertext holds all three shares, so it cannot be unreadable on one side |
| Wrong words on one side | The inquest convicts it. Its question carries the side's key, which a site checks against the endorsed seal |

**What is left.** We count these as [poison of an ordinary size](ordinary-poison.md), since none grows in proportion to the study's length.

- Each round that convicts a cheat was lost for its side, so each hostile site gains 0.8 deviations once in a study.
- Silence in an inquest convicts nobody. If the study needs the site, it gains twice, and the study then waits and names it as a suspect. Otherwise it sits out 16 versions, then 32, and so on, and gives up a clip of plain poison in each.
- A holder that spoils one side may still learn something from how the round goes on, as from a node's timing or from an abort that does not come. But it is convicted in half of the rounds in which it tries.
- Every node that applies the log knows the side, and so does an aggregator. One that tells a site gives it the old attack.

**The tests** are in [`inquest/sides.rs`](../../testing/dst/tests/inquest/sides.rs), and those with a lying coordinator in [`hostile/noise.rs`](../../crates/core/site-machine/tests/hostile/noise.rs).
One of them fails, as it should, if a plain release of seeds counts, if a holder is convicted at once, or if it is never convicted.

**On real processes,** one site of three ran a patched agent. When it kept silent according to a bit of the seal's point, it lost 19 rounds, and the 20 versions had 12 minus sides and 8 plus sides.
When it spoiled its shares of the minus side, four plus sides came first. The fifth round was lost, and convicted it as `wrong_share`.

## Changed tests

- `a_holder_cannot_choose_the_side_of_every_saved_version` was the expected failure. Its holder read the side from the ledger, which a site could then do from the seal. It now guesses from its own message, in either stage, and each side must have 5 of 40 versions, where one of 20 sufficed.
  A guess cannot fail that test, so `nothing_that_sites_can_read_shows_the_side_while_the_round_needs_them` compares what sites see on the two sides.
- The lying coordinator and the simulation's pool of shares read a locked release in four ways: both sides, as sent and under the coordinator's secret. They still tell a share's secret by its dealer's commitment.
- `a_site_answers_about_no_other_side_than_the_one_that_the_holders_signed` now tries other keys, with and without a seal to match.
- The simulator's record counts a locked release as one of self seeds. The rule that those follow the `opened` line thus covers both sides, where it missed the minus side.

**A second reader** compared these with the diff, and found them as strict or stricter. The comparison of the two sides sees only the sizes of a site's events, so that the seal's point hides the side rests on the argument above.
