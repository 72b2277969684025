# A contested tensor names the honest site whose update differs

**This bug is open.**

**How it shows.** [An independent attack](../attacking-sides-and-aggregators.md) found it (K43). In a study with named sums, one of six sites submits a tensor with few distinct values, and nobody lies. The audit log then names that site, in a withdrawal as `few_values`, or as `idle` if that is the model's only tensor. If the tensor holds counts, that can show that only this hospital has some kind of record.

**The cause.** A tensor that only a few sites hold back becomes [contested](one-site-disagrees.md), and those sites must then withdraw. A withdrawal and its cause are public.

**What a fix would take.** Naming the site is what lets an operator end the aborts. A withdrawal without its cause would come just after the tensor was contested, and so show the same. Nothing was built.

**The test.** `test_the_audit_log_does_not_name_the_one_honest_site_whose_tensor_has_few_values` in [`test_open_nodes.py`](../../python/tests/test_open_nodes.py).
