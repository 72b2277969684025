# A refused tie made a study with noise save only noise

**How it showed.** An independent review found it while attacking [the fix for ties without a note](ties-without-a-note.md), which caused it. No release had it.
In a study with the hospital as its unit of privacy, the first version's noise made the two copies differ. Every trainer then refused its weights in every round. The study saved all its versions and spent its budget, and only the sites' own logs told of it.

**The cause.** A site in such a study may not withdraw, since that would tell on its records. It sends noise alone when its trainer fails.

**The fix.** Trainers are told to refuse such ties only in a study without noise.

**The test.** `test_two_copies_of_a_tied_weight_do_not_make_a_study_with_noise_save_only_noise` in [`test_special_tensors.py`](../../python/tests/test_special_tensors.py), which failed without the fix.

**The cost.** With noise, [the copies use up the clip](ties-unnoticed.md) as they did before. That is the lesser harm, since the steps still hold the sites' updates.
