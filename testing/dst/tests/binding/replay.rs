//! Records what the sites of a short study hear, and tells what becomes of a site's uploads if it hears something else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use wardround_fixtures::{CurrentStudy, zeros};
use wardround_ledger::{Command, Decision};
use wardround_model::{DType, Model, Tensor, Trained, Update};
use wardround_plan::{Forecast, Levels, RepeatCause, Size, Words};
use wardround_protocol::{
    Charter, Enclosed, Invitation, KeepUp, KeptVersions, Placement, Restoration, SiteEvent, SiteEvents,
    Stage, Steering, StudyVersion, Training,
};
use wardround_secagg::{Pass, Secrets};
use wardround_site::machine::{Effect, Input, TrainJob};

use crate::alliance::{Alliance, ELEMENTS};
use crate::hospital::Hospital;
use crate::plot::{Defence, Garbage, Plot};

/// What a lie did to a site's uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    /// The site noticed nothing, and sent the same uploads.
    Ignored,
    /// The site named the lie, or kept an upload back.
    Refused,
    /// An upload changed, and so did its masks.
    Noise,
    /// An upload changed under masks that still cancel, so the coordinator could read the change from the sum.
    Leak,
}

/// One honest site's part in the study.
pub struct Recording {
    pub site_events: Vec<SiteEvents>,
    number: usize,
    charter: Charter,
    truth: Run,
}

/// What a site did with a story.
#[derive(Default)]
struct Run {
    jobs: Vec<TrainJob>,
    /// By round. Each is less its self mask and report mask, which the coordinator learns for every counted site.
    uploads: BTreeMap<u64, Vec<u32>>,
    has_caught_a_lie: bool,
}

const HOSTILE: usize = 0;

impl Recording {
    /// A study in which sites hear every kind of notice. One site spoils a round and lies in the inquest, so that
    /// there are questions and disputes too. Later rounds give whatever a site heard a chance to change an upload.
    pub fn of_honest_sites() -> Vec<Self> {
        const STUDY: &str = "invite = 5\nquorum = 4\ncolluders = 1\n";
        let mut alliance = Alliance::new(7, STUDY);
        alliance.save(1);
        alliance.plot = Plot::new([HOSTILE], Garbage::Noise, Defence::FalseEdge);
        alliance.run_until(|alliance| !alliance.convicted().is_empty());
        alliance.save(2);

        // Only a study that clips to the median tells its sites one.
        let mut with_median = Alliance::new(5, &format!("{STUDY}clip_norm = 'median'"));
        with_median.flips = 2;
        with_median.save(2);

        // Only a study that has gone back lists its returns.
        let mut gone_back = Alliance::new(5, STUDY);
        let (study, root) = (gone_back.study(), wardround_fixtures::root());
        gone_back.steer(Steering::Restore(root.sign(Restoration { study, from_version: 0, version: 1 })));
        gone_back.flips = 1;
        gone_back.save(2);

        // Only a study that carries local tensors over names their origin.
        let local = format!("{STUDY}local = ['own']\ntied = {{}}\naccepted_risks = ['same_model']\n");
        let zeros = |name, len| (Tensor::new(name, [len], DType::F32), vec![0; 4 * len]);
        let personal = Model::from_tensors([zeros("own", 1), zeros("w", ELEMENTS)]).unwrap();
        let mut heir = Alliance::with_model(5, &local, personal.clone());
        let study = heir.study();
        heir.steer(Steering::Restore(root.sign(Restoration { study, from_version: 0, version: 1 })));
        heir.steer(Steering::Pause { at_version: 1 });
        heir.go_on_in("heir", &format!("{local}local_from = {{ study = 's', version = 1 }}\n"), &personal);
        heir.flips = 1;
        heir.save(1);

        // Only a study with noise has a rotation. Its noise is zero here, so that a replay draws the same.
        const PRIVACY: &str =
            "[privacy]\nunit = 'hospital'\nepsilon = 1e4\ndelta = 1e-6\nclip = 0.1\nuploads = 5\n";
        let mut noised = Alliance::new(5, &format!("{STUDY}{PRIVACY}"));
        noised.hospitals.iter_mut().for_each(|site| site.sample = |_| 0);
        noised.flips = 1;
        noised.save(1);

        // Only a study with teams names them.
        let mut in_teams = Alliance::in_teams(3, "invite = 3\nquorum = 3\n");
        in_teams.flips = 1;
        in_teams.save(1);

        // Only a study that has voted names its best version.
        let mut voting = Alliance::new(5, &format!("{STUDY}best = {{ metric = 'loss' }}\n"));
        voting.flips = 2;
        voting.save(2);

        // Only a large model's plan has levels and further digits. The leader may give them to a small one too.
        let levels = Levels { pieces: vec![Size::at_least(1.0)], extra_bits: 1 };
        let planned = [Words::Shown(levels.clone()), Words::Forecast(levels)].map(|words| {
            let mut alliance = Alliance::new(5, STUDY);
            alliance.run_until(|it| it.ledger.can_review());
            let mut next = Forecast::default();
            (next.plan.words, next.plan.digits) = (words, vec![1]);
            // Shown levels reach the sites as they are only if the same cohort has shown them.
            let round = alliance.ledger.study().unwrap().round().unwrap();
            next.planner.turnout.counted = round.context().unwrap().weights;
            let decision = Decision::Repeat { after: Pass::Reports, cause: RepeatCause::Misfit, next };
            alliance.apply(Command::Decide { term: 1, study: alliance.study(), round: 1, decision });
            alliance.flips = 1;
            alliance.save(1);
            alliance
        });
        [alliance, voting, with_median, gone_back, heir, noised, in_teams]
            .into_iter()
            .chain(planned)
            .flat_map(Self::of)
            .collect()
    }

