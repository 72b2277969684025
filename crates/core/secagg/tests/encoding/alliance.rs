//! A study in which a test says how large each tensor of each site's update is. It passes calibrations on as the ledger
//! does, and checks every saved step against the plain weighted mean.

use rand::prelude::*;
use rand_distr::{LogNormal, StandardNormal};
use rayon::prelude::*;
use wardround_secagg::encoding::{
    Calibration, ClipNorm, Clipped, Encoded, Encoding, Mean, RepeatCause, Review, Terms, Verdict, Weights,
    ZeroModel,
};

use crate::world::{Size, add_words, norm, rounding};

pub const LENGTHS: [usize; 5] = [20_000, 16_000, 4000, 100, 1];
/// The usual root mean square of each tensor's update.
pub const SCALES: [f32; 5] = [1e-3, 3e-5, 1e-3, 0.3, 0.1];

pub struct Alliance {
    pub terms: Terms,
    pub weights: Vec<u32>,
    pub colluders: u32,
    /// This many sites are drawn for each attempt.
    pub invited: usize,
    /// Of those that are not absent, at most this many are counted.
    pub quorum: usize,
    pub absent: Vec<usize>,
    pub calibration: Calibration,
    /// The version that is to be made next.
    pub version: u64,
    /// The version and the cause of each repeat.
    pub repeats: Vec<(u64, RepeatCause)>,
    /// Added up over the saved versions.
    pub clipped: u32,
    /// The worst relative error of any saved tensor.
    pub error: f64,
    /// For each saved version, the words that an upload had for each parameter's value.
    pub words: Vec<f64>,
    rng: SmallRng,
}

/// What a trainer knows.
#[derive(Clone, Copy)]
pub struct Task<'a> {
    pub version: u64,
    pub site: usize,
    /// Counts from 0 for each version.
    pub attempt: usize,
    pub encoding: &'a Encoding,
}

/// Each site's trainer. It gives a vector for each tensor.
pub trait Trainers: Fn(Task) -> Vec<Vec<f32>> + Sync {}
impl<T: Fn(Task) -> Vec<Vec<f32>> + Sync> Trainers for T {}

/// One attempt's uploads, which a test may tamper with.
pub struct Attempt {
    pub encoding: Encoding,
    /// The counted sites in ascending order, with their uploads.
    pub uploads: Vec<(usize, Encoded)>,
    pub counted: Weights,
    /// The weighted mean of the updates, clipped as the charter asks and with the outliers as they were sent.
    pub exact: Vec<f64>,
    colluders: u32,
}

impl Alliance {
    /// Every site is invited and counted, one colluder is tolerated, and every limit is 4.
    pub fn new(weights: impl Into<Vec<u32>>, size: Size, lengths: &[usize]) -> Self {
        let weights = weights.into();
        Self {
            terms: Terms { small_model: size.small_model(), ..Terms::uniform(lengths.iter().copied(), 4.0) },
            colluders: 1,
            invited: weights.len(),
            quorum: weights.len(),
            weights,
            absent: Vec::new(),
            calibration: Calibration::default(),
            version: 1,
            repeats: Vec::new(),
            clipped: 0,
            error: 0.0,
            words: Vec::new(),
            rng: SmallRng::seed_from_u64(0),
        }
    }

    pub fn with_limit(mut self, limit: f64) -> Self {
        self.terms.default_limit = limit;
        self.terms.tensors.iter_mut().for_each(|tensor| tensor.limit = limit);
        self
    }

    pub fn with_clip_norm(mut self, clip_norm: ClipNorm) -> Self {
        self.terms.clip_norm = clip_norm;
        self
    }

