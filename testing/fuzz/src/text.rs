//! Mutations that swap whole tokens and lines, and so mostly keep the syntax.

use std::ops::Range;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const NUMBERS: &str = "0 1 2 3 -1 255 65536 4294967295 4294967296 9223372036854775807 18446744073709551615 \
                       0.5 1e-320 1e39 1e308 -0.0 nan inf";
const OTHERS: [&str; 8] = ["null", "true", "[]", "{}", "\"\"", "\"\\u0000\"", "\"../x\"", "\"\u{e9}\""];

pub fn mutate(input: &mut Vec<u8>, donor: &[u8], rng: &mut StdRng) {
    let (own, theirs) = (tokens(input), tokens(donor));
    let numbers: Vec<_> = own.iter().filter(|token| input[token.start].is_ascii_digit()).cloned().collect();
    let any = |ranges: &[Range<usize>], rng: &mut StdRng| ranges.choose(rng).cloned().unwrap_or_default();
    let one_of = |words: &[&str], rng: &mut StdRng| words.choose(rng).copied().unwrap_or_default().into();
    let (range, new): (_, Vec<u8>) = match rng.random_range(0..16) {
        0..7 => (any(&numbers, rng), one_of(&Vec::from_iter(NUMBERS.split(' ')), rng)),
        7 => (any(&own, rng), one_of(&OTHERS, rng)),
        8..12 => {
            // A token as long as the one it replaces is likely of the same kind: a hash, a key, a name.
            let old = any(&own, rng);
            let alike: Vec<_> = theirs.iter().filter(|token| token.len() == old.len()).cloned().collect();
            (old, donor[any(&alike, rng)].to_vec())
        }
        12 => (any(&own, rng), donor[any(&theirs, rng)].to_vec()),
        13 => (any(&lines(input), rng), Vec::new()),
        14 => {
            let at = any(&lines(input), rng).start;
            (at..at, donor[any(&lines(donor), rng)].to_vec())
        }
        _ => (any(&own, rng), b"[".repeat(1 << rng.random_range(0..14))),
    };
    input.splice(range, new);
}

/// Quoted strings, numbers and bare words.
fn tokens(text: &[u8]) -> Vec<Range<usize>> {
    let is_bare = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_-+./".contains(byte);
    let (mut tokens, mut at) = (Vec::new(), 0);
    while at < text.len() {
        let length = match text[at] {
            b'"' => 2 + text[at + 1..].iter().take_while(|byte| **byte != b'"').count(),
            _ => text[at..].iter().take_while(is_bare).count(),
        };
        tokens.extend((length > 0).then_some(at..text.len().min(at + length)));
        at += length.max(1);
    }
    tokens
}

fn lines(text: &[u8]) -> Vec<Range<usize>> {
    let next = |at: &mut usize, line: &[u8]| Some(std::mem::replace(at, *at + line.len())..*at);
    text.split_inclusive(|byte| *byte == b'\n').scan(0, next).collect()
}
