//! Whole rounds with real masks and proofs: encode, mask, prove, verify, add, unmask, check and decode.

use rand::SeedableRng;
use rand::rngs::StdRng;
use wardround_encoding::{
    Contribution, Decoded, Encoding, NoisedEncoding, Repeat, Review, SAMPLE_WIDTH, Trained, width_of,
    words_of,
};
use wardround_plan::{Extent, Format, NamedSum, NoiseScale, RepeatCause, Terms};
use wardround_proofs::{
    CommittedNoise, Layout, NoisePledge, Proven, Prover, Rotation, Row, Rows, Seeds, Side, Statement,
    SumError, Total, Upload,
};
use wardround_words::{Sign, Stream, Words};

use crate::alliance::{Alliance, Task, Update, norm, normal, relative_error};

/// The last site of the cohort never uploads, so its pairwise masks are opened.
const WEIGHTS: [u32; 5] = [900, 700, 400, 3, 500];
const COUNTED: u32 = 4;
const CONTEXT: [u8; 32] = [7; 32];

/// The seeds of one site's own two masks, and of its masks with these neighbours.
struct Masks {
    site: u32,
    neighbours: Vec<u32>,
}

impl Masks {
    fn applied(site: u32) -> Self {
        Self { site, neighbours: (0..=COUNTED).filter(|&other| other != site).collect() }
    }

    fn opened(site: u32) -> Self {
        Self { site, neighbours: vec![COUNTED] }
    }

    fn own(&self, is_report: bool) -> [u8; 16] {
        [100 + 2 * self.site as u8 + u8::from(is_report); 16]
    }

    fn pair(&self, other: u32) -> [u8; 16] {
        [1 << self.site | 1 << other; 16]
    }

    fn seeds(&self) -> Seeds {
        let own =
            Seeds::new(CONTEXT, self.site).with_self_mask(self.own(false)).with_report_mask(self.own(true));
        self.neighbours.iter().fold(own, |seeds, &other| seeds.with_pair_mask(other, self.pair(other)))
    }

    fn apply(&self, layout: &Layout, row: usize, words: &mut Words) {
        let pair = |&other: &u32| {
            (Stream::new(&self.pair(other)), if self.site < other { Sign::Plus } else { Sign::Minus })
        };
        let own = (Stream::new(&self.own(layout.report_row() == Some(row))), Sign::Plus);
        words.mask(&Vec::from_iter(self.neighbours.iter().map(pair).chain([own])), row, 0);
    }
}

/// A node's sums of words and of commitments. The samples are one more row of words.
struct Node {
    layout: Layout,
    total: Total,
    words: Vec<Words>,
}

impl Node {
    fn new(layout: &Layout, samples: usize) -> Self {
        let words = layout.rows().map(|row| Words::zeros(width_of(&row), row.len));
        let words = words.chain([Words::zeros(SAMPLE_WIDTH, samples)]).collect();
        Self { layout: layout.clone(), total: Total::new(layout, CONTEXT), words }
    }

    fn verify(&mut self, site: u32, statement: &Statement, pledge: Option<NoisePledge>, proven: &Proven) {
        let Proven { commitments, proof } = proven;
        let upload = Upload { statement, context: CONTEXT, ring_index: site, pledge, commitments, proof };
        self.total.add(&upload.verify().unwrap()).unwrap();
    }

    fn receive(&mut self, site: u32, rows: impl Iterator<Item = Words>) {
        for (index, mut words) in rows.enumerate() {
            Masks::applied(site).apply(&self.layout, index, &mut words);
            let sum = &mut self.words[index];
            sum.add(&Words::from_bytes(sum.width(), sum.len(), words.as_bytes()).unwrap());
        }
    }

    fn unmasked(&self, row: usize) -> Words {
        let mut sum = self.words[row].clone();
        let mut masks = Words::zeros(sum.width(), sum.len());
        (0..COUNTED).for_each(|site| Masks::opened(site).apply(&self.layout, row, &mut masks));
        sum.subtract(&masks);
        sum
    }

    fn check(&self, rows: std::ops::Range<usize>, rng: &mut StdRng) -> Result<impl Rows + use<'_>, SumError> {
        let words = |row: &Row, values: &mut [i64]| {
            self.unmasked(row.index).read_signed(0, values);
            Ok(())
        };
        self.total.check(rows, words, &Vec::from_iter((0..COUNTED).map(|it| Masks::opened(it).seeds())), rng)
    }
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Saved,
    Repeated(RepeatCause),
    Blame { row: usize },
}

