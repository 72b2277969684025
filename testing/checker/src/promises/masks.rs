//! No update leaves a site unmasked, and one set of masks covers one update.

use std::collections::BTreeMap;

use crate::Run;
use crate::findings::{Findings, require};
use crate::record::Upload;

/// The record scales each word to 32 bits. Encoded updates then stay below about 2^27, where a masked word falls once in sixteen times.
const SMALL: u32 = 1 << 27;
/// Masked words are as many as this small, out of the 32 that are recorded, less than once in 10^21 times.
const TOO_MANY_SMALL: usize = 24;

pub fn check(run: &Run, found: &mut Findings) {
    one_update(run, found);
    look_random(run, found);
}

/// The difference of two uploads under the same masks is the difference of two updates, in the clear.
fn one_update(run: &Run, found: &mut Findings) {
    let mut first = BTreeMap::new();
    for (at_us, party, request) in run.sent() {
        if let Some(upload @ Upload { round, .. }) = request.upload()
            && !run.hostile.may_have_forged(party, upload, at_us)
        {
            let same = *first.entry((party, round)).or_insert(upload) == upload;
            require!(found, "masks.one_update", same, "{party} sent two different uploads in round {round}");
        }
    }
}

fn look_random(run: &Run, found: &mut Findings) {
    let mut latest = BTreeMap::new();
    let with_bytes = run.honest_uploads().filter(|(_, exchange, _)| !exchange.first_words.is_empty());
    for (_, exchange, Upload { round, site, .. }) in with_bytes {
        let words = &exchange.first_words;
        require!(
            found,
            "masks.applied",
            !are_small(words.iter().copied()),
            "{site}'s upload in round {round} is not masked"
        );
        if let Some((earlier, old)) =
            latest.insert(site, (round, words)).filter(|(earlier, _)| *earlier != round)
        {
            let alike = are_small(words.iter().zip(old).map(|(new, old)| new.wrapping_sub(*old)));
            require!(found, "masks.fresh", !alike, "{site} masked alike in rounds {earlier} and {round}");
        }
    }
}

/// The first words of each site's uploads in the studies checked so far, by site and round.
#[derive(Default)]
pub struct AcrossStudies(BTreeMap<(String, u64), Vec<(String, Words)>>);

type Words = Vec<u32>;

impl AcrossStudies {
    /// A site has the same key, and often the same round number and model, in two studies. Its masks must still differ.
    pub fn check(&mut self, study: &str, run: &Run, found: &mut Findings) {
        let with_bytes = run.honest_uploads().filter(|(_, exchange, _)| !exchange.first_words.is_empty());
        for (_, exchange, Upload { round, site, .. }) in with_bytes {
            let (words, earlier) = (&exchange.first_words, self.0.entry((site.clone(), *round)).or_default());
            for (other, old) in earlier.iter().filter(|(other, _)| other != study) {
                let alike = are_small(words.iter().zip(old).map(|(new, old)| new.wrapping_sub(*old)));
                require!(
                    found,
                    "masks.own_to_each_study",
                    !alike,
                    "{site} masked round {round} as it did in {other}"
                );
            }
            earlier.push((study.into(), words.clone()));
        }
    }
}

fn are_small(words: impl Iterator<Item = u32>) -> bool {
    words.filter(|word| word.cast_signed().unsigned_abs() < SMALL).count() >= TOO_MANY_SMALL
}
