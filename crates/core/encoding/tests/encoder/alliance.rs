//! A study that checks every honest site against its limits, and every saved step against the true weighted mean.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, StandardNormal};
use wardround_encoding::{
    Clipped, Contribution, Encoding, Repeat, Review, SAMPLE_WIDTH, Trained, Upload, bytes_of, compact,
    plan_for_cohort, width_of,
};
use wardround_plan::{Forecast, Format, Levels, RepeatCause, SMALL_MODEL, Tensors, Terms, Weights};
use wardround_proofs::{Limits, Rows};
use wardround_words::Words;

pub type Update = Vec<Vec<f64>>;

pub const ZEROS: &dyn Tensors = &|_, _, values: &mut [f64]| values.fill(0.0);

/// Two tensors that have pieces, and two that have 64 bits.
pub const LENGTHS: [usize; 4] = [3000, 1500, 40, 1];

/// Three tensors that have pieces, and two that have 64 bits.
pub const LONG_TENSORS: [usize; 5] = [20_000, 16_000, 4000, 100, 1];

pub const UNEVEN: [u32; 6] = [5000, 3000, 2000, 700, 40, 1];

/// A large model has pieces whatever its length, so that tests can be quick.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Size {
    Small,
    Large,
}

#[derive(Clone, Copy)]
pub struct Task {
    pub version: u64,
    pub attempt: u64,
    pub site: usize,
}

/// What a site sends, which a patched agent may change.
pub struct Sent {
    pub integers: Vec<i64>,
    /// A move mark for each tensor, and then the samples of the pieces.
    pub samples: Vec<i64>,
}

pub struct Alliance {
    pub terms: Terms,
    pub weights: Vec<u32>,
    pub absent: Vec<usize>,
    pub colluders: u32,
    /// The root ends each wait for a fixed bound at once.
    pub root_waives: bool,
    pub forecast: Forecast,
    /// It stays as it is, so that each version's error is the encoding's alone.
    pub base: Update,
    /// Each site's named sums, if there are any.
    pub sums: Vec<Update>,
    pub version: u64,
    /// An attempt that only measures the levels is not among them.
    pub repeats: Vec<(u64, RepeatCause)>,
    /// The last version whose size reports called for another bound.
    pub new_bound_in: u64,
    /// The largest relative error in any tensor of a saved step.
    pub error: f64,
}

pub struct Saved {
    pub truth: Update,
    pub mean: Update,
    /// The mean, rounded for the download.
    pub step: Update,
    pub download_errors: Vec<f64>,
    pub sums: Update,
    pub clipped: Vec<Clipped>,
    /// The norm of each counted site's update before clipping.
    pub norms: Vec<f64>,
    pub bits_up: f64,
    pub bits_down: f64,
    /// The forecast if the opened sum had been lost.
    pub if_lost: Forecast,
}

impl Sent {
    /// Claims to have moved a tensor, by its mark or by the first sample of its first piece.
    pub fn mark(&mut self, encoding: &Encoding, tensor: usize) {
        let (pieces, marks) = (encoding.cut().pieces(), self.samples.len() - encoding.cut().samples());
        let first = pieces.iter().position(|piece| piece.tensor == tensor);
        let at = first
            .map_or(tensor, |first| marks + pieces[..first].iter().map(|it| it.samples()).sum::<usize>());
        self.samples[at] = self.samples[at].wrapping_add(1);
    }
}

impl Saved {
    pub fn outliers(&self) -> usize {
        self.clipped.iter().filter(|it| it.is_outlier).count()
    }
}

impl Alliance {
    pub fn new(weights: &[u32], lengths: &[usize], limit: f64) -> Self {
        Self {
            terms: Terms { small_model: 0, ..Terms::uniform(lengths.iter().copied(), limit) },
            weights: weights.to_vec(),
            absent: Vec::new(),
            colluders: 1,
            root_waives: false,
            forecast: Forecast::default(),
            base: lengths.iter().map(|&len| vec![0.0; len]).collect(),
            sums: vec![Vec::new(); weights.len()],
            version: 1,
            repeats: Vec::new(),
            new_bound_in: 0,
            error: 0.0,
        }
    }

    pub fn sized(mut self, size: Size) -> Self {
        self.terms.small_model = if size == Size::Small { SMALL_MODEL } else { 0 };
        self
    }

