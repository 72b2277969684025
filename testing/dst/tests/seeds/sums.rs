//! The seeds whose study has named sums.

use wardround_dst::Plan;

use crate::{runner, threads};

fn seeds() -> Vec<u64> {
    (0..).filter(|&seed| Plan::has_sums(seed)).take(30).collect()
}

#[test]
fn studies_with_named_sums_keep_every_promise() {
    let summary = runner(None).sweep(seeds().into_iter(), threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("round: saved") > 0, "{summary}");
}

#[test]
fn the_blinding_of_copies_follows_the_seed() {
    let run = || runner(None).run(seeds()[0], false);
    assert_eq!(run().fingerprint, run().fingerprint);
}
