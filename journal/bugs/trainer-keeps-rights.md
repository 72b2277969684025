# A confined trainer keeps the network, its user's other rights and copies of the kit

**This bug is open.** [Signed code](../../docs/signed-code.md) has no network by default, and can only read its records. The rest holds for it too.

**How it shows.** An independent review listed it from reading (K49). With no policy file, a trainer sends bytes to a listener that the test has opened. Even with `network = false`, it reads the site's key from a copy of the kit, and changes a script that its user runs later.

**The cause.** Confinement hides a list of paths, and allows all else, because the agent does not know where a trainer's records, libraries and checkpoints are.

**What we tried.** We ran five ordinary scripts under a real agent, with the network denied as a safe default would deny it. Plain PyTorch, its data workers and a `multiprocessing` manager ran. `torch.distributed` failed even with one rank on one machine, and so did a connection to a database on the same machine. All five ran with the network. Release 0.4.0's manual offers both of those uses without a policy, so we kept the default.

**Why the files cannot be mended by default.** A copy of the kit may be an archive under any name, and so cannot be told from records. A script that is run later cannot be told from a checkpoint, and PyTorch's checkpoints can themselves hold code. Any default that lets a trainer read its records and write its checkpoints wherever they are thus allows both. Only the hospital can say which is which.

Use `network = false`, `hide` and the service, which narrows the user's rights.

**The tests.** `test_by_default_a_trainer_cannot_send_records_over_the_network` and `test_a_trainer_cannot_read_a_copy_of_the_kit` and `test_a_trainer_cannot_change_a_script_that_its_user_runs_later` in [`test_open_hospitals.py`](../../python/tests/test_open_hospitals.py). The review also says that under Landlock alone a trainer can leave a process behind, if it runs as root or beside another study's trainer. That part has no test.
