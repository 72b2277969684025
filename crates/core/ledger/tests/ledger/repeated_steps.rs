//! The retry rule after a restore, when a step that was saved is made again.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::Decision;
use wardround_protocol::{RetryWait, Settings, Stage, Steering};

use crate::retries::{names, open_and_abort, restore, save_a_version, seals, wait};
use crate::rig::*;

#[test]
fn an_aborted_sum_is_not_forgotten_when_its_retry_is_saved() {
    let mut rig = Rig::sized(12, 4);
    open_and_abort(&mut rig, 0..8);
    save_a_version(&mut rig);
    restore(&mut rig, 0);
    assert!(!seals(&mut rig, 0..9));
}

/// The two sums would differ by just the records that have changed meanwhile.
#[test]
fn a_saved_set_is_not_opened_again() {
    for (sites, is_allowed) in [(0..QUORUM, false), (0..QUORUM + 3, true)] {
        assert_eq!(seals(&mut restored(Rig::new()), sites), is_allowed);
    }
}

#[test]
fn a_repeated_step_that_is_aborted_may_be_retried_with_the_same_set() {
    let mut rig = restored(Rig::new());
    open_and_abort(&mut rig, 0..QUORUM + 3);
    assert!(seals(&mut rig, 0..QUORUM + 3));
}

#[test]
fn a_study_without_spare_sites_asks_for_a_waiver_that_names_them_all_and_serves_once() {
    let mut rig = restored(Rig::sized(QUORUM, QUORUM));
    for version in [2, 4] {
        assert!(Leader::new(0..QUORUM).never_decides(&rig));
        let (missing, failing, exposed) = (vec![], vec![], names(&[0, 1, 2, 3]));
        let expected = RetryWait::Sites {
            missing,
            failing,
            exposed,
            version,
            repeats_a_saved_step: true,
            changed_terms: None,
        };
        assert_eq!(wait(&rig, 0..4), Some(expected));
        rig.steer(Steering::AllowRetry(rig.waiver(&[0, 1, 2, 3])));
        rig.order(Leader::new(0..QUORUM).next(&rig).1);
        rig.play_until(Stage::Ended);
        restore(&mut rig, 0);
    }
}

#[test]
fn a_waiver_for_the_same_sites_repeats_each_saved_step_once_and_exempts_nobody() {
    let waived = || {
        let mut rig = Rig::new();
        (0..2).for_each(|_| save_a_version(&mut rig));
        restore(&mut rig, 0);
        let told = wait(&rig, 0..4).unwrap().to_string();
        let first_command = told.split('`').nth(1);
        assert_eq!(first_command, Some("wardround study sign-waiver --at-version 3 --same-sites"), "{told}");
        rig.steer(Steering::AllowRetry(rig.waiver(&[])));
        assert_eq!(wait(&rig, 0..4), None);
        rig
    };
    assert!(!seals(&mut waived(), 0..QUORUM + 1));
    let mut rig = waived();
    (0..2).for_each(|_| save_a_version(&mut rig));
    restore(&mut rig, 0);
    assert!(!seals(&mut rig, 0..QUORUM));
}

#[test]
fn a_study_with_three_sites_to_spare_repeats_a_step_with_no_waiver() {
    let mut rig = Rig::sized(12, 9);
    rig.steer(Steering::Amend(Settings { rounds: 10, ..rig.ledger.study().unwrap().settings().clone() }));
    assert!(seals(&mut rig, 0..12));
    rig.play_until(Stage::Unmask);
    let version = rig.send_releases(0..12).numbered_version();
    rig.order(Decision::Save(version));
    restore(&mut rig, 0);
    let mut leader = Leader::new(0..12);
    rig.order(leader.next(&rig).1);
    rig.play_until(Stage::Upload);
    rig.accept(0..9);
    rig.accept(9..12);
    rig.order(leader.next(&rig).1);
    assert_eq!(leader.next(&rig).1, Decision::Close);
    rig.seal();
}

/// The first quorum saves a version, and the study goes back to its first model.
fn restored(mut rig: Rig) -> Rig {
    save_a_version(&mut rig);
    restore(&mut rig, 0);
    rig
}
