# `doctor` told a renewed hospital that its membership had ended

**Who found it.** An independent test of the operator's tools (SC7).

**How it showed.** The root renewed a site while it ran no agent. After the old end, `doctor` exited 1 and advised enrolling again. With a read-only kit it did so every time.

**The cause.** It judged the stored certificate before it asked the cluster, which renews it.

**The fix.** It judges the membership afterwards. That costs nothing.

**The test.** `test_it_does_not_call_a_membership_ended_that_the_root_has_renewed` in [`test_doctor.py`](../../python/tests/test_doctor.py).
