# A member could learn the names of studies that it is not in

**How it showed.** Independent reviews found two ways. The cluster's status listed every study that has archived versions, also to a reader whom the charter leaves out (S6). And a member that guessed a name got a different error if the guess was right (K33).
We found a third. The audit line of any refusal named the study in the request, if it existed. A site's export withholds such a line and shows its other refusals, so the site could tell which guess was right.

**The cause.** That list was not filtered by the caller, and a request looked a name up among all studies before it asked whether the caller belongs.

**The fix.** The list has only the caller's own studies, and a name is looked up only among those. For a site or a reader, any other name is refused as `not_in_study`, after the same wait and with the same audit line, which does not depend on the name.
A request that has the digest of a study's charter is no guess, so its line still names the study.

**The tests.** Three tests in [`test_outsiders.py`](../../python/tests/test_outsiders.py).

**The cost.** An auditor no longer sees which study an outsider asked for by name. A site or a reader that mistypes a name gets a refusal with an audit line, where it got HTTP 422.

**An independent review** asked a real node for 39 paths, as a reader and as a site that the charter leaves out, with the right name, a wrong one and none. No answer held the name, and the right guess was answered as the wrong one was. The site's audit export did not hold it either.
