# A model that was loaded and saved lost its ties

**Who found it.** An independent test of the clients, by reading.

**How it showed.** A study that began from `load_model(...)`, or from `simulate`'s result, had no note of its tied tensors.

**The cause.** `save_model` finds ties by their shared memory, and `load_model` gives copies.

**The fix.** The loaded dictionary remembers its ties, and `save_model` notes those whose tensors are still equal. Sharing the memory would have been simpler, but a loop that changes each tensor in place would then change a tied one twice. A new dictionary that a script builds from the tensors does not remember them.

**The test** is `test_a_model_that_is_loaded_and_saved_keeps_the_ties_that_still_hold`. It costs nothing.
