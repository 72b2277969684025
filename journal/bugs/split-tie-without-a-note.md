# A tie without a note stopped the learning if one of its names was frozen or local

**Who found it.** An independent test of the clients (ZD11).

**How it showed.** The first model was copied before it was saved, and `trainable` matched an embedding but not its tied head. The head overwrote the embedding in each round, so that moved by 0.03 instead of 0.56.

**The cause.** Signing refused such a tie only if it was noted, and looked for others only among the averaged tensors.

**The fix.** Signing asks for `tied` whenever a tensor is a copy or a transpose of one of another kind. It reads only tensors whose size occurs in two kinds, to spare a large frozen base. So [it misses a slice](ties-unnoticed.md), as it does a constant.

**The tests** are `equal_tensors_need_an_answer_on_their_tie_if_the_study_would_drive_them_apart` and the next, in [`first_model.rs`](../../crates/core/protocol/tests/first_model.rs).

**The cost.** A study with a frozen copy of a trained tensor, such as a teacher or PEFT's `modules_to_save`, needs the line `tied = {}`.
