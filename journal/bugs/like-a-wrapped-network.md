# `model get --like` can write a folder that loads at random, if a module with its own head wraps the network

**This bug is fixed.**

**Who found it.** An independent test of the clients (ZD8).

**How it showed.** The first model came from a LightningModule or from `torch.compile`. The command succeeded, and `from_pretrained` found none of 25 tensors. Transformers only warns of that.

**The cause.** The wrapper puts a prefix before each name, and only [PEFT's](like-a-base-without-adapters.md) was recognized.

**The first fix** refused names with `_orig_mod.`, and guessed at other prefixes. That missed a wrapper with a head of its own, since Transformers does load a base's tensors behind one prefix, and only the network's class knows which.

**The fix.** The version must have every tensor of the folder, under the same name and with the same shape. That one rule replaces the guesses at prefixes, and those for PEFT's names beside a base.

**The cost.** A classifier needs its own saved folder, and not its base's. A folder whose tensors the library renames as it loads them is refused too, and so is one without weights in safetensors. The message gives the way by `load_state_dict`.

**The test** is `test_a_version_is_written_like_a_folder_only_if_it_has_all_its_tensors` in [`test_checkpoints.py`](../../python/tests/test_checkpoints.py).
