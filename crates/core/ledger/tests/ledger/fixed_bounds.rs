//! Once an opened sum has clipped an outlier, the bound stays for that model. A second outlier then has rounds repeated.

use std::collections::BTreeSet;

use wardround_fixtures::CurrentStudy;
use wardround_identity::Name;
use wardround_ledger::Decision;
use wardround_plan::{Clipping, RepeatCause};
use wardround_protocol::{AbortReason, Operation, RetryWait, Stage, Steering};

use crate::rig::*;

const OUTLIER: usize = 3;

/// The hostile trainer joins the honest outlier in every retry.
#[test]
fn one_hostile_trainer_cannot_hold_a_study_whose_bounds_are_fixed() {
    for (sites, quorum, hostile) in [(8, 4, 0), (8, 4, 7), (9, 6, 1), (12, 9, 11)] {
        let mut rig = after_a_lost_sum_that_clipped_the_outlier(sites, quorum);
        let fixed = clipping(&rig);
        rig.updates.insert(hostile, 0.5);
        let saved = (0..20).find_map(|_| match retry(&mut rig, sites) {
            (_, Decision::Save(new)) => Some(new),
            (_, ending) => {
                assert!(matches!(ending, Decision::Repeat { cause: RepeatCause::BoundsFixed, .. }));
                assert_eq!(clipping(&rig), fixed);
                None
            }
        });
        assert!(saved.expect("twenty rounds were repeated").clipped_sites <= 1);
        assert!(rig.round() <= 4 + sites as u64 / 3, "{}", rig.round());
        assert_eq!(retry(&mut rig, sites).0.len(), sites);
    }
}

/// The nodes can subtract the size reports of any two attempts.
#[test]
fn the_sites_that_sit_out_do_so_in_fixed_groups_of_at_least_three() {
    for (sites, quorum, groups) in [(8, 4, 2), (8, 5, 2), (8, 6, 0)] {
        let mut rig = after_a_lost_sum_that_clipped_the_outlier(sites, quorum);
        rig.update = 0.5;
        let all = BTreeSet::from_iter((0..sites).map(name));
        let absent = BTreeSet::from_iter((0..10).map(|_| &all - &retry(&mut rig, sites).0));
        assert_eq!((absent.len(), rig.version()), (1 + groups, 1));
        assert!(absent.iter().all(|group| group.is_empty() || group.len() >= 3));
        assert!(absent.iter().all(|one| absent.iter().all(|other| one == other || one.is_disjoint(other))));
    }
}

#[test]
fn a_fixed_bound_survives_a_restore() {
    let mut rig = after_a_lost_sum_that_clipped_the_outlier(8, 4);
    let fixed = clipping(&rig);
    restore(&mut rig, 1);
    rig.play_until(Stage::Upload);
    assert_eq!(rig.placement(0).context.plan.clipping, fixed);
}

#[test]
fn a_revision_frees_the_bound_once_no_group_has_helped_against_updates_that_have_all_grown() {
    for (sites, quorum, rounds) in [(4, 4, 2), (5, 4, 4), (12, 8, 5)] {
        let mut rig = after_a_lost_sum_that_clipped_the_outlier(sites, quorum);
        rig.update = 0.5;
        for _ in 0..rounds {
            assert_eq!(wait(&rig, 0..sites as u32), None);
            retry(&mut rig, sites);
        }
        assert_eq!(
            wait(&rig, 0..sites as u32),
            Some(RetryWait::FixedBound { sites: (0..sites).map(name).collect() })
        );
        rig.revise(&vec![10; sites], |_, revision| revision.renews_teams = true);
        assert!((0..3).any(|_| matches!(retry(&mut rig, sites).1, Decision::Save(_))));
        assert_eq!(flaw_in_the_log(&mut rig), None);
    }
}

fn after_a_lost_sum_that_clipped_the_outlier(sites: usize, quorum: usize) -> Rig {
    let mut rig = Rig::sized(sites, quorum);
    let settings =
        wardround_protocol::Settings { rounds: 9, ..rig.ledger.study().unwrap().settings().clone() };
    rig.steer(Steering::Amend(settings));
    rig.operate(Operation::Revoke(name(sites)));
    rig.update = 1e-4;
    retry(&mut rig, sites);
    rig.updates.insert(OUTLIER, 0.5);
    // This round only tightens the bound.
    retry(&mut rig, sites);
    rig.seal_with(0..sites);
    let opening = rig.send_confirmations(0..sites).review_reports();
    rig.order(opening);
    rig.order(Decision::Abort(AbortReason::TooFewShares));
    assert!(clipping(&rig).is_fixed);
    rig
}

fn clipping(rig: &Rig) -> Clipping {
    rig.ledger.study().unwrap().forecast().plan.clipping
}

/// Plays a round with the sites that a leader invites. Returns them, and the decision that ended it.
fn retry(rig: &mut Rig, sites: usize) -> (BTreeSet<Name>, Decision) {
    let (_, Decision::Invite(names)) = Leader::new(0..sites).next(rig) else { panic!("no invitation") };
    let invited = Vec::from_iter((0..sites).filter(|&site| names.contains(&name(site))));
    rig.order(Decision::Invite(names.clone()));
    invited.iter().for_each(|&site| _ = rig.send_keys(site..site + 1));
    rig.order(Decision::FormCommittee);
    invited.iter().for_each(|&site| _ = rig.send_deals(site..site + 1));
    rig.order(Decision::FormCohort);
    rig.seal_with(invited);
    (names.into_iter().collect(), rig.conclude())
}
