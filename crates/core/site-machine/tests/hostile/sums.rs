//! What a sum looks like to a coordinator that is given every self seed.

use crate::play::{Formed, PARAMETERS, Play};

/// The sum of all uploads, each less its self mask in the context that its site was `shown`.
pub fn less_self_masks<'a>(play: &Play, shown: impl Fn(usize) -> &'a Formed) -> Vec<u32> {
    let mut sum = vec![0u32; PARAMETERS];
    for &site in play.sent.uploads.keys() {
        let words = play.sent.uploads[&site].bytes.as_ref().unwrap().as_chunks().0;
        sum.iter_mut().zip(words).for_each(|(sum, word)| *sum = sum.wrapping_add(u32::from_le_bytes(*word)));
        let (context, ring_index) = (shown(site).context.digest(), play.ring_index_of(shown(site), site));
        let first_histogram = play.encoding(shown(site)).histogram_words().start;
        let own =
            play.stored[site].secrets().unwrap().own_masks(context.as_bytes(), ring_index, first_histogram);
        own.negated().apply(0, &mut sum);
    }
    sum
}

/// Whether every bit is set in half of the words, to within eight standard deviations.
pub fn is_noise(words: &[u32]) -> bool {
    let ones = |bit: u32| words.iter().filter(|&word| word >> bit & 1 == 1).count();
    (0..32).all(|bit| ones(bit).abs_diff(words.len() / 2) < 4 * words.len().isqrt())
}

#[test]
fn sites_that_were_all_shown_the_same_do_not_give_noise() {
    let (play, formed) = Play::uploaded();
    assert!(!is_noise(&less_self_masks(&play, |_| &formed)));
}
