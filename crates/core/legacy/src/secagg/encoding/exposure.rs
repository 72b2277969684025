//! Finds the sums that would be little more than one site's update, although they count a quorum of sites.

/// Whether a sum with these weights would be nearly the heaviest site's update, to one of its sites or to everyone.
///
/// Each site can take its own part off the sum, and the second heaviest gains the most by that. The sum is lopsided if
/// the heaviest has nine tenths of what is then left, as it always has among one or two sites.
pub fn is_lopsided(weights: impl IntoIterator<Item = u32>) -> bool {
    let mut weights = Vec::from_iter(weights.into_iter().map(u64::from));
    weights.sort_unstable();
    match &weights[..] {
        [others @ .., _second, heaviest] => *heaviest >= 9 * others.iter().sum::<u64>(),
        _ => true,
    }
}
