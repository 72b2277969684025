# `report` raised a false alarm of tampering

**How it showed.** The majority was away for two seconds. `wardround report` said that the audit log "was cut", and told the hospital to call the auditor. A backup failed with "the node that sent the audit log is behind".

**The cause.** A signed export asks for a checkpoint over the whole log. The node ignored it if that failed, and served the log up to the older checkpoint, which lacked lines for which the site had receipts.

**The fix.** The node answers 503 unless a checkpoint covers all that it had when it was asked, and the client tries again. `report`, `cluster backup`, `audit export` and `audit verify` all get their log that way.

**The test** is `test_a_log_that_cannot_be_signed_is_not_taken_for_one_that_was_cut`. The first reproduction froze the followers within a few milliseconds of the request, and needed about four tries. A limit of zero on the followers' file sizes gives the same moment every time, since they can then confirm their leader but store nothing.
