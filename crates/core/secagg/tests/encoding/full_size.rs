//! Twenty million parameters. These take minutes, and print the figures in `journal/encoding.md`:
//! `cargo test --release --workspace --test encoding -- --ignored --nocapture --test-threads 1`

use std::time::Instant;

use wardround_secagg::encoding::ZeroModel;

use crate::world::Dist::*;
use crate::world::{Study, rounding, tensor};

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
        let words = saved.words_per_parameter;
        println!(
            "x{factor}: {aborts} aborts, error {error:.1e}, heaviest norm 2^{norm:.1}, {words:.4} words"
        );
        assert!(error <= 1e-3 && saved.mean.clipped_sites == 0 && words < 1.01);
        assert!(aborts <= u32::from(!(0.1..=10.0).contains(&factor)));
    }
}

#[test]
#[ignore = "full size"]
fn three_hundred_sites_stay_accurate_through_drift_and_jumps() {
    play(larkspur(400), &[1.0, 1.0, 0.1, 0.1, 0.1, 10.0, 10.0, 10.0, 1e-5, 1.0, 1e5, 1.0]);
}

#[test]
#[ignore = "full size"]
fn three_thousand_sites_stay_accurate() {
    play(larkspur(4000), &[1.0, 1.0]);
}

#[test]
#[ignore = "a measurement"]
fn room_to_rise_and_to_fall() {
    for dist in [Laplace, Student3, Unrelated] {
        let mut study = Study::new(400, &[tensor(dist, 20_000_000, 1e-4)], 12);
        study.save();
        let calibration = study.calibration.clone();
        for factors in [[10.0, 20.0, 40.0], [0.1, 0.05, 0.02]] {
            let needs_no_repeat = |&factor: &f64| {
                (study.tensors[0].scale, study.calibration) = (1e-4 * factor, calibration.clone());
                let saved = study.save();
                let words = saved.words_per_parameter;
                println!(
                    "{dist:?} x{factor}: {} aborts, error {:.1e}, {words:.4} words",
                    saved.aborts, saved.error
                );
                saved.aborts == 0
            };
            _ = factors.into_iter().take_while(needs_no_repeat).count();
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn time_to_encode_and_decode() {
    let round = larkspur(8).round();
    for _ in 0..5 {
        let mut update = Vec::with_capacity(round.encoding.words());
        update.extend((0..round.encoding.parameters()).map(|index| (index % 1001) as f32 * 1e-6));
        let (sum, start) = (round.sum.clone(), Instant::now());
        let _words = round.encoding.encode(update, &ZeroModel, 100, &[], &rounding(0)).unwrap();
        let encoded = Instant::now();
        let _verdict = round.encoding.decode(sum, round.counted, 1);
        println!("encode {:.0?}, decode {:.0?}", encoded - start, encoded.elapsed());
    }
}
