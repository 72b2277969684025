//! The same search over histories that also have restores, revocations in mid-round and a site that spoils every sum.

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Operation, Stage};

use super::{Draws, FAULTS, Site, World, search, search_long};
use crate::rig::*;

#[derive(Clone, Copy)]
pub enum Act {
    Restore(u64),
    Revoke(usize),
}

const STAGES: [Stage; 6] =
    [Stage::Keys, Stage::Deal, Stage::Upload, Stage::Confirm, Stage::Reports, Stage::Unmask];

#[test]
fn a_study_goes_on_or_says_why_not_amid_restores_revocations_and_garbage() {
    // The last four once retried for ever, where a sender of garbage met a failing site.
    search((0..40).chain([85, 186, 1370, 2399]), play, false);
}

#[test]
fn so_does_a_study_with_teams() {
    search(0..30, play, true);
}

#[test]
#[ignore = "it takes minutes"]
fn thousands_of_histories() {
    search_long(play);
}

/// Three of five sites are in the spoiled sum.
#[test]
fn a_study_that_a_silent_spoiler_and_failing_sites_hold_up_names_the_spoiler() {
    let mut world = World::new(5, 5, 3, false);
    world.spoiler = Some(0);
    world.sites[3..].fill(Site::Withdraws);
    (0..8).for_each(|_| world.play_round(0));
    assert_eq!(Vec::from_iter(world.rig.ledger.suspended()), [&name(0)], "{}", world.story());

    world.sites.fill(Site::Healthy);
    assert_eq!((world.goes_on(), world.rig.version()), (Ok(()), 1), "{}", world.story());
}

fn play(seed: u64, has_teams: bool) -> Result<(), String> {
    let mut draw = Draws(seed, 0);
    let sites = 5 + draw.below(8);
    let quorum = draw.quorum(sites, has_teams);
    let invite = if draw.below(2) == 0 { sites } else { quorum + draw.below(sites - quorum + 1) };
    let mut world = World::new(sites, invite, quorum, has_teams);
    world.spoiler = (draw.below(2) == 0).then(|| draw.below(sites));
    for _ in 0..draw.below(8) {
        world.draw_faults(&mut draw);
        let can_spare_one = world.sites.iter().filter(|site| **site != Site::Revoked).count() > quorum + 1;
        let act = match draw.below(6) {
            0 => Some(Act::Restore(draw.below(world.rig.version() as usize + 1) as u64)),
            1 if can_spare_one => Some(Act::Revoke(draw.below(sites))),
            _ => None,
        };
        world.next_act = act.map(|act| (STAGES[draw.below(STAGES.len())], act));
        world.play_round(draw.below(5));
    }
    world.next_act = None;
    world.draw_faults(&mut draw);
    (0..3).try_for_each(|_| world.goes_on()).map_err(|why| {
        let World { sites, spoiler, .. } = &world;
        format!("invite {invite}, quorum {quorum}, spoiler {spoiler:?}, {sites:?}: {why}{}", world.story())
    })
}

impl World {
    pub(super) fn carry_out(&mut self, act: Act) {
        match act {
            Act::Restore(version) => restore(&mut self.rig, version),
            Act::Revoke(site) => {
                self.sites[site] = Site::Revoked;
                self.rig.operate(Operation::Revoke(name(site)));
            }
        }
    }

    pub(super) fn counts_the_spoiler(&self) -> bool {
        let accepted = self.rig.ledger.round().unwrap().progress().accepted;
        self.spoiler.is_some_and(|site| accepted.contains(&name(site)))
    }

    fn draw_faults(&mut self, draw: &mut Draws) {
        for site in self.sites.iter_mut().filter(|site| **site != Site::Revoked) {
            *site = if draw.below(8) == 0 { FAULTS[draw.below(FAULTS.len())] } else { Site::Healthy };
        }
    }
}
