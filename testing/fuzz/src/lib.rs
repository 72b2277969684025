//! Feeds a decoder mutations of genuine inputs. It must neither panic nor take memory out of proportion.
//!
//! Each call tries the same few thousand inputs. With `WARDROUND_FUZZ_S=600` it tries fresh ones for that long.

mod binary;
mod text;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Instant;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// What the mutations respect, so that most inputs get past the first check.
#[derive(Clone, Copy)]
pub enum Shape {
    /// Postcard or DER: lengths, tags and varints.
    Binary,
    /// JSON, TOML or PEM: numbers, strings, brackets and lines.
    Text,
}

const BRIEF_RUNS: u64 = 2000;
/// What a decoder may hold at once: this much, and so many bytes for each of its input's.
const ALLOWED_BYTES: u64 = 16 << 20;
const ALLOWED_FOR_EACH_BYTE: u64 = 128;

/// `decode` says whether it took the input.
///
/// # Panics
/// With the input in hexadecimal, if `decode` panics or is greedy. Also if it refuses a seed: then nothing is tested.
pub fn fuzz(name: &str, shape: Shape, seeds: &[Vec<u8>], mut decode: impl FnMut(&[u8]) -> bool) {
    assert!(!seeds.is_empty() && seeds.iter().all(|seed| decode(seed)), "{name} refuses a genuine input");
    let seconds =
        std::env::var("WARDROUND_FUZZ_S").ok().map(|text| text.parse().expect("a number of seconds"));
    let mut rng = StdRng::seed_from_u64(seconds.map_or(0, |_| rand::random()));
    let (began, mut runs, mut taken) = (Instant::now(), 0, 0);
    while seconds.map_or(runs < BRIEF_RUNS, |seconds| began.elapsed().as_secs_f64() < seconds) {
        let input = mutation(shape, seeds, &mut rng);
        let mut result = Ok(false);
        let memory =
            allocation_counter::measure(|| result = catch_unwind(AssertUnwindSafe(|| decode(&input))));
        let (took, allowed) = (memory.bytes_max, ALLOWED_BYTES + ALLOWED_FOR_EACH_BYTE * input.len() as u64);
        assert!(result.is_ok(), "{name} panics on {}", hex::encode(&input));
        assert!(took <= allowed, "{name} takes {took} bytes for {}", hex::encode(&input));
        (runs, taken) = (runs + 1, taken + u64::from(matches!(result, Ok(true))));
    }
    println!("{name}: {runs} inputs, {taken} taken");
}

fn mutation(shape: Shape, seeds: &[Vec<u8>], rng: &mut StdRng) -> Vec<u8> {
    let [mut input, donor] = [(); 2].map(|()| seeds.choose(rng).cloned().unwrap_or_default());
    loop {
        match shape {
            Shape::Text if rng.random_ratio(9, 10) => text::mutate(&mut input, &donor, rng),
            _ => binary::mutate(&mut input, &donor, rng),
        }
        if rng.random() {
            return input;
        }
    }
}
