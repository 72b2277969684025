//! One site cannot make `--validate` hold back version after version, although all weigh the same.

use std::collections::BTreeMap;

use wardround_fixtures::CurrentStudy;
use wardround_identity::Name;
use wardround_ledger::Decision;
use wardround_protocol::{AbortReason, Operation, Settings, Stage, Steering};

use crate::rig::*;

#[test]
fn a_site_that_spoils_every_sum_is_found_and_rests_alone() {
    for (online, invite, quorum) in [(12, 12, 8), (12, 12, 9), (13, 12, 8), (20, 20, 14)] {
        for culprit in 0..online {
            let mut study = Study::new(online, invite, quorum);
            study.save(20, |sites, _| sites.contains(&culprit));
            let case = format!("site {culprit} of {online}, {invite} invited, quorum {quorum}");
            assert!(study.rejected <= 8, "{case}: {} rejected", study.rejected);
            assert_eq!(study.implicated(), [name(culprit)], "{case}");
            let mut honest = (0..online).filter(|&site| site != culprit);
            assert!(honest.all(|site| study.counted[&site] >= 14), "{case}: {:?}", study.counted);
        }
    }
}

#[test]
fn among_seven_sites_each_is_found_without_the_root() {
    for culprit in 0..7 {
        let mut study = Study::new(7, 7, 4);
        let is_rejected = |sites: &[usize], _| sites.contains(&culprit);
        study.save(7, is_rejected);
        study.save(19, is_rejected);
        assert!(study.rejected <= 7, "site {culprit}: {} rejected", study.rejected);
        assert_eq!(study.implicated(), [name(culprit)]);
        assert!((0..7).all(|site| site == culprit || study.counted[&site] >= 14), "{:?}", study.counted);
    }
}

#[test]
fn a_site_that_spoils_only_first_attempts_is_found_too() {
    for culprit in 0..12 {
        let mut study = Study::new(12, 12, 8);
        study.save(30, |sites, attempt| attempt == 0 && sites.contains(&culprit));
        assert!(study.rejected <= 7, "site {culprit}: {} rejected", study.rejected);
        assert_eq!(study.implicated(), [name(culprit)]);
    }
}

#[test]
fn a_site_that_was_found_is_asked_again_after_64_versions_and_costs_one_round() {
    let mut study = Study::new(12, 12, 8);
    study.save(20, |sites, _| sites.contains(&3));
    let before = study.rejected;
    study.save(64, |sites, _| sites.contains(&3));
    assert_eq!((study.rejected - before, study.implicated()), (1, vec![name(3)]));
}

#[test]
fn after_one_rejected_sum_everyone_is_back_in_four_versions() {
    let mut study = Study::new(12, 12, 8);
    study.save(1, |_, attempt| attempt == 0);
    study.save(3, |sites, _| sites.len() != 10);
    study.save(1, |sites, _| sites.len() != 12);
    assert_eq!((study.rejected, study.implicated()), (1, vec![]));
}

#[test]
fn a_command_that_rejects_everything_for_a_while_leaves_no_site_out_for_long() {
    let mut study = Study::new(12, 12, 8);
    study.save(1, |_, attempt| attempt < 20);
    study.save(63, |_, _| false);
    assert_eq!(study.implicated(), []);
}

#[test]
fn a_study_that_needs_its_benched_sites_invites_them_without_a_wait() {
    let rig = Rig::signed(7, 5, |charter| {
        charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
    });
    let mut study = Study::on(rig, 7, 7);
    study.save(1, |_, attempt| attempt == 0);
    for _ in 0..3 {
        assert_eq!(study.implicated().len(), 7);
        assert_eq!(study.leader.next(&study.rig).0, 0);
        study.save(1, |_, _| false);
    }
}

