# A waiver for one revoked newcomer showed another site's update

**Who found it.** An independent test of the core (YC6).

**How it showed.** A heavy newcomer lowered the cap on weights, and spoiled its first version. The operator revoked it, went back, and had the root name it in a waiver. The repeated step counted the sites of the version before, under the newcomer's cap.
The two versions gave every reader the update of a site that no waiver named, at a cosine of 0.9997, and the cap stayed low for good. A rejected model had the same effect.

**The cause.** [The earlier fix](cap-of-an-undone-step.md) took the cap back only if the gate allowed the sum under the former cap. Otherwise it opened the sum under the low one, which it had just found to show a site.

**The fix.** The very sites of the last version always get that version's cap. The gate then judges their sum as any other. The study leaves sites out, or `status` asks for a waiver that names the site whose weight changes.

**The test** is `a_waiver_for_the_one_site_for_which_the_cap_fell_does_not_show_another` in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs).

**The cost.** One round, and in a small study a second waiver, which `study restore` does not foresee. Under it, the two sums on the model differ by that site's update and the newcomer's together.
