//! Records what the sites of a short study hear, and tells what becomes of a site's uploads if it hears something else.

use std::collections::{BTreeMap, VecDeque};

use wardround_fixtures::{CurrentStudy, zeros};
use wardround_identity::Digest;
use wardround_model::UpdateLimits;
use wardround_protocol::{CapPermit, KeepUp, Restoration, SiteEvent, SiteEvents, Stage, Steering};
use wardround_secagg::RingIndex;
use wardround_secagg::encoding::{Calibration, Weights};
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
    approved: Digest,
    truth: Run,
}

/// What a site did with a story.
#[derive(Default)]
struct Run {
    jobs: Vec<TrainJob>,
    /// By round. Each is less its self mask and histogram mask, which the coordinator learns for every counted site.
    uploads: BTreeMap<u64, Vec<u32>>,
    has_caught_a_lie: bool,
}

const HOSTILE: usize = 0;

impl Recording {
    /// A study in which sites hear every kind of notice. One site spoils a round and lies in the inquest, so that
    /// there are proof requests and disputes too. Later rounds give whatever a site heard a chance to change an upload.
    pub fn of_honest_sites() -> Vec<Self> {
        const STUDY: &str = "invite = 5\nquorum = 4\ncolluders = 1\nspot_check_rate = 0\n";
        let mut alliance = Alliance::new(7, STUDY);
        alliance.save(1);
        alliance.plot = Plot::new([HOSTILE], Garbage::Noise, Defence::FalseEdge);
        // A proof would draw on the site's random numbers, and a replay makes none.
        alliance.plot.trusts_honest_proofs = true;
        alliance.run_until(|alliance| !alliance.convicted().is_empty());
        alliance.save(2);

        // Only a study that clips to the median tells its sites one.
        let mut with_median = Alliance::new(5, &format!("{STUDY}clip_norm = 'median'"));
        with_median.plot.trusts_honest_proofs = true;
        with_median.steer(Steering::SpotCheck);
        with_median.save(2);

        // Only a large model has packings, and is too slow to replay so often. A small one's sites must bind them too.
        let mut with_packings = Alliance::new(5, STUDY);
        let mut calibration = serde_json::to_value(Calibration::default()).unwrap();
        calibration["packings"] = serde_json::json!([{ "bound": 80, "spread": 1, "fineness": 40 }]);
        calibration["precision"] =
            serde_json::json!({ "more_limbs": [1], "refusals": 1, "held_versions": 0 });
        with_packings.learns = Some(serde_json::from_value(calibration).unwrap());
        with_packings.save(1);
        with_packings.plot.trusts_honest_proofs = true;
        with_packings.steer(Steering::SpotCheck);
        with_packings.save(2);

        // Only a study that has gone back lists its returns.
        let mut gone_back = Alliance::new(5, STUDY);
        gone_back.plot.trusts_honest_proofs = true;
        let (study, root) = (gone_back.study(), wardround_fixtures::root());
        gone_back.steer(Steering::Restore(root.sign(Restoration { study, from_version: 0, version: 1 })));
        gone_back.steer(Steering::SpotCheck);
        gone_back.save(2);

        // Only a study whose cap on weights is below the charter's least shows its sites the root's permit.
        let mut capped = Alliance::new(5, &format!("{STUDY}least_weight_cap = 20"));
        capped.plot.trusts_honest_proofs = true;
        capped.hospitals[HOSTILE].step(Input::Samples(5000));
        capped.steer(Steering::AllowCap(root.sign(CapPermit { study: capped.study(), least_weight_cap: 5 })));
        capped.steer(Steering::SpotCheck);
        capped.save(2);
        [alliance, with_median, with_packings, gone_back, capped].into_iter().flat_map(Self::of).collect()
    }

