# Signing took tensors for running statistics by their places or a part of their names

**This bug is fixed.** We went through every place that decides whether a tensor is a statistic, and asked what a wrong guess does.

**How it showed.** Every site moved the last of four numbered vectors from 1 to -0.5, under the plain mean. Release 0.5.0 saved 0. That study is now refused, and saves -0.5 with `buffers = []`.

| The guess | If it was wrong | Now |
|---|---|---|
| Four numbered vectors of 1, 0, 0 and 1, or two before a counter, end in a variance | A trained scale was held at zero, even under the plain mean and with `running_variances = []` | Signing asks for `running_variances`, or for `buffers` |
| The same among declared buffers | A moving average was held at zero | It is only a possible variance |
| A name contains `running_var`, as `log_running_var` does | It was held at zero | Unless that is the name's last part, it must be confirmed or renamed |
| The vector before a variance, or one whose name contains `running_mean`, is a mean | The optimizer passed a trained vector over | With an optimizer, signing asks for `running_means`. Without one, the note only spares it the blur, and it gets the exact mean |
| A vector that starts at zero, or has no partner, is no variance | Blur or noise could take a variance below zero | Signing asks if it is named `var` or `variance` |
| A vector without negative values is a *possible* variance | Nothing. It is sent exactly, and held at zero only against rounding. Blur, noise and an optimizer each need a declaration | Unchanged |

**Why a refusal.** Noting a guessed variance as a possible one would have needed no line from anybody. But the notes are in the first model, whose hash a charter signs, and a study file that is signed already must give the same bytes. Only files with `buffers`, which is a new key, get other notes.

**What remains.** A variance whose name says nothing, and that starts at zero or has no mean, is not seen, and blur or noise can take it below zero. Asking about every such vector would ask about every bias of every numbered model. The guide says to name it. A study that release 0.2.0 began has no notes, and there an optimizer still cannot take a vector in a variance's place below zero unless the sites' mean does. A running study keeps the notes that it was signed with.

**The cost.** A Flower model with batch normalization needs one more line, which signing prints.

**The tests** are `no_vector_is_held_at_zero_for_its_place_or_a_part_of_its_name` and its two neighbours in [`first_model.rs`](../../crates/core/protocol/tests/first_model.rs).
