//! A scenario file, parsed. It describes the world, never the system's settings. See `testing/sim/README.md`.

mod events;
mod fields;
mod garbage;
mod teams;
mod timing;
mod upkeep;
mod world;

pub use events::{
    Among, CoordinatorFault, CredentialAction, DiskOnReturn, FaultAction, Pick, SiteAction, SiteEvent, Sum,
    Target, ValueChange, ValueEvent,
};
use fields::{Fields, Parsed};
pub use garbage::{Garbage, GarbageKind, Manner};
pub use teams::with_teams;
pub use timing::{Moment, Rounds, Until, When};
pub use upkeep::{UpkeepAction, UpkeepEvent};
pub use world::{
    Declared, Dist, Dropouts, Network, PROMISED_ERROR, Readers, Region, Samples, Study, Task, Tensor,
    Training,
};

#[derive(Clone, Debug)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub study: Study,
    /// The quorum in the file. That of `study` may be lower, for the sake of teams.
    written_quorum: usize,
    pub declared: Declared,
    /// Sorted by name, as in a model's layout.
    pub tensors: Vec<Tensor>,
    pub training: Training,
    pub samples: Samples,
    pub network: Network,
    pub dropouts: Dropouts,
    pub readers: Readers,
    pub task: Option<Task>,
    pub coordinator_faults: Vec<CoordinatorFault>,
    pub upkeep: Vec<UpkeepEvent>,
    /// With the credential events after them.
    pub site_events: Vec<SiteEvent>,
    pub value_events: Vec<ValueEvent>,
    pub garbage: Vec<Garbage>,
    pub expect: Expect,
    /// The studies of other shapes that run beside this one and its copies.
    pub beside: Vec<Scenario>,
    /// What the file asks for that the simulator does not know or cannot inject.
    pub not_run: Vec<String>,
}

/// What a run must show, beyond the promises.
#[derive(Clone, Debug)]
pub struct Expect {
    pub saved_versions: Option<u64>,
    /// Without it, each study is held to its declared precision.
    pub max_rel_l2_error: Option<f64>,
    pub max_abs_error_on_zero_tensors: f64,
    pub max_auroc_gap_to_plain_replay: Option<f64>,
    pub no_save_during_fault_in_rounds: Vec<u64>,
    /// The root signs nothing once the first round has begun.
    pub unattended: bool,
    pub max_trainings_lost_to_nodes: Option<usize>,
    /// How many times more memory and open files the nodes may hold late in the run than early in it.
    pub max_node_growth: Option<f64>,
    pub give_up_after_s: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadScenario {
    #[error("the scenario is not valid TOML: {0}")]
    Syntax(String),
    #[error("{key}: {problem}")]
    Key { key: String, problem: String },
}

impl Scenario {
    /// Whether some sites go silent until their attempt ends, however long that takes.
    pub fn has_open_ended_silence(&self) -> bool {
        let is_open_ended =
            |event: &SiteEvent| event.action == SiteAction::Offline && event.when.duration.is_none();
        self.dropouts.duration_s.is_none()
            && self.dropouts.fractions.iter().any(|&(_, fraction)| fraction > 0.0)
            || self.site_events.iter().any(is_open_ended)
    }

    pub fn parse(text: &str) -> Result<Self, BadScenario> {
        let mut file = Fields::new(String::new(), parse_toml(text)?);
        let mut scenario = Self::from_fields(&mut file)?.with_a_quorum_for_teams();
        scenario.beside = file
            .tables("beside", |table| scenario.with_other_study(table).map(Self::with_a_quorum_for_teams))?;
        scenario.not_run = file.into_unknown();
        scenario.not_run.extend(scenario.beyond_the_simulator());
        Ok(scenario)
    }

    /// One entry for each study of the run. The first is this one, whose rounds alone set events off.
    pub fn studies(&self) -> impl Iterator<Item = &Self> {
        [self]
            .into_iter()
            .chain(&self.beside)
            .flat_map(|shape| std::iter::repeat_n(shape, shape.study.studies))
    }

    /// The timing of every event.
    pub fn whens(&self) -> impl Iterator<Item = &When> {
        let faults = self.coordinator_faults.iter().map(|event| &event.when);
        faults
            .chain(self.upkeep.iter().map(|event| &event.when))
            .chain(self.site_events.iter().map(|event| &event.when))
            .chain(self.value_events.iter().map(|event| &event.when))
            .chain(self.garbage.iter().map(|event| &event.when))
    }

