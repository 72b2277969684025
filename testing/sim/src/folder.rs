//! Where everything of one run lies. `testing/sim/README.md` describes the files.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use crate::scenario::Scenario;
use crate::world::{World, study_name};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunFolder {
    pub root: PathBuf,
    /// Holds each site's state. It is inside `root`, unless there are so many sites that it lives in memory.
    pub site_states: PathBuf,
    /// Which of the run's studies [`Self::world`], the models and the sites' states are of.
    pub study: usize,
    /// Each site then runs one agent for all its studies, which has a subfolder for each.
    pub has_several_studies: bool,
}

impl RunFolder {
    pub fn at(root: &Path) -> Self {
        Self { root: root.into(), site_states: root.join("sites"), study: 0, has_several_studies: false }
    }

    pub(crate) fn fresh(root: &Path) -> anyhow::Result<Self> {
        let is_empty = root.read_dir().map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_empty, "{} is not empty; give a run a folder of its own", root.display());
        Ok(Self::at(&std::path::absolute(root)?))
    }

    pub fn world(&self) -> anyhow::Result<World> {
        Ok(World::of_study(&self.whole_scenario()?, self.study))
    }

    pub fn whole_scenario(&self) -> anyhow::Result<Scenario> {
        let text = fs::read_to_string(self.scenario()).context("cannot read the run's scenario")?;
        Ok(Scenario::parse(&text)?)
    }

    pub fn of_study(&self, study: usize) -> Self {
        Self { study, ..self.clone() }
    }

    /// Holds the study's file and its models.
    pub fn study_folder(&self) -> PathBuf {
        self.for_study_in(&self.root)
    }

    pub fn scenario(&self) -> PathBuf {
        self.root.join("scenario.toml")
    }

    pub fn record(&self) -> PathBuf {
        self.root.join("record.jsonl")
    }

    pub fn audit(&self, node: u64) -> PathBuf {
        self.root.join(format!("audit/node-{node}.jsonl"))
    }

    pub fn model(&self, version: u64) -> PathBuf {
        self.study_folder().join(format!("models/{version}.safetensors"))
    }

    pub fn kit(&self, party: &Name) -> PathBuf {
        self.root.join("kits").join(party.as_str())
    }

    pub fn log(&self, process: &str) -> PathBuf {
        self.root.join(format!("logs/{process}.log"))
    }

    pub fn node_data(&self, node: u64) -> PathBuf {
        self.root.join(format!("nodes/node-{node}"))
    }

    /// The file that says how wrong the node's clock is.
    pub fn node_clock(&self, node: u64) -> PathBuf {
        self.log(&format!("node-{node}")).with_extension("clock")
    }

    /// The folder with the orders to flip a bit that the node has yet to carry out.
    pub fn node_flips(&self, node: u64) -> PathBuf {
        self.log(&format!("node-{node}")).with_extension("flips")
    }

    pub fn archives(&self) -> [PathBuf; 2] {
        ["archive", "second-archive"].map(|store| self.root.join(store))
    }

    pub fn site_state(&self, site: &Name) -> PathBuf {
        let state = self.hospital_state(site);
        if self.has_several_studies { state.join(study_name(self.study).as_str()) } else { state }
    }

    pub fn hospital_state(&self, site: &Name) -> PathBuf {
        self.site_states.join(site.as_str())
    }

    /// The first study's files lie in `folder` itself, and each further study has a subfolder.
    fn for_study_in(&self, folder: &Path) -> PathBuf {
        if self.study == 0 {
            folder.into()
        } else {
            folder.join("studies").join(study_name(self.study).as_str())
        }
    }

    pub(crate) fn create(&self, scenario: &str) -> std::io::Result<()> {
        for part in ["archive", "second-archive", "audit", "kits", "logs", "nodes"] {
            fs::create_dir_all(self.root.join(part))?;
        }
        fs::create_dir_all(&self.site_states)?;
        fs::write(self.scenario(), scenario)
    }
}
