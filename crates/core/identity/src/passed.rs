//! Remembers the slow checks that have passed in this process.
//!
//! The ledger checks every signature itself, one after the other, while all studies wait. The leader can make the same check
//! sooner, on any core, as each message arrives. The verdicts are the same with and without this memory.

use parking_lot::Mutex;

use crate::Digest;

/// It holds a few rounds of a hundred sites. A check that has been displaced is made again.
const PLACES: usize = 1 << 13;

static PASSED: [Mutex<Option<Digest>>; PLACES] = [const { Mutex::new(None) }; PLACES];

/// The verdict of `check`, which is not run if it has passed lately. `inputs` must be a digest of all that it depends on,
/// under a domain of its own.
pub fn passes(inputs: Digest, check: impl FnOnce() -> bool) -> bool {
    let [low, high, ..] = *inputs.as_bytes();
    let place = &PASSED[usize::from(u16::from_le_bytes([low, high])) % PLACES];
    if *place.lock() == Some(inputs) {
        return true;
    }
    let has_passed = check();
    if has_passed {
        *place.lock() = Some(inputs);
    }
    has_passed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_check_that_has_passed_is_not_made_again() {
        let inputs = Digest::of(b"a check");
        assert!(!passes(inputs, || false) && !passes(inputs, || false));
        assert!(passes(inputs, || true));
        assert!(passes(inputs, || unreachable!()));
    }

    #[test]
    fn a_check_does_not_pass_for_another_in_its_place() {
        let digests = (0u32..).map(|number| Digest::of(&number.to_le_bytes()));
        let first = Digest::of(b"the first");
        let other = digests.into_iter().find(|it| it.as_bytes()[..2] == first.as_bytes()[..2]).unwrap();
        assert!(passes(first, || true) && !passes(other, || false));
    }
}
