# A late update that named no round was counted in the next one

**Who found it.** It was known from reading (K21), as the rest of [an earlier bug](late-answer.md).

**How it showed.** A trainer in another language asks for the next task without answering the last, and one of its threads then sends the old update, without the key `round`. The agent took it for the answer to the new task.

**The cause.** Without that key the two cannot be told apart.

**The fix.** A process that has never named a round is replaced once it skips a task, which ends its threads too. The first attempt replaced it at once, and a test showed that a script then lost its time to wind up when the study ended in mid-task. So it first gets two seconds.

With the patient as the unit the process stays, because a coordinator could otherwise force restarts, whose length tells of the records. So there the agent takes no update without `round`, which the manual has always asked for. It stops at the first one, and says what to add.
Refusing only after a skipped task would let one slow patient decide whether the site goes on. Sending zeros, as for other failures, would spend the study's budget on noise.

**The tests** are `a_late_update_that_names_no_round_is_not_the_answer_to_the_next_task` and the one that follows it.

**The cost** is a restart after each skipped task, for such trainers and for the Python package of 0.3.0 and earlier. With the patient as the unit, they must be updated.
