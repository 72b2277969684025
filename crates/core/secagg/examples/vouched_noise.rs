//! A prototype of random signs in which groups of sites vouch for the masks, with the real masks, projections and proofs.
//! It goes on from `random_signs.rs`. It is not part of the protocol, and `journal/bug-poison-in-noise.md` says why.
//!
//! A site first uploads its noise under several masks, and gives the seed of each to one group of other sites. The
//! coordinator then draws a sign for each value, and perhaps a new order. The site's second upload is its update plus the
//! noise so shuffled. It proves that the first upload is no longer than noise, and that the second, less the shuffled first,
//! is no longer than an update. A mask counts only if enough of its group answer, and all of those commit to the same rows.
//!
//! `cargo run --release -p wardround-secagg --example vouched_noise`

use std::time::Instant;

use rand::prelude::*;
use rand_distr::StandardNormal;
use rayon::prelude::*;
use wardround_privacy::{Privacy, Request, StudySize, Unit};
use wardround_secagg::encoding::{Extent, Format, NoisedEncoding};
use wardround_secagg::inquest::{
    Challenge, Edge, Projection, Projector, Scope, Shape, Smallness, UpdateCheck,
};
use wardround_secagg::{Masks, RingIndex, Secrets};

/// The alliance invites 300 of its 400 sites.
const COHORT: usize = 300;
const COLLUDERS: usize = 15;
const ABSENT: f64 = 0.12;
const GROUPS: usize = 48;
const GROUP_SIZE: usize = 16;
const LEAST_VOUCHERS: usize = 7;
const VALUES: usize = 6000;
const TRIALS: u64 = 200;
/// So many trials of each kind make the proofs in full. In the others, a look at the rows stands in for them.
const TRIALS_WITH_PROOFS: u64 = 2;
/// These rows are for the check words, which this prototype leaves out.
const CHECK_ROWS: std::ops::Range<usize> = 42..64;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Site {
    Honest,
    /// Sends poison as long as its noise in the first upload, and then keeps to the shuffle.
    CommitsToPoison,
    /// Sends that poison in the second upload. All the colluders vouch for whatever it likes.
    HasAccomplices,
    /// The same, and the coordinator lets it fill one group with colluders.
    PicksAGroup,
    /// Keeps to the shuffle, and sends this many times the longest honest update.
    EnlargesItsUpdate(u32),
    /// Puts the whole length of its noise into one value, and drops out if the shuffle turns that the wrong way.
    AimsAtOneValue,
}

/// What the coordinator draws between the two uploads: for each value, where it comes from and its sign.
struct Shuffle(Vec<(usize, u32)>);

fn main() {
    let size = StudySize {
        values: VALUES as u64,
        versions: 1000,
        invite: COHORT as u32,
        honest_sites: 185,
        colluders: COLLUDERS as u32,
        max_samples: 30,
    };
    let request = Request { unit: Unit::Hospital, epsilon: 8.0, delta: 1e-6, clip: 1.0, uploads: None };
    let terms = Privacy::new(request, size).unwrap();
    println!(
        "A site's noise has a deviation of {:.1} updates.",
        f64::from(terms.noise_steps) / terms.scale()
    );
    println!("{:<24}{:>10}{:>12}{:>10}{:>16}", "site", "reordered", "counted", "poison", "largest value");
    use Site::*;
    let sites =
        [Honest, CommitsToPoison, HasAccomplices, PicksAGroup, EnlargesItsUpdate(4), EnlargesItsUpdate(6)];
    for (site, reorders) in
        sites.map(|site| (site, false)).into_iter().chain([(AimsAtOneValue, false), (AimsAtOneValue, true)])
    {
        let counted: Vec<_> =
            (0..TRIALS).into_par_iter().filter_map(|seed| play(terms, site, reorders, seed)).collect();
        let mean =
            |of: fn(&(f64, f64)) -> f64| counted.iter().map(of).sum::<f64>() / counted.len().max(1) as f64;
        let (name, share) = (format!("{site:?}"), format!("{} of {TRIALS}", counted.len()));
        println!("{name:<24}{reorders:>10}{share:>12}{:>10.1}{:>16.1}", mean(|it| it.0), mean(|it| it.1));
    }
    print_risks();
    print_cost();
}

