# An agent asked for a deleted version for ever

**Who found it.** An independent test of the clients (C7).

**How it showed.** A slow site had most of version 1 and the step to version 2 when a rule deleted version 1. It kept asking for the rest, and a study that needed it saved nothing.

**The cause.** A rejection ended only the download of a step. That of the older file was retried.

**The fix.** When the file under the steps is rejected, the site begins the newest version's file.

**The test** is `a_download_whose_version_is_deleted_goes_over_to_the_newest`. **The cost** is none.
