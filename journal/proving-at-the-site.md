# Proving at the site, while the words are sent

**The problem.** Every upload is [now proven](proven-uploads.md), which takes a site seconds for a large model. That time must overlap the upload, the agent must stay a good holder meanwhile, and no reboot may lead to
a second update under one mask or to a second trailer.

## The order of the work

| Step | When | Why then |
|---|---|---|
| Draw the noise, and commit to it | As soon as the site has the charter, and then while the round before trains | The dealing must pledge it. |
| Prepare the prover | When the placement comes | It needs the plan and the model's layout. In an agent's first round it runs beside the masking, since the layout is not known before. |
| Encode, mask and hash | After training, a row at a time | All words exist before the first leaves, so their pace says nothing of their values. |
| Record the signed upload, and store the words | Before the first byte | As before. |
| Commit and prove | From then on | It encodes the update again, and so needs no second copy of it. |
| Store the trailer, and send it | After the words | A site that is counted can then always answer an inquest. |

**The trailer is not in the write-ahead record.** That would have cost two more syncs in each round, and the statement does not fit in the memory's 4 kB. It is not needed: a proof takes the unmasked update,
which dies with the process, so a rebooted site cannot make a second one. The trailer is appended to the words' file, and is taken back only if the site's own signature covers both.

**Noise that was never masked goes on to the next round.** Only the digest of hiding commitments has left the site, and the next round has a new rotation. Otherwise a coordinator could make a site draw without end.

## The pause before the trailer

We first meant to hold the request open until the proof was ready. A proof of a billion values takes minutes, and hospitals' proxies cut a connection after 30 s of silence. So the site waits one second,
which is enough for every small upload, and otherwise ends the body with the words. It offers again every 5 s while it proves. That finds a dead node, and another gets the words before the proof is ready.

## Threads

The first version had one pool with a thread for each core. With many agents on one machine, the load reached 1,700 on 32 cores. Now each job gets a pool of its own, with a thread for every 262,144 values,
and at a niceness of 10 if that is more than one. The threads' processor time is added up as they end, which makes `proving_time` exact.

With differential privacy the threads keep their priority. A crafted model can make a trainer late, and a late trainer would take ten times more from a niced prover, which the coordinator could time.

## Time

The time box allows for the slower of the link and the last proof. A proof that its round did not wait for counts twice as long as it ran. An upload that waited for its proof does not make the link look slow,
since an upload is believed only if it was faster than the speed test.

With noise, two steps get a fixed time. Rotating and rounding the update gets 5% of the training time, or 200 ns for each value, where it had 50 ns without the rotation.
Drawing the noise gets 10 µs for each value of a thread. The draw used to hide behind the training, but a dealing may now wait for it, and larger samples take longer.

**A wrong guess.** We expected drawing ahead to be enough for the deal. But a study with 8M parameters lost its first round, since its agents had started together with it, and the leader gave up on their dealings after 15 s.
The leader now [allows for a first draw](../spec/scheduling.md#joining).

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `the_released_shares_unmask_the_sum_of_the_counted_sites` | The same, `…_and_it_opens_their_commitments` | It also verifies each proof, and checks the sum against the commitments. |
| `it_shows_a_victim_different_scales` | The same, with another plan, and `hostile/plans.rs` | Calibrations have gone. |
| `an_upload_holds_nothing_but_the_noised_values_and_their_check_words_…` | `an_upload_holds_nothing_but_the_noised_values_…`, which also checks their deviation | Check words and the histogram's row have gone. |
| The suite `specification` | The same, for rows of any width, byte by byte | The reference masks and packs rows. The tensors' sizes are unchanged. |
| `the_state_folder_never_holds_an_update_…` compared the file with the bytes sent | It reads the words and the trailer from the file, and compares those | The file also has the trailer's statement. |
| `a_site_that_missed_versions_or_lost_power_fetches_only_the_adapter` bounded the whole upload | It holds the words to the same bound | A proof alone is longer than that. |
| The expected failure `poison-in-noise` | The two tests of `dst/tests/inquest/noise.rs`, with the same sites, terms and limit | [The bug](bugs/poison-in-noise.md) is fixed. |
| In the crate `proofs`, three tests of noise added it as it was drawn | They add it with its rows' signs | The signs are new. |

**A second reader** compared the first, third and sixth with release 0.3.0. The first two of those are stricter. The sixth no longer bounds the trailer, whose length the fake node still demands exactly. It did not read the others.
