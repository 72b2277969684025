# A launcher that relays through pipes carries the unmasked update

**This bug is open** for trainers in other languages that do not encrypt, such as the example in R, and for a site's local tensors on their way to the trainer. It is fixed for all that the Python package sends.

**Who found it.** Our own list of known bugs (K31).

**How it shows.** Under `srun`, `ssh` or a container engine, the trainer's answers travel on its standard output. Docker's default log stores them, and Slurm sends them unencrypted between machines. Ranks also exchanged labels and scores unencrypted.

**The cause.** The update is masked by the agent, and the link from the trainer to the agent had no encryption of its own.

**What changed.** The guide's recipes no longer do either by default. Slurm's first recipe puts the agent itself into the job, the second keeps `srun` on the agent's machine, and Docker's turns the log off. We have not run the two new Slurm commands.

**The fix.** The agent makes an X25519 key pair for each trainer process, and each task brings the public key. The package encrypts every message to it, with the library `cryptography`, and [the agent](../../crates/io/trainer/src/link_key.rs) decrypts with AWS-LC. Ranks agree on keys in the same way, and mix in their job's secret, which they no longer send.

| Option | Why not |
|---|---|
| A secret key in the environment | Docker stores the environment, and Slurm sends it along the same way as the output. |
| TLS from Python's `ssl` module | Any child process of the script may submit, and processes cannot share one TLS session. So each message has its own key. |

**What is left.** Base R has no such primitives, so its example sends plain lines. The tasks are not encrypted. They hold the site's local tensors, which Slurm carries and Docker does not log. Whoever can change the launcher's traffic can also replace the key. PyTorch sends gradients between ranks by its own means.

**The tests** are `test_a_launcher_that_keeps_the_scripts_output_keeps_no_update` in [`test_pipes.py`](../../python/tests/test_pipes.py), whose last test is the expected failure, and `test_the_network_between_ranks_shows_neither_scores_nor_the_model`.

**The cost.** The package now depends on `cryptography`, which it imports only under such a launcher or with ranks. Writing an update of 80 MB to a pipe takes 0.34 s of processor time, against 0.31 s. Passing a model of that size to another rank takes 0.16 s, against 0.09 s.
