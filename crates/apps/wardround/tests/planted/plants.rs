//! What is planted, and how it is recognized.
//!
//! An update is known by the signs of its elements, which no scale, weight or rounding changes. So one search finds it
//! as floats of any width and as encoded words under any plan, in either byte order, and as decimal text. The model is
//! small, so its words have 64 bits.

use std::collections::BTreeSet;

use wardround_identity::Digest;

pub const SITES: usize = 6;
pub const PARAMETERS: usize = 4096;
pub const RECORD: &str = "Jane-Roe-MRN-00412-lactate-4.2";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Found {
    Update { site: usize },
    Record,
}

/// The site's 64 signs, over and over, so that any 127 elements in a row show them.
pub fn update(site: usize) -> Vec<f32> {
    let signs = signs(site);
    (0..PARAMETERS).map(|index| if signs << (index % 64) >> 63 == 1 { -0.25 } else { 0.25 }).collect()
}

pub fn floats(site: usize) -> Vec<u8> {
    update(site).iter().flat_map(|value| value.to_ne_bytes()).collect()
}

pub fn search(bytes: &[u8]) -> BTreeSet<Found> {
    let lanes = [2, 4, 8].into_iter().flat_map(|width| (0..width).map(move |first| (first, width)));
    let binary = lanes.flat_map(|(first, width)| {
        updates_among(bytes.iter().skip(first).step_by(width).map(|byte| byte >> 7 == 1))
    });
    let numbers = bytes.split(|byte| !(byte.is_ascii_alphanumeric() || b"-+.".contains(byte)));
    let text = updates_among(numbers.filter_map(<[u8]>::first).map(|&first| first == b'-'));
    let record = bytes.windows(RECORD.len()).any(|window| window == RECORD.as_bytes());
    binary.chain(text).chain(record.then_some(Found::Record)).collect()
}

/// Independent from site to site, so that no sum of a quorum has any one site's signs.
fn signs(site: usize) -> u64 {
    u64::from_le_bytes(*Digest::of_value("planted signs", &site).as_bytes().first_chunk().unwrap())
}

fn updates_among(negatives: impl Iterator<Item = bool>) -> Vec<Found> {
    let planted: [u64; SITES] = std::array::from_fn(signs);
    let windows = negatives.scan(0, |window, negative| {
        *window = *window << 1 | u64::from(negative);
        Some(*window)
    });
    let sites = windows.filter_map(|window| planted.iter().position(|&signs| signs == window));
    sites.map(|site| Found::Update { site }).collect()
}
