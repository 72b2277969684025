# Who used up 20,000 open files in a long partition

With 300 sites, five replicas and a partition of several minutes, the simulator ran out of open files. Had the product piled up connections, a real partition would have brought nodes down.

We cut off the leader and one follower, and counted each process's open files every 8 s, with release 0.3.0.

| Seconds after the cut | The simulator's runner | The node with most | The site with most |
|---|--:|--:|--:|
| Before | 2,873 | 306 | 17 |
| About 10 | 3,892 | 407 | 21 |
| About 27 | 4,630 | 405 | 21 |
| About 43 | 5,371 | 406 | 21 |

So the product's counts stay flat, and the runner's grew by 45 a second, which reaches 20,000 in six minutes. Nodes give up on a call to a silent peer, close its socket, and call again. The runner's proxy waited for the cut to heal before it looked whether its caller was still there.

It now looks during the whole wait. Through a cut of four minutes, the runner then held at most 3,768 files. `a_call_that_is_abandoned_during_a_cut_keeps_no_file_open` is the test.
