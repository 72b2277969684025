# With noise, a script was killed before its ten seconds were up

**Who found it.** An independent test of the clients (C15).

**How it showed.** With noise and a time box of 5 s, scripts were killed under 3 s after their loop.

**The cause.** With noise the agent leaves after a fixed time, since the coordinator sees it leave. That time was the least training time, if it was under ten seconds.

**The fix** is to use ten seconds always. Leaving sooner when the script has exited would show how long it took.

**The test** is `a_trainer_has_ten_seconds_to_exit_however_short_the_rounds_are`.

**The cost.** A study with noise and short rounds ends up to ten seconds later, also in `dev`.
