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
