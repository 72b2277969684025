# A restart resets the schedule of a FLARE script that is launched once, and a Flower client's kept state

**This bug is open.** It needs `--launch-once` or `--state keep`, and the site's log says when it happens.

**How it shows.** A script halves its rate in each round. Its site restarts before the third, and the rates are 4, 2 and 4.

**The cause.** That state is in the memory of the script's process. Under the frameworks themselves, the end of the process that holds it loses it too.

**Why it is not fixed.** A script's variables cannot be saved from outside. Flower's state could be, but it may hold the site's own weights, which reach no disk unless they are local tensors. Refusing a script that starts in mid-study would make a reboot cost the site for good. A schedule that is worked out from the round's number has no such fault.

**The test** is `test_a_script_that_is_launched_once_goes_on_with_its_schedule_after_a_restart`, which is expected to fail.
