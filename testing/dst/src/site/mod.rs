//! Starts the real agent, with a made-up trainer and a tap on its requests.

mod tap;
mod trainer;

use std::collections::BTreeMap;

use wardround_identity::Name;
use wardround_site::{Agent, Stopped};

use self::tap::Tap;
use self::trainer::RandomTrainer;
use crate::env::{self, Env, Ms, Party};
use crate::platform::disk::MemoryDisk;

#[derive(Default)]
pub struct Site {
    pub disk: MemoryDisk,
    /// Whether the agent has seen the study end.
    pub has_finished: bool,
    /// The update that it last trained in each round.
    trained: BTreeMap<u64, Vec<f32>>,
}

/// An agent that the coordinator has shut out stops, and is started again this much later.
const RESTART_AFTER: Ms = 5_000;

/// Starts the agent on the current runtime.
pub fn start(site: usize) {
    let agent = env::with(|env| {
        env.sites[site].has_finished = false;
        let (kit, approval) = (env.cast.site_kit(site), env.cast.approval.clone());
        Agent::new(kit, approval, env.sites[site].disk.mount(), RandomTrainer { site })
    });
    tokio::spawn(async move {
        let ending = agent.map_links(|node| Tap { site, node }).run().await;
        env::with(|env| match ending {
            Ok(()) => env.sites[site].has_finished = true,
            Err(Stopped::ShutOut(_)) => env.ailments_mut(Party::Site(site)).down = env.now + RESTART_AFTER,
            Err(Stopped::Disk(_)) if env.sites[site].disk.has_failed() => {}
            Err(stopped) => env.history.accusations.push((site, stopped.to_string())),
        });
    });
}

impl Env {
    /// Whether the site is neither revoked nor past the end of its membership, by the audit lines and a right clock.
    pub fn is_in_good_standing(&self, name: &Name) -> bool {
        let hospital = self.cast.number_of(name).map(|number| &self.cast.hospitals[number]);
        hospital.is_some_and(|it| self.true_time() <= it.membership.body.not_after)
            && !self.history.is_revoked(name)
    }

    /// The agent has logged that it caught the coordinator at a lie. A wrong clock can make it think so.
    pub fn hear_accusation(&mut self, site: usize, lie: String) {
        self.coverage.reach("site: sat a round out");
        if self.now >= self.ailments_of(Party::Site(site)).misled_by_clock {
            self.history.accusations.push((site, lie));
        }
    }
}