    fn of(alliance: Alliance) -> Vec<Self> {
        // The ledger gives this advice only for a larger model.
        let advice = KeepUp { base: alliance.ledger.study().unwrap().newest(), after_ms: 250 };
        let charter = &alliance.ledger.study().unwrap().charter.body;
        let record = |(number, hospital): (usize, Hospital)| {
            let mut site_events = hospital.heard;
            let first =
                site_events.iter_mut().find(|site_events| site_events.cursor.stage == Stage::Upload).unwrap();
            first.events.push(SiteEvent::KeepUp(advice));
            // A node lists these only to a site whose own study has not been started.
            first.other_studies.push(("stroke".parse().unwrap(), Default::default()));
            first.charter = vec![1, 2];
            let last_counted = Some(StudyVersion { study: "stroke".parse().unwrap(), version: 1 });
            first.kept_versions = Some(KeptVersions {
                only: Some(vec![1, 2]),
                in_backups: vec![0],
                best: Some(1),
                last_counted_for_best: last_counted.clone(),
                last_counted,
            });
            let bytes = vec![1, 2].into();
            first.model = Some(if number % 2 == 0 {
                Enclosed::CompactStep(bytes)
            } else {
                Enclosed::File { offset: 1, bytes }
            });
            let truth =
                run(number, charter, site_events.iter().cloned().map(Input::SiteEvents).collect(), |_| true);
            let placed = site_events.iter().flat_map(placements).map(|it| &it.context.round);
            assert!(!truth.has_caught_a_lie && truth.uploads.keys().eq(BTreeSet::from_iter(placed)));
            Self { site_events, number, charter: charter.clone(), truth }
        };
        alliance
            .hospitals
            .into_iter()
            .enumerate()
            .filter(|(number, _)| *number != HOSTILE)
            .map(record)
            .collect()
    }

    /// The trainer here is as easy to steer as any can be: it submits zero if its task differs at all from the true one. Only
    /// its time left may differ, which a coordinator can shorten anyway.
    pub fn replay(&self, story: Vec<Input>) -> Outcome {
        let told = |job: &TrainJob| {
            let blank = Invitation { round: 0, quorum: 0, extension_ms: 0, ..job.invitation().clone() };
            let (teams, idle_sites) = Default::default();
            let training =
                Training { earlier: blank.training.earlier, ..Training::new(blank.training.number) };
            (Invitation { teams, idle_sites, training, ..blank }, job.has_weight())
        };
        let true_tasks = Vec::from_iter(self.truth.jobs.iter().map(told));
        self.judge(&run(self.number, &self.charter, story, |job| true_tasks.contains(&told(job))))
    }

    pub fn replay_with_idle_trainer(&self) -> Outcome {
        self.judge(&run(
            self.number,
            &self.charter,
            self.site_events.iter().cloned().map(Input::SiteEvents).collect(),
            |_| false,
        ))
    }

