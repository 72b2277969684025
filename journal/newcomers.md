# Trials and readings by newcomers

An independent reader who had not seen the project tried it twice, with the repository alone: first as a data scientist, and then as a new maintainer.
The trials ran on a crowded 32-core machine, with `cargo build --workspace --bins` in place of `pip install .`, so installing was not tried.
The times are by the clock, and the two trials overlapped. Reading and typing took this reader almost no time, so the times are a lower bound. The stumbles say more.

## As a data scientist

The model was a small convolutional network with batch normalization, for three classes. The Flower app trained the same network through the Message API.
The reader used the README, the guides, and the two pages that they link to for metrics and for the study file.

| Goal | Time | Of which compiling | Tries |
|---|---|---|---|
| The PyTorch trainer runs alone | 27 s | none needed | 1 |
| Its learning curve, with a named metric, from the start | 2 min 54 s | 1 min 56 s of a build of 2 min 26 s | 2 |
| The Flower app's learning curve, with a named metric | 17 s more; the app was written during the build | none | 1, with the limits learnt from PyTorch |
| A confusion matrix, `wardround.simulate`, and export to CSV | under a minute | none | 1 each |
| `local` tensors | under 16 s | a rebuild of 73 s came first | 1 |
| `frozen` tensors | under 16 s to the error; the second try came later | the same rebuild | 2 |

Accuracy rose from 0.46 to 0.998 in 8 versions with PyTorch, and from 0.33 to 0.94 in 10 with Flower. Both failed tries printed their cause, and the first printed a line to paste.