    pub fn with_seed(self, seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed), ..self }
    }

    pub fn run(&mut self, versions: usize, trainers: impl Trainers) -> &mut Self {
        (0..versions).for_each(|_| _ = self.save(&trainers, |_| ()));
        self
    }

    /// Repeats until a version is saved, and returns its attempt and its step.
    pub fn save(&mut self, trainers: impl Trainers, tamper: impl Fn(&mut Attempt)) -> (Attempt, Mean) {
        self.repeat(trainers, tamper).unwrap_or_else(|why| panic!("{why}"))
    }

    /// For a step that may rightly be refused.
    pub fn try_to_save(&mut self, trainers: impl Trainers) -> Option<Mean> {
        self.repeat(trainers, |_| ()).ok().map(|(_, mean)| mean)
    }

    fn repeat(
        &mut self,
        trainers: impl Trainers,
        tamper: impl Fn(&mut Attempt),
    ) -> Result<(Attempt, Mean), String> {
        for number in 0..20 {
            let mut attempt = self.numbered_attempt(number, &trainers);
            tamper(&mut attempt);
            match attempt.verdict() {
                Verdict::Garbage(_) => return Err(format!("version {} was taken for garbage", self.version)),
                Verdict::Repeat(repeat) => {
                    self.repeats.push((self.version, repeat.cause));
                    self.calibration = repeat.next;
                }
                Verdict::Good(mean) => {
                    let shape = attempt.encoding.shape();
                    self.words.push(1.0 + f64::from(shape.limbs) / f64::from(shape.elements));
                    self.error = self.error.max(self.worst_error(&mean.values, &attempt.exact));
                    self.clipped += mean.clipped_sites;
                    (self.calibration, self.version) = (mean.next.clone(), self.version + 1);
                    return Ok((attempt, mean));
                }
            }
        }
        Err(format!("20 repeats, and no version: {:?}", self.repeats))
    }

    /// An attempt that fixed bounds would clip unfairly. It must end unopened, and leave the bounds as they are.
    #[track_caller]
    pub fn refuse(&mut self, trainers: impl Trainers) -> Attempt {
        let attempt = self.attempt(trainers);
        let Review::Repeat(repeat) = attempt.review() else { panic!("{:?}", attempt.review()) };
        assert_eq!(repeat.cause, RepeatCause::BoundsFixed);
        assert_eq!(repeat.next.clipping(), self.calibration.clipping());
        attempt
    }

    /// Opens a sum that is then not saved, as when validation rejects it or it is garbage.
    pub fn open_and_lose(&mut self, trainers: impl Trainers) -> Attempt {
        let attempt = self.attempt(trainers);
        let Review::Open(held) = attempt.review() else { panic!("{:?}", attempt.review()) };
        self.calibration = held;
        attempt
    }

    pub fn attempt(&mut self, trainers: impl Trainers) -> Attempt {
        self.numbered_attempt(0, trainers)
    }

    /// Every step was accurate, nobody was clipped, and at most this many rounds were repeated.
    #[track_caller]
    pub fn assert_clean(&self, repeats: usize) {
        let is_clean = self.repeats.len() <= repeats && self.clipped == 0 && self.error < 1e-3;
        assert!(is_clean, "repeats {:?}, {} clipped, error {:e}", self.repeats, self.clipped, self.error);
    }

    pub fn most_words(&self) -> f64 {
        self.words.iter().copied().fold(0.0, f64::max)
    }

    fn numbered_attempt(&mut self, attempt: usize, trainers: impl Trainers) -> Attempt {
        let mut cohort: Vec<usize> = (0..self.weights.len()).collect();
        cohort.shuffle(&mut self.rng);
        cohort.truncate(self.invited);
        let weights = |sites: &[usize]| Weights::of(sites.iter().map(|&site| self.weights[site]));
        let calibration = self.calibration.clone();
        let encoding = Encoding::new(&self.terms, &calibration, weights(&cohort)).unwrap();
        cohort.retain(|site| !self.absent.contains(site));
        cohort.truncate(self.quorum);
        cohort.sort_unstable();
        let upload = |&site: &usize| {
            let update = trainers(Task { version: self.version, site, attempt, encoding: &encoding });
            let (weight, rounding) = (self.weights[site], rounding(site as u32));
            let encoded = encoding.encode(update.concat(), &ZeroModel, weight, &[], &rounding).unwrap();
            let intended = match encoded.clipped.is_outlier {
                true => encoding.site_update(&encoded.words, weight).unwrap(),
                false => self.clipped_by_charter(&update, encoding.clip()),
            };
            ((site, encoded), intended)
        };
        let (uploads, intended): (Vec<_>, Vec<_>) = cohort.par_iter().map(upload).unzip();
        let (counted, mut exact) = (weights(&cohort), vec![0.0; encoding.parameters()]);
        for (site, update) in cohort.into_iter().zip(intended) {
            let share = f64::from(self.weights[site]) / counted.total as f64;
            exact.iter_mut().zip(update).for_each(|(total, value)| *total += share * value);
        }
        Attempt { encoding, uploads, counted, exact, colluders: self.colluders }
    }

    /// For models whose tensors all have the default limit.
    fn clipped_by_charter(&self, update: &[Vec<f32>], clip: Option<f64>) -> Vec<f64> {
        let values = || update.iter().flatten().map(|&value| f64::from(value));
        let factor = clip.map_or(1.0, |clip| (clip / norm(values())).min(1.0));
        values().map(|value| factor * value).collect()
    }

    fn worst_error(&self, mut mean: &[f32], mut exact: &[f64]) -> f64 {
        let errors = self.terms.tensors.iter().map(|tensor| {
            let (mean, exact) =
                (mean.split_off(..tensor.len).unwrap(), exact.split_off(..tensor.len).unwrap());
            let error = norm(mean.iter().zip(exact).map(|(&mean, exact)| f64::from(mean) - exact));
            if error == 0.0 { 0.0 } else { error / norm(exact.iter().copied()) }
        });
        errors.fold(0.0, f64::max)
    }
}

impl Attempt {
    pub fn sum(&self) -> Vec<u32> {
        let mut sum = vec![0; self.encoding.words()];
        self.uploads.iter().for_each(|(_, upload)| add_words(&mut sum, &upload.words));
        sum
    }

