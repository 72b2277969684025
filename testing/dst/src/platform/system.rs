//! The clocks and the random bytes that the simulation's thread gets when it asks the C library for them.
//!
//! The program's `interpose` module routes those calls here. So `Instant::now`, `Time::now`, `rand::random`, hash maps
//! and Tokio's `select!` all follow the seed, in libraries too, and the code under test needs no seam for them.

use std::cell::RefCell;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wardround_identity::Time;

use crate::time::{EPOCH, Ms};

struct System {
    now: Ms,
    wall_clock: Time,
    entropy: SmallRng,
    entropy_was_used: bool,
}

thread_local! {
    static SYSTEM: RefCell<Option<System>> = const { RefCell::new(None) };
}

/// The monotonic clock starts here, so that code can subtract from it.
const UPTIME_AT_START: Duration = Duration::from_secs(86_400);

/// The monotonic clock. `None` on any thread but a simulation's, as with the two functions below.
pub fn uptime() -> Option<Duration> {
    with(|system| UPTIME_AT_START + Duration::from_millis(system.now))
}

/// The time since 1970, by the clock of the machine that is running.
pub fn wall_clock() -> Option<Duration> {
    with(|system| Duration::from_millis(system.wall_clock.0))
}

pub fn fill_with_entropy(bytes: &mut [u8]) -> Option<()> {
    with(|system| {
        system.entropy_was_used = true;
        system.entropy.fill_bytes(bytes);
    })
}

/// Takes this thread's clocks and entropy over. It must not have drawn any random number yet.
pub(crate) fn start(seed: u64) {
    let entropy = SmallRng::seed_from_u64(seed);
    SYSTEM.set(Some(System { now: 0, wall_clock: EPOCH, entropy, entropy_was_used: false }));
    _ = rand::random::<u8>();
    assert!(
        Time::now() == EPOCH && with(|system| system.entropy_was_used) == Some(true),
        "the real clock or real entropy reaches the simulation; run it as the program wardround-dst, on Linux"
    );
}

pub(crate) fn set_clocks(now: Ms, wall_clock: Time) {
    with(|system| (system.now, system.wall_clock) = (now, wall_clock));
}

fn with<T>(work: impl FnOnce(&mut System) -> T) -> Option<T> {
    SYSTEM.try_with(|system| system.borrow_mut().as_mut().map(work)).ok().flatten()
}
