//! What an inquest costs on one core, for a model of 20M parameters and a site with 32 counted and 16 absent neighbours.
//!
//! `cargo run --release -p wardround-secagg --example inquest_costs`

use std::hint::black_box;
use std::time::Instant;

use wardround_secagg::encoding::{Calibration, Encoding, Rounding, Terms, Weights, ZeroModel};
use wardround_secagg::inquest::{Challenge, Edge, Projector, Scope, Smallness, UpdateCheck};
use wardround_secagg::{End, RingIndex, Secrets};

const CONTEXT: [u8; 32] = [1; 32];

fn main() {
    let encoding =
        Encoding::new(&Terms::uniform([200_000; 100], 1.0), &Calibration::default(), Weights::of([1; 300]))
            .unwrap();
    let mut words = encoding
        .encode(vec![1e-6; 20_000_000], &ZeroModel, 1, &[], &Rounding { seed: 0, split_key: [0; 32].into() })
        .unwrap()
        .words;
    let secrets = |ring_index: u32| Secrets::from_seed([ring_index as u8; 32]);
    let keys: Vec<_> =
        (1..=48).map(|ring_index| (RingIndex(ring_index), secrets(ring_index).mask_key())).collect();
    let (own, (counted, absent)) = (secrets(0), keys.split_at(32));
    let masks_with = |neighbours| {
        let pairwise = own.pairwise_masks(&CONTEXT, RingIndex(0), neighbours).unwrap();
        pairwise.and(own.own_masks(&CONTEXT, RingIndex(0), encoding.histogram_words().start))
    };
    let masks = masks_with(&keys);
    timed("site, every round: mask the update", || masks.apply(0, black_box(&mut words.clone())));
    masks.apply(0, &mut words);

    let projector = Projector::new(&Challenge([2; 32]), encoding.shape());
    let upload = timed("node, every round: project an upload", || projector.project(&words));
    let cancel = masks_with(absent).negated();
    for update in [UpdateCheck::Length, UpdateCheck::None] {
        println!("an inquest whose check of the update is {update:?}:");
        let scope = Scope { histograms: Default::default(), update };
        let probe = projector.probe(scope);
        let residue = timed("leader and site: one residue", || probe.residue(&upload, &cancel));
        let edge =
            |&(ring_index, key)| own.edge(&CONTEXT, &probe, RingIndex(0), End { ring_index, key }).unwrap();
        let edges: Vec<_> = timed("site: project its edges", || counted.iter().map(edge).collect());
        let commitments: Vec<_> =
            timed("site: commit to them", || edges.iter().map(Edge::commitments).collect());
        let claim = scope.claim(residue, encoding.bounds(1));
        let proof =
            timed("site: prove", || Smallness::prove(&CONTEXT, &claim, &edges, &mut rand::rng()).unwrap());
        assert!(timed("node: verify", || proof.holds(
            &CONTEXT,
            &claim,
            commitments.iter().map(|edge| (edge, true))
        )));
        println!("the answer has about {} bytes", postcard::to_stdvec(&(proof, commitments)).unwrap().len());
    }
}

/// Prints the best of three times, by the thread's own CPU time where Linux tells it.
fn timed<T>(what: &str, mut work: impl FnMut() -> T) -> T {
    let began = Instant::now();
    let now_s = || cpu_ns().map_or_else(|| began.elapsed().as_secs_f64(), |ns| ns / 1e9);
    let runs = [(); 3].map(|()| {
        let start = now_s();
        let result = work();
        (now_s() - start, result)
    });
    let (seconds, result) = runs.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
    println!("{what:40}{:8.1} ms", seconds * 1e3);
    result
}

fn cpu_ns() -> Option<f64> {
    // Yielding brings the figure up to date.
    std::thread::yield_now();
    std::fs::read_to_string("/proc/thread-self/schedstat").ok()?.split(' ').next()?.parse().ok()
}