    pub fn review(&self) -> Review {
        let histograms = &self.sum()[self.encoding.histogram_words()];
        self.encoding.review_histograms(histograms, self.counted, self.colluders)
    }

    /// What both of the coordinator's steps come to.
    pub fn verdict(&self) -> Verdict {
        match self.review() {
            Review::Open(_) => self.encoding.decode(self.sum(), self.counted, self.colluders),
            Review::Repeat(repeat) => Verdict::Repeat(repeat),
            Review::Malformed(rows) => Verdict::Garbage(rows),
        }
    }

    pub fn clipping_of(&self, site: usize) -> &Clipped {
        &self.uploads.iter().find(|(it, _)| *it == site).unwrap().1.clipped
    }

    /// What a site sent, as values.
    pub fn sent_by(&self, site: usize, weight: u32) -> Vec<f64> {
        let upload = &self.uploads.iter().find(|(it, _)| *it == site).unwrap().1;
        self.encoding.site_update(&upload.words, weight).unwrap()
    }

    /// Plays a patched agent at the first counted site: changes its words, and makes its check words fit.
    pub fn patch(&mut self, change: impl FnOnce(&mut [u32])) {
        change(&mut self.uploads[0].1.words);
        self.encoding.write_check_words(&mut self.uploads[0].1.words);
    }

    /// Has the first counted site move `reports` of the others' reports in a row, from the fullest class to the one that `to`
    /// makes of it. Row 0 is the whole update's.
    pub fn forge(&mut self, row: usize, reports: u32, to: impl Fn(usize) -> usize) {
        let (first, sum) = (self.encoding.histogram_words().start + 96 * row, self.sum());
        let from = (0..95).max_by_key(|class| sum[first + class] as u16).unwrap();
        let own = &mut self.uploads[0].1.words[first..][..95];
        own[from] = own[from].wrapping_sub(reports);
        own[to(from).min(94)] = own[to(from).min(94)].wrapping_add(reports);
    }
}

/// Normal updates of these lengths, with a part that all sites share. `scale` gives each tensor's root mean square.
pub fn draws(
    lengths: &[usize],
    shared: f32,
    scale: impl Fn(Task, usize) -> f32 + Sync + Copy,
) -> impl Trainers + Copy {
    move |task: Task| {
        let mut common = SmallRng::seed_from_u64(task.version << 20);
        let mut own = SmallRng::seed_from_u64((task.version << 20) + 1 + task.site as u64);
        let mut value = move || {
            let (common, own): (f32, f32) = (common.sample(StandardNormal), own.sample(StandardNormal));
            shared * common + (1.0 - shared * shared).sqrt() * own
        };
        let tensor = |(tensor, &len): (usize, &usize)| {
            let scale = scale(task, tensor);
            (0..len).map(|_| (scale * value()).clamp(-4.0, 4.0)).collect()
        };
        lengths.iter().enumerate().map(tensor).collect()
    }
}

/// Updates of [`LENGTHS`] and [`SCALES`], multiplied by what `times` gives.
pub fn usual(times: impl Fn(Task, usize) -> f32 + Sync + Copy) -> impl Trainers + Copy {
    draws(&LENGTHS, 0.6, move |task, tensor| SCALES[tensor] * times(task, tensor))
}

/// The weights of `sites` sites, of which the first are these giants.
pub fn uneven(sites: usize, giants: [u32; 2]) -> Vec<u32> {
    let (mut rng, samples) = (SmallRng::seed_from_u64(1), LogNormal::new(2500f64.ln(), 1.1).unwrap());
    giants.into_iter().chain((2..sites).map(|_| samples.sample(&mut rng).max(100.0) as u32)).collect()
}

/// A calibration as a coordinator that lies could send it. Each packing has a bound, a spread and a fineness.
pub fn any_calibration(
    bound: u8,
    median: Option<(u8, u8)>,
    packings: Vec<(u8, u8, Option<u8>)>,
    unpacked_versions: u32,
    strict_mode: Option<u8>,
) -> Calibration {
    let (is_fixed, trust, failures, last_repeat) = (false, Some((bound, bound)), u32::MAX, None::<u8>);
    let fields =
        (bound, is_fixed, median, trust, packings, failures, unpacked_versions, last_repeat, strict_mode);
    let precision = (Vec::<u8>::new(), 0u32, 0u32);
    postcard::from_bytes(&postcard::to_stdvec(&(fields, precision)).unwrap()).unwrap()
}

/// The same calibration with these numbers of limbs beyond the first in each tensor.
pub fn with_more_limbs(calibration: &Calibration, more_limbs: &[u8]) -> Calibration {
    let mut bytes = postcard::to_stdvec(calibration).unwrap();
    bytes.truncate(bytes.len() - 3);
    bytes.extend(postcard::to_stdvec(&(more_limbs, 0u32, 0u32)).unwrap());
    postcard::from_bytes(&bytes).unwrap()
}
