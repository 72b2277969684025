//! What a sum looks like to a coordinator that is given every self seed.

use crate::play::{Formed, PARAMETERS, Play, first_values};

/// The sum of all uploads, each less its self mask in the context that its site was `shown`. The words have 64 bits.
pub fn less_self_masks<'a>(play: &Play, shown: impl Fn(usize) -> &'a Formed) -> Vec<i64> {
    let mut sum = vec![0i64; PARAMETERS];
    for &site in play.sent.uploads.keys() {
        let values = first_values(&play.unmasked_rows(shown(site), site, |_| false), PARAMETERS);
        sum.iter_mut().zip(values).for_each(|(sum, value)| *sum = sum.wrapping_add(value));
    }
    sum
}

/// Whether every bit is set in half of the words, to within eight standard deviations.
pub fn is_noise(words: &[i64]) -> bool {
    let ones = |bit: u32| words.iter().filter(|&word| word >> bit & 1 == 1).count();
    (0..64).all(|bit| ones(bit).abs_diff(words.len() / 2) < 4 * words.len().isqrt())
}

#[test]
fn sites_that_were_all_shown_the_same_do_not_give_noise() {
    let (play, formed) = Play::uploaded();
    assert!(!is_noise(&less_self_masks(&play, |_| &formed)));
}
