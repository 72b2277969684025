# A site missed the round that waited for its hours

**Who found it.** An independent test of the clients (C11).

**How it showed.** A round needed a site whose hours had ended. They began again a minute later, but it never joined, and the round was aborted.

**The cause.** The policy's filter dropped the invitation, and the cursor moved past it.

**The fix.** Hours now put a round off as a trainer that is not ready does, so the invitation comes again. That removed the filter's own rule for hours.

**The test** is `a_site_outside_its_hours_keeps_asking_for_the_invitation_that_it_has_put_off`. **The cost** is none.
