# A search for garbage that met a failing site retried for ever

**How it showed.** An independent attack added restores, revocations in mid-round and a site that spoils every sum to the random search over the scheduler.
In 126 of 3,000 histories the study then aborted round after round, though a quorum of healthy sites was online. In 124 of them `status` showed neither `search_wait` nor `retry_wait`, so it named no suspect and no way out.
In the other two a safe set of healthy sites existed, and the leader never invited it.

**The cause.** [The search](scaled-sums.md) and [the rule for failing sites](retry-livelock.md) each judged a set of sites without the other.
The search was content that some set without a suspect was left, though that set needed a site which kept failing. The rule for failing sites was content that the reliable sites were an allowed set, though that set had just made garbage.

**The fix.** Both now ask whether some sites hold a set that is allowed and is not bound to make garbage again (`Study::has_a_set_to_try`).
`status` names the suspects as soon as the search can go on only with failing sites. The leader still invites those, so the study needs no operator if they recover.

**The tests.** `liveness::mixed` in `--test ledger`. `a_search_that_needs_a_failing_site_names_the_suspects` is the smallest case, and the random search has four of the histories that failed. It plays 3,000 with `-- --ignored`, and none fails now.

**The cost.** None. No entry changes its effect.
