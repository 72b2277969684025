# Two tensors that move alike showed which rows a hospital had blurred

**How it showed.** An independent test of the clients (G10) had a first model with two copies of a tied embedding, and `blur = ["*"]`. One site blurred. In version 1, the difference of the copies was zero except in exactly that site's 100 rows.

**The cause.** The factors of the blur depend on the tensor's name. Every site's updates of the two copies were equal, so only the blur was left in their difference.
The same holds for a transposed copy, for a target network, and for the two biases of PyTorch's LSTM, which always get equal steps. With a noted tie, the node that unmasks saw that difference.

**The fix.** Before it blurs a tensor, the agent looks for its [*twins*](../../crates/core/model/src/twins.rs): tensors with the same new values or the same steps, also when transposed. It adds the same noise to each. If a twin may not be blurred, neither is the tensor.
A noted copy's update is [no longer sent](tie-counts-twice.md).

Equal factors for equal updates would not have been enough. From version 1 on, the copies differ by rounding, so their updates differ too, and only one of them may have few values.
Tensors are compared by eight sums with pseudo-random signs. That reads each once, in order, where comparing a transpose would need one of them whole in memory.

**What is left.** Other fixed relations between an update's elements also leave only the blur, such as a tie to a slice of a tensor. That is part of [the open bug about few values](blur-leaves-traces.md).

**The tests** are `tensors_that_the_trainer_moves_alike_get_the_same_noise` in [`blur.rs`](../../crates/core/model/tests/blur.rs), and the second in [`test_ties.py`](../../python/tests/test_ties.py).

**The cost.** A site that blurs a tensor reads each other tensor of the same length once more. While it blurs one that has a twin, it holds a copy of that tensor's update.
