//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use crate::retries::{open_and_abort, seals};
use crate::rig::*;

/// The two sums then differ by one patient's record.
#[test]
#[should_panic(expected = "known issue: retry-shows-records")]
fn an_aborted_sum_is_not_opened_again_once_a_record_has_been_replaced() {
    let mut rig = Rig::new();
    open_and_abort(&mut rig, 0..QUORUM);
    rig.update /= 2.0;
    let is_sealed = seals(&mut rig, 0..QUORUM);
    assert!(!is_sealed, "known issue: retry-shows-records: the same sites were sealed again");
}
