# Two refused requests were told one audit line, which counted only one

**Who found it.** Our own sweep of random worlds, in `wardround sim --any 200640`.

**How it showed.** A site sent an upload with a false proof, and asked the same node again while that proof was being verified. Both requests were refused as `false_proof` and named line 238, whose `count` is 1. Promise D10 says that each refused request is counted once. The site was rightly convicted, and no version was at stake.

**The cause.** The log itself writes that refusal, together with the conviction. The node gave its number to every request that waited for the upload. All other verdicts are logged by each request for itself.

**The fix.** Only the first request gets that line. The others log their own refusals, as usual.

**The test.** `each_request_that_waits_for_one_false_proof_is_counted_in_the_log` in [`floods/trailers.rs`](../../crates/apps/wardround/tests/floods/trailers.rs). Its eight requests race, so it failed in only one of two runs without the fix.

**The cost.** None for an honest site.
