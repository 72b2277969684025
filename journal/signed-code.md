# Signed code, and approving with one command

**Problem.** The charter named no code, so each hospital installed a trainer by hand. In a trial with six hospitals, two ran last week's trainer with another order of columns. The AUROC fell from 0.911 to 0.779, `status` was clean, and the audit log verified. The trainer also had the network, so the one program that reads records was outside the hospital's consent.

Only the chosen designs were built. The others were judged by reasoning, and have no figures.

## Which files

| Option | Verdict |
|---|---|
| Everything in the folder, less a list of known leftovers | A table of patients beside the script would go to every hospital, and stay on the nodes. |
| What Git tracks | The offline machine has a copy, and often no Git. |
| **Take source text, leave out known leftovers and what `.gitignore` names, and refuse the rest** | Chosen. A vocabulary costs one line of `include`. A wrong guess can only leave a file out or refuse it, unless records are inside a source file. |

The archive is an uncompressed tar file, so its length bounds the unpacking, and ordinary tools can read it. It is read into a map of checked paths, and that one map is shown, compared and unpacked. We do not call the library's own unpacking, which makes links.
Permissions follow from the contents, since a USB stick to the offline root loses them.

## Where the archive lies

| Option | Verdict |
|---|---|
| In the log | Majorities and backups would come free. But a snapshot is made after every round, and would hold every study's code. |
| Inside the first model's file | A revision could not change it. |
| **In the chunk store, with an entry of its own before the charter** | Chosen. `KeepCode` counts the nodes' boots as a version does, and no charter is taken without it. The set only grows, so no rule for deleting can take code. |

We first had `study revise` pack the folder again. But that command takes only the revision's file, so the archive now travels inside that file.

The agent does not download code. `approve` stores it in the kit, so the bytes that run are those that were shown, and `doctor` needs no cluster for them. A damaged copy is refused, and approving again mends it.

## New code without a restart

| Option | Verdict |
|---|---|
| Swap the process behind the running agent | Each path to the trainer would need the check: training, scoring the best version, a kept update, and the count of samples. |
| **Bind each agent to one trainer, and start the agent again inside the process** | Chosen. One check, before an invitation reaches the state machine, covers all paths. |

The price is that the restart loses a key that was sent ahead. In a study with rounds of 0.2 s whose hospitals had approved beforehand, each of two revisions cost one aborted round, and the first version with new code came 1.0 s after the last with old code. A consent that is sent before the restart has the old trainer's count of samples.

An agent polls only once its trainer is ready, so code that never starts would never hear of the revision that mends it. Such an agent watches the kit instead.

## Read-only

The code is unpacked inside the state folder, which is hidden already. A namespace shows it through the cover with a read-only mount, and Landlock gets one rule for reading. A folder under `/tmp` would have been writable by every other study's trainer.

## Approvals of finished studies

Ending an approval with its study would make every hospital approve again when the operator extends that study within its `max_rounds`. So only a study that has had all its signed rounds loses its approval, and only when the hospital next approves by digest. `site` and `doctor` ask the cluster which of the others have finished.

`approve FILE` asks the cluster about the name and the first model, for up to 3 s, if the hospital has another study. Without an answer it approves as before. It knows only its own studies' first models, so the full check is that of `study start`, which the guides now put first.

## A second signer

The agent, the ledger and the verifier take a charter's code from whatever charter they have accepted. The root's key is named anew only in `api/code.rs` and in `approve`.

## Measured

Six hospitals on `site --all`, three nodes, an unoptimized build, and four cores of a busy machine. A trainer with new code took one command to start and one at each hospital. Its first version was saved 1.6 s after the last approval, in one run. [`test_signed_code.py`](../python/tests/test_signed_code.py) demands under 10 s.

The archive's reader and the package names have seeded property tests and fuzzing in [`code.rs`](../crates/core/code/tests/code.rs). No GPU, container, Flower client or FLARE script has been run as signed code.
