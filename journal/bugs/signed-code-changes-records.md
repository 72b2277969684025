# Signed code could change the records that it was given

**This bug is fixed,** and was in no release. The manual admitted it, and advised that the agent's user should only be able to read the records.

**How it showed.** A study's signed code gets the path that `[data]` in the hospital's policy names. It could overwrite, delete or move those records, if the agent's user could. One bad `open` in a study lead's code would have reached every hospital at once.

**The fix.** In a namespace, the path is mounted again read-only, with every disk below it, and the folders above it cannot be renamed. Under Landlock alone, it gets only the rights to read and to run. A hospital's own command is not affected, since the agent does not know where its records are.

**The cost.** Code that keeps a cache or a database's journal beside the records must put it elsewhere. Under Landlock alone it also cannot make a file directly in a folder above them. The records stay writable by any second path that leads to them, such as another mount.

The test is `test_the_code_and_its_records_are_read_only_and_the_network_is_closed_unless_allowed`, in [`test_signed_code.py`](../../python/tests/test_signed_code.py), for both methods.
