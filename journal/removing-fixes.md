# Checking that each test of an attack can fail

**The problem.** A review took out the fix for the attack with a hospital's old key, and its test still passed. The test wrote junk at a fixed offset in a message whose layout had since changed,
so the holders refused it before they reached the check. Any test that expects a refusal can go wrong in that way, and nothing would show it.

**The first choice,** which we [later removed](#why-the-list-of-edits-was-removed), is in commit `e54822d2`. There `scripts/fixes.toml` lists the checks that stop an attack, each with an edit that takes it out. `scripts/remove_fixes.py` runs the tests of attacks without one check at a time,
and fails if some test passes every time. `make safeguards` asks the opposite question, whether each condition has a test, and finds the conditions of two crates by itself.

```sh
scripts/remove_fixes.py                    # all of them
scripts/remove_fixes.py "check words"      # one
```

| Option | Why not |
|---|---|
| A build for each removal, as `cargo mutants` makes | A build of these tests takes minutes, and there are over a hundred removals. |
| Switches in the product, like the [planted bugs](../testing/dst/README.md) | The code that a site's safety rests on would have a way around each of its checks. |
| **Switches that are edited into a copy, and one build** | Chosen. The cost is that the list goes stale when code moves. The script then stops, and names the entry. |

It is not part of `make test`, because a test that waits in vain for a cluster takes three minutes to fail.

## What it found

The list has 114 removals. Each breaks at least one test, and every test of an attack in the listed suites breaks under some removal. That is about 180 tests.
The figures are from a full run of 111 removals, and a second run of the three that were added for four tests which the first had listed as never failing.

- **Two checks had no test.** A site refuses to give a proof for a round in which it was declared absent, or about a histogram row that does not exist. Both now have one, in `it_changes_one_part_of_a_proof_request_that_the_victim_would_answer`.
- **Two tests of the encoding outlived our first list of removals.** One attack, votes that are moved down, is stopped by either of two checks, so it takes the removal of both. The other test needed a removal that we had not thought of.
  Neither test was empty, and no test besides that of the old key had to be changed.
- **A removal can be wrong too.** With revocation switched off, the command that waits for it never returned, which says nothing about the test. That removal now lets the command return, and the tests fail at their assertions.

The script covers the lying coordinator, cheating sites and their evidence, stolen kits, hostile trainers, the reading of digits, and floods. It leaves out the suites that have controls of their own, in which they must find a leak or a planted bug:
the deterministic simulation, the binding of every field, and the search for planted values. It also leaves out the simulator's hostile scenarios and the fuzzers.
A test that fails without a check may still fail for another reason than the one in its name, so read the output when you add an entry.

## Why the list of edits was removed

The list was over 400 lines of text patches, and anyone who changed a patched line had to refit it, with nothing in `make test` to say so. We had got rid of planted bugs in that form for the same reason.
So `make safeguards`, which finds its conditions by itself, now asks this question too, for the site's state machine:

```sh
scripts/safeguards.py crates/core/site-machine --suites hostile --attacks-beside do_not_give_noise
```

It lists 9 of 37 tests. Three are controls that play no attack. The other six rest on code that it does not switch: the masks, the noise, the checks of the charter in other crates, and the match on the approved charter.
A first version listed none, and could not have: switching off a condition that every round needs breaks every test. So it now leaves alone the conditions that an honest control meets.

**What is lost.** Nothing now repeats the check for the tests of stolen kits, floods, the encoding and cheating sites. Whoever writes such a test must see it fail without its fix, as [CONTRIBUTING.md](../CONTRIBUTING.md) asks.
