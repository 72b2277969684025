# `ssh` inside a confined launcher's script refuses the system's included configuration files

**This bug is open.** It is left over from [the fix for `ssh` as the trainer's command](bug-ssh-as-a-launcher.md) (X11).

**How it shows.** If the trainer's command is a script that calls `ssh`, that call ends with "Bad owner or permissions" for any of root's files that the configuration includes. `ssh -F /dev/null` avoids it.

**The cause.** The agent prefers Landlock only if the command itself is `ssh`. A script runs in a user namespace, where other users' files seem to be nobody's.

**What is left to try.** Preferring Landlock for every trainer would keep the owners, but would give all trainers Landlock's limits. That has not been tried.

**The test** is `test_a_launcher_that_is_a_script_sees_who_owns_a_file` in [`test_open_commands.py`](../python/tests/test_open_commands.py), which is expected to fail. It checks the owner that the script sees, and runs no real `ssh`. It passes if the script is named `ssh`.
