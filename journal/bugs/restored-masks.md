# A restored state folder used its masks again

**How it showed** (findings V7 and K10). A site's state folder was put back to a copy that was made while the site trained. The site trained again and masked the new update with the same masks. One upload minus the other gave the difference of the two updates, with a cosine of 1.000000.
A copy from before the deal could also be made to deal the same secrets to a second committee, which bared the upload that the site had made. Nearly every backup is made in mid-round.

**The cause.** The site trusted its write-ahead record to say whether the round's secrets had been used. An old copy says that they have not.

**The fix.** Secrets that come from the disk deal and mask nothing. At its start, a site that has not signed an upload withdraws from the open round, as `update_lost`. It still sends an upload that it has signed, and still holds shares.

**The tests.** `a_site_that_is_restored_to_before_its_upload_masks_no_second_update` in `make rust/machine`, and `a_site_that_is_restored_to_before_its_deal_deals_to_no_second_committee` in `make rust/hostile`.

**The cost.** An agent that restarts before it has masked loses that round, where it used to train again. If the quorum needs it, the round is aborted unopened and repeated. No format changes.

**What remains.** A machine that is restored with its memory does not start, so it cannot notice. A restored holder can confirm a second set, and so counts among the colluders.

**The independent attack** ran the review's case again on real processes. The restored site masked nothing more, and the study went on. A reading of copies from before the invitation, the deal, the upload and the confirmation found no second use of a mask.
