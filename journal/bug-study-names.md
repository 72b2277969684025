# A member can learn the names of studies that it is not in

**This bug is open.**

**How it shows.** Independent reviews found two ways. The cluster's status lists every study that has archived versions, also to a reader whom the charter leaves out (S6). And a member that guesses a name gets a different error if the guess is right (K33).

**The cause.** That list is not filtered by the caller. A study that does not exist and a study that does not name the caller have different refusals.

**The planned fix.** List only the caller's own studies, and give one refusal for both cases.

**The tests.** Two tests in [`test_open_access.py`](../python/tests/test_open_access.py).
