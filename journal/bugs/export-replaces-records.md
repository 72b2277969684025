# An export could replace a table of records

**Who found it.** An independent test of the clients gave the lead.

**How it showed.** `--csv sepsis.csv` replaced a file of patients with that name.

**The cause.** Any file whose name ended in `.csv` counted as an earlier export.

**The fix.** Only a file with an export's columns is replaced.

**The test** is `test_an_export_replaces_no_table_of_records`, in [`test_written_files.py`](../../python/tests/test_written_files.py).

**The cost.** An export that a spreadsheet has rewritten may have to be deleted first.
