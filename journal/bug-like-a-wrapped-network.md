# `model get --like` can write a folder that loads at random, if a module with its own head wraps the network

**This bug is open** if the wrapper has a matrix of its own, or the original folder's tensors have other names or are not in safetensors. It is fixed otherwise.

**Who found it.** An independent test of the clients (ZD8).

**How it showed.** The first model came from a LightningModule or from `torch.compile`. The command succeeded, and `from_pretrained` found none of 25 tensors. Transformers only warns of that.

**The cause.** The wrapper puts a prefix before each name, and only [PEFT's](bug-like-a-base-without-adapters.md) was recognized.

**The fix.** The command refuses names with `_orig_mod.`. It also refuses a version that has most of the original's tensors only behind a prefix, if all its matrices have that prefix.

**What is left.** Transformers does load a base's tensors behind one prefix, beside a head. Only the network's class knows which prefix that is, so refusing them all would refuse an ordinary classifier on a pretrained base.

**The tests** are `test_a_wrapped_network_is_not_written_like_the_one_inside_it` and the next, which is expected to fail, in [`test_checkpoints.py`](../python/tests/test_checkpoints.py).
