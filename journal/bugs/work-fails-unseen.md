# Work that could not succeed neither stopped nor showed

**These bugs are fixed.** Release 0.4.0 has them. A review of the design (A8, A14) and a check of what the code assumes about the system (X7) found three, and the journal had admitted two (K76, K77).

| What happened | What happens now |
|---|---|
| A leader that could not finish a sealed round tried for ever, and `status` said "unmasking" (A8). | After ten seconds of failures it hands over to a replica that has not failed at that round. `status` and the dashboard show each one's last error. |
| A command too large for the log was proposed for ever (A8). | It is rejected, which then shows in the same way. |
| A panic in the task that commits answers or stores shares left later callers waiting (A14). | The node stops. |
| A `--validate` run that was broken off kept running (X7). | It runs in a process group under the same watchdog as a trainer. |
| A program that could not start a thread, or write its output, panicked (K76). | It says so, and exits with 1. |
| `cluster add` waited for ever for a node that never started (K77). | It ends once that node has been silent for ten times `--timeout`, and says that the change goes on. |
| Without a leader, a command reported only the last node's answer, which could be "it is an aggregator". | It reports each node's. |

The review proposed a hook that stops the node at any panic outside a request's handler. But handlers pass work to other threads, so a hook cannot tell whose panic it is, and one bad request could stop every node. A panic while a version is made is still retried for a like reason: it would stop each leader in turn, for one study's sake. It now shows in `status`.
A failing leader hands over only to a replica that has not failed yet. Otherwise a round that nobody can finish would cost the other studies an election every ten seconds.

**The tests.** `a_leader_that_keeps_failing_to_finish_a_round_hands_over_to_one_that_has_not`, `a_task_that_panics_is_reported_and_one_that_ends_is_not`, `a_run_that_is_broken_off_leaves_no_process_behind` and [`test_machine_limits.py`](../../python/tests/test_machine_limits.py). The first two test the rules alone, since we know of no input that makes a real node fail so.
