# A hospital's memory and processor time, with a large model

**The problem.** With release 0.3.0, the agent and the Python package held 4.2 times the float32 model beside the trainer's own weights, and proofs then doubled the agent's part. The target is 1.5 times, plus 200 MB.
Below, U is the float32 size of the trained tensors.

## What is held where

| Thing | Before | Now |
|---|---|---|
| The agent's version | In memory, with up to four steps | A file, which a step changes in place as it arrives |
| Frozen tensors | In both processes' memory, and sent to the trainer in each round | One file at each end, sent to a trainer once |
| The package's copy | The file, `task.weights`, and bfloat16 widened | A nameless file. `task.weights` maps it, and takes memory where it is changed |
| The differences | All at once in Python, and again in the agent | Made 4 MB at a time. The agent holds them once |
| The masked words | One buffer, of [up to 11 U](bug-plan-fills-memory.md) | Two windows of 8 MiB, and the spool |
| The prover's first fold | Kept up to 256 MiB | Kept up to 128 MiB, and otherwise made again |

Anything of up to 8 MiB stays in the agent's memory, and up to 16 MiB in the package's, so a small study pays for no further file. Where a disk lacks room, the model goes to memory and the words are masked again as they are sent.

**A study with differential privacy is not within the target.** It still holds its rotated update in float64, and two rounds' noise.

## Options

**Sharing the agent's file with the trainer.** We meant to pass a read-only descriptor, which would save a copy on disk and about 0.3 s for 100M values. But a trainer in a namespace can open `/proc/self/fd/N` again for writing. It could then change the model between masking and proving, and have its own site convicted.
A sealed `memfd` is safe, but is 1 U of memory. Streaming also serves pipes, ranks on other machines and R, so there is one path.

**Mapping the file in the agent.** Mapped pages count as resident, and a failed read is a signal. So the encoder reads 16 kB at a time, and a failed read ends in a withdrawal.

**Sending before the words' hash is known.** The plan was to move the signature into the trailer, so that masking would overlap sending too. The proof and the spool's sync already do. What is left is one pass that masks, hashes and writes, and [it is short](#figures).
Against that, an offer without a hash cannot be refused as a duplicate, and nodes name copies and receipts by it. So the wire form stays, and the pace of the words is that of reading a file.

**One sync for each record.** The site's memory had two copies, each with its own sync. Alternating between them would need one sync, but a power cut and one flipped bit could then undo a record. Two pairs keep that promise with one sync.
A holder's small round had 10 syncs for five records, 2 for the upload, 1 for the receipt and 2 for the record of used models. It now has one for each record, and 3 others. These are counted from the code.
The committee's record could wait for the next sync, since a rebooted site never deals. We left it, because the site would then forget which committee it was shown.

## Figures

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `no_plan_has_a_site_hold_words_of_more_than_three_times_its_model`, an expected failure on the words' length | The same name in `word_memory.rs`, on the process's peak memory | The words are as long as before, and are no longer held. |
| `a_tensor_is_read_as_often_whether_or_not_it_moved`, an expected failure | The same, as an ordinary test | [The bug](bug-masking-time.md) is fixed. |
| The agent's `proofs` tests slowed the second blocking job after signing. | They slow the first. | That job is the proof. The words are now stored before they are signed. |
| Three tests in the agent's `rounds` damaged one or both of two copies of the memory. | They damage each, or all, of four. | There are four copies. |
| `the_state_folder_never_holds_an_update_…` limited the folder's bytes. | The same limits, less the memory's second pair, which it checks to equal the first | The same. |
| The fake node failed a test on words with another hash. | It still does, but one new test has it refuse them. | That test spoils the spool. |