    pub fn replacements(&self) -> u64 {
        self.upkeep.iter().filter(|event| matches!(event.action, UpkeepAction::Replace { .. })).count() as u64
    }

    /// Whether the links between nodes are slowed or cut.
    pub fn shapes_node_links(&self) -> bool {
        self.has_fault(FaultAction::affects_node_links)
            || self.coordinator_faults.iter().any(|fault| fault.target == Target::AllButLaggards)
            || self.network.replica_rtt_ms > 0.0
            || self.network.coordinator_mbit.is_some()
    }

    pub fn has_fault(&self, is_of_kind: impl Fn(FaultAction) -> bool) -> bool {
        self.coordinator_faults.iter().any(|fault| is_of_kind(fault.action))
    }

    /// The relative L2 error that no tensor of a saved step may exceed.
    pub fn max_rel_l2_error(&self) -> f64 {
        self.expect.max_rel_l2_error.unwrap_or(self.declared.precision)
    }

    pub fn parameters(&self) -> usize {
        self.tensors.iter().map(Tensor::elements).sum()
    }

    pub fn credential_actions(&self) -> impl Iterator<Item = CredentialAction> {
        self.site_events.iter().filter_map(|event| match event.action {
            SiteAction::Credential(action) => Some(action),
            _ => None,
        })
    }

    pub fn garbage_kinds(&self) -> impl Iterator<Item = GarbageKind> {
        self.garbage.iter().flat_map(|event| event.kinds.iter().copied())
    }

    fn from_fields(file: &mut Fields) -> Parsed<Self> {
        file.ignore("report");
        let study = file.table("study", Study::parse)?;
        let tensors = file.table("model", |model| Tensor::parse_all(model, &study))?;
        let declared = file.table("declared", Declared::parse)?;
        Ok(Self {
            name: file.or("name", "scenario".into())?,
            seed: file.or("seed", 0)?,
            training: file.table("training", Training::parse)?,
            samples: file.table("samples", Samples::parse)?,
            network: file.table("network", |network| Network::parse(network, &study))?,
            dropouts: file.table("dropouts", Dropouts::parse)?,
            readers: file.table("readers", Readers::parse)?,
            task: file
                .has("task")
                .then(|| file.table("task", |task| Task::parse(task, &tensors)))
                .transpose()?,
            coordinator_faults: file.events("coordinator_fault", CoordinatorFault::parse)?,
            upkeep: file.events("upkeep", UpkeepEvent::parse)?,
            site_events: [
                file.events("site_event", SiteEvent::parse)?,
                file.events("credential_event", SiteEvent::parse_credential)?,
            ]
            .concat(),
            value_events: file.events("value_event", |event| ValueEvent::parse(event, &tensors))?,
            garbage: file.events("garbage", Garbage::parse)?,
            expect: file.table("expect", Expect::parse)?,
            beside: Vec::new(),
            not_run: Vec::new(),
            written_quorum: study.quorum,
            study,
            declared,
            tensors,
        })
    }

    /// Reads a `[[beside]]` table: a study with its own tables, on this scenario's nodes and the first of its sites.
    fn with_other_study(&self, table: &mut Fields) -> Parsed<Self> {
        let study = table.table("study", Study::parse)?;
        if study.enrolled > self.study.enrolled {
            return Err(table.bad("study.enrolled", "must be at most the scenario's own"));
        }
        Ok(Self {
            tensors: table.table("model", |model| Tensor::parse_all(model, &study))?,
            declared: Declared {
                round_trip: self.declared.round_trip,
                ..table.table("declared", Declared::parse)?
            },
            training: table.table("training", Training::parse)?,
            samples: table.table("samples", Samples::parse)?,
            dropouts: table.table("dropouts", Dropouts::parse)?,
            written_quorum: study.quorum,
            study: Study { replicas: self.study.replicas, aggregators: self.study.aggregators, ..study },
            task: None,
            ..self.clone()
        })
    }

