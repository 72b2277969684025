# Making the documents a manual

**The problem.** `docs/` had grown to 104,000 words, by `wc -w`. The same rule often stood in a guide, the threat model, the list of promises and the runbook, and the copies had begun to disagree.
The README said that a flipped bit in the leader's step goes unnoticed, which had been fixed. The comparison said that SCAFFOLD cannot run. The audit log's page listed two causes of a repeat that no longer exist. Two pages gave different sizes for the LoRA example's upload.

**The aim** was about 45,000 words, without losing a reason, a limit, a format or an upgrade step. The rewrite came to about 48,000, before the last features of 0.4.0 were added.

| What we did | Words out of `docs/` |
|---|---|
| Moved the old targets, old runs and measurements of attacks to the journal | About 7,500 |
| Moved the pages on the test rigs beside their code, and cut what the code's own comments say | About 13,000, of which 9,000 remain there |
| Said each thing once, and dropped what `--help`, an error message or a comment already says | About 35,000 |

**What we did not do.** A review had proposed 38,000 words, with 6,000 for the protocol, the encoding and the proofs together. Those three still have 11,000. They fix every byte, and a second implementation in the tests is written from them, so only their introductions could go.
We also kept the runbook's procedures whole, since an operator reads one of them alone, and in a hurry.

**What was lost on purpose.** The list of promises no longer names the mechanism and the test file for each, but only the checker's rule or the suite. Timers of a few seconds, and the thresholds for a sick node, are now only in the code.

**How we checked it.** A script compared every command and option in the manual with `--help`, and every quoted key with the source. Another listed each quoted name that the old pages had and the new ones lacked. That list and a second reading of the old pages brought back about twenty limits and formats.

## Changed tests

| Test | Change | Why |
|---|---|---|
| `test_known_issues.py` | It reads `docs/known-issues.md` and one section of `docs/limits.md` in place of the README, with the same assertions. | The lists moved. |
| `documents.rs` | It finds the table of standings in `docs/scheduling.md`. | Three pages were merged. |
| `test_links.py` | It also covers `bench`, `crates` and `testing`, and finds the table of scenarios in the simulator's README. | Pages moved there. |

**A second reader** compared these with the diff, and found them as strict. The pages list the same bugs as the README did, less those that were fixed.

## Release 0.6.0: a limit of 40,000 words

**The problem.** The Markdown in `docs/` had grown back to about 70,000 words, because each fix had added a sentence to the page that it touched. Many of those sentences described a corner case in our own shorthand, between two things that every user needs. The README had about 1,100 words above its known issues.

| What we did | Words out of `docs/`, roughly |
|---|--:|
| Moved the protocol, the proofs, the encoding, the audit log's format, scheduling, the promises and the architecture to `spec/`, and the page on testing beside the tests | 21,600 |
| Rewrote the users' pages, and added pages on auditing, the commands and the files of a kit. The exact rules that they lost fill eight further specifications, of 9,600 words. | 13,000 |

So most of the gain is from sorting by reader, and not from deleting. The specifications kept their sentences, and are as dense as they were. We left the runbook nearly whole, for the same reason as before.

The first rewrite had no guard, and the pages grew back within two releases. `test_manual.py` now holds the length. It also compares the table of commands with `--help`, and the trainer's reference with the package's exports.

**How we checked it.** The two scripts of the first rewrite compared every option with `--help`, and listed each quoted name that the new pages lacked. That list and a second reading brought back a few facts. No newcomer has read the result.

**A wrong guess.** We expected to remove waivers and series from the manual. The waiver after a restore and `runs` are both still in the program, so each keeps a short section.

**A find.** Taking a new picture of the dashboard showed most sites as "left behind" in a healthy round. An upload that waits for its team is neither awaited nor accepted, and the dashboard knew no third case. It now shows such a site as "answered".
