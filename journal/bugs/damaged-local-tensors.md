# Damaged local tensors were used, and the sound copy was then deleted

**Who found it.** An independent test of the clients (C4).

**How it showed.** One bit of `local-3.safetensors` was flipped between rounds. The trainer got the wrong value without a warning, and the intact `local-2` was deleted after that round.

**The cause.** The file had no checksum.

**The fix.** The file's metadata holds a hash of its tensors, which is checked at each use. A site whose file fails withdraws, and names the file. It does not fall back on older values by itself, since the hospital may have a copy. A file of an earlier release has no hash, and is taken as it is until the next round writes one.
A flipped bit in the key's name makes a file look like such an old one, but its values are then sound.

**The tests** are `no_flipped_bit_gives_other_values` in `training/local/files.rs`, and `damaged_local_tensors_reach_no_trainer_and_cost_no_sound_ones` in the agent's suite.

**The cost** is two hashes of the local tensors in each round.
