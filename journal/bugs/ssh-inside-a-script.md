# `ssh` inside a confined launcher's script refused the system's included configuration files

**Who found it.** It was left over from [the fix for `ssh` as the trainer's command](ssh-as-a-launcher.md) (X11).

**How it showed.** If the trainer's command was a script that called `ssh`, that call ended with "Bad owner or permissions" for any of root's files that the system's configuration includes.

**The cause.** A script runs in a user namespace, where other users' files seem to be nobody's.

**The fix.** Before it enters the namespace, the confinement [follows the `Include` lines](../../crates/io/trainer/src/confinement/ssh_config.rs) of `/etc/ssh/ssh_config`. It covers each file that `ssh` would have accepted with a copy that belongs to the trainer's user. Only the trainer sees the copies.
It does not follow `~/.ssh/config`, because a trainer can write that file, and could have it name a hidden one. We did not prefer Landlock for every trainer, which would give them all its limits.

**The test** is `test_ssh_inside_a_launchers_script_reads_the_files_that_the_systems_configuration_includes` in [`test_confinement.py`](../../python/tests/test_confinement.py). It runs the real `ssh` as an ordinary user, and makes no connection.

**The cost** is one mount for each such file.