    fn of(alliance: Alliance) -> Vec<Self> {
        // The ledger gives this advice only for a larger model.
        let advice = KeepUp { base: alliance.ledger.study().unwrap().newest(), after_ms: 250 };
        let approved = alliance.ledger.study().unwrap().charter.body.digest();
        let record = |(number, hospital): (usize, Hospital)| {
            let mut site_events = hospital.heard;
            let first =
                site_events.iter_mut().find(|site_events| site_events.cursor.stage == Stage::Upload).unwrap();
            first.events.push(SiteEvent::KeepUp(advice));
            // A node lists these only to a site whose own study has not been started.
            first.other_studies.push(("stroke".parse().unwrap(), Default::default()));
            first.charter = vec![1, 2];
            let truth =
                run(number, approved, site_events.iter().cloned().map(Input::SiteEvents).collect(), |_| true);
            assert!(!truth.has_caught_a_lie && truth.uploads.keys().eq(hospital.secrets.keys()));
            Self { site_events, number, approved, truth }
        };
        alliance
            .hospitals
            .into_iter()
            .enumerate()
            .filter(|(number, _)| *number != HOSTILE)
            .map(record)
            .collect()
    }

    /// The trainer here is as easy to steer as any can be: it submits zero if its job differs at all from the true one.
    pub fn replay(&self, story: Vec<Input>) -> Outcome {
        self.judge(&run(self.number, self.approved, story, |job| self.truth.jobs.contains(job)))
    }

    pub fn replay_with_idle_trainer(&self) -> Outcome {
        self.judge(&run(
            self.number,
            self.approved,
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
fn run(number: usize, approved: Digest, story: Vec<Input>, trains_on: impl Fn(&TrainJob) -> bool) -> Run {
    let (mut site, model, mut run) = (Hospital::new(number, approved), zeros(ELEMENTS), Run::default());
    let (mut inputs, mut ring_indices) = (VecDeque::from(story), BTreeMap::new());
    // The number of size histograms depends only on the model.
    let histograms = model
        .layout()
        .encoding(&UpdateLimits::uniform(1.0), &Default::default(), Weights::of([1]))
        .unwrap()
        .histogram_words()
        .len();
    while let Some(input) = inputs.pop_front() {
        ring_indices.extend(ring_indices_in(&input));
        for effect in site.step(input) {
            match effect {
                Effect::Train(job) => {
                    let mut result = site.train(job.invitation().round, &model);
                    if let Input::Trained { trained, .. } = &mut result
                        && !trains_on(&job)
                    {
                        trained.update.fill(0.0);
                    }
                    run.jobs.push(job);
                    inputs.push_front(result);
                }
                Effect::Mask(job) => inputs.push_front(Input::Masked(job.run())),
                Effect::Upload(outgoing) => {
                    let (upload, bytes) = (outgoing.upload.body, outgoing.bytes.unwrap());
                    let mut words: Vec<_> =
                        bytes.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it)).collect();
                    let secrets = site.stored.secrets().unwrap();
                    let own = secrets.own_masks(
                        upload.context.as_bytes(),
                        ring_indices[&upload.round],
                        words.len() - histograms,
                    );
                    own.negated().apply(0, &mut words);
                    run.uploads.insert(upload.round, words);
                }
                Effect::Caught { .. } | Effect::CannotProve { .. } => run.has_caught_a_lie = true,
                _ => {}
            }
        }
    }
    run
}

/// The round and the place of each placement in an input.
fn ring_indices_in(input: &Input) -> Vec<(u64, RingIndex)> {
    let Input::SiteEvents(site_events) = input else { return Vec::new() };
    let ring_index = |event: &SiteEvent| match event {
        SiteEvent::Placement(placement) => Some((placement.context.round, placement.own.ring_index)),
        _ => None,
    };
    site_events.events.iter().filter_map(ring_index).collect()
}

/// Whether the words' top four bits take each value about equally often, to within eight standard deviations.
/// Those of an encoded update are nearly all 0 or 15.
fn is_noise(words: impl ExactSizeIterator<Item = u32>) -> bool {
    let (mean, mut counts) = (words.len() / 16, [0usize; 16]);
    words.for_each(|word| counts[word as usize >> 28] += 1);
    counts.iter().all(|count| count.abs_diff(mean) < 8 * mean.isqrt())
}
