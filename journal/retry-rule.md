# Deciding the retry rule

**The problem.** No combination of the sums opened on one model may isolate one or two sites. Comparing sets in pairs is not enough: `{0..20}` less
`{0..9}` and `{10..19}` is site 20, though each pair differs by ten or more.

**Options.** Testing the rank without each pair of sites is 4.5 million eliminations at 3,000 sites; it serves as the tests' oracle on small cases. Floats
may differ between replicas, and fixed-width integers overflow with enough sets. We reduce the sets to echelon form once, in big integers: a combination that
touches at most two sites is then one row or a pair of rows. It takes 36 ms for 3,000 sites and 12 opened sets
(`cargo run --release -p wardround-secagg --example costs`, busy machine), and nothing in the usual case, where no set was opened.

**A change to the design.** Read literally, the rule refuses every set for good once the opened sets themselves isolate a site. That happens after
an operator overrides it, or when convicted sites are taken out of the sets. So it refuses only what the candidate *newly* exposes. Where the opened sets
expose nothing, the two readings agree.

**Steering a retry.** Where nearly all sites are invited and one or two drop out, the retry's set is usually one or two sites away from the opened one, and each such round is lost. Random scenarios
(`wardround sim --any 13`, `16`, `87` and `144`) lost up to six rounds so, or never ended. Now a retry invites first the sites that no opened sum holds; seals as soon as it may, if more arrivals could
bring it too close; and after a failure invites a smaller set before the very same one, which any dropout spoils. The operator is asked after eight such rounds, not four.
