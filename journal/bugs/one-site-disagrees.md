# With named sums, one site can have every round aborted

**This bug is open** for a tensor that most sites hold back, and for a patched agent. It needs a study whose versions must all count the same sites. One site can hold such a study by staying away too, but is then named.

**How it showed.** [An attack on the streamed round](../attacking-the-streamed-round.md) found it. One trainer of six submitted only the signs of its update, through an unpatched agent. The quorum was three, and the study accepted `changing_sites`.
Nine rounds of nine were aborted as `sites_disagree`, each after its sum was opened. Nobody was named or sat out. Without named sums, that site would have withdrawn as `few_values`.

**The cause.** A site holds such a tensor back, and says so in one masked word. If that word's sum is not zero and the copies differ, the nodes abort. Nothing shows who set it.

**What is fixed.** With `changing_sites`, no site holds back. Otherwise, if fewer than half of the sites held the tensor back, the next four invitations name it as *contested*, and a site that would hold it back withdraws.
The trainer above now costs one opened sum, and `status` names it two rounds later. Before the first version no set of sites is fixed yet, so the study may instead go on without it and two others, as after any dropout from an opened sum.

| We first planned | Why we did not build that |
|---|---|
| One flag for all tensors | All sites would withdraw over another tensor that they rightly hold back, such as a tree's indices |
| Doing so after every disagreement | If all sites hold the tensor back, the round ends at the first withdrawal, which names the fastest site |
| Keeping it until the next version | The trainers may be mended so that all hold it back and agree, and then none could upload |
| Ignoring the word in a contested round | A patched agent can write any count, so it would never let the tensor be contested |

**What is left.** If most sites hold a tensor back and one differs, nobody is named. We weighed two ways to find it on paper. Neighbours could send hashes of their copies, keyed by their shared seed. Or groups of sites could each send one more blinded copy.
Either lets the coordinator, alone or with one colluder, test guesses at one site's tensor, and such a tensor has few values. In a model of the keyed hash, a few lines of Python recovered a tensor of 16 signs in 0.07 s, and one of 22 in 5 s. A patched agent would also send true hashes beside a false copy. Only a proof about the copy would stop that.

**The tests** are in [`test_open_copies.py`](../../python/tests/test_open_copies.py).

## Changed tests

`test_one_trainer_with_few_values_cannot_stop_a_study_unnamed` is no longer expected to fail, and allows one lost round in place of three. The expected failure is now the case that is left.

**A second reader** compared this with the diff, and found it stricter, with the same sites and trainer.