    /// The other sites' uploads stay as they were, so the sum changes by just as much as this site's upload does.
    fn judge(&self, run: &Run) -> Outcome {
        let of_round = |(round, truth): (&u64, &Vec<u32>)| match run.uploads.get(round) {
            None => Outcome::Refused,
            Some(words) if words == truth => Outcome::Ignored,
            Some(words) if is_noise(words.iter().zip(truth).map(|(a, b)| a.wrapping_sub(*b))) => {
                Outcome::Noise
            }
            Some(_) => Outcome::Leak,
        };
        let noticed = run.has_caught_a_lie.then_some(Outcome::Refused);
        self.truth.uploads.iter().map(of_round).chain(noticed).max().unwrap()
    }
}

/// A site with the same number draws the same secrets and the same updates as it did in the study.
fn run(number: usize, charter: &Charter, story: Vec<Input>, trains_on: impl Fn(&TrainJob) -> bool) -> Run {
    let (mut site, model, mut run) =
        (Hospital::new(number, charter.digest()), zeros(ELEMENTS), Run::default());
    (site.charter, site.sample) = (Some(charter.clone()), |_| 0);
    let (mut inputs, mut placed) = (VecDeque::from(story), BTreeMap::new());
    while let Some(input) = inputs.pop_front() {
        if let Input::SiteEvents(site_events) = &input {
            placed.extend(placements(site_events).map(|it| (it.context.digest(), it.clone())));
        }
        let names_a_leader = matches!(input, Input::SiteEvents(SiteEvents { leader: Some(_), .. }));
        let effects = site.step(input);
        // The agent does this too.
        if names_a_leader {
            site.offer_next_key();
        }
        for effect in effects {
            match effect {
                Effect::Train(job) => {
                    let mut result = site.train(job.invitation().round, &model);
                    if let Input::Trained { trained: Trained { update, .. }, .. }
                    | Input::Noised { update: Some(update), .. } = &mut result
                        && !trains_on(&job)
                    {
                        *update = Update::zeros(model.layout());
                    }
                    run.jobs.push(job);
                    inputs.push_front(result);
                }
                Effect::DrawNoise(job) => inputs.push_front(site.draw_noise(job)),
                Effect::Mask(job) => inputs.push_front(job.run()),
                Effect::Upload(outgoing) => {
                    let outgoing = outgoing.in_memory();
                    let (upload, secrets) = (outgoing.upload.body, site.stored.secrets().unwrap());
                    let words = without_own_masks(
                        &outgoing.words.unwrap(),
                        &placed[&upload.context],
                        charter,
                        secrets,
                    );
                    run.uploads.insert(upload.round, words);
                }
                Effect::Caught { .. } | Effect::CannotAnswer { .. } => run.has_caught_a_lie = true,
                _ => {}
            }
        }
    }
    run
}

fn placements(site_events: &SiteEvents) -> impl Iterator<Item = &Placement> {
    site_events
        .events
        .iter()
        .filter_map(|event| if let SiteEvent::Placement(it) = event { Some(it) } else { None })
}

/// The upload's bytes, four at a time, under its pairwise masks alone.
fn without_own_masks(bytes: &[u8], placement: &Placement, charter: &Charter, secrets: &Secrets) -> Vec<u32> {
    let format = placement.context.format(zeros(ELEMENTS).layout(), charter).unwrap();
    let own = secrets.masks(placement.context.digest().as_bytes(), placement.own.ring_index, &[]).unwrap();
    let (masker, mut rest) = (own.masker(format.layout()), Vec::new());
    for (index, row) in format.rows().map(|index| (index, format.row(index))) {
        let mut words = format.words(index, &bytes[row.bytes.start as usize..row.bytes.end as usize]);
        let mut mask = wardround_words::Words::zeros(row.width, row.len);
        masker.apply(index, &mut mask);
        words.subtract(&mask);
        rest.extend(words.as_bytes());
    }
    rest.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it)).collect()
}

/// Whether the words' top four bits take each value about equally often, to within eight standard deviations.
/// Those of an encoded update are far more often 0 or 15.
fn is_noise(words: impl ExactSizeIterator<Item = u32>) -> bool {
    let (mean, mut counts) = (words.len() / 16, [0usize; 16]);
    words.for_each(|word| counts[word as usize >> 28] += 1);
    counts.iter().all(|count| count.abs_diff(mean) < 8 * mean.isqrt())
}
