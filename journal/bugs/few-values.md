# One sum showed every update that has few distinct values

**How it showed.** Independent reviews found it (K3, V10). Ten hospitals each took one step of sign descent, and one of them read 95% of the others' signs from a single version. Quantized updates, and one step of a fresh Adam, were as open.

**The cause.** The weights are public, so each combination of the sites' values gives a different sum. No noise within the promised accuracy hides that. The agent recognized such an update, but warned once and sent it.

**The fix.** The agent withdraws with the cause `few_values`, unless the charter has `accepted_risks = ["few_values"]`. Its log, `status` and `wardround doctor` say what to change.

A tensor whose values all move by the same amount, or to the same value, is sent. Its sum is one number, so it tells no more than a tensor with one element, and the attack has no combinations to tell apart. Trial trainers often send such updates.

What the agent cannot recognize [remains](values-show-in-sum.md).

**The tests.** `test_a_site_sends_no_signs` and the test after it in [`test_one_sum.py`](../../python/tests/test_one_sum.py).

**The cost.** A trainer that the time box stops after one step of a fresh Adam loses its part in that round. The withdrawal is one more that [a crafted model could make depend on the records](telling-withdrawal.md).

**An independent review** read every sign of four sites from one version of a model with 500 values, because a tensor in which fewer than 512 had moved was not judged. Such a tensor now counts as few-valued if it has 16 values for each magnitude,
and `test_a_site_sends_no_signs_in_a_small_tensor_either` shows it. Signs in fewer than 16 values, or [under a strong weight decay](values-show-in-sum.md), still pass.
