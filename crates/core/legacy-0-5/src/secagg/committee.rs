//! How many holders keep shares, and how many of them must agree.

/// The largest committee. Every dealer sends a ciphertext to each holder, so the cap keeps traffic linear in sites.
pub const MAX_HOLDERS: u32 = 512;
/// The smallest committee that a site accepts, unless the quorum is smaller still.
pub const LEAST_HOLDERS: u32 = 128;
/// The share of the sites that a committee is sized to lose one by one, beside the third that vanishes at once.
const USUAL_DROPOUTS: f64 = 0.1;
/// How often such a round may be left with too few holders.
const TOLERATED_LOSS: f64 = 1e-3;

/// How many holders must sign a seal, and how many shares rebuild a secret.
///
/// Any two groups of this size overlap in more than `colluders` holders, so in an honest one, who signs only one
/// seal. The result exceeds `holders` when the committee is too small for that many colluders.
pub fn threshold(holders: u32, colluders: u32) -> u32 {
    holders.midpoint(colluders).saturating_add(1)
}

/// The smallest committee that nearly always keeps its threshold when a third of the sites vanish, and a tenth of the
/// others drop out. If even `most` holders do not, it is that many.
///
/// Privacy does not rest on the size, since the threshold grows with it.
pub fn committee_size(sites: u32, colluders: u32, most: u32) -> u32 {
    let most = most.clamp(LEAST_HOLDERS, MAX_HOLDERS).min(sites);
    // The threshold rises with every second holder, so only even steps make the chance fall steadily.
    let sizes = Vec::from_iter((LEAST_HOLDERS..most).step_by(8));
    let too_small = sizes.partition_point(|&holders| {
        chance_of_too_few_holders(sites, holders, colluders, USUAL_DROPOUTS) > TOLERATED_LOSS
    });
    sizes.get(too_small).copied().unwrap_or(most)
}

/// The chance that fewer than the threshold are left, if a random third of the sites vanish, and each of the others
/// drops out with the chance `dropouts`.
///
/// It only adds, multiplies and divides, so every machine gets the same bits.
pub fn chance_of_too_few_holders(sites: u32, holders: u32, colluders: u32, dropouts: f64) -> f64 {
    let (staying, needed) = (sites - sites / 3, threshold(holders, colluders) as usize);
    // Each list holds the chances of 0, 1, 2 and more holders: those outside the third, and those that answer.
    let (mut outside, mut answering) = (vec![1.0], vec![1.0]);
    for drawn in 0..holders.min(sites) {
        add_trial(&mut outside, |so_far| {
            f64::from(staying.saturating_sub(so_far)) / f64::from(sites - drawn)
        });
    }
    let mut total = 0.0;
    for chance in outside {
        total += chance * answering.iter().take(needed).sum::<f64>();
        add_trial(&mut answering, |_| 1.0 - dropouts);
    }
    total
}

/// Updates the chances of each count of successes for one more trial, whose chance may depend on the count so far.
fn add_trial(chances: &mut Vec<f64>, success: impl Fn(u32) -> f64) {
    chances.push(0.0);
    for count in (0..chances.len() - 1).rev() {
        let moved = chances[count] * success(count as u32);
        chances[count] -= moved;
        chances[count + 1] += moved;
    }
}
