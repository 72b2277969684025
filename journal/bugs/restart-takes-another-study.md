# A service that waited for a withdrawn study fed its records into another

**Who found it.** An independent test of the clients (ZD9).

**How it showed.** An agent without `--study` waited for its first round. The hospital approved a second study and withdrew the first. The service restarted by itself, and the first study's trainer was counted in every version of the second.

**The cause.** A state folder that has joined no round is free for any study, so that one start with the wrong kit does not spoil it. The agent then took the only approval that was left.

**The fix.** Without `--study`, an agent refuses such a folder if it was last used for another charter. It goes on if the kit's list shows that the study has the same name, as when a charter was signed again before the start.

**The test** is `test_a_service_that_waited_for_a_withdrawn_study_takes_no_other_by_itself`, in [`test_consent.py`](../../python/tests/test_consent.py).

**The cost.** Such a folder needs one start with `--study`, which the message says. With a read-only kit, that also holds for a charter that was signed again.
