//! A site whose weight has changed has other records, and a repeat of an aborted sum would show the difference.

use wardround_ledger::Decision;
use wardround_protocol::{AbortReason, SiteMessage, Stage, Steering};

use crate::retries::{open_and_abort, seals, wait};
use crate::rig::*;

#[test]
fn an_aborted_sum_is_not_opened_again_once_one_of_its_sites_has_another_record() {
    assert!(!seals(&mut retry_with_one_more_sample_at(0), 0..QUORUM));
}

#[test]
fn a_set_that_differs_by_three_sites_still_goes_on() {
    assert!(seals(&mut retry_with_one_more_sample_at(0), 0..QUORUM + 3));
}

#[test]
fn the_weight_of_a_site_that_was_in_no_opened_sum_does_not_matter() {
    assert!(seals(&mut retry_with_one_more_sample_at(QUORUM), 0..QUORUM));
}

#[test]
fn a_study_with_no_spare_sites_says_why_it_waits_and_goes_on_with_waivers_for_the_same_sites_and_that_one() {
    let mut rig = retry_with_one_more_sample_at(0);
    rig.order(Decision::Abort(AbortReason::RetryRule));
    let told = wait(&rig, 0..QUORUM as u32).unwrap().to_string();
    assert!(told.contains("number of samples has changed") && told.contains("--same-sites"), "{told}");
    rig.steer(Steering::AllowRetry(rig.waiver(&[])));
    let told = wait(&rig, 0..QUORUM as u32).unwrap().to_string();
    assert!(told.contains("--at-version 0 --site site-00`"), "{told}");
    rig.steer(Steering::AllowRetry(rig.waiver(&[0])));
    form_cohort_with_one_more_sample_at(&mut rig, 0);
    assert!(seals(&mut rig, 0..QUORUM));
}

fn retry_with_one_more_sample_at(site: usize) -> Rig {
    let mut rig = Rig::new();
    open_and_abort(&mut rig, 0..QUORUM);
    form_cohort_with_one_more_sample_at(&mut rig, site);
    rig
}

fn form_cohort_with_one_more_sample_at(rig: &mut Rig, site: usize) {
    rig.play_until(Stage::Deal);
    rig.send(site, SiteMessage::Deal(rig.deal(site, |dealing| dealing.weight += 1)));
    rig.send_deals(0..site).send_deals(site + 1..INVITED).order(Decision::FormCohort);
}
