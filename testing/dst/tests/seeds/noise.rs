//! The seeds whose study has differential privacy.

use wardround_dst::{Plan, Promise};
use wardround_planted::Bug;

use crate::planted::assert_caught_by;
use crate::{runner, threads};

fn seeds() -> Vec<u64> {
    (0..).filter(|&seed| Plan::has_noise(seed)).take(40).collect()
}

#[test]
fn studies_with_noise_keep_every_promise_and_reach_the_ends_of_their_budgets() {
    let summary = runner(None).sweep(seeds().into_iter(), threads());
    assert!(summary.failures.is_empty(), "{summary}");
    let rare = [
        "noise: a late or failed trainer was paid for as zeros",
        "noise: a site sent noise alone",
        "noise: a site stopped at its hospital's limit",
        "study: finished beside another",
    ];
    for path in rare {
        assert!(summary.coverage.seeds_reaching(path) > 0, "no seed reached {path}:\n{summary}");
    }
}

#[test]
fn the_noise_follows_the_seed() {
    let run = || runner(None).run(seeds()[0], false);
    assert!(run().coverage.seeds_reaching("round: saved") > 0);
    assert_eq!(run().fingerprint, run().fingerprint);
}

#[test]
fn an_upload_that_is_not_paid_for_breaks_the_budget() {
    assert_caught_by(seeds(), Bug::UploadNotCharged, Promise::Budget);
}

#[test]
fn a_refund_breaks_the_budget() {
    assert_caught_by(seeds(), Bug::ChargesRefunded, Promise::Budget);
}

#[test]
fn an_upload_beyond_the_hospitals_limit_breaks_the_budget() {
    assert_caught_by(seeds(), Bug::HospitalsLimitIgnored, Promise::Budget);
}

#[test]
fn too_little_noise_is_a_wrong_model() {
    assert_caught_by(seeds(), Bug::HalfTheNoise, Promise::Mean);
}
