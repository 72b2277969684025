//! Fifteen hostile sites among 400. Each test takes several minutes:
//!
//! ```text
//! cargo test --release -p wardround-dst --test inquest -- --ignored --nocapture
//! ```

use crate::*;

/// In every round 2% of the counted honest sites vanish, for up to `absence` further rounds.
fn attack(together: bool, defence: Defence, absence: u64, most_rounds_lost: usize) {
    let mut alliance =
        Alliance::with_model(400, "invite = 300\nquorum = 200", wardround_fixtures::zeros(100));
    alliance.save(1);
    alliance.plot = Plot::new((0..15).map(|site| site * 26), Garbage::Noise, defence);
    (alliance.plot.together, alliance.dropouts) = (together, (0.02, absence));
    alliance.save(2);
    alliance.dropouts.0 = 0.0;
    alliance.save(absence + 2);
    let (lost, convicted) = (alliance.rounds_lost(), alliance.convicted());
    println!("together: {together}, {defence:?}: {lost} rounds lost, {} convicted", convicted.len());
    assert!(
        convicted.iter().eq(&alliance.plot.hostile)
            && alliance.suspended().is_empty()
            && lost <= most_rounds_lost
    );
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
fn relaying_their_errors() {
    attack(false, Defence::Relay, 2, 30);
}
