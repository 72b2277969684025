# Named sums

A scientist who wanted a pooled Hessian had to disguise it as weights. The cap on weights then moved a coefficient by 2.4 standard errors, and one dropout moved one by 3.2, both in silence.
[The manual](../docs/sums.md) describes what was built. This page has the decisions.

## The totals are inside the version's file

The plan was a small file beside each version. It would need its own hash in the ledger, the audit line and the invitation, and its own case in refills, backups, restores, the archive and deletion.
Each site would also need a second download in every round. That design was not built.

The totals are reserved float64 tensors of the version instead, and signing adds them to the first model as zeros. The step overwrites them, so no storage code knows of them, and a round has no further file, sync or request.
The price is that another reader of safetensors sees those tensors, and that the sums cannot be fetched without the model.

## Equal values come back exactly

Under the plain mean, 14 of 1,000 equal float32 weights and 247 of 1,000 float64 weights came back with other last digits. No finer unit mends that: `new - old` is itself rounded, and each site adds noise that hides its digits.

| Option | Verdict |
|---|---|
| No noise in such a study | It exposes a trainer such as SCAFFOLD, whose sites do differ. A value far smaller than the one before is still inexact |
| Sum the new bits, and divide by the number of sites | If the sites differ, this is a second, unweighted sum of their weights |
| Sum the bits encrypted under their own hash | It takes 2 bytes for each byte. But the sum lets anyone test a guess, so for a bias or a counter a search gives each site's value |
| Send `r` and `r v` modulo a prime, for each three bytes `v` | Chosen. It takes 5.4 bytes for each byte. The sums are uniform unless the honest sites agree, and a hostile site cannot steer the ratio, since it does not know the others' `r` |

The words are added as integers, so each gets a random multiple of the prime, which hides the carries to about 14 bits. The `r` add up to zero once in 2^24 symbols, which would spoil 2% of the rounds of a 1 MiB model.
One parity symbol for every 255 brings that to about 2e-7. This is our own construction, and no cryptographer has reviewed it. The nodes learn whether the sites agree on each tensor, and how many held it back.

A site cannot know that the others agree with it, so the guard against few values could not simply be lifted. A site sends zeros for such a tensor, and only its copy. If the copies differ, the round is aborted.
One site can cause that without being found. A review had one site of six stop a study with `changing_sites` that way, so only a study that needs all its sites anyway now lets them hold back.
A sum in which one or two sites moved still stays closed.

## The same sites throughout

The retry rule already knew how to wait for a set of sites, name them in `status`, leave others out and take the root's waiver. It now also starts from the last version's set, and allows no other.
The first attempt lost the waiver, because the rule of a model without opened sums dropped its exempt sites. The simulation's root had to learn this rule too: it refused the waiver after a revocation, in seeds 1133 and 1237.
Holders do not check this rule, so a coordinator that lies can break it. `audit verify` does check it.

## Results

A sum was first rounded to 2^-40 of its limit, so a generous limit of 1e12 would have left a score with errors of about 1e-5. Sums of up to 16,384 values now take a further digit.

These are from the PhysioNet 2019 stays, dealt unevenly to twelve sites, with three replicas and the leader killed in mid-round. Run them with `ICU_RECORDS=FOLDER pytest -s python/tests/test_algorithms.py`.

| Algorithm | Against | Largest difference |
|---|---|---|
| Logistic regression, 14 coefficients | statsmodels | 2e-16 in a coefficient, and 8e-14 of a standard error |
| Stratified Cox, Breslow and Efron | statsmodels | 2e-15, and 4e-14 |
| SCAFFOLD on ridge regression, 60 rounds with a dropout in each | The pooled optimum | 2e-11 |
| Table 1, with a column that one site lacks | NumPy | Under 1e-4 of each figure |

Eight trees of depth 3 on made-up records scored 0.883, and XGBoost's scored 0.870. The cause was the bins: ours are the weighted mean of the sites' quantiles. Given our bins, XGBoost's predictions match ours within 1e-4, and the test now demands that.

Twenty trees of depth 6 on the real records, with all 183 features and 64 bins, scored 0.8358, against 0.8404 for XGBoost with its own bins. Their 202 rounds took a median of 1.8 s, and the quickest tenth under 1.1 s,
in a test build on 32 cores with a load of about 300. A forest of 200 trees has not been run. It needs up to 2,002 rounds, so it ends within ten minutes only if a round takes 0.3 s.
Each round sends 187,000 sums and about 125,000 words of copies. Keeping the parents' histograms in the version would save four rounds in ten.