/// Site 0 masks its first row `boost` times over, behind honest commitments.
fn attempt(alliance: &mut Alliance, updates: &[Update], boost: usize) -> Outcome {
    let (encoding, rng) = (alliance.encoding(), &mut StdRng::seed_from_u64(1));
    let (layout, mut node) = (encoding.layout(), Node::new(encoding.layout(), encoding.samples()));
    for (site, update) in (0..).zip(updates) {
        let (weight, trained) = (WEIGHTS[site as usize], Trained { update, base: &alliance.base });
        let upload =
            encoding.encode(Contribution { trained, sums: &alliance.sums[0], weight, seed: site }).unwrap();
        let (statement, seeds) = (encoding.statement(weight), Masks::applied(site).seeds());
        let proven =
            Prover::prepare(&statement, rng).prove(&seeds, Some(upload.class().into()), &upload, rng);
        node.verify(site, &statement, None, &proven.unwrap());
        let mut rows = Vec::from_iter(layout.rows().map(|row| words_of(&upload, &row).unwrap()));
        (1..boost)
            .filter(|_| site == 0)
            .for_each(|_| rows[0].add(&words_of(&upload, &layout.row(0)).unwrap()));
        node.receive(site, rows.into_iter().chain([upload.samples(&[site as u8; 32])]));
    }
    match open(alliance, &encoding, &node, rng) {
        Ok(decoded) => {
            assert_eq!(decoded.sums, [[4e15, -12.0, 0.0]]);
            for (tensor, mean) in decoded.mean.iter().enumerate() {
                let weighted = |at: usize| {
                    updates.iter().zip(WEIGHTS).map(move |(it, weight)| f64::from(weight) * it[tensor][at])
                };
                let truth = Vec::from_iter((0..mean.len()).map(|at| weighted(at).sum::<f64>() / 2003.0));
                assert!(relative_error(mean, &truth) < 1e-3, "tensor {tensor}");
            }
            Outcome::Saved
        }
        Err(outcome) => outcome,
    }
}

fn open(
    alliance: &mut Alliance,
    encoding: &Encoding,
    node: &Node,
    rng: &mut StdRng,
) -> Result<Decoded, Outcome> {
    let (layout, forecast) = (encoding.layout(), alliance.forecast.clone());
    let mut repeat = |Repeat { cause, next }| {
        alliance.forecast = next;
        Outcome::Repeated(cause)
    };
    let (last, mut reports) = (layout.row(layout.row_count() - 1), vec![0; layout.classes()]);
    node.check(last.index..last.index + 1, rng).unwrap().read(&last, &mut reports).unwrap();
    let opening = match encoding.review(&forecast, &reports, &WEIGHTS[..COUNTED as usize], 1) {
        Review::Open(opening) => opening,
        Review::Repeat(it) => return Err(repeat(it)),
        other => panic!("{other:?}"),
    };
    let samples = node.unmasked(layout.row_count());
    opening.review_samples(&samples).map_err(&mut repeat)?;
    let decoded = match node.check(layout.value_rows(), rng) {
        Ok(sum) => opening.decode_all(&sum).unwrap(),
        Err(SumError::MayHaveWrapped { .. }) => {
            let mut next = opening.forecast().clone();
            next.note_failed_check();
            return Err(repeat(Repeat { cause: RepeatCause::FailedCheck, next }));
        }
        Err(SumError::Spoiled { row }) => return Err(Outcome::Blame { row }),
        Err(other) => panic!("{other}"),
    };
    alliance.forecast = opening.judge(&decoded.sizes, &samples, &alliance.base, &[]).map_err(repeat)?.next;
    Ok(decoded)
}

/// Two tensors that have pieces, a small one in float64, a counter and a named sum.
fn alliance() -> Alliance {
    let mut alliance = Alliance::new(&WEIGHTS, &[1300, 1100, 14, 1], 1.0);
    alliance.terms.tensors[2].format = Format::Float64;
    alliance.terms.tensors[3] = Extent { len: 1, limit: 1e6, format: Format::Integer };
    alliance.terms.sums = vec![NamedSum { len: 3, limit: 1e15 }];
    alliance.sums[0] = vec![vec![1e15, -3.0, 0.0]];
    alliance
}

fn play(alliance: &mut Alliance, sizes: [f64; 3], boost: usize) -> Outcome {
    alliance.version += 1;
    let trainers = alliance.trainers(|_, tensor| sizes[tensor % 3]);
    let update = |site| {
        [&trainers(Task { version: alliance.version, attempt: 0, site })[..3], &[vec![2000.0]]].concat()
    };
    let updates = Vec::from_iter((0..COUNTED as usize).map(update));
    match attempt(alliance, &updates, boost) {
        Outcome::Repeated(RepeatCause::NoLevels) => attempt(alliance, &updates, boost),
        outcome => outcome,
    }
}

