//! Fifteen hostile sites among 400, with all but honest sites' range proofs. Each takes up to half an hour of one core:
//!
//! ```text
//! cargo test --release -p wardround-dst --test inquest -- --ignored --nocapture
//! ```

use wardround_protocol::Event;

use crate::alliance::Alliance;
use crate::assert_clean;
use crate::plot::{Defence, Garbage, Plot};

/// In every round 2% of the counted honest sites vanish, for up to `absence` further rounds.
fn attack(together: bool, defence: Defence, absence: u64, most_rounds_lost: usize) {
    let mut alliance = Alliance::new(400, "invite = 300\nquorum = 200\nspot_check_rate = 0");
    alliance.save(1);
    alliance.plot = Plot::new((0..15).map(|site| site * 26), Garbage::Noise, defence);
    (alliance.plot.together, alliance.dropouts) = (together, (0.02, absence));
    alliance.plot.trusts_honest_proofs = true;
    alliance.save(2);
    alliance.dropouts.0 = 0.0;
    alliance.save(absence + 2);
    let (lost, convicted, spoilers) = (alliance.rounds_lost(), alliance.convicted(), &alliance.plot.spoilers);
    let strict = alliance.count(|event| matches!(event, Event::Strict { .. }));
    println!(
        "together: {together}, {defence:?}: {lost} rounds lost, {} spoilers, {} convicted, {strict} strict rounds",
        spoilers.len(),
        convicted.len()
    );
    assert!(convicted.iter().eq(spoilers) && alliance.suspended().is_empty() && lost <= most_rounds_lost);
    assert_clean(&mut alliance);
}

#[test]
#[ignore = "a measurement"]
fn one_at_a_time() {
    attack(false, Defence::Bluff, 2, 15);
}

#[test]
#[ignore = "a measurement"]
fn together() {
    attack(true, Defence::Bluff, 2, 15);
}

#[test]
#[ignore = "a measurement"]
fn hiding_behind_absent_neighbours() {
    attack(false, Defence::FalseEdge, 2, 30);
}

#[test]
#[ignore = "a measurement"]
fn pooling_their_bounds() {
    attack(false, Defence::Pool, 2, 30);
}
