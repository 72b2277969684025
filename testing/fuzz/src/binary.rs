//! Mutations for formats made of tags, lengths and varints.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const EDGES: [u64; 12] = [0, 1, 2, 127, 128, 255, 65_535, 65_536, (1 << 32) - 1, 1 << 32, 1 << 63, u64::MAX];

pub fn mutate(input: &mut Vec<u8>, donor: &[u8], rng: &mut StdRng) {
    let at = position(input, rng);
    let (range, new) = match rng.random_range(0..16) {
        0..4 => (varint_at(input, at), varint(*EDGES.choose(rng).unwrap_or(&0))),
        4..6 => (varint_at(input, at), vec![rng.random_range(0..12)]),
        6..10 => {
            (at..input.len().min(at + 1), vec![input.get(at).unwrap_or(&0) ^ 1 << rng.random_range(0..8)])
        }
        10 => (at..input.len(), Vec::new()),
        11 => (stretch(input, at, rng), Vec::new()),
        12 => (at..at, input[stretch(input, at, rng)].to_vec()),
        13 => (at..input.len(), donor[position(donor, rng)..].to_vec()),
        14 => {
            let range = stretch(input, at, rng);
            (range.clone(), vec![if rng.random() { 0 } else { 255 }; range.len()])
        }
        // If the varint here is a list's length, the list is now long and its entries are as short as can be.
        _ => {
            let entries = 1 << rng.random_range(4..19);
            (varint_at(input, at), [varint(entries as u64), vec![rng.random_range(0..8); entries]].concat())
        }
    };
    input.splice(range, new);
}

/// Half the time a small byte or one near the start, since those are the tags and lengths among keys and hashes.
fn position(input: &[u8], rng: &mut StdRng) -> usize {
    let small = || (0..input.len()).filter(|at| input[*at] < 8).collect::<Vec<_>>();
    match rng.random_range(0..4) {
        0 => rng.random_range(0..=input.len().min(8)),
        1 => small().choose(rng).copied().unwrap_or(0),
        _ => rng.random_range(0..=input.len()),
    }
}

fn stretch(input: &[u8], at: usize, rng: &mut StdRng) -> Range<usize> {
    at..input.len().min(at + (1 << rng.random_range(0..9)))
}

fn varint_at(input: &[u8], at: usize) -> Range<usize> {
    at..input.len().min(at + 1 + input[at..].iter().take(9).take_while(|byte| **byte >= 128).count())
}

fn varint(value: u64) -> Vec<u8> {
    match value >> 7 {
        0 => vec![value as u8],
        rest => [vec![value as u8 | 128], varint(rest)].concat(),
    }
}
