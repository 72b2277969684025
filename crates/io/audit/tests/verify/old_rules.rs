//! Old lines are judged by the rules of their own format, which were weaker in format 6.

use serde_json::json;
use wardround_audit::Flaw::{self, ByOldRules};
use wardround_legacy::audit::Flaw::{BeforeDeadline, NoDeadline, UnknownFormat, UnsafeRetry, UnsignedAct};

use crate::old_log::{DEADLINE_MS, OldLog};

/// Round 1 has opened all five sites and aborted, and after this long a deadline has exempted d.
pub fn exempted_after(ms: u64) -> OldLog {
    let mut log = OldLog::new();
    log.open(1, 0, "a b c d e").abort(1).wait(ms).add("retry_deadline_passed", json!({"sites": ["d"]}));
    log
}

fn flaw_of_a_retry(log: &mut OldLog) -> Option<Flaw> {
    log.save(2, 1, "a b c e").flaw()
}

#[test]
fn the_deadline_exempts_a_site_only_once_it_has_passed_and_only_from_aborted_sums() {
    assert_eq!(flaw_of_a_retry(&mut exempted_after(DEADLINE_MS)), None);
    assert_eq!(flaw_of_a_retry(&mut exempted_after(DEADLINE_MS - 1)), Some(ByOldRules(BeforeDeadline)));
    let mut log = OldLog::new();
    log.save(1, 1, "a b c d").wait(DEADLINE_MS).add("retry_deadline_passed", json!({"sites": ["d"]}));
    assert_eq!(log.flaw(), Some(ByOldRules(NoDeadline)));
}

#[test]
fn one_misdated_line_does_not_make_the_deadline_pass() {
    let mut log = exempted_after(DEADLINE_MS);
    log.now.0 -= DEADLINE_MS;
    assert_eq!(flaw_of_a_retry(&mut log), Some(ByOldRules(BeforeDeadline)));

    let mut log = OldLog::new();
    log.wait(DEADLINE_MS).open(1, 0, "a b c d e").abort(1).now.0 -= DEADLINE_MS;
    log.add("retry_deadline_restarted", json!({})).wait(DEADLINE_MS);
    assert_eq!(
        log.add("retry_deadline_passed", json!({"sites": ["d"]})).flaw(),
        Some(ByOldRules(BeforeDeadline))
    );
}

#[test]
fn in_format_7_no_deadline_exempts_a_site_and_those_of_format_6_end() {
    let mut log = exempted_after(DEADLINE_MS);
    log.add("format_raised", json!({"format": 7})).wait(DEADLINE_MS);
    assert_eq!(flaw_of_a_retry(&mut log.clone()), Some(ByOldRules(UnsafeRetry(2))));
    assert_eq!(
        log.add("retry_deadline_passed", json!({"sites": ["d"]})).flaw(),
        Some(ByOldRules(NoDeadline))
    );
}

#[test]
fn an_act_needs_its_order_from_format_7_on() {
    let mut log = OldLog::new();
    assert_eq!(log.add("backed_up", json!({})).flaw(), None);
    log.add("format_raised", json!({"format": 7})).add("backed_up", json!({}));
    assert_eq!(log.flaw(), Some(ByOldRules(UnsignedAct("operator".into()))));
}

#[test]
fn only_a_migration_leads_to_format_8() {
    assert_eq!(
        OldLog::new().add("format_raised", json!({"format": 8})).flaw(),
        Some(ByOldRules(UnknownFormat(8)))
    );
    assert_eq!(OldLog::new().add("founded", json!({"format": 8})).flaw(), Some(Flaw::MisplacedFormat));
}