#[test]
fn proven_rounds_save_accurate_steps_and_recover_from_narrow_words_and_from_a_coarse_unit() {
    let alliance = &mut alliance();
    for _ in 0..3 {
        assert_eq!(play(alliance, [1e-3, 1e-5, 1e-3], 1), Outcome::Saved);
    }
    assert!(alliance.encoding().unit_and_width(1).1.bits() <= 17);
    for (sizes, cause) in [([1e-3; 3], RepeatCause::Misfit), ([1e-3, 1e-3, 1e-50], RepeatCause::Misfit)] {
        assert_eq!(play(alliance, sizes, 1), Outcome::Repeated(cause));
        assert_eq!(play(alliance, sizes, 1), Outcome::Saved);
    }
}

#[test]
fn a_boost_behind_honest_commitments_is_never_saved_and_is_blamed_within_two_rounds() {
    let alliance = &mut alliance();
    (alliance.terms.tensors[2].len, alliance.base[2]) = (1200, vec![0.0; 1200]);
    assert_eq!(play(alliance, [1e-3; 3], 1), Outcome::Saved);
    assert_eq!(play(alliance, [1e-3; 3], 20), Outcome::Repeated(RepeatCause::FailedCheck));
    assert_eq!(play(alliance, [1e-3; 3], 20), Outcome::Blame { row: 0 });
}

const SCALE: NoiseScale = NoiseScale { clip: 2.0, update_units: 100_000, noise_units: 20, most_sites: 10 };

/// A thousand weights and a counter.
fn noised_encoding() -> NoisedEncoding {
    let mut terms = Terms::uniform([1000, 1], 1.0);
    terms.tensors[1].format = Format::Integer;
    NoisedEncoding::new(SCALE, &terms).unwrap()
}

#[test]
fn a_noised_round_gives_the_clipped_mean_with_all_its_noise_and_no_cohort_can_wrap_it() {
    let (encoding, rotation, rng) =
        (noised_encoding(), Rotation::new([1; 32]), &mut StdRng::seed_from_u64(1));
    let (layout, statement, mut node) =
        (encoding.layout(), encoding.statement(), Node::new(encoding.layout(), 0));
    node.total = node.total.on(Some(Side::Plus));
    for site in 0..COUNTED {
        let noise = Vec::from_iter(normal(site.into(), 1001).iter().map(|it| (20.0 * it).round() as i64));
        let noise = CommittedNoise::new(statement, noise, rng).unwrap();
        let (pledge, update) = (noise.pledge(), vec![vec![[0.01, 0.5][site as usize % 2]; 1000], vec![9.0]]);
        let noised = noise.with_update(
            encoding.encode(&update, &rotation, &[site as u8; 32]),
            &Masks::applied(site).seeds(),
        );
        let proven =
            Prover::prepare(statement, rng).prove_noised(&Masks::applied(site).seeds(), &noised, rng);
        node.verify(site, statement, Some(pledge), &proven.unwrap());
        node.receive(site, layout.rows().map(|row| words_of(&noised.side(Side::Plus), &row).unwrap()));
    }
    let mean = encoding.decode(&node.check(layout.value_rows(), rng).unwrap(), COUNTED, &rotation).unwrap();
    let expected = (0.01 + 2.0 / 1000f64.sqrt()) / 2.0;
    let deviation = norm(mean[..1000].iter().map(|it| it - expected)) / 1000f64.sqrt();
    assert!((deviation / 2e-4 - 1.0).abs() < 0.1 && mean[1000] == 0.0, "{deviation}");
    assert!(layout.rows().all(|row| row.holds(10 * statement.weighted_bound(&row))));
}

#[test]
fn no_update_gives_noised_integers_beyond_the_clip_and_a_tiny_one_is_kept() {
    let (encoding, rotation) = (noised_encoding(), Rotation::new([1; 32]));
    let encode =
        |values: [f64; 4]| encoding.encode(&vec![values.repeat(250), vec![1e9]], &rotation, &[2; 32]);
    for values in [[f64::MAX; 4], [f64::NAN, f64::INFINITY, -1e30, 0.3], [1.0, 0.0, 0.0, 0.0]] {
        assert!((norm(encode(values).iter().map(|&it| it as f64)) - 100_000.0).abs() < 3.0);
    }
    let mean = encoding.decode(&encode([2e-6; 4]), 1, &rotation).unwrap();
    assert!((mean.iter().sum::<f64>() / 1000.0 / 2e-6 - 1.0).abs() < 0.3);
    assert!(
        NoisedEncoding::new(
            NoiseScale { update_units: 1 << 40, most_sites: u32::MAX, ..SCALE },
            &Terms::uniform([], 1.0)
        )
        .is_err()
    );
}