| Stumble | Mend |
|---|---|
| Every site withdrew, because batch normalization's variance moved by 10 under the guide's limit of 1. The PyTorch section said so only in its last bullet. | The section now begins with the first model and with that limit, and the guide's top links to it. |
| Run alone, the same trainer printed "the largest step is 10" and seemed to pass. | It now says that it does not check `max_abs_update`. We still [do not copy that check](trying-a-trainer.md#alone-under-a-debugger) into Python. |
| In later rounds that largest step was always the count of batches, which hid the weights' own. | Floating-point tensors come first. |
| Run alone, a metric was printed as a Python dictionary. | It is a number, or a list of counts. |
| `task.evaluate(labels, probabilities)` takes only two classes. The guide did not say so, and the error gave no way on. | Both now do. |
| 1,200 records were reported as 1,211, and the guide's "blurred by about their sampling error" did not explain it. | The guide gives that example, and names `exact_metrics`. |
| The guide sent the reader to `wardround doctor --study-file` for the limits, which needs a kit. | It says that `wardround dev` prints them. |
| `frozen` in the study file does not stop PyTorch's optimizer, so every site withdrew. | The guide has the two lines that do. |
| The Flower guide said that its command also runs by itself. It then died in a traceback from Flower, since nothing had filled in `{site}`. | The guide explains the placeholders, and the command says what to do. |
| The Flower guide's command gives all sites the same weight, and did not say where `study.toml` goes. | It says both. |

These passages had to be read twice, and are rewritten:

- The paragraph on what a sum does not hide. It had five warnings in a row, and its "Nor does it" referred to a subject three sentences back. It is now a list.
- "If a round fails after its sum was opened, a site that is missing from the retries can hold a small study for `answer_deadline_s`."
- "A site whose update exceeds it withdraws from that round, and nothing is cut."
- "The agent starts the script", where nothing had yet said what the agent is.

Step 2 also put the table of amendments, spot checks and that deadline between the reader and the first run. They matter only in a real study, so they moved to step 4.

## As a new maintainer

The reader made three changes on a branch that was thrown away. Together they touched 10 files and 20 lines, without documents or new tests.
From the first edit to the last test result took 5 min 10 s, of which about 4.5 min were spent waiting for Cargo to compile and run tests.

| Change | What led to the code | What noticed the change |
|---|---|---|
| A key `pause_after_aborts`, with an audit line | A search for another key, `spot_check_rate`. No document said where a key goes. | The compiler named the audit verifier and three literals of `Settings`. Three tests named the documents to mend. The behaviour itself would need a new test in `--test ledger`. |
| A gauge of the sites whose poll is open at a node | The table at the top of the coordinator's `lib.rs`. The count existed, so it was one line. | Nothing. `test_monitoring.py` is where its test would go. |
| A grace of 3% after the time box | The link in `docs/closing.md` | One unit test beside the code. Nothing noticed the 2% in that page, or its table. |

| Stumble | Mend |
|---|---|
| No page said which files a new key, audit line or metric touches, or which tests to run. | [CONTRIBUTING.md](../CONTRIBUTING.md#where-common-changes-go) does, and its links are now tested. |
| The node's log and metrics passed over the new audit line, through a wildcard arm. A study that paused itself would have logged nothing. | That match lists every kind. |
| The grace was written as `time_box / 50`. The page on policy sent the reader to `waits.rs` for "anything" that the leader waits for. | It is `GRACE_PERCENT`, its comment names the page that quotes it, and the page on policy names its file. |
| The ledger's tests have the grace in a constant, and passed at 3%. | They check only the least wait, which is the promise. The comment now says so. |
| A test said that "the help of `study amend`" lacked the key, without a path, and would have named the guide only on the next run. | It names both files at once. |
| A search for a site's *standing* found `standing_sum`, which is about batches, and `standing_member`. | They are `counted_sum` and `member_in_good_standing`. |
| The standings are listed by hand in `docs/policy.md` and `docs/openapi.yaml`. | A test compares both lists with the code. |
| Cargo, a comment and the page on model checking all advised `-p`, which builds everything again. The way to renew the test vectors was only in that comment. | They use `--workspace`, and CONTRIBUTING.md warns of Cargo's advice and has the command. |

## Left as it is

- The dashboard's `standing.js` lists standings by hand, and the compiler cannot check it.
- The figures in `docs/closing.md` are not tested against the code.
- Under `wardround dev`, a trainer's failure is followed by "too few uploads" or "too few deals". The second uses a word that the guide never explains, but the real cause is printed above it.

## A later reading of the documents

Another independent reader, who knew some machine learning and no cryptography, then read the pages below in order, and rewrote 256 passages. Most are one sentence.
Each is counted once, under its main fault. This is one reader's judgement. [Another reader](#a-reading-before-the-first-release) later read the new text afresh.

| Page | Had to be read twice | Used a word before explaining it | Disagreed with another page or the code |
|---|--:|--:|--:|
| `README.md` | 5 | 2 | 1 |
| `docs/README.md` | 1 | 3 | 0 |
| `docs/how-a-round-works.md` | 2 | 2 | 1 |
| `docs/glossary.md` | 13 | 10 | 0 |
| `docs/comparison.md` | 4 | 1 | 0 |
| `docs/guides/data-scientist.md` | 28 | 9 | 2 |
| `docs/guides/flower-and-flare.md` | 7 | 2 | 0 |
| `docs/guides/hospital.md` | 12 | 11 | 1 |
| `docs/guides/operator.md` | 12 | 9 | 2 |
| `docs/closing.md` | 13 | 5 | 0 |
| `docs/studies.md` | 6 | 6 | 0 |
| `docs/privacy.md` | 23 | 11 | 0 |
| `docs/metrics.md` | 11 | 5 | 1 |
| `docs/encoding.md`, first screen | 5 | 2 | 0 |
| `docs/architecture.md` | 20 | 6 | 1 |
| `docs/study-file.md`, only where it disagreed | 0 | 0 | 1 |
| All | 162 | 84 | 10 |

These faults were the commonest:

- **A guide assumed the glossary.** The guides are starting pages, yet they used *alliance*, *kit*, *root key*, *quorum*, *digest* and *inquest* without a word of explanation.
- **A small word stood for something too far back**, as in "Once", "plus the same" and "whenever it does so".
- **A step of the reasoning was left out.** One example was "counts a study for the hospital four times over, because one patient can reverse an update".
- **A word had two meanings.** A *share* was a piece of a secret and also a fraction, and a *step* was a change of the model and also a unit of rounding. A *root* was a key and also a square root. Some of these remain.

The disagreements were small. The hospital's guide said that the alliance sees the number of records, which is untrue with differential privacy. The operator's guide let every member see the status, although a study can list its members.
Two pages said that any study of one round sends exact counts, but the code blurs them in a series. The introduction said that "a little over half" of the shares rebuild a key, above a diagram that needs four of five.

## A reading before the first release

Before release 0.2.0, one more independent reader read the README, then the guides, and then the rest of `docs/`. The reader had written none of it, and rewrote 187 passages.
Each is counted once, under its main fault. Again this is one reader's judgement, and nobody has read the rewritten sentences afresh. The formulas of the protocol, the encoding and the inquest were not checked against the code. The pages on performance and on the targets were being rewritten, and were not read.

| Pages | Had to be read twice | Used a word without explaining it | Untrue or incomplete |
|---|--:|--:|--:|
| `README.md` | 4 | 0 | 6 |
| The index, and how a round works | 2 | 0 | 0 |
| The four pages in `docs/guides` | 22 | 0 | 0 |
| Upgrading and compatibility, which were new | 23 | 3 | 0 |
| The glossary | 3 | 4 | 0 |
| The other guides, such as operations and the runbook | 48 | 1 | 3 |
| The other reference pages | 26 | 3 | 6 |
| The threat model, the architecture and the deterministic simulation | 22 | 1 | 0 |
| `CONTRIBUTING.md`, the sepsis example and the journal's index | 6 | 3 | 1 |
| All | 156 | 15 | 16 |

The README and the four guides had 64 such sentences at the reading before, and 26 now. The two new pages were the hardest for their length, so new text still starts out too compressed.

| Before | After |
|---|---|
| No decision depends on a release's name. These numbers decide, and a release supports a range of each. | The programs never compare release names such as 0.2.0. They compare the four version numbers below, and a release supports a range of each. |
| Each keeps real the part that it doubts, and lets the test speak for the rest. | Each rig runs the real code of the part that is under test, and the test plays the other parts. |
| Each agent takes its own download and the time that its own link needs for the upload off it. | Each agent subtracts the time that its own link needs for the two transfers. |
| One that is made again, as when its answer was lost, is another. | A request that is repeated, as when its answer was lost, is counted again. |
| Node 3's own word on what it has counts for nothing. That goes ahead of a `cluster add`. | Node 3 is not asked which models it has, since it could lie. If a `cluster add` or `replace` is still waiting for its new node, the revocation goes first. |

The last example shows a new kind of fault. A mend had put its sentence between two others, so that "That" no longer pointed at the right thing. After you add a sentence, read its whole paragraph again.

**What was untrue.** Most cases were a summary that had not followed the page that it sums up. The README still said that a hospital can work out who takes part in another study, and the page on monitoring told operators to restart the dashboard after replacing a node. Both faults had been mended.
In the other direction, the README and the list of promises said that the Python package keeps a crafted model from making a trainer late. That holds only if the trainer sets `seconds_each`.

**The changelog** listed over a hundred changes against commits that were never released. It now says what 0.2.0 does. The history of single runs moved from the pages on slow hospitals, on separate machines and on the simulator into this journal.

**From a fresh clone** of `7dc2ca0e`, on a busy 32-core machine, the README's commands worked as printed:

| Step | Time | Result |
|---|---|---|
| `make demo` | 4 min 15 s, of which 3 min 49 s were the build | 40 versions through the leader's death, and an AUROC of 0.935 |
| `pip install .` in a new virtual environment | 51 s more | |
| `wardround init` and `wardround dev` with the README's trainer | 5 s | 20 versions, and an AUROC of 0.9998 |

There was one stumble. Every line that `dev` printed ended with "accuracy withheld (too few sites reported it)", because the study that `init` writes names a metric that the README's trainer did not report. The test of that trainer looks only at the model.
The trainer now reports it. This reader did not run `make test`.
