# A torn line in the kit's list of state folders swallowed the next one

**Who found it.** An independent test of the clients, as a lead from reading.

**How it showed.** After a power cut in the middle of a line of `state-folders.jsonl`, the next folder was appended to that line. Other agents then did not hide that folder from their trainers.

**The cause.** The writer assumed that the file ends with a line break.

**The fix.** It adds one if the file does not.

**The tests.** `test_a_torn_line_in_the_list_of_state_folders_swallows_no_later_one`, in `make pytest/deployment`.

**The cost.** None.
