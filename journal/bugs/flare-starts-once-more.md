# A FLARE script was started after the last round, and overwrote its own results

**Who found it.** An independent test of the clients (ZD5). [The new process for each round](flare-process.md) had caused it.

**How it showed.** A script opened its file of predictions before its loop. At the study's end, that file was empty at every site.

**The cause.** The adapter started the script before it knew whether another task would come.

**The fix.** Only the first process runs the script before it asks for a task. Later ones ask first, as release 0.4.0 did. The agent cannot announce a last task, since a study may be stopped at any time.

**The test** is `test_each_round_of_a_flare_script_has_a_new_process_and_none_starts_after_the_last`, in [`test_other_clients.py`](../../python/tests/test_other_clients.py).

**The cost.** After the first round, all of a script's loading counts against the time box, even if the site was idle before. `--launch-once` avoids that.
