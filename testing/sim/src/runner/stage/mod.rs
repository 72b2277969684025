//! What stays the same for a whole run: its world, its alliance, its network and its operator.

mod links;
pub mod venue;
pub mod wiring;

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rayon::prelude::*;
use wardround_client::Client;
use wardround_identity::{Approvals, Kit, Membership, Name, NodeAddress, Role, Root, Signed, Terms, Time};
use wardround_model::Base;
use wardround_model::Optimizer;
use wardround_plan::ClipNorm;
use wardround_protocol::{Charter, Definition, NewStudy, Operation, Steering, StudyFile, StudyFileError};

use self::venue::Venue;
use self::wiring::Wiring;
use crate::folder::RunFolder;
use crate::record::{Fact, Recorder, Reply, Request};
use crate::scenario::PROMISED_ERROR;
use crate::world::{World, site_name, study_name};

/// The run as one of its studies sees it. The first study's stage also serves for all that concerns the whole run.
pub struct Stage {
    /// The other studies' stages, if this is the first's.
    pub further: Vec<Arc<Stage>>,
    pub world: World,
    pub folder: RunFolder,
    pub recorder: Recorder,
    pub venue: Arc<Venue>,
    pub wiring: Arc<Wiring>,
    pub root: Root,
    /// It is not held to the nodes' rates, and never gives up.
    pub operator: Client,
    pub operator_name: Name,
    pub study: NewStudy<Base>,
    /// What the first charter was signed from.
    pub file: StudyFile,
    /// Those that the root has signed, oldest first.
    pub revisions: Mutex<Vec<Charter>>,
    notes: Mutex<Vec<String>>,
}

/// Sites enrolled by one operation.
const ENROLMENT_BATCH: usize = 500;

impl Stage {
    /// Founds the alliance, signs the studies, and writes the nodes' and the operator's kits.
    ///
    /// `settings` are the user's own lines of the study file.
    pub fn new(folder: RunFolder, venue: Venue, settings: toml::Table) -> anyhow::Result<Self> {
        let whole = folder.whole_scenario()?;
        let (mut root, wiring) = match &venue {
            Venue::Here(_) => {
                let wiring = Wiring::new(&whole).context("cannot listen on loopback")?;
                (Root::generate(wiring.direct()), wiring)
            }
            Venue::Fleet(fleet) => {
                fleet.check(&whole)?;
                (fleet.root.clone(), Wiring::straight_to(fleet.root.nodes.clone()))
            }
        };
        root.round_trip = whole.declared.round_trip;
        let mut operator = root.kit("operator".parse()?, Role::Operator, &Terms::default());
        operator.nodes = wiring.for_observers(wiring.with_newcomers());
        let nodes = operator.nodes.iter().map(|node| {
            let mut kit = root.node_kit(node.id, &Terms::default());
            kit.nodes = wiring.in_kit_of(node.id);
            kit
        });
        nodes.chain([operator.clone()]).try_for_each(|kit| kit.save_unsynced(folder.kit(&kit.name())))?;
        let (recorder, venue, wiring) =
            (Recorder::create(&folder.record())?, Arc::new(venue), Arc::new(wiring));
        let stage_of = |index: usize| -> anyhow::Result<Self> {
            let (world, folder) = (World::of_study(&whole, index), folder.of_study(index));
            let (recorder, study) = (recorder.about(index, &whole), &world.scenario.study);
            fs::create_dir_all(folder.study_folder().join("models"))?;
            fs::write(folder.model(0), world.first_model()?.bytes())?;
            let mut file = study_file(&world, &folder, settings.clone())?;
            if study.enrolled < whole.study.enrolled {
                file.sites = Some((0..study.enrolled).map(site_name).collect());
            }
            // Every scenario's first model is zero, so an alliance would have to sign for that too.
            if index > 0 {
                file.accepted_risks.insert(wardround_protocol::Risk::SameModel);
            }
            let written_quorum = file.quorum;
            let Definition { charter, settings, first_model } = define(&mut file)?;
            let (replicas, nodes, quorum) = (study.replicas, root.nodes.len() as u64, file.quorum as usize);
            recorder.note(Fact::Founded { root: root.public(), replicas, nodes, quorum });
            let note = (file.quorum < written_quorum).then(|| {
                format!(
                    "the quorum is {quorum} in place of {written_quorum}, which signing refuses for teams"
                )
            });
            let (notes, mut world) =
                (Vec::from_iter(world.scenario.note_on_quorum().into_iter().chain(note)), world);
            world.scenario.study.quorum = quorum;
            Ok(Self {
                further: Vec::new(),
                operator_name: operator.name(),
                operator: Client::new(&operator)
                    .with_timeout(Duration::from_secs(365 * 24 * 3600))
                    .about(&charter.name),
                study: NewStudy { charter: root.sign(charter), settings, first_model },
                file,
                revisions: Mutex::default(),
                notes: notes.into(),
                recorder,
                world,
                folder,
                venue: venue.clone(),
                wiring: wiring.clone(),
                root: root.clone(),
            })
        };
        let further = (1..whole.studies().count()).map(|index| stage_of(index).map(Arc::new));
        Ok(Self { further: further.collect::<anyhow::Result<_>>()?, ..stage_of(0)? })
    }

