# A copy of a state folder gives the round's update

**This bug is open.**

**How it shows.** An independent review listed it from reading (K40). While a round is open, the folder holds the masked upload and the secrets that mask it. With the neighbours' public keys, which every node has, a thief can take all masks off. With differential privacy the upload has [two sides](bug-chosen-rounds.md), whose sum has no noise. The test gets the update with a cosine of 0.9999.

**The cause.** A site stores both so that a reboot costs no training, and so that it can answer an inquest.

**What a fix would take.** The secrets would have to be encrypted under a key that outlasts a reboot and is not on the copied disk, such as one in a TPM. The kit's key would help only if the kit is on another disk. Storing no upload would make every reboot [cost the round](bug-reboot-costs-the-round.md). Neither was built. Encrypt the disk, and leave state folders out of backups.

**The test.** `a_copy_of_a_state_folder_does_not_give_the_update_without_its_noise` in [`hostile/open_bugs.rs`](../crates/core/site-machine/tests/hostile/open_bugs.rs).