    /// With the largest `outlier_factor`, under which one honest site may be far larger than the rest.
    pub fn lenient(mut self) -> Self {
        self.terms.outlier_factor = *wardround_plan::OUTLIER_FACTORS.end();
        self
    }

    pub fn encoding(&self) -> Encoding {
        let plan = plan_for_cohort(&self.terms, &self.forecast, &self.weights);
        Encoding::new(&self.terms, &plan, Weights::of(self.weights.iter().copied())).unwrap()
    }

    /// Trainers whose values are partly shared and partly their own, and have this size in each tensor.
    pub fn trainers<F: Fn(Task, usize) -> f64>(&self, size: F) -> impl Fn(Task) -> Update + use<F> {
        let extents = self.terms.tensors.clone();
        move |task| {
            let tensor = |(tensor, extent): (usize, &wardround_plan::Extent)| {
                let seed = task.version << 40 | (tensor as u64) << 28;
                let own = normal(seed | task.attempt << 16 | (1 + task.site as u64), extent.len);
                let size = size(task, tensor);
                let value = |(shared, own): (f64, f64)| {
                    let value = (size * (0.6 * shared + 0.8 * own)).clamp(-extent.limit, extent.limit);
                    if extent.format == Format::Float64 { value } else { f64::from(value as f32) }
                };
                normal(seed, extent.len).into_iter().zip(own).map(value).collect()
            };
            extents.iter().enumerate().map(tensor).collect()
        }
    }

    /// Saves so many versions, and returns the last.
    pub fn run(&mut self, versions: usize, size: impl Fn(Task, usize) -> f64) -> Saved {
        let trainers = self.trainers(size);
        (0..versions).map(|_| self.save(&trainers)).reduce(|_, last| last).unwrap()
    }

    pub fn save(&mut self, trainers: impl Fn(Task) -> Update) -> Saved {
        self.save_with(trainers, |_, _, _| ())
    }

    /// Site 0 runs an agent with this `patch`, and enters the true mean with what it really sent.
    pub fn save_with(
        &mut self,
        trainers: impl Fn(Task) -> Update,
        patch: impl Fn(Task, &Encoding, &mut Sent),
    ) -> Saved {
        (0..10)
            .find_map(|attempt| self.attempt(attempt, &trainers, &patch).ok())
            .unwrap_or_else(|| panic!("the study has stopped: {:?}", self.repeats))
    }

    pub fn attempt(
        &mut self,
        attempt: u64,
        trainers: &dyn Fn(Task) -> Update,
        patch: &dyn Fn(Task, &Encoding, &mut Sent),
    ) -> Result<Saved, RepeatCause> {
        let mut played = self.play(attempt, trainers, patch);
        if let Err(Repeat { cause: RepeatCause::NoLevels, next }) = played {
            let has_new_bound = self.new_bound_in == self.version;
            let was_idle = |levels: &Levels| levels.pieces.iter().all(|it| it.lifted() == 0.0);
            assert!(
                has_new_bound || self.forecast.planner.levels.as_ref().is_none_or(was_idle),
                "a small model has waited for samples"
            );
            self.forecast = next;
            played = self.play(attempt, trainers, patch);
        }
        played.map_err(|Repeat { cause, next }| {
            self.forecast = next;
            self.forecast.plan.clipping.is_fixed &= !(self.root_waives && cause == RepeatCause::BoundsFixed);
            self.repeats.push((self.version, cause));
            if !matches!(cause, RepeatCause::Misfit | RepeatCause::FailedCheck) {
                self.new_bound_in = self.version;
            }
            cause
        })
    }

    #[track_caller]
    pub fn assert_accurate(&self, most_repeats: usize) {
        assert!(self.error <= self.terms.precision, "the error is {:e}", self.error);
        assert!(self.repeats.len() <= most_repeats, "{:?}", self.repeats);
    }

