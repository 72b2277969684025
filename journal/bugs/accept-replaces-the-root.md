# A second alliance's admission replaced a kit's root key

**Who found it.** An independent test of what the commands say and overwrite (T5).

**How it showed.** A hospital joined a second alliance with its one kit. The running agent then renewed its old certificate into that folder, the kit no longer loaded, `approve --withdraw` failed, and the agent trained on.

**The cause.** `enrol accept` took a foreign root for a first enrolment, and the withdrawal loaded the whole kit.

**The fix.** `enrol accept` refuses an admission of another root, and one for another name or role than the kit's. A withdrawal reads only the approvals.

**The tests.** `test_an_admission_of_another_alliance_or_member_leaves_a_kit_as_it_is` and `test_consent_can_be_withdrawn_from_a_kit_that_does_not_load`, in `make pytest/consent`.

**The cost.** A hospital that has accepted a false admission must delete two files, which the error names. A new name needs a new kit.
