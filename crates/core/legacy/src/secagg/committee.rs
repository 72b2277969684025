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
