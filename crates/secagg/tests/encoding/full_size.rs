//! Twenty million parameters. These take minutes, and print the figures in `journal/encoding.md`:
//! `cargo test --release -p wardround-secagg --test encoding -- --ignored --nocapture --test-threads 1`

use std::time::Instant;

use crate::world::Dist::*;
use crate::world::{Study, tensor};

fn larkspur(enrolled: usize) -> Study {
    let tensors = [
        tensor(SparseRows, 16_000 * 256, 1e-2),
        tensor(Laplace, 15 << 20, 1e-3),
        tensor(Normal, 170 << 10, 4e-3),
        tensor(Positive, 880, 0.3),
        tensor(Witness, enrolled, 0.02),
    ];
    Study::new(enrolled, &tensors, 12)
}

fn play(mut study: Study, factors: &[f64]) {
    for &factor in factors {
        study.multiply(factor);
        let saved = study.save();
        let (aborts, error, norm) = (saved.aborts, saved.error, saved.heaviest_norm.log2());
        println!("x{factor}: {aborts} aborts, error {error:.1e}, heaviest norm 2^{norm:.1}");
        assert!(error <= 1e-3 && saved.clipped_sites == 0);
        assert!(aborts <= u32::from(!(0.5..=2.0).contains(&factor)));
    }
}

#[test]
#[ignore = "full size"]
fn three_hundred_sites_stay_accurate_through_drift_and_jumps() {
    play(larkspur(400), &[1.0, 1.0, 1.0, 0.5, 2.0, 1e-5, 1.0, 1e5, 1.0]);
}

#[test]
#[ignore = "full size"]
fn three_thousand_sites_stay_accurate() {
    play(larkspur(4000), &[1.0, 1.0]);
}

#[test]
#[ignore = "a measurement"]
fn time_to_encode_and_decode() {
    let round = larkspur(8).round();
    for _ in 0..5 {
        let mut update = Vec::with_capacity(round.encoding.words());
        update.extend((0..round.encoding.parameters()).map(|index| (index % 1001) as f32 * 1e-6));
        let (sum, start) = (round.sum.clone(), Instant::now());
        let _words = round.encoding.encode(update, 100, &[], 0).unwrap();
        let encoded = Instant::now();
        let _verdict = round.encoding.decode(sum, round.counted, 1);
        println!("encode {:.0?}, decode {:.0?}", encoded - start, encoded.elapsed());
    }
}
