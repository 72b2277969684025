# A server optimizer spoiled buffers, and infinite constants had no way through

**How it showed** (RP1, RP5). Only batch normalization's statistics got the plain mean. FedAdam stepped the vectors of spectral normalization like weights, and the saved version had a loss of 54,990 in place of 1.1. Training repairs those vectors at each site, so nothing warned.
A causal mask of `-inf` was refused even if it was frozen, and so were the observers of quantization and a module's extra state.

**The fix.** A tensor's role is declared. `save_model` notes which tensors a PyTorch module trains, and which it holds as buffers. If an optimizer would step a tensor of which nothing is known, signing asks for `buffers`, and prints a likely line. Both answers go into the first model's header, so the charter needs no new term.

| Option | Verdict |
|---|---|
| More names, or taking `weight` and `bias` for trained | A guess. A codebook is often an `Embedding`'s `weight`, and Flower's lists have no names. Names now only fill in the suggested line. |
| Let `task.state_dict(model)` tell the nodes | It comes after the signing, sites could disagree, and Flower's and FLARE's clients never show their network. |
| Take only a module, and always ask about a `state_dict` | It would stop every PyTorch study with an optimizer. `save_model` instead looks for the living modules that own the very same memory, which is a fact and no guess. If they are gone, as after `Net().state_dict()`, signing asks. |
| Take a parameter without gradients for a buffer | A script may unfreeze it, or update it by hand. So signing asks, unless the study freezes it. |

Signing does not ask if only one tensor is averaged, or if the patient is the unit of privacy, where sites send only gradients.
What remains is a parameter that has gradients switched on, and that a script overwrites by hand. Only the user knows that, and can name it in `buffers`.

**Infinite values** are allowed in frozen and local tensors. We thought of averaging an observer from infinity, by sending its new value as the step. But a step of zero would then mean both "still infinite" and "zero", which is the usual minimum after a ReLU, and per-channel observers also change their shapes at the first batch. So signing names three cures: freeze a constant, keep observers local, or run one batch before saving.

**Extra state** that is no tensor cannot be averaged. Plain data goes into the metadata as Python literals, so that an unchanged FLARE script can load it strictly. A site that changes it gets a warning and is counted, since a counter of calls there is common and harmless.

**The tests** are [`test_buffers.py`](../../python/tests/test_buffers.py), and the last five in [`first_model.rs`](../../crates/core/protocol/tests/first_model.rs).
