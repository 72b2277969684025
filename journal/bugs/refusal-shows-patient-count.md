# An agent that stops for lack of time shows a bound on its number of patients

**This bug is open.** It comes from [the fix for the false epsilon](patient-epsilon.md), and is the lesser harm.

**How it shows.** With `seconds_each = 1` and a `least_training_s` of 100, a site with 79 patients takes part and one with 80 stops. So at that boundary one patient decides something that the coordinator sees, and no noise hides it.
It is one bit for each charter that the hospital approves, and no model can change it.

**The cause.** The check uses the true number of patients.

**What was considered.** None of these was built.

- Rounding the number, or checking a bound that the hospital states, only moves the boundary. Something must still happen at the first patient beyond it.
- Sharing the time out makes every patient's limit depend on the number.
- Taking a random sample of the patients that fit lets one patient displace another, which moves the sum by two clips where epsilon allows one.
- That sample would be sound if a site with *n* patients and time for *B* scaled its sum by 1 - *n*/2*B*, and by a half beyond *B*. But then every site of every study gives up to half of its signal, and the step is no longer the patients' mean. We judged that cure worse than the bug.

- A boundary that the site moves by secret Laplace noise would hide the one patient, but spends epsilon that the signed budgets do not have. It must also lie below the true boundary but for delta, which at an epsilon of 0.1 and a delta of 1e-6 turns away sites that are 130 patients short of it. In the test that is every site.

Some such cost cannot be avoided. A site without patients takes part, and one with enough of them cannot finish in time. If every site that takes part uses all its patients in full, then the chance of taking part falls from 1 to 0 as patients are added. So some one patient changes it, and that costs epsilon or delta.

Nor can a site that never stops use all patients up to *B*, and a fixed choice of weights beyond. Give *B* + 1 patients gradients of one clip each, at right angles. The site has time for only *B*, so some patient has no weight.
Take away another, whose weight is above zero. All the rest then fit and count in full, so the sum gains one clip and loses a part of another, which is more than epsilon allows. If instead all weights are zero, it gains all *B* gradients.

A hospital should approve only a study in which clearly more patients than it has would fit. No one patient then decides anything.

**The test.** `test_one_more_patient_does_not_decide_whether_the_site_takes_part`, in `make pytest/true_epsilon`, is expected to fail.