    /// This stage and the further ones.
    pub fn all(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.further.iter().map(Arc::as_ref))
    }

    /// The stages of the studies for which this site runs an agent.
    pub fn of_site(&self, site: usize) -> impl Iterator<Item = &Self> {
        self.all().filter(move |stage| stage.study.charter.body.members.has_site(&site_name(site)))
    }

    pub fn name(&self) -> &Name {
        &self.study.charter.body.name
    }

    /// The last that the root has signed, whether or not it is in force.
    pub fn latest_charter(&self) -> Charter {
        self.revisions.lock().last().unwrap_or(&self.study.charter.body).clone()
    }

    /// Adds a line to the report's `notes`.
    pub fn note(&self, note: String) {
        tracing::info!("{note}");
        self.notes.lock().push(note);
    }

    pub fn notes(&self) -> Vec<String> {
        self.notes.lock().clone()
    }

    /// Founds the cluster, enrols the sites and starts the studies, each paused before its first round.
    pub async fn open_studies(&self) -> anyhow::Result<()> {
        self.operator.found().await?;
        let sites = (0..self.world.scenario.study.enrolled).into_par_iter().map(|site| self.admit(site));
        for batch in sites.collect::<anyhow::Result<Vec<_>>>()?.chunks(ENROLMENT_BATCH) {
            self.operate(Operation::Enrol(batch.to_vec())).await?;
        }
        for stage in self.all() {
            stage.operator.start_study(&stage.study, |_| {}).await?;
            stage.steer(Steering::Pause { at_version: 0 }).await?;
        }
        Ok(())
    }

    /// Writes a site's kit, with its studies approved.
    pub fn admit(&self, site: usize) -> anyhow::Result<Signed<Membership>> {
        let region = self.world.region(site).and_then(|region| region.name.parse().ok());
        let mut kit = self.root.kit(site_name(site), Role::Site, &Terms { region, ..Terms::default() });
        kit.nodes = self.wiring.for_site(site);
        kit.save_unsynced(self.folder.kit(&kit.name()))?;
        let approvals = Approvals::in_kit(self.folder.kit(&kit.name()));
        for stage in self.of_site(site) {
            approvals.add_unsynced(stage.name(), stage.study.charter.body.digest())?;
            for revision in stage.revisions.lock().iter() {
                approvals.add_terms(stage.name(), revision.digest(), revision.terms_digest(), None)?;
            }
        }
        Ok(kit.membership())
    }

    /// All that ever vote.
    pub fn replicas(&self) -> Vec<NodeAddress> {
        self.wiring.with_newcomers().into_iter().filter(|node| node.voter).collect()
    }

    pub fn reader_kit(&self, reader: usize) -> anyhow::Result<Kit> {
        let mut kit = self.root.kit(format!("reader-{reader}").parse()?, Role::Reader, &Terms::default());
        kit.nodes = self.wiring.for_observers(self.replicas());
        Ok(kit)
    }

    pub async fn steer(&self, act: Steering) -> anyhow::Result<()> {
        self.operate(Operation::Steer { study: self.name().clone(), act }).await
    }

    pub async fn operate(&self, operation: Operation) -> anyhow::Result<()> {
        let exchange =
            self.recorder.begin(&self.operator_name, 0, Request::Operate { operation: operation.clone() });
        let result = self.operator.operate(&operation).await;
        exchange.end(&result, |()| Reply::Done);
        result.context("the coordinator turned the operator down")
    }
}

/// If signing refuses a quorum that teams would seldom reach, the root takes the one that the refusal names.
fn define(file: &mut StudyFile) -> Result<Definition, StudyFileError> {
    match file.define(Time::now()) {
        Err(StudyFileError::QuorumOutOfReach(refusal)) => {
            file.quorum = refusal.reachable as u32;
            file.define(Time::now())
        }
        defined => defined,
    }
}

/// The smallest study file, through the ordinary defaults. It sees only `[study]`, `[declared]` and the tensors.
fn study_file(world: &World, folder: &RunFolder, settings: toml::Table) -> anyhow::Result<StudyFile> {
    let (study, declared) = (&world.scenario.study, &world.scenario.declared);
    let clip_norm: toml::Value = match declared.clip_norm {
        ClipNorm::Outliers => "outliers".into(),
        ClipNorm::Median { .. } => "median".into(),
        ClipNorm::Fixed(norm) => norm.into(),
        ClipNorm::None => "none".into(),
    };
    let mut file = toml::toml! {
        name = (study_name(folder.study).to_string())
        model = "models/0.safetensors"
        rounds = (study.rounds as i64)
        invite = (study.invited as i64)
        quorum = (study.quorum as i64)
        expected_training_s = (declared.median_training_s)
        max_abs_update = (declared.max_abs_update)
        max_samples = (declared.max_samples)
        clip_norm = clip_norm
    };
    // A study always withstands one colluder, which covers a world with none.
    file.extend(study.colluders.map(|colluders| ("colluders".into(), colluders.max(1).into())));
    // A site that stays silent until its attempt ends would be awaited for a day.
    if world.scenario.has_open_ended_silence() {
        file.extend(toml::toml! { max_wait_s = ((6.0 * declared.median_training_s).max(90.0) as i64) });
    }
    if declared.precision != PROMISED_ERROR {
        file.extend(toml::toml! { precision = (declared.precision) });
    }
    if declared.optimizer != Optimizer::default() {
        let mut optimizer = toml::toml! { name = (declared.optimizer.name()) };
        optimizer.extend(
            declared.optimizer.settings().into_iter().map(|(key, value)| (key.into(), value.0.into())),
        );
        file.extend(toml::toml! { optimizer = optimizer buffers = [] tied = {} });
    }
    let changing_sites = !declared.teams && study.quorum < study.enrolled as _;
    let risks =
        [changing_sites.then_some("changing_sites"), declared.dominant_site.then_some("dominant_site")];
    let risks = Vec::from_iter(risks.into_iter().flatten());
    if !risks.is_empty() {
        file.insert("accepted_risks".into(), risks.into());
    }
    file.extend(settings);
    let path = folder.study_folder().join("study.toml");
    fs::write(&path, file.to_string())?;
    Ok(StudyFile::load(&path)?)
}