/// Whichever of two poisoners is counted spoils the first attempt at each version. One alone costs seven rounds at most.
#[test]
#[should_panic(expected = "known issue: two-poisoners")]
fn two_sites_that_spoil_first_attempts_are_found() {
    let mut study = Study::new(12, 12, 8);
    study.save(40, |sites, attempt| attempt == 0 && [2, 9].iter().any(|site| sites.contains(site)));
    let lost = study.rejected;
    assert!(lost <= 2 * 8, "known issue: two-poisoners: they cost {lost} rounds in 40 versions");
}

/// A study in which every invited site answers at once, and the leader decides all else.
struct Study {
    rig: Rig,
    leader: Leader,
    rejected: usize,
    counted: BTreeMap<usize, u32>,
}

impl Study {
    fn new(online: usize, invite: usize, quorum: usize) -> Self {
        Self::on(Rig::sized(invite, quorum), online, invite)
    }

    fn on(mut rig: Rig, online: usize, invite: usize) -> Self {
        rig.proves = false;
        rig.steer(Steering::Amend(Settings {
            rounds: 1_000,
            ..rig.ledger.study().unwrap().settings().clone()
        }));
        // The rig enrols one site more than it invites.
        (online..=invite).for_each(|site| _ = rig.operate(Operation::Revoke(name(site))));
        Self { rig, leader: Leader::new(0..online), rejected: 0, counted: BTreeMap::new() }
    }

    /// `is_rejected` gets the sites in a sum, and the number of earlier attempts at its version.
    fn save(&mut self, versions: u64, is_rejected: impl Fn(&[usize], u32) -> bool) {
        (0..versions).for_each(|_| assert!(self.try_to_save(30, &is_rejected), "30 attempts were rejected"));
    }

    fn try_to_save(&mut self, attempts: u32, is_rejected: impl Fn(&[usize], u32) -> bool) -> bool {
        for attempt in 0..attempts {
            let sites = self.open_a_sum();
            if !is_rejected(&sites, attempt) {
                sites.into_iter().for_each(|site| *self.counted.entry(site).or_default() += 1);
                self.rig.order(Decision::Save(self.rig.numbered_version()));
                return true;
            }
            self.rig.order(Decision::Abort(AbortReason::RejectedByValidation));
            self.rejected += 1;
        }
        false
    }

    fn open_a_sum(&mut self) -> Vec<usize> {
        let (rig, leader) = (&mut self.rig, &mut self.leader);
        let (_, Decision::Invite(invited)) = leader.next(rig) else { panic!("no invitation") };
        let mut sites: Vec<_> = leader.online.clone().filter(|&site| invited.contains(&name(site))).collect();
        rig.order(Decision::Invite(invited));
        sites.iter().for_each(|&site| _ = rig.send_keys(site..site + 1));
        rig.order(Decision::FormCommittee);
        sites.iter().for_each(|&site| _ = rig.send_deals(site..site + 1));
        rig.order(Decision::FormCohort);
        let holders = sites.clone();
        while rig.ledger.cursor().stage == Stage::Upload {
            rig.accept(sites.iter().copied().filter(|_| rig.accepted() == 0).collect::<Vec<_>>());
            let has_closed = rig.ledger.round().unwrap().awaits_seal();
            let decision = if has_closed { Decision::Close } else { leader.next(rig).1 };
            if let Decision::LeaveOut(left_out) = &decision {
                sites.retain(|&site| !left_out.contains(&name(site)));
            }
            if decision == Decision::Close { rig.seal() } else { rig.order(decision) }
        }
        holders.iter().for_each(|&site| _ = rig.send_confirmations(site..site + 1));
        holders.iter().for_each(|&site| _ = rig.send_mask_keys(site..site + 1));
        rig.open();
        holders.iter().for_each(|&site| _ = rig.send_releases(site..site + 1));
        sites
    }

    fn implicated(&self) -> Vec<Name> {
        let study = self.rig.ledger.study().unwrap();
        study.suspicions().implicated(study.newest().step()).cloned().collect()
    }
}
