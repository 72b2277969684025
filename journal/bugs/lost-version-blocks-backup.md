# One lost old version blocked every backup, and one rotten file a whole restore

**How it showed.** An independent review of [the fix for replacements](lost-version-blocks-replacement.md) looked for the same mistake elsewhere. If an old version was damaged on every node, `cluster backup` never wrote a backup again. If one old model had rotted in a backup, `cluster restore` refused all of it.

**The cause.** Both commands insisted on every file that the ledger names.

**The fix.** `cluster backup` copies all else, writes the ledger, and then fails and says how many versions it lacks. `cluster restore --skip-damaged-versions` goes on without them, and names each. Neither goes on without the newest version of a study that is in use.

**The tests** are the two of backups in [`test_lost_versions.py`](../../python/tests/test_lost_versions.py).

**The cost.** A backup that fails in this way has replaced the ledger in its folder, and needs that option until a later run has fetched the missing versions. It keeps every model that the folder had.
