# The scripts that showed the known bugs of 0.5.0, run again

**The problem.** Each wrong answer and loss that the review of release 0.5.0 found had a fix and a test. But the review's own scripts had not been run on the finished code, and one of them had hung after five cases. A silent wait would have been a bug.

**What we found.** The script hung, and not the product. Its sixth case waits for a version, which a site without its local tensors now rightly refuses to make. Two later cases wait in the same way. We changed those three to read `status`, and added `cluster found` to one story, as the changelog says. No product code changed.

| Case | Result | The project's test is in |
|---|---|---|
| An ended rule for deleting, after a power cut or a restore | No version is deleted | `test_backups.py` |
| Three float16 models | They keep their training | `test_half_precision.py` |
| Lost local tensors | The site withdraws. Its log and `status` name `enrol accept-loss` | `test_local_tensors.py` |
| Scoring and continuing a personalised model | An AUROC of 0.878, with each site's own tensors | `test_local_tensors.py` |
| One hostile site of twelve | The step is not reversed | `test_accuracy.py` |
| Lopsided hospitals | The study waits, and `status` names the `max_samples` to sign | `test_unequal_weights.py` |
| Blurred counts | They have a stated error | `test_dashboard.py` |
| Adam's first step with `blur` | It is still 45% off among three sites, as signed, and the blurred sites are counted | `test_blur.py` |
| A site that is late for named sums | `status` names it and `study form-teams`, and it is counted once it comes | `test_teams.py` |
| Noise on running variances | Signing refuses, and gives the line to add | `test_batch_norm.py` |
| A revocation that one kit lists | It lasts, and the refusal names `revoked.json` and the cure | `test_restored_revocations.py` |
| A data folder with only its hidden files | It is refilled or restored | `test_disks.py`, where this test is new |
| A power cut with one replica of three or five gone | [The cluster still waits](bugs/power-loss-with-one-gone.md), and `status` names `--trust-disk`. No version is lost | `test_waiting.py` |

Two float16 cases first failed, while four cores also started 100 sites and ten clusters. In one the replicas kept no leader, and the other ran out of its 150 s. Both passed, unchanged, once the other clusters had ended.