/// If the site is counted: how far it moves the sum in its poison's direction, and its largest value, in longest updates.
fn play(terms: Privacy, site: Site, reorders: bool, seed: u64) -> Option<(f64, f64)> {
    let mut rng = StdRng::seed_from_u64(seed);
    let (longest, deviation, root) = (terms.scale(), f64::from(terms.noise_steps), (VALUES as f64).sqrt());
    let noise = words(|at| match site {
        Site::CommitsToPoison => deviation,
        Site::AimsAtOneValue => f64::from(u8::from(at == 0)) * deviation * root,
        _ => deviation * rng.sample::<f64, _>(StandardNormal),
    });
    let shuffle = Shuffle::draw(VALUES, reorders, &mut rng);
    let shuffled = shuffle.apply(&noise);
    let sent = match site {
        Site::HasAccomplices | Site::PicksAGroup => words(|_| deviation),
        Site::EnlargesItsUpdate(times) => {
            words(|at| signed(shuffled[at]) + f64::from(times) * longest / root)
        }
        Site::AimsAtOneValue if signed(shuffled[0]) < 0.0 => return None,
        _ => shuffled,
    };

    // The first sites are the colluders. The masks of the second upload are the usual ones, so they are left out here.
    let mut vouchers =
        [(); GROUPS].map(|()| rand::seq::index::sample(&mut rng, COHORT, GROUP_SIZE).into_vec());
    let is_online = Vec::from_iter((0..COHORT).map(|other| other < COLLUDERS || !rng.random_bool(ABSENT)));
    vouchers.iter_mut().for_each(|group| group.retain(|&other| is_online[other]));
    if site == Site::PicksAGroup {
        vouchers[0] = Vec::from_iter(0..COLLUDERS);
    }
    if vouchers.iter().any(|group| group.len() < LEAST_VOUCHERS) {
        return None;
    }
    let masks = [(); GROUPS].map(|()| mask(VALUES, &mut rng));
    let mut first = noise.clone();
    masks.iter().for_each(|mask| wardround_secagg::add_words(&mut first, mask));

    let encoding = |terms| {
        NoisedEncoding::new(terms, vec![Extent { len: VALUES, limit: 1.0, format: Format::Float32 }]).unwrap()
    };
    let scope = Scope { histograms: Default::default(), update: UpdateCheck::Length };
    let probe = Projector::new(&Challenge(rng.random()), encoding(terms).shape()).probe(scope);
    let project = |words: &[u32]| {
        let rows = probe.residue_of_words(words, &Masks::default());
        Projection::from_fn(|row| if CHECK_ROWS.contains(&row) { 0 } else { rows.rows()[row] })
    };
    let mut vouched = masks.each_ref().map(|mask| project(&shuffle.apply(mask)));
    let is_of_colluders = |group: &Vec<usize>| group.iter().all(|&other| other < COLLUDERS);
    if let Some(group) = vouchers.iter().position(is_of_colluders) {
        vouched[group] = vouched[group] + project(&shuffle.apply(&noise)) - project(&sent);
    }
    let first = project(&shuffle.apply(&first));
    // Every site here has a first upload of an honest length, so nobody lies about that.
    let true_rows = masks.each_ref().map(|mask| project(&shuffle.apply(mask)));
    let of_noise = (scope.claim(first, encoding(terms).bounds()), true_rows);
    let of_update = (
        scope.claim(first - project(&sent), encoding(Privacy { noise_steps: 0, ..terms }).bounds()),
        vouched,
    );
    let holds = [of_noise, of_update].iter().all(|(claim, rows)| {
        if seed >= TRIALS_WITH_PROOFS {
            return claim.allows(&rows.iter().fold(claim.residue, |rest, &rows| rest - rows));
        }
        let edges = rows.map(|rows| Edge::new(rows, rng.random(), true, scope.update));
        let commitments = edges.each_ref().map(Edge::commitments);
        Smallness::prove(&[0; 32], claim, &edges, &mut rng)
            .is_some_and(|proof| proof.holds(&[0; 32], claim, commitments.iter().map(|edge| (edge, true))))
    });
    let values = || sent.iter().map(|&word| signed(word) / longest);
    let poison = if site == Site::AimsAtOneValue { values().next()? } else { values().sum::<f64>() / root };
    holds.then(|| (poison, values().map(f64::abs).fold(0.0, f64::max)))
}

