//! A prototype of random signs against poison in a site's noise, with the inquest's real projections and proofs. It is
//! not part of the protocol, and `journal/bug-poison-in-noise.md` says why.
//!
//! A site first uploads its noise under masks that it shares with its neighbours. The coordinator then draws a sign for
//! each value, and the site uploads its update plus its noise with those signs. An inquest asks it to prove that the
//! second upload, less the first with the signs, is no longer than an update. Its neighbours vouch for the masks.
//!
//! `cargo run --release -p wardround-secagg --example random_signs`

use rand::prelude::*;
use rand_distr::StandardNormal;
use wardround_privacy::{Privacy, Request, StudySize, Unit};
use wardround_secagg::Masks;
use wardround_secagg::encoding::{Extent, Format, NoisedEncoding};
use wardround_secagg::inquest::{
    Challenge, Edge, Projection, Projector, ROWS, Scope, Smallness, UpdateCheck,
};

const VALUES: usize = 6000;
const NEIGHBOURS: usize = 4;
const TRIALS: u32 = 20;
/// The rows from this one on are for the check words, which this prototype leaves out.
const FIRST_CHECK_ROW: usize = 42;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Site {
    Honest,
    /// Sends poison as long as its noise in the first upload, and then keeps to the signs.
    CommitsToPoison,
    /// Sends that poison in the second upload, whatever the signs are.
    IgnoresTheSigns,
    /// The same, and one neighbour vouches for a mask that covers the difference.
    HasAnAccomplice,
    /// Keeps to the signs, and sends six times the longest honest update.
    EnlargesItsUpdate,
}

fn main() {
    let size = StudySize {
        values: VALUES as u64,
        versions: 10,
        invite: 8,
        honest_sites: 4,
        colluders: 1,
        max_samples: 30,
    };
    let request = Request { unit: Unit::Hospital, epsilon: 8.0, delta: 1e-6, clip: 1.0, uploads: None };
    let terms = Privacy::new(request, size).unwrap();
    println!("{:<20}{:>10}{:>22}", "site", "passes", "poison, in updates");
    use Site::*;
    for site in [Honest, CommitsToPoison, IgnoresTheSigns, HasAnAccomplice, EnlargesItsUpdate] {
        let trials = Vec::from_iter((0..TRIALS).map(|seed| play(terms, site, seed)));
        let passes = trials.iter().filter(|(has_passed, _)| *has_passed).count();
        let poison = trials.iter().map(|(_, poison)| poison).sum::<f64>() / f64::from(TRIALS);
        println!("{:<20}{:>10}{poison:>22.1}", format!("{site:?}"), format!("{passes} of {TRIALS}"));
    }
}

/// Whether the site's proof holds, and how far it moves the sum in the poison's direction, in longest honest updates.
fn play(terms: Privacy, site: Site, seed: u32) -> (bool, f64) {
    let mut rng = StdRng::seed_from_u64(seed.into());
    let (longest, deviation, root) = (terms.scale(), f64::from(terms.noise_steps), (VALUES as f64).sqrt());
    let mut noise = words(|_| (deviation * rng.sample::<f64, _>(StandardNormal)) as i32);
    if site == Site::CommitsToPoison {
        noise.fill(deviation as u32);
    }
    let signs = words(|_| if rng.random() { 1 } else { -1 });
    let times = if site == Site::EnlargesItsUpdate { 6.0 } else { 0.0 };
    let sent = match site {
        Site::IgnoresTheSigns | Site::HasAnAccomplice => words(|_| deviation as i32),
        _ => words(|at| (times * longest / root) as i32 + noise[at].wrapping_mul(signs[at]).cast_signed()),
    };

    // The masks of the first upload must not cancel in the sum, or the coordinator could take all the noise off.
    let masks = [(); NEIGHBOURS].map(|()| [(); 2].map(|()| words(|_| rng.random())));
    let masked = |plain: &[u32], upload: usize| {
        words(|at| masks.iter().fold(plain[at], |word, it| word.wrapping_add(it[upload][at])).cast_signed())
    };
    let extent = Extent { len: VALUES, limit: 1.0, format: Format::Float32 };
    let encoding = NoisedEncoding::new(Privacy { noise_steps: 0, ..terms }, vec![extent]).unwrap();
    let scope = Scope { histograms: Default::default(), update: UpdateCheck::Length };
    let probe = Projector::new(&Challenge(rng.random()), encoding.shape()).probe(scope);
    let project = |first: &[u32], second: &[u32]| {
        let difference = words(|at| second[at].wrapping_sub(first[at].wrapping_mul(signs[at])).cast_signed());
        let rows = probe.residue_of_words(&difference, &Masks::default());
        Projection::from_fn(|row| if (FIRST_CHECK_ROW..ROWS).contains(&row) { 0 } else { rows.rows()[row] })
    };

    let claim = scope.claim(project(&masked(&noise, 0), &masked(&sent, 1)), encoding.bounds());
    let mut vouched = masks.each_ref().map(|[first, second]| project(first, second));
    if site == Site::HasAnAccomplice {
        // The accomplice's own upload does not have this mask, so the lie costs it nothing.
        vouched[0] = vouched[0] + project(&noise, &sent);
    }
    let edges = vouched.map(|projection| Edge::new(projection, rng.random(), true, scope.update));
    let commitments = edges.each_ref().map(Edge::commitments);
    let has_passed = Smallness::prove(&[0; 32], &claim, &edges, &mut rng)
        .is_some_and(|proof| proof.holds(&[0; 32], &claim, commitments.iter().map(|edge| (edge, true))));
    (has_passed, sent.iter().map(|word| f64::from(word.cast_signed())).sum::<f64>() / root / longest)
}

fn words(word: impl FnMut(usize) -> i32) -> Vec<u32> {
    (0..VALUES).map(word).map(i32::cast_unsigned).collect()
}
