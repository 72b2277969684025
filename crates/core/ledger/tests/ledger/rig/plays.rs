//! Whole rounds and orders, as many tests play them.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_identity::{Name, Signed};
use wardround_ledger::{Command, Decision, Outcome};
use wardround_protocol::{
    AbortReason, Charter, Restoration, RestoreWaiver, RetryWait, Settings, SiteMessage, Stage, Steering,
};

use super::*;

impl Rig {
    pub fn restoration(&self, from_version: u64) -> Signed<Restoration> {
        let study = self.ledger.study().unwrap().charter.body.digest();
        root().sign(Restoration { study, from_version, version: self.version() + 1 })
    }
}

/// In a study of twelve sites with a quorum of ten.
pub fn opened_and_aborted(sites: Range<usize>) -> Rig {
    let mut rig = Rig::sized(12, 10);
    open_and_abort(&mut rig, sites);
    rig
}

pub fn open_and_abort(rig: &mut Rig, sites: Range<usize>) {
    assert!(seals(rig, sites));
    rig.play_until(Stage::Unmask);
    rig.order(Decision::Abort(AbortReason::TooFewShares));
}

pub fn seals(rig: &mut Rig, sites: Range<usize>) -> bool {
    rig.play_until(Stage::Upload);
    rig.accept(sites);
    rig.decide(Decision::Close);
    boot_ids(&[0, 1]).into_iter().for_each(|storing_node| _ = rig.store(storing_node));
    rig.ledger.cursor().stage == Stage::Confirm
}

/// From the first quorum.
pub fn save_a_version(rig: &mut Rig) {
    rig.steer(Steering::Amend(Settings {
        rounds: VERSIONS + 5,
        ..rig.ledger.study().unwrap().settings().clone()
    }));
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
}

pub fn restore(rig: &mut Rig, from_version: u64) {
    let restoration = rig.restoration(from_version);
    assert_eq!(rig.steer(Steering::Restore(restoration)), Outcome::Done);
}

pub fn waiver_after_backup(rig: &Rig) -> Signed<RestoreWaiver> {
    let Some(RetryWait::WaiverAfterBackup { restored_at }) = wait(rig, 0..12) else {
        panic!("the study does not wait for a waiver")
    };
    root().sign(RestoreWaiver {
        study: rig.study(),
        revision: 0,
        version: rig.version(),
        after_backup: restored_at,
    })
}

pub fn wait(rig: &Rig, online: Range<u32>) -> Option<RetryWait> {
    rig.ledger.retry_wait(rig.now, |site| online.contains(&site))
}

pub fn names(sites: &[usize]) -> Vec<Name> {
    sites.iter().copied().map(name).collect()
}

pub fn long_study(sites: usize, quorum: usize, edit: impl FnOnce(&mut Charter)) -> Rig {
    let mut rig = Rig::signed(sites, quorum, edit);
    set_rounds(&mut rig, 999);
    rig
}

/// What `audit verify` finds wrong with the log so far.
pub fn flaw_in_the_log(rig: &mut Rig) -> Option<String> {
    rig.apply(Command::Checkpoint);
    let export = String::from_iter(rig.lines.iter().map(|line| format!("{}\n", line.trim_end())));
    let flaw = wardround_audit::verify(export.as_bytes(), &root().public(), &Default::default()).err();
    flaw.map(|flaw| format!("{flaw:?}"))
}

pub fn set_rounds(rig: &mut Rig, rounds: u64) {
    let settings = Settings { rounds, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
}

/// The first sites form a cohort with these weights.
pub fn deal(rig: &mut Rig, weights: &[u32]) {
    rig.play_until(Stage::Deal);
    for (site, &weight) in weights.iter().enumerate() {
        let deal = rig.deal(site, |dealing| dealing.weight = weight);
        assert_eq!(rig.send(site, SiteMessage::Deal(deal)), Outcome::Done);
    }
    rig.order(Decision::FormCohort);
}

/// Plays a round in which a leader tries to count these sites, and says whether it has saved a version.
pub fn saves(rig: &mut Rig, weights: &[u32], counted: Range<usize>) -> bool {
    deal(rig, weights);
    if !seals(rig, counted) {
        rig.order(Decision::Abort(AbortReason::TooFewUploads));
        return false;
    }
    matches!(rig.conclude(), Decision::Save(_))
}

pub fn lose_a_sum(rig: &mut Rig, weights: &[u32], counted: Range<usize>) {
    deal(rig, weights);
    rig.seal_with(counted);
    assert!(rig.review().is_ok());
    rig.order(Decision::Abort(AbortReason::TooFewShares));
}
