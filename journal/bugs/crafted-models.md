# A crafted model makes a patient's record readable from the sum

**This bug is open.**

**How it shows.** An independent review listed it from reading (K42). The coordinator hands out a model with a neuron that fires for one patient alone. Forty real state machines send the true gradients of their records and release their shares, and none objects. The sum gives each of that patient's 64 values within 0.000001. A model can also make training take longer if a patient is there, and the audit log dates each site's upload.

**The cause.** Sites [cannot check that a version is the honest mean](false-mean.md), so they train on whatever model the coordinator names.

**What a fix would take.** Each site would have to verify each version against the commitments of the round before, and even then colluders could steer the model. Nothing was built. [Differential privacy](../../docs/privacy.md) bounds what the sum shows, and sends each upload at a fixed time.

**The tests.** `a_model_of_the_coordinators_own_making_does_not_put_one_record_into_the_sum` in [`hostile/open_bugs.rs`](../../crates/core/site-machine/tests/hostile/open_bugs.rs), and `test_the_time_that_a_site_trains_does_not_show_in_the_audit_log` in [`test_open_hospitals.py`](../../python/tests/test_open_hospitals.py). The second makes a trainer slow by hand, and crafts no model.
