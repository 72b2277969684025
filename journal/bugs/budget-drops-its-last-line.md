# A damaged line break brought back a budget's higher limit

**Who found it.** An independent test of privacy, as a lead from reading. A test of the clients then showed it on real agents (G4).

**How it showed.** One flipped bit in the last byte of `budget-NAME.jsonl` dropped the last line in silence. If that line had lowered the limit, the earlier limit held again.

**The cause.** Any last line without a line break was taken for one that a power cut had torn.

**The fix.** A line whose hash holds is kept, and the next write mends its line break. Any other end is dropped only if it can be one unfinished line that sets no limit. A last line that is wholly cut off or zeroed still cannot be told from one that was never written, although the state folder notices a lost upload.

**The tests.** `no_flipped_bit_and_no_lost_end_of_the_last_line_brings_back_a_higher_limit`, in [`record.rs`](../../crates/apps/site/src/budget/record.rs).

**The cost.** A power cut in the middle of `wardround budget --epsilon` leaves a record that counts as damaged.
