//! Pins the bits that every processor must give. `WRITE_VECTORS=1 cargo test --workspace --test turning` writes them anew.

use std::fmt::Write;

use wardround_encoding::Floats;
use wardround_encoding::rounding::stream_of;
use wardround_plan::{Terms, Words};

use crate::study::{Study, Training, terms};

const LENGTHS: [usize; 2] = [(1 << 19) - 1024 - 5, 1025];

fn digest(words: impl IntoIterator<Item = u64>) -> String {
    blake3::hash(&Vec::from_iter(words.into_iter().flat_map(u64::to_le_bytes))).to_string()
}

/// Values in `size` times [-1, 1), made without a library that might differ between machines.
fn values(seed: u32, size: f32) -> Vec<Vec<f32>> {
    let value =
        |at: u32| ((at + seed).wrapping_mul(at).wrapping_mul(2_654_435_761).cast_signed() >> 8) as f32;
    let of_tensor = |len| {
        (0..len as u32)
            .map(|at| if at / 100 % 7 == 3 { 0.0 } else { value(at) * size / 8_388_608.0 })
            .collect()
    };
    LENGTHS.map(of_tensor).to_vec()
}

#[test]
fn the_vectors_are_those_of_the_specification() {
    let mut study = Study::new(Terms { row_lens: vec![100, 1], ..terms(LENGTHS, 0.001) });
    let (mut training, base) = (Training::new(&study.terms, 1), values(0, 0.5));
    (1..=3).for_each(|site| training.add(&study, &base, values(site, 0.001), site, Floats::Single));
    let mut lines = String::new();
    for name in ["first", "second", "forecast", "wide"] {
        if name == "wide" {
            study.forecast.note_failed_check();
        }
        let attempt = study.attempt(&study.forecast.plan.words, &training);
        let [samples, words] = [training.samples(&attempt), training.words(&attempt)]
            .map(|it| digest(it.into_iter().map(i64::cast_unsigned)));
        let saved = study.save(&training);
        let mean =
            digest(saved.mean.concat().into_iter().chain(saved.accepted.download_errors).map(f64::to_bits));
        let next = serde_json::to_string(&study.forecast.planner).unwrap();
        for (what, value) in [("samples", samples), ("words", words), ("mean", mean), ("planner", next)] {
            writeln!(lines, "{name}\t{what}\t{value}").unwrap();
        }
    }
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../spec/turning.tsv");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path, &lines).unwrap();
    }
    assert_eq!(lines, std::fs::read_to_string(path).unwrap());
}

#[test]
fn turning_back_gives_the_bits_of_the_textbook_loop_for_every_length() {
    let study = Study::new(terms([(1 << 19) - 1024], 0.001));
    let training = Training::of(&study, 2, [(vec![vec![0.0; (1 << 19) - 1024]], 1)]);
    let attempt = study.attempt(&Words::Wide, &training);
    let words = Vec::from_iter(
        (0..attempt.layout().values() as i64).map(|at| (at * at).wrapping_mul(0x1e37_79b9_7f4a_7c15) >> 14),
    );
    let mean = study.mean(&attempt, &training, &words);

    let seed = blake3::hash(&2u64.to_le_bytes());
    let stream =
        stream_of(blake3::Hasher::new_derive_key("wardround turning v1 rotation").update(seed.as_bytes()));
    assert!(study.cut.pieces().iter().map(|it| it.len).eq((10..=18).rev().map(|it| 1 << it)));
    for (index, piece) in study.cut.pieces().iter().enumerate() {
        let mut values = Vec::from_iter(words[piece.first..][..piece.len].iter().map(|&it| it as f64));
        for apart in (0..piece.len.ilog2()).map(|stage| 1 << stage) {
            for low in (0..piece.len).filter(|low| low & apart == 0) {
                (values[low], values[low + apart]) =
                    (values[low] + values[low + apart], values[low] - values[low + apart]);
            }
        }
        let signs = stream.words(index, 0, piece.len / 32, &mut Vec::new()).concat();
        let factor = attempt.unit_and_width(0).0 * (1.0 / (piece.len as f64).sqrt());
        for (at, value) in values.into_iter().enumerate() {
            let sign = if signs[at / 8] >> (at % 8) & 1 == 1 { -1.0 } else { 1.0 };
            assert_eq!(mean[0][piece.first + at], value * factor * sign);
        }
    }
}