/// The chances for one site in one round, if the groups are drawn fairly and sites are absent independently.
fn print_risks() {
    let choose = |n: usize, k: usize| (0..k).map(|i| (n as f64 - i as f64) / (k - i) as f64).product::<f64>();
    let colluders =
        |k| choose(COLLUDERS, k) * choose(COHORT - COLLUDERS, GROUP_SIZE - k) / choose(COHORT, GROUP_SIZE);
    let online =
        |n: usize, k: usize| choose(n, k) * (1.0 - ABSENT).powi(k as i32) * ABSENT.powi((n - k) as i32);
    let captured: f64 = (LEAST_VOUCHERS..=COLLUDERS).map(|k| colluders(k) * online(GROUP_SIZE - k, 0)).sum();
    let short: f64 = (0..LEAST_VOUCHERS).map(|k| online(GROUP_SIZE, k)).sum();
    println!("only colluders answer in some group: {:.0e}", captured * GROUPS as f64);
    println!("too few answer in some group: {:.0e}", short * GROUPS as f64);
    println!(
        "every group has a colluder, so the noise is known: {:.0e}",
        (1.0 - colluders(0)).powi(GROUPS as i32)
    );
}

/// A site vouches for as many masks as it has vouchers.
fn print_cost() {
    const FULL_SIZE: usize = 20_000_000;
    let mut rng = StdRng::seed_from_u64(1);
    let shape = Shape { elements: FULL_SIZE as u32, limbs: 0, extra_words: 0, tensors: 0 };
    let projector = Projector::new(&Challenge([1; 32]), shape);
    for reorders in [false, true] {
        let shuffle = Shuffle::draw(FULL_SIZE, reorders, &mut rng);
        let vouch = |_| {
            let began = Instant::now();
            std::hint::black_box(projector.project(&shuffle.apply(&mask(FULL_SIZE, &mut rng))));
            began.elapsed().as_secs_f64()
        };
        let seconds = (0..3).map(vouch).fold(f64::INFINITY, f64::min) * (GROUPS * GROUP_SIZE) as f64;
        println!(
            "reordered: {reorders}. With 20M values, a site vouches for {seconds:.0} s of one core a round"
        );
    }
}

impl Shuffle {
    fn draw(len: usize, reorders: bool, rng: &mut StdRng) -> Self {
        let mut order = Vec::from_iter((0..len).map(|from| (from, if rng.random() { 1 } else { u32::MAX })));
        if reorders {
            order.shuffle(rng);
        }
        Self(order)
    }

    fn apply(&self, words: &[u32]) -> Vec<u32> {
        self.0.iter().map(|&(from, sign)| words[from].wrapping_mul(sign)).collect()
    }
}

fn mask(len: usize, rng: &mut StdRng) -> Vec<u32> {
    let mut words = vec![0; len];
    Secrets::from_seed(rng.random()).own_masks(&[0; 32], RingIndex(0), len).apply(0, &mut words);
    words
}

fn words(mut value: impl FnMut(usize) -> f64) -> Vec<u32> {
    (0..VALUES).map(|at| (value(at) as i32).cast_unsigned()).collect()
}

fn signed(word: u32) -> f64 {
    word.cast_signed().into()
}
