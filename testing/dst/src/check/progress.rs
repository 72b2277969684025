//! After the storm, the study must move on. Delay would break no promise, but failures should cost seconds.
//!
//! With one sick node and no other trouble, it must move on during the storm too, and lose no round.

use std::collections::BTreeSet;

use wardround_identity::Name;
use wardround_protocol::{AbortReason, Cursor, Event, Stage};

use super::{Finding, ensure};
use crate::env::{Env, Ms, Party};

#[derive(Default)]
pub struct Watch {
    cursor: Cursor,
    moved_at: Ms,
    version: u64,
    /// Rounds begun since the storm ended or a version was saved.
    attempts: u32,
}

/// Twice the scheduler's longest wait for a site that is gone, and far less than its wait for one that is silent.
const LONGEST_STALL: Ms = 90_000;
/// The scheduler's wait for a silent site, at its longest.
const LONGEST_SILENCE: Ms = 9 * 300_000;
/// A site whose batch was lost has its bytes at hand, so it needs no time to train.
const LONGEST_RESEND: Ms = 15_000;
/// The slowest trainer takes 8 s, and the rest is for leaving the sick node.
const LONGEST_STALL_FOR_A_SICK_NODE: Ms = 20_000;
const MOST_ATTEMPTS: u32 = 20;

impl Watch {
    pub fn look(&mut self, env: &Env) -> Finding {
        let (cursor, study) = (env.log.cursor(), env.log.study());
        let version = study.map_or(0, |study| study.newest().number);
        self.attempts += u32::from(cursor.round > self.cursor.round);
        if env.is_stormy() || version > self.version {
            (self.version, self.attempts) = (version, 0);
        }
        let has_a_sick_node =
            env.is_stormy() && (env.plan.storm.sickness.is_some() || env.has_lasting_cuts());
        let only_the_other_is_left = env.study_has_ended() && !env.all_studies_have_ended();
        if (env.is_stormy() && !has_a_sick_node) || only_the_other_is_left || cursor != self.cursor {
            (self.cursor, self.moved_at) = (cursor, env.now);
        }
        if has_a_sick_node {
            let stall = env.now - self.moved_at;
            ensure!(stall <= LONGEST_STALL_FOR_A_SICK_NODE, "one sick node holds the study at {cursor:?}");
            let lost = env.history.events().find(|event| is_a_lost_round(event));
            ensure!(lost.is_none(), "one sick node has cost a round: {lost:?}");
        }
        let misjudged = env.history.study.rounds.get(&cursor.round).is_some_and(|round| round.misjudged);
        let limit = LONGEST_STALL + if misjudged { LONGEST_SILENCE } else { 0 };
        ensure!(env.now - self.moved_at <= limit, "nothing has moved for {} s at {cursor:?}", limit / 1_000);
        // With a long time box, the site may first have to wait out a poll on a dead connection.
        let resend = LONGEST_RESEND.max(env.plan.time_box / 10);
        if cursor.stage == Stage::Upload && !misjudged && env.now - self.moved_at > resend {
            let mut silent = yet_to_send_again(env, cursor.round);
            silent.retain(|site| !is_still_sending(site, env.now - self.moved_at - resend, env));
            ensure!(silent.is_empty(), "{silent:?} never sent again in round {}", cursor.round);
        }
        ensure!(self.attempts <= MOST_ATTEMPTS, "{MOST_ATTEMPTS} rounds on version {version} saved nothing");
        Ok(())
    }
}

/// Whether the site has sent bytes lately, and its link alone explains why it is `late` by so much.
fn is_still_sending(site: &Name, late: Ms, env: &Env) -> bool {
    env.cast.number_of(site).is_some_and(|site| {
        let (last_piece_at, bytes) = env.sites[site].sending;
        env.now - last_piece_at <= LONGEST_RESEND
            && late <= bytes * 1_000 / env.bytes_per_s(Party::Site(site))
    })
}

fn is_a_lost_round(event: &Event) -> bool {
    matches!(event, Event::Aborted { reason, .. } if *reason != AbortReason::Recalibrate)
}

/// The sites in good standing whose uploads were voided, and that have not been accepted again, withdrawn or been left out.
fn yet_to_send_again(env: &Env, number: u64) -> BTreeSet<&Name> {
    let (mut sites, mut left_out) = (BTreeSet::new(), BTreeSet::<&Name>::new());
    for line in env.history.lines_from(0) {
        match &line.event {
            Event::Voided { round, sites: voided } if *round == number => sites.extend(voided),
            Event::LeftOut { round, sites: unwanted } if *round == number => left_out.extend(unwanted),
            Event::Accepted { site, .. } | Event::Withdrew { site, .. } => _ = sites.remove(site),
            _ => {}
        }
    }
    let has_lost_a_mate = |site| {
        super::teams::team_of(site, env).into_iter().any(|mate| env.history.has_withdrawn(mate, number))
    };
    sites.retain(|site| !left_out.contains(site) && env.is_in_good_standing(site) && !has_lost_a_mate(site));
    sites
}
