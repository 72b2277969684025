# Damaged frozen tensors reached a restarted trainer

**Who found it.** An independent test of the clients (C3).

**How it showed.** A bit of `frozen-tensors` was flipped while the agent ran, and the trainer then exited once. It had wrong weights in all 12 remaining rounds, and each update counted.

**The cause.** The agent hashed the frozen part once, and kept the hasher's state. The trainer was served from the disk.

**The fix.** When the file first matches its hash, the agent notes a checksum of each 256 KiB. Every later read is checked against those, so no damaged byte leaves the agent. The site misses that round, and fetches the model again for the next.
Hashing the whole part in every round was the simpler option, but it reads gigabytes that a running trainer never asks for, and still leaves the time between the check and the read.

**The tests** are `frozen_tensors_that_are_damaged_while_the_agent_runs_reach_no_trainer` in the agent's suite, and the one in `training/checksums.rs`.

**The cost** is one more reading of the frozen part at each start of the agent, and a hash whenever it is sent to a trainer.
