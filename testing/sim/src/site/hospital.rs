//! A hospital in a run of several studies. It has one agent for all of them, as `wardround site --all` does.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use wardround_client::Node;
use wardround_disk::Disk;
use wardround_identity::{Kit, Name};
use wardround_protocol::Timing;
use wardround_site::Storage;
use wardround_site::studies::{self, Options, Recipe, Started, Studies};

use super::actor::Actor;
use super::disk;
use super::last_mile::LastMile;
use super::link::Watched;
use super::trainer::Sleeper;
use crate::world::study_name;

struct Hospital {
    /// Every site is in the first study, which also stands for the whole hospital.
    first: Arc<Actor>,
    by_study: BTreeMap<Name, Arc<Actor>>,
    last_mile: Mutex<Option<Arc<LastMile>>>,
}

/// `actors` are one site's, in the order of the run's studies.
pub async fn serve(actors: Vec<Arc<Actor>>) -> Result<()> {
    let first = actors[0].clone();
    let options = Options {
        kit: first.host.folder.kit(&first.name),
        state: first.host.folder.hospital_state(&first.name),
        command: vec!["simulated".into()],
        longest_poll: Timing::LONGEST_HOLD,
        vitals: Arc::default(),
    };
    let by_study = actors.into_iter().map(|actor| (study_name(actor.host.folder.study), actor)).collect();
    Studies::new(options, Hospital { first, by_study, last_mile: Mutex::default() })?.serve_all().await
}

impl Hospital {
    fn actor(&self, study: Option<&Name>) -> &Arc<Actor> {
        study.and_then(|study| self.by_study.get(study)).unwrap_or(&self.first)
    }
}

impl studies::Host for Hospital {
    type Trainer = Sleeper;
    type Link = Watched;

    async fn check(&self, _: &Recipe) -> Result<()> {
        Ok(())
    }

    fn start(&self, recipe: &Recipe) -> Result<Started<Sleeper>> {
        let named = recipe.variables.iter().find(|(name, _)| *name == "WARDROUND_STUDY");
        let study = named.context("the recipe names no study")?.1.parse()?;
        Ok(Started { trainer: Sleeper(self.actor(Some(&study)).clone()), hidden: None })
    }

    async fn stop(&self, _: Sleeper, _: bool) {}

    fn link(&self, node: Node, study: Option<&Name>) -> Watched {
        Watched { node, actor: self.actor(study).clone() }
    }

    fn load_kit(&self, _: &Path, study: Option<&Name>) -> Result<Kit> {
        let (kit, last_mile) = self.actor(study).connect()?;
        *self.last_mile.lock() = Some(last_mile.clone());
        if study.is_some() {
            self.actor(study).note_start(&kit, &last_mile)?;
        }
        Ok(kit)
    }

    fn open_state(&self, folder: &Path) -> io::Result<(Disk, Storage)> {
        let study = folder.file_name().and_then(|name| name.to_str()?.parse().ok());
        let scenario = &self.actor(study.as_ref()).host.world.scenario;
        Ok((disk::open(scenario, folder)?, disk::storage(scenario)))
    }

    fn note_failure(&self, study: &Name, error: &anyhow::Error) {
        self.actor(Some(study)).note_failure(error);
    }
}