    pub fn play(
        &mut self,
        attempt: u64,
        trainers: &dyn Fn(Task) -> Update,
        patch: &dyn Fn(Task, &Encoding, &mut Sent),
    ) -> Result<Saved, Repeat> {
        self.forecast.plan.rotation = blake3::hash(&self.version.to_le_bytes()).into();
        let encoding = self.encoding();
        let counted = Vec::from_iter((0..self.weights.len()).filter(|site| !self.absent.contains(site)));
        let weights = Vec::from_iter(counted.iter().map(|&site| self.weights[site]));
        let total = Weights::of(weights.iter().copied()).total.max(1) as f64;
        let mut truth: Update = self.base.iter().map(|it| vec![0.0; it.len()]).collect();
        let (mut all_sent, mut clipped, mut norms) = (Vec::new(), Vec::new(), Vec::new());
        for site in counted {
            let (task, weight) = (Task { version: self.version, attempt, site }, self.weights[site]);
            let mut update = trainers(task);
            let trained = Trained { update: &update, base: &self.base };
            let upload = encoding
                .encode(Contribution { trained, sums: &self.sums[site], weight, seed: site as u32 })
                .unwrap();
            let mut key = [0; 32];
            key[..8].copy_from_slice(&site.to_le_bytes());
            let mut sent =
                Sent { integers: integers(&encoding, &upload), samples: upload.samples(&key).to_signed() };
            clipped.push(upload.clipped());
            let whole_norm = self.whole_norm(&update);
            norms.push(whole_norm);
            let mut factor = (encoding.bound() / whole_norm).min(1.0);
            assert!(
                (upload.clipped().factor / factor - 1.0).abs() < 1e-3 || encoding.bound() == 0.0,
                "site {site}: {:?}, not {factor}",
                upload.clipped()
            );
            if site == 0 {
                let honest = sent.integers.clone();
                patch(task, &encoding, &mut sent);
                if sent.integers != honest {
                    (update, factor) = (encoding.site_update(&sent.integers, weight).unwrap().mean, 1.0);
                }
            }
            assert!(is_provable(&encoding, weight, &sent.integers), "site {site} exceeds its limit");
            for ((truth, update), extent) in truth.iter_mut().zip(update).zip(&self.terms.tensors) {
                let share = f64::from(weight) / total * if extent.is_real() { factor } else { 1.0 };
                truth.iter_mut().zip(update).for_each(|(sum, value)| *sum += share * value);
            }
            all_sent.push(sent);
        }
        self.open(&encoding, &all_sent, &weights, truth, clipped, norms)
    }

    /// The norm that the round's bound applies to, worked out apart from the encoder.
    fn whole_norm(&self, update: &Update) -> f64 {
        let real = update.iter().zip(&self.terms.tensors).filter(|(_, extent)| extent.is_real());
        let norms = real
            .map(|(values, extent)| norm(values.iter().copied()) * (self.terms.default_limit / extent.limit));
        norm(Vec::from_iter(norms).into_iter())
    }

    fn open(
        &mut self,
        encoding: &Encoding,
        all_sent: &[Sent],
        weights: &[u32],
        truth: Update,
        clipped: Vec<Clipped>,
        norms: Vec<f64>,
    ) -> Result<Saved, Repeat> {
        let (mut sum, mut bad_row) = (Vec::new(), None);
        for row in encoding.layout().rows() {
            let (mut words, mut committed) = (Words::zeros(width_of(&row), row.len), vec![0; row.len]);
            for sent in all_sent {
                let integers = &sent.integers[row.first_value as usize..][..row.len];
                words.add(&Words::from_signed(width_of(&row), integers));
                committed.iter_mut().zip(integers).for_each(|(sum, &integer)| *sum += i128::from(integer));
            }
            sum.extend(words.to_signed());
            if !words.to_signed().into_iter().map(i128::from).eq(committed) {
                bad_row = Some(row);
            }
        }
        let mut samples = Words::zeros(SAMPLE_WIDTH, encoding.samples());
        all_sent.iter().for_each(|sent| samples.add(&Words::from_signed(SAMPLE_WIDTH, &sent.samples)));

        let reports = &sum[encoding.layout().values() as usize..];
        let opening = match encoding.review(&self.forecast, reports, weights, self.colluders) {
            Review::Open(opening) => opening,
            Review::Repeat(repeat) => return Err(repeat),
            other => panic!("{other:?}"),
        };
        opening.review_samples(&samples)?;
        if let Some(row) = bad_row {
            assert!(row.run < encoding.piece_runs(), "{row:?} has wrapped");
            let mut next = opening.forecast().clone();
            next.note_failed_check();
            return Err(Repeat { cause: RepeatCause::FailedCheck, next });
        }
        let decoded = opening.decode_all(&sum).unwrap();
        let accepted = opening.judge(&decoded.sizes, &samples, &self.base, &[])?;
        let (mut step, mut bytes) = (decoded.mean.clone(), Vec::new());
        for (tensor, (step, truth)) in step.iter_mut().zip(&truth).enumerate() {
            compact::round(step, accepted.download_errors[tensor], &mut bytes);
            let limit = self.terms.largest_value(tensor);
            let error = relative_error(step, &Vec::from_iter(truth.iter().map(|it| it.clamp(-limit, limit))));
            if self.terms.tensors[tensor].is_real() {
                self.error = self.error.max(error);
            }
        }
        self.forecast = postcard::from_bytes(&postcard::to_stdvec(&accepted.next).unwrap()).unwrap();
        self.version += 1;
        let bits = |bytes: u64| 8.0 * bytes as f64 / step.iter().map(Vec::len).sum::<usize>() as f64;
        let (bits_up, bits_down) = (bits(bytes_of(encoding.layout())), bits(bytes.len() as u64));
        Ok(Saved {
            truth,
            mean: decoded.mean,
            step,
            download_errors: accepted.download_errors,
            sums: decoded.sums,
            clipped,
            norms,
            bits_up,
            bits_down,
            if_lost: opening.forecast().clone(),
        })
    }
}

