//! Starts the real agent, with a made-up trainer and a tap on its requests.

mod forgery;
mod liar;
mod tap;
mod trainer;

use std::io;

use wardround_disk::Disk;
use wardround_identity::Name;
use wardround_site::budget::BudgetError;
use wardround_site::{Agent, Stopped, Storage};

use self::tap::Tap;
use self::trainer::RandomTrainer;
use crate::Promise;
use crate::check::budget;
use crate::env::sites::Site;
use crate::env::studies::{StudyNumber, about};
use crate::env::{self, Env, Ms, Party};

/// An agent that the coordinator has shut out stops, and is started again this much later.
const RESTART_AFTER: Ms = 5_000;

/// Starts an agent for each study on the current runtime. They share the kit and the disk.
pub fn start(site: usize) {
    let studies = env::with(|env| {
        env.sites[site].agents_at_work = env.studies().len();
        env.sites[site].has_seen_the_end = false;
        env.studies()
    });
    studies.for_each(|study| start_agent(site, study));
}

fn start_agent(site: usize, study: StudyNumber) {
    // If the disk has failed, the machine is about to crash.
    let Ok(state) = env::with(|env| env.sites[site].state(study)) else { return };
    let agent = about(study, |env| {
        Agent::new(
            env.cast.site_kit(site),
            env.cast.approval(site),
            state,
            RandomTrainer { site, study, finished: None },
        )
        .with_trainer_of(Some(env.cast.charter.body.clone()))
    });
    tokio::spawn(async move {
        let ending =
            agent.with_storage(storage_of(site)).map_links(|node| Tap { site, study, node }).run().await;
        env::with(|env| match ending {
            Ok(()) => {
                env.sites[site].agents_at_work -= 1;
                env.sites[site].has_seen_the_end = true;
            }
            Err(Stopped::ShutOut(_)) => env.ailments_mut(Party::Site(site)).down = env.now + RESTART_AFTER,
            Err(Stopped::Budget(BudgetError::LimitReached { .. })) => env.raise_limit(site),
            Err(Stopped::Disk(_)) if env.sites[site].disk.has_failed() => {}
            Err(stopped) => env.history.accusations.push((site, stopped.to_string())),
        });
    });
}

/// The models are tiny, so two sites in three treat them as large ones, which stream through files.
fn storage_of(site: usize) -> Storage {
    match site % 3 {
        0 => Storage::default(),
        kind => Storage { most_in_memory: 0, piece_bytes: 1 << (8 * (kind - 1)), skips_writes: false },
    }
}

impl Site {
    fn state(&self, study: StudyNumber) -> io::Result<Disk> {
        if study == 0 { Ok(self.disk.mount()) } else { self.disk.mount().sub("second") }
    }
}

impl Env {
    /// Whether the site is neither revoked nor past the end of its membership, by the audit lines and a right clock.
    pub fn is_in_good_standing(&self, name: &Name) -> bool {
        let hospital = self.cast.number_of(name).map(|number| &self.cast.hospitals[number]);
        hospital.is_some_and(|it| self.true_time() <= it.membership.body.not_after)
            && !self.history.is_revoked(name)
    }

    /// An agent has stopped at its hospital's limit. The hospital allows two more uploads, and starts it again.
    fn raise_limit(&mut self, site: usize) {
        let party = Party::Site(site);
        // The agents of two studies may stop at the same moment.
        if self.ailments_of(party).down > self.now {
            return;
        }
        if let Err(detail) = budget::judge_stop(self, site) {
            self.violate(Promise::Budget, detail);
        }
        self.sites[site].spending.raised_by += 2;
        self.cast.set_limit(site, self.sites[site].spending.raised_by);
        self.ailments_mut(party).down = self.now + RESTART_AFTER;
    }

    /// The agent has logged that it caught the coordinator at a lie. A wrong clock can make it think so, and
    /// so can an inquest into the false upload that was sent in its name.
    pub fn hear_accusation(&mut self, site: usize, lie: String) {
        self.coverage.reach("site: sat a round out");
        let is_misled =
            self.now < self.ailments_of(Party::Site(site)).misled_by_clock || self.cheats_in_uploads(site);
        if !is_misled {
            self.history.accusations.push((site, lie));
        }
    }
}
