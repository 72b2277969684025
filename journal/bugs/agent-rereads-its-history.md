# An agent read its kit's whole history four times in every round

**Who found it.** An independent test of size and bounds (H3).

**How it showed.** After 2,500 rounds with one kit, an agent read 2,150 kB a round in place of 26, even in a new study. A study's total work grew with the square of its rounds.

**The cause.** Each question about a model read all of `used-models.jsonl`, since another study's agent may have added to it.

**The fix.** The agent keeps [an index](../../crates/apps/site/src/agent/training/line_index.rs) of the lines, and reads only what was appended. If the last line that it knew is no longer in its place, it reads the file anew.

**The test.** `a_long_history_is_read_only_once`, in that file.

**The cost.** About 30 bytes of memory for each line.