pub fn integers(encoding: &Encoding, upload: &Upload) -> Vec<i64> {
    let of_row = |row: wardround_proofs::Row| {
        let mut integers = vec![i64::MIN; row.len];
        upload.read(&row, &mut integers).unwrap();
        assert!(integers.iter().all(|it| it.unsigned_abs() <= 1 << (row.value_bits - 1)), "{row:?}");
        integers
    };
    encoding.layout().rows().flat_map(of_row).collect()
}

/// One site's integers, for an update on a model of zeros.
pub fn encode(encoding: &Encoding, update: &Update, weight: u32, seed: u32) -> Vec<i64> {
    encode_on(encoding, Trained { update, base: ZEROS }, weight, seed)
}

pub fn encode_on(encoding: &Encoding, trained: Trained, weight: u32, seed: u32) -> Vec<i64> {
    integers(encoding, &encoding.encode(Contribution { trained, sums: &[], weight, seed }).unwrap())
}

/// Whether the site's statement is true of these integers.
pub fn is_provable(encoding: &Encoding, weight: u32, integers: &[i64]) -> bool {
    let (statement, layout) = (encoding.statement(weight), encoding.layout());
    let Limits::Reported { classes, further } = statement.limits() else { panic!("there is no report") };
    let class = integers[layout.values() as usize..].iter().position(|&it| it == 1).unwrap();
    layout.parts().iter().zip([&classes[class]].into_iter().chain(further)).all(|(rows, &limit)| {
        let squares = rows.clone().map(|row| layout.row(row)).flat_map(|row| {
            let integers = integers[row.first_value as usize..][..row.len].iter();
            integers.map(move |it| (u128::from(it.unsigned_abs()) * u128::from(row.weight)).pow(2))
        });
        squares.sum::<u128>() <= limit
    })
}

pub fn normal(seed: u64, len: usize) -> Vec<f64> {
    StandardNormal.sample_iter(StdRng::seed_from_u64(seed)).take(len).collect()
}

pub fn norm(values: impl Iterator<Item = f64> + Clone) -> f64 {
    assert!(values.clone().all(f64::is_finite));
    let peak = values.clone().fold(f64::from_bits(1), |peak, it| it.abs().max(peak));
    values.map(|it| (it / peak).powi(2)).sum::<f64>().sqrt() * peak
}

pub fn relative_error(found: &[f64], truth: &[f64]) -> f64 {
    let error = norm(found.iter().zip(truth).map(|(found, truth)| found - truth));
    if error == 0.0 { 0.0 } else { error / norm(truth.iter().copied()) }
}

pub fn cosine(a: &[f64], b: &[f64]) -> f64 {
    let [norm_a, norm_b] = [a, b].map(|it| norm(it.iter().copied()));
    a.iter().zip(b).map(|(a, b)| a / norm_a * (b / norm_b)).sum()
}
