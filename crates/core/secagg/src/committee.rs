//! How many holders keep shares, and how many of them must agree.

/// The largest committee. Every dealer sends a ciphertext to each holder, so the cap keeps traffic linear in sites.
pub const MAX_HOLDERS: u32 = 128;

/// How many holders must sign a seal, and how many shares rebuild a secret.
///
/// Any two groups of this size overlap in more than `colluders` holders, so in an honest one, who signs only one
/// seal. The result exceeds `holders` when the committee is too small for that many colluders.
pub fn threshold(holders: u32, colluders: u32) -> u32 {
    holders.midpoint(colluders).saturating_add(1)
}

/// The colluders tolerated when a study does not say: 5% of the invited sites, at least 1 and at most 30.
pub fn default_colluders(invited: u32) -> u32 {
    (invited / 20).clamp(1, 30)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_threshold_is_the_least_at_which_two_quorums_share_an_honest_holder() {
        for holders in 1..=MAX_HOLDERS {
            for colluders in 0..holders {
                let threshold = threshold(holders, colluders);
                assert!(threshold <= holders);
                assert!(2 * threshold > holders + colluders);
                assert!(2 * (threshold - 1) <= holders + colluders);
            }
        }
    }

    #[test]
    fn a_twentieth_of_the_invited_may_collude_within_bounds() {
        assert_eq!([0, 24, 300, 3000].map(default_colluders), [1, 1, 15, 30]);
    }
}
