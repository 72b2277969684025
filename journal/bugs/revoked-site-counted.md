# A revoked site's update was counted, and could make the quorum

## How it showed

An independent review revoked a site just after its upload was accepted (K6). The round sealed it and saved it, as one of exactly Q sites. A conviction had the same effect.
That is the moment at which an operator revokes a site whose key was stolen. The documents stated it as a limit, but the requirements ask for Q *authorized* sites.

## Cause

The ledger checked a site's standing when it accepted an upload, and never again.

## Fix

The entry that revokes or convicts a site, or gives it a new key, now takes its upload out of the round under way, in every study.

- Before the seal, the site is left out and its batch is voided. The batch's other sites send the same bytes again.
- Between the seal and the opening, the round is aborted as `site_shut_out`, because holders confirm only one set. No sum of updates has been opened, so the retry rule does not restrict the next round.
- After the opening the round goes on, since a second sum without that site would reveal its update. `roster revoke` says which version will have the update, and which saved version last had one.

`audit verify` and the promise checker both refuse a seal or an opening with such a site. A membership that merely ends takes nothing out, because nobody has distrusted that site.

## Tests

`cargo test --workspace --test ledger shut_out` has each case. `from_format_7_on_no_sum_is_sealed_or_opened_with_a_revoked_site` tests the verifier, and
`a_site_that_is_shut_out_before_the_opening_and_is_counted_is_caught` the checker.

The review's case, with four sites and a quorum of four, now ends in an abort for too few uploads.

## Cost

- A revocation can cost a batch's sites a second upload, or a round if it comes just after the seal or leaves too few sites.
- A counted holder that is convicted for false shares before the opening now costs one round. Before, the round went on and counted it.
- The rule, the new reason for an abort and the record of each site's last version need format 7. In format 6 the update is still counted, and the command says so.

## The independent attack

Random histories revoked sites at each stage of first rounds, retries and searches, and no round hung. With real processes, a site was revoked after its upload to a retry, and the leader was then killed.
The site was in no later sum, its update could not be had by subtraction, and the log verified.
