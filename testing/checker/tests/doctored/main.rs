//! The checker passes an honest record, and each of its rules catches a record doctored to break it.

mod again;
mod counting;
mod doctor;
mod failures;
mod log;
mod privacy;
mod proofs;
mod signing;
mod story;
mod studies;
mod teams;
mod versions;

#[test]
fn an_honest_run_breaks_no_rule() {
    assert_eq!(doctor::broken_by(|_| {}), [""; 0]);
}

#[test]
fn a_record_without_its_beginning_is_not_passed() {
    assert!(wardround_checker::Run::parse("", |_| None).is_err());
}