    /// The words of the vocabulary that this file uses and that nothing acts on.
    fn beyond_the_simulator(&self) -> impl Iterator<Item = String> + use<> {
        let is_trained = self.tensors.iter().any(|tensor| tensor.dist == Dist::Trained);
        let wants_auroc = self.expect.max_auroc_gap_to_plain_replay.is_some();
        let is_shaped = self.shapes_node_links() || !self.network.regions.is_empty();
        let used = [
            (
                "upkeep: a new replica's links are neither slowed nor cut",
                is_shaped && self.replacements() > 0,
            ),
            ("model.tensors: a trained tensor needs a [task]", is_trained && self.task.is_none()),
            ("expect.max_auroc_gap_to_plain_replay: needs a [task]", wants_auroc && self.task.is_none()),
        ];
        used.into_iter().filter(|(_, used)| *used).map(|(line, _)| line.into())
    }
}

impl Expect {
    fn parse(table: &mut Fields) -> Parsed<Self> {
        table.ignore("report");
        Ok(Self {
            saved_versions: table.optional("saved_versions")?,
            max_rel_l2_error: table.amount("max_rel_l2_error")?,
            max_abs_error_on_zero_tensors: table.amount("max_abs_error_on_zero_tensors")?.unwrap_or(0.0),
            max_auroc_gap_to_plain_replay: table.amount("max_auroc_gap_to_plain_replay")?,
            no_save_during_fault_in_rounds: table.or("no_save_during_fault_in_rounds", Vec::new())?,
            unattended: table.or("unattended", false)?,
            max_trainings_lost_to_nodes: table.optional("max_trainings_lost_to_nodes")?,
            max_node_growth: table.amount("max_node_growth")?,
            give_up_after_s: table.amount("give_up_after_s")?.unwrap_or(3600.0),
        })
    }
}

fn parse_toml(text: &str) -> Result<toml::Table, BadScenario> {
    text.parse().map_err(|error: toml::de::Error| BadScenario::Syntax(error.to_string()))
}

#[cfg(test)]
pub(crate) mod tests {
    use wardround_plan::ClipNorm;

    use super::*;

    /// The smallest scenario, with `more` after it.
    pub fn scenario(more: &str) -> Scenario {
        Scenario::parse(&format!("{SMALLEST}\n{more}")).unwrap()
    }

    const SMALLEST: &str = r#"
        [study]
        enrolled = 400
        invited = 300
        quorum = 200
        rounds = 9
        [model]
        tensors = [
          { name = "witness", shape = [400], dist = "witness", scale = 0.02 },
          { name = "dense", shape = [250, 200], dist = "laplace", scale = 2e-3 },
          { name = "rows", shape = [500, 30], dist = "sparse_rows", scale = 0.9 },
        ]"#;

    #[test]
    fn every_word_of_the_shipped_scenarios_is_known() {
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap() {
            let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
            let scenario = Scenario::parse(&text).unwrap();
            assert_eq!(scenario.not_run, scenario.beyond_the_simulator().collect::<Vec<_>>());
        }
    }

    #[test]
    fn unknown_words_are_listed_and_the_rest_is_kept() {
        let scenario = scenario(
            r#"[weather]
            [readers]
            count = 1
            colour = "red"
            [[coordinator_fault]]
            round = 1
            target = "leader"
            action = "flood"
            [[coordinator_fault]]
            round = 2
            at = "uploads:7"
            target = "all"
            action = "kill""#,
        );
        let listed: Vec<_> = scenario.not_run.iter().map(|line| line.split(':').next().unwrap()).collect();
        assert_eq!(listed, ["readers.colour", "coordinator_fault[0].action", "weather"]);
        assert_eq!(scenario.coordinator_faults.len(), 1);
        assert_eq!(scenario.coordinator_faults[0].when.at, Moment::Uploads(7));
    }

    #[test]
    fn clip_norm_is_declared_as_in_a_study_file() {
        let declared = |value| scenario(&format!("[declared]\nclip_norm = {value}")).declared.clip_norm;
        assert_eq!(["'median'", "2"].map(declared), [ClipNorm::MEDIAN, ClipNorm::Fixed(2.0)]);
        let error = Scenario::parse(&format!("{SMALLEST}\n[declared]\nclip_norm = 'mean'")).unwrap_err();
        assert!(error.to_string().starts_with("declared.clip_norm: "), "{error}");
    }

    #[test]
    fn the_declared_precision_is_the_default_of_the_largest_error() {
        let limit = |more| scenario(more).max_rel_l2_error();
        assert_eq!(limit(""), 1e-3);
        assert_eq!(limit("[declared]\nprecision = 0.1"), 0.1);
        assert_eq!(limit("[declared]\nprecision = 0.1\n[expect]\nmax_rel_l2_error = 0.05"), 0.05);
        assert!(Scenario::parse(&format!("{SMALLEST}\n[declared]\nprecision = 0.5")).is_err());
    }

    #[test]
    fn a_wrong_total_of_parameters_is_an_error() {
        let error = Scenario::parse(&format!("{SMALLEST}\nparameters = 5")).unwrap_err();
        assert_eq!(error.to_string(), "model.parameters: the tensors hold 65400");
    }
}
