# A site that left a study kept its upload, with the secrets that unmask it

**Who found it.** An independent test of privacy (V6), for a revoked or expired site. A later independent test of the clients found the same after `approve --withdraw` (G3).

**How it showed.** The agent exited, and `masked-upload` and all of `memory` stayed for good.

**The cause.** Only the state machine erased them, when it heard that the round had ended. These exits come before that news.

**The fix.** Every reason to stop is now either final or not, and a final one erases both files' secrets. The site keeps which round it last joined, so it can never confirm a second set in that round. An agent that is not running is covered by `approve --withdraw`, and by the next start of any agent with that kit.

**The tests** are `a_site_that_has_to_leave_erases_its_upload_and_the_secrets_that_unmask_it` in the agent's suite, and `python/tests/test_leaving.py`.

**The cost.** A site that is renewed or approved again in time cannot answer an inquest about that round, and sits out for a while if there is one.
