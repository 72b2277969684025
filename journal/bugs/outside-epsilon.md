# The time at which a site comes online is outside its epsilon

**This bug is open.**

**How it shows.** An independent review listed it from reading (K44). In a study with the patient as the unit, the nodes see a site come online just when its trainer has loaded its records. That takes longer with more records, and a lying coordinator can have it repeated without spending any budget.

**The cause.** The agent polls only once its trainer has connected. Epsilon accounts for what the site sends, and not for when it appears.

**What a fix would take.** The agent would have to join rounds before its trainer is ready, and send noise alone meanwhile. That spends budget on rounds with no update, and was not built.

**The test.** `test_with_noise_the_time_that_a_trainer_takes_to_load_its_records_does_not_show` in [`test_open_hospitals.py`](../../python/tests/test_open_hospitals.py). The review also lists a starved agent, timing in milliseconds, the prover's use of the cache, and a patient who is at several hospitals. [The manual](../../docs/privacy.md#what-epsilon-does-not-cover) describes those, and they have no test. The first three are statistical, so that no test could show them every time on a busy machine.
