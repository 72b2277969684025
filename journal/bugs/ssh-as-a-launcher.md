# `ssh` failed as a confined launcher

**Who found it.** An independent check of what the code assumes about its system (X11).

**How it showed.** Inside the trainer's confinement, `ssh` ended with "Bad owner or permissions" for any configuration file that it includes.

**The cause.** An unprivileged user namespace can map only the agent's user, so root's files seem to be nobody's.

**The fix.** If the trainer's command is `ssh`, the agent prefers Landlock, which hides the same folders and changes no owner. [A later fix](ssh-inside-a-script.md) covers a kernel without Landlock, and `ssh` inside a script.

**The tests.** `test_ssh_as_a_launcher_is_confined_without_namespaces`, in `make pytest/confinement`. A real connection was tried once by hand: an ordinary user ran `dev` with three sites through `ssh -F` to an OpenSSH 9.2 server on the same machine, with a configuration that included a file of root's. It saved two right versions.
The first reproduction still fails, because it forces a namespace with the hidden command `confine`. The agent does that only if `ssh` is inside a script, or the kernel has no Landlock.

**The cost.** Landlock's [limits](../../docs/guides/hospital.md#what-the-trainer-can-reach) apply to `ssh`.
