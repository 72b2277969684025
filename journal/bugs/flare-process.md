# FLARE scripts failed in every second round, grew, or were killed while they loaded

**Who found it.** Independent tests of the clients (C9, C10), of public bug reports (E6) and of the libraries' behaviour (X6).

**How it showed.** `set_start_method` raised in the script's second run. Each run's records stayed in memory. A script that loaded for longer than the time box was never counted. `@flare.evaluate` gave a `TypeError`.

**The cause.** The adapter asked for a task first, and then ran the script again in the same process.

**The fix.** Each round gets a new interpreter. The first asks for a task at the script's first `is_running` or `receive`, and [later ones before they run it](flare-starts-once-more.md). The process that finds the study over exits there, or the lines after the loop could save an untrained network.
We first forked the adapter. An independent test of the clients (Z1) called `flare.run` from a program that had read its records. Every round then drew the same random numbers, OpenMP hung, and the child's exit deleted the caller's temporary folder. `python/tests/test_flare_caller.py` covers that. The first cure used `-P` and `os.memfd_create`, which Python 3.10 and conda's Python lack (QC1). A metric without a name is left out.

**The test** is `test_each_round_of_a_flare_script_has_a_new_process_and_none_starts_after_the_last`.

**The cost.** The script imports its libraries in each round, as it does under FLARE, which takes some seconds with PyTorch. A module no longer caches records. `--launch-once` avoids both.

The guide first said that loading takes nothing from the time box. An independent test of the clients (Z6) loaded for 12 s under a box of 3 s, and was counted in 9 of 40 versions. That holds only for the first round: rounds follow each other at once, so work that is done in every round must fit into one. We corrected the guide.
