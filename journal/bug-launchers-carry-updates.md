# A launcher that relays through pipes carries the unmasked update

**Who found it.** Our own list of known bugs (K31). It is still open.

**How it shows.** Under `srun`, `ssh` or a container engine, the trainer's answers travel on its standard output. Docker's default log stores them, and Slurm sends them unencrypted between machines. Ranks also exchange labels and scores unencrypted.

**The cause.** The update is masked by the agent, and the link from the trainer to the agent has no encryption of its own.

**What changed.** The guide's recipes no longer do either by default. Slurm's first recipe puts the agent itself into the job, the second keeps `srun` on the agent's machine, and Docker's turns the log off. We have not run the two new Slurm commands.

**Why it is not fixed.** We reasoned about two ways, and built neither. A key in the environment does not help, since Docker stores the environment and Slurm sends it along the same way. A key exchange needs cryptography that Python's standard library and R do not have, and we write no primitives of our own. TLS from Python's `ssl` module over the pipes would serve Python trainers, with the agent's certificate pinned through the environment, and is the way to try next.

**The test.** `test_a_launcher_that_keeps_the_scripts_output_keeps_no_update`, in `make pytest/pipes`, is expected to fail.
