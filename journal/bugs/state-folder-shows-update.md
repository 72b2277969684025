# A copy of a state folder and its kit gives the round's update

**This bug is open** for a thief who has the kit too. It is fixed for a copy of the state folder alone.

**How it showed.** An independent review listed it from reading (K40). While a round is open, the folder held the masked upload and the secrets that mask it. With the neighbours' public keys, which every node has, a thief could take all masks off. With differential privacy the upload has [two sides](chosen-rounds.md), whose sum has no noise. The test got the update with a cosine of 0.9999. Hospitals are told to back up the local tensors in that folder, so such copies are likely.

**The cause.** A site stores both so that a reboot costs no training, and so that it can answer an inquest.

**The fix.** The agent [encrypts the secrets](../../crates/core/site-machine/src/memory.rs) under a key that it derives from the kit's identity key. The cipher keeps their length, so the folder's format is the same. Secrets that release 0.4.0 stored are still read. An agent of that release takes encrypted ones for another key's, and sits the round out.

**What is left.** A copy of the whole machine still gives the update. After a reboot the site has nothing but its disk, and an answer to an inquest takes every mask of the row in question. So whatever lets the site answer lets the thief unmask. Only a key that is not on the disk, such as one in a TPM, would end that, and no such hardware is assumed. Storing no secrets would suspend every site that reboots before an inquest.

**The tests.** `a_copy_of_the_state_folder_does_not_unmask_the_upload_without_the_kit` in [`agent/privacy.rs`](../../crates/apps/site/tests/agent/privacy.rs) shows the fix. `a_copy_of_a_state_folder_and_its_kit_does_not_give_the_update_without_its_noise` in [`hostile/open_bugs.rs`](../../crates/core/site-machine/tests/hostile/open_bugs.rs) is expected to fail.

**The cost** is a few hashes and one multiplication on the curve for each save of the memory.
