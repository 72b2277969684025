//! A round that is sealed within its time box has left out no team of healthy sites, whatever happened to the nodes.

use wardround_identity::Name;
use wardround_protocol::Event;

use super::{Finding, ensure};
use crate::env::{Env, Ms, Party};
use crate::plan::Weather;
use crate::time::TRAINING_MS;

#[derive(Default)]
pub struct Watch {
    invited: Vec<Name>,
    invited_at: Ms,
    /// Whether the last amendment has set `inclusion` to 0, so that a round closes as soon as it has its quorum.
    is_amended_to_hurry: bool,
    /// The same as of this round's invitation.
    hurries: bool,
    lines_seen: usize,
}

/// The most by which the nodes can have seen an invitation before this checker does.
const LOOK_INTERVAL: Ms = crate::env::TICK;

impl Watch {
    pub fn look(&mut self, env: &Env) -> Finding {
        for line in env.history.new_lines(&mut self.lines_seen) {
            match &line.event {
                Event::Amended { settings, .. } => {
                    self.is_amended_to_hurry = settings.inclusion_hundredths == 0
                }
                Event::Invited { sites, .. } => {
                    (self.invited, self.invited_at) = (sites.clone(), env.now);
                    self.hurries = self.is_amended_to_hurry;
                }
                Event::Sealed { round, sites } => self.judge_seal(env, *round, sites)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn judge_seal(&self, env: &Env, round: u64, counted: &[Name]) -> Finding {
        let age = env.now - self.invited_at + LOOK_INTERVAL;
        let links_are_sound = env.plan.storm.to_sites == Weather::default();
        if env.plan.inclusion_hundredths == 0 || self.hurries || age >= env.plan.time_box || !links_are_sound
        {
            return Ok(());
        }
        for site in self.invited.iter().filter(|site| !counted.contains(site)) {
            ensure!(
                !super::teams::team_of(site, env).into_iter().all(|mate| is_owed_the_box(env, mate, round)),
                "round {round} was sealed after {age} ms without {site}, which has had no trouble"
            );
        }
        Ok(())
    }
}

fn is_owed_the_box(env: &Env, site: &Name, round: u64) -> bool {
    let has_had_trouble = |number| env.ailments_of(Party::Site(number)).any() > 0;
    // The usual box is shorter than a site's move to another node, so a site may miss the cohort.
    let has_joined =
        env.plan.time_box > TRAINING_MS || env.log.round().is_some_and(|round| round.has_dealt(site));
    let convicts_it = |event: &Event| matches!(event, Event::Convicted { site: other, .. } if other == site);
    has_joined
        && !(env.is_liar(site) && env.history.events().any(convicts_it))
        && env.is_in_good_standing(site)
        && !env.cast.number_of(site).is_some_and(has_had_trouble)
        && !env.history.has_withdrawn(site, round)
}
